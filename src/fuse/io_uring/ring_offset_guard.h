#pragma once

#include <fuse_lowlevel.h>

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "base/result.h"
#include "base/task.h"
#include "fuse/io_uring/offset_source.h"
#include "fuse/io_uring/ring_call_tracker.h"

namespace stripeflow::mount {

class Shard;

// Many kernels do not advance the offset of an io_uring call, some only with O_DIRECT. So the next
// call at the file offset, and the kernel's own continuation of a partial transfer, use the same
// offset again. This admits a request of one handle only with evidence that it is neither
// (journal/io-uring-offsets.md). Thread-safe.
class RingOffsetGuard : public std::enable_shared_from_this<RingOffsetGuard> {
 public:
  // An admitted request.
  struct Transfer {
    std::shared_ptr<RingOffsetGuard> guard;
    TransferRequest request;
    bool is_worker = false;
  };
  using TransferPtr = std::shared_ptr<const Transfer>;

  // The program does not see this error: its call returns the short count.
  static constexpr int kContinuationError = ECANCELED;

  // Takes ownership of `notification`, which may be null. Returns whether the file is ready.
  bool RecordPoll(pid_t thread_id, std::uint32_t events, fuse_pollhandle* notification);
  // With AsyncIo, a program can reuse a slot before its request is read. So this saves the rings at
  // the poll with `request_id`, for the thread's requests of that kind until its next one.
  void RecordSnapshot(std::uint64_t request_id, pid_t thread_id, bool is_write,
                      RingSnapshot snapshot);
  // Whether io_uring has polled the handle.
  bool HasRingPoll();

  // Returns EIO for a request that may be at offset -1, or kContinuationError. If only a poll can
  // tell, and the descriptor has O_NONBLOCK, it returns EAGAIN and admits the repeated request.
  Task<Result<TransferPtr>> AdmitRequest(Shard& shard, TransferRequest request);
  // Call it before the reply. `transfer` may be null.
  static void FinishTransfer(const TransferPtr& transfer, std::uint64_t transferred_size);

 private:
  struct SavedSnapshot {
    pid_t thread_id = 0;
    bool is_write = false;
    std::shared_ptr<const RingSnapshot> snapshot;
    std::uint64_t first_request_id = UINT64_MAX;  // Of those that have followed its poll.
  };

  RingCallTracker& GetTracker(bool is_write) { return trackers_[is_write ? 1 : 0]; }
  // Returns that of the poll before `request`, or an empty one.
  SavedSnapshot FindSnapshot(const TransferRequest& request);
  Status AdmitUnknownRequest(const TransferRequest& request, bool is_worker);

  std::mutex mutex_;
  std::array<RingCallTracker, 2> trackers_;
  std::unique_ptr<fuse_pollhandle, void (*)(fuse_pollhandle*)> notification_{
      nullptr, fuse_pollhandle_destroy};
  bool has_ring_poll_ = false;
  std::map<std::uint64_t, SavedSnapshot> snapshots_;  // By the id of the poll.
  std::deque<Extent> postponed_extents_;              // Of the requests that have got EAGAIN.
};

}  // namespace stripeflow::mount
