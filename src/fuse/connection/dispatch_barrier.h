#pragma once

#include <sys/types.h>

#include <atomic>
#include <csignal>
#include <cstdint>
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
  void EndRead(std::size_t reader_index) { ++readers_[reader_index].step_count; }
  // Blocks until each request that has left the kernel's queue has been passed on. A reader must
  // call EndRead first.
  void WaitForReaders() const;

 private:
  struct alignas(64) Reader {
    std::atomic<pid_t> thread_id = 0;
    std::atomic<std::uint64_t> step_count = 0;  // Odd between BeginRead and EndRead.
  };

  std::vector<Reader> readers_;
};

}  // namespace stripeflow::mount
