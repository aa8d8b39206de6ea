#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "base/result.h"
#include "base/task.h"
#include "fuse/io_uring/ring_detector.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

class Shard;

// Many kernels do not advance the offset of an io_uring call, some only with O_DIRECT. So the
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
  Task<Result<TransferPtr>> AdmitRequest(Shard& shard, pid_t thread_id, FileId file, Extent extent,
                                         RingUse use);
  static void FinishTransfer(TransferPtr transfer, std::uint64_t transferred_size) {
    if (transfer) std::exchange(transfer, nullptr)->transferred_size = transferred_size;
  }

 private:
  // The first request of a possible continuation.
  struct Continuation {
    std::uint64_t min_offset = 0;
    std::uint64_t max_offset = 0;
    std::uint64_t min_size = 0;
    std::uint64_t max_size = 0;
  };

  // `is_first` means that the request surely starts its call, and `is_full` that the call may have
  // a further request. With `has_exact_start`, the adjacent requests all belong to that call.
  void RecordTransfer(pid_t thread_id, Extent extent, bool is_first, bool is_full,
                      bool has_exact_start, std::uint64_t transferred_size);
  bool TakeContinuation(Extent extent);
  // Whether the request at `offset` may follow a recorded one of the same call.
  bool FollowsFullRequest(pid_t thread_id, std::uint64_t offset, RingUse use);

  const bool is_write_;
  std::mutex mutex_;
  std::map<pid_t, Extent>
      full_extents_;  // By thread: its latest adjacent requests, if all are full.
  std::deque<Continuation> continuations_;
};

}  // namespace stripeflow::mount
