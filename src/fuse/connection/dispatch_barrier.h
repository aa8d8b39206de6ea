#pragma once

#include <linux/fuse.h>
#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <cstdint>
#include <mutex>
#include <set>
#include <vector>

namespace stripeflow::mount {

// Makes a blocked read of the device return EINTR. Its default action is to do nothing.
inline constexpr int kWakeupSignal = SIGURG;

// The kernel hands out requests in order, but one reader thread can overtake another. This waits
// for the overtaken requests. Thread-safe.
class DispatchBarrier {
 public:
  explicit DispatchBarrier(std::size_t reader_count) : readers_(reader_count) {}

  // A reader calls these in turn: before it reads a request, and after it has passed that on.
  void BeginRead(std::size_t reader_index);
  void EndRead(std::size_t reader_index);
  // Blocks until each request that has left the kernel's queue has been passed on. A reader must
  // call EndRead first.
  void WaitForReaders() const;

  // A reader calls it as soon as it has read a request. For a write or ioctl, it blocks until the
  // writes with lower ids have been passed on.
  void OrderRequest(std::size_t reader_index, const fuse_in_header& request);

 private:
  struct alignas(64) Reader {
    std::atomic<pid_t> thread_id = 0;
    std::atomic<std::uint64_t> step_count = 0;  // Odd between BeginRead and EndRead.
    // That of the last OrderRequest, and the id of its write until EndRead. They need `mutex_`.
    std::uint64_t ordered_step_count = 0;
    std::uint64_t write_id = 0;
    std::uint32_t caller_id = 0;  // The thread of that write.
  };

  void RecordRequestId(std::uint64_t id);
  // Returns once each request that has left the kernel's queue has reached OrderRequest.
  void WaitForCopies(std::unique_lock<std::mutex>& lock);

  std::vector<Reader> readers_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::uint64_t max_request_id_ = 0;
  // The lower ones that have not been read. A reader is copying them, or their callers were killed.
  std::set<std::uint64_t> missing_ids_;
};

}  // namespace stripeflow::mount
