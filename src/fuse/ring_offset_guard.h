#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/bytes.h"
#include "base/result.h"
#include "base/task.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

class Shard;

// Older kernels do not advance the offset of an io_uring call on a descriptor with O_DIRECT. So the
// next call at the file offset, and the kernel's own continuation of a partial transfer, use the
// same offset again. This refuses both, for either the reads or the writes of one handle. A refused
// continuation makes the call return its short count (journal/bugs/io-uring-file-offset.md).
class RingOffsetGuard : public std::enable_shared_from_this<RingOffsetGuard> {
 public:
  // An admitted request. Destroy it before the reply, on any thread.
  struct Transfer {
    std::uint64_t transferred_size = 0;
  };
  using TransferPtr = std::shared_ptr<Transfer>;

  // The error for a continuation, which the program does not see.
  static constexpr int kContinuationError = ECANCELED;

  explicit RingOffsetGuard(bool is_write) : is_write_(is_write) {}

  // Returns null for a request that cannot get a continuation.
  Task<Result<TransferPtr>> AdmitRequest(Shard& shard, pid_t thread_id, FileId file, Extent extent);
  static void FinishTransfer(TransferPtr transfer, std::uint64_t transferred_size) {
    if (transfer) std::exchange(transfer, nullptr)->transferred_size = transferred_size;
  }

 private:
  TransferPtr BeginTransfer(pid_t thread_id, Extent extent);
  bool TakeContinuation(std::uint64_t offset);

  const bool is_write_;
  std::mutex mutex_;
  std::map<pid_t, std::uint64_t> last_ends_;   // By thread, if its last request was complete.
  std::multiset<std::uint64_t> partial_ends_;  // Of the transfers that may get a continuation.
};

}  // namespace stripeflow::mount
