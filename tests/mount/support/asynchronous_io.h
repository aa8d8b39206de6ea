#pragma once

#include <linux/aio_abi.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/file_descriptor.h"
#include "mount/support/ring.h"

namespace stripeflow::test {

// kIoUringWorker sets IOSQE_ASYNC.
enum class IoInterface : std::uint8_t { kSynchronous, kLibaio, kIoUring, kIoUringWorker };

bool IsAvailable(IoInterface interface);

// Each makes one call with the RWF_ `flags`, and returns the transferred size or a negative errno.
long ReadWith(IoInterface interface, const FileDescriptor& file, off_t offset,
              std::span<char> buffer);
long WriteWith(IoInterface interface, const FileDescriptor& file, off_t offset,
               std::span<const char> buffer, int flags = 0);

// Sets O_DIRECT if `interface` may need it because of UsesAsyncIo.
void AddDirectFlagIfNeeded(IoInterface interface, const FileDescriptor& file);

// Keeps up to 64 calls of libaio or io_uring in progress.
class CallQueue {
 public:
  explicit CallQueue(IoInterface interface);
  CallQueue(const CallQueue&) = delete;
  ~CallQueue();

  void SubmitRead(const FileDescriptor& file, off_t offset, std::span<char> buffer) {
    Submit(/*is_write=*/false, file, offset, buffer, /*flags=*/0);
  }
  void SubmitWrite(const FileDescriptor& file, off_t offset, std::span<const char> buffer,
                   int flags = 0) {
    Submit(/*is_write=*/true, file, offset, buffer, flags);
  }
  // Returns the transferred size or negative errno of the next call that completes.
  long WaitForResult();

 private:
  void Submit(bool is_write, const FileDescriptor& file, off_t offset, std::span<const char> buffer,
              int flags);

  const IoInterface interface_;
  aio_context_t context_ = 0;
  int submission_error_ = 0;
  std::optional<Ring> ring_;
};

}  // namespace stripeflow::test
