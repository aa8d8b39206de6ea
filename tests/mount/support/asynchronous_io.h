#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "protocol/layout.h"

namespace stripeflow::test {

// kIoUringWorker sets IOSQE_ASYNC.
enum class IoInterface : std::uint8_t { kSynchronous, kLibaio, kIoUring, kIoUringWorker };

bool IsAvailable(IoInterface interface);

// Each makes one call with the RWF_ `flags`, and returns the transferred size or a negative errno.
long ReadWith(IoInterface interface, const FileDescriptor& file, off_t offset,
              std::span<char> buffer);
long WriteWith(IoInterface interface, const FileDescriptor& file, off_t offset,
               std::span<const char> buffer, int flags = 0);
// Makes two reads with two entries of one ring, and returns the result of the second.
long ReadTwiceWithRing(const FileDescriptor& file, off_t first_offset, off_t second_offset,
                       std::span<char> buffer);
// Submits both reads with one system call, and returns their results.
std::vector<long> ReadBatchWithRing(const FileDescriptor& file,
                                    const std::array<Extent, 2>& extents);

}  // namespace stripeflow::test
