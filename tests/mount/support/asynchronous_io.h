#pragma once

#include <cstdint>
#include <span>

#include "base/file_descriptor.h"

namespace stripeflow::test {

// kIoUringWorker sets IOSQE_ASYNC.
enum class IoInterface : std::uint8_t { kSynchronous, kLibaio, kIoUring, kIoUringWorker };

bool IsAvailable(IoInterface interface);

// Each makes one call with the RWF_ `flags`, and returns the transferred size or a negative errno.
long ReadWith(IoInterface interface, const FileDescriptor& file, off_t offset,
              std::span<char> buffer);
long WriteWith(IoInterface interface, const FileDescriptor& file, off_t offset,
               std::span<const char> buffer, int flags = 0);

}  // namespace stripeflow::test
