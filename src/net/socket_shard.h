#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "net/frame_budget.h"
#include "net/network.h"

namespace stripeflow {

// The loop that serves some of a Service's sockets, and the two queues between it and the main
// loop. *Commands* run on the socket loop and *events* on the main loop, each in order. They travel
// in batches, so one wake-up serves many connections.
class SocketShard {
 public:
  // Without `thread`, the socket loop is `main_loop`. Call Stop before destruction.
  SocketShard(EventLoop& main_loop, std::unique_ptr<NetworkThread> thread,
              std::size_t frame_budget_size);
  SocketShard(const SocketShard&) = delete;
  SocketShard& operator=(const SocketShard&) = delete;

  EventLoop& socket_loop() const { return thread_ ? thread_->loop() : main_loop_; }
  // For the socket loop.
  FrameBudget& frame_budget() { return frame_budget_; }

  // For the main loop. `on_arrival` runs on the socket loop before any later command.
  void TransferSocket(std::unique_ptr<Socket> socket, Network::AcceptHandler on_arrival);
  // For the main loop. `command` never runs inside the call.
  void PushCommand(Callback command);
  // For the socket loop. `event` holds `size` bytes of memory, and may run inside the call. A
  // thread waits here while the main loop is too far behind (I2).
  void PushEvent(Callback event, std::size_t size = 0);
  // For the main loop. PushEvent no longer waits. Shards can share a thread, so call this on all of
  // them before the first Stop.
  void DisableBackpressure();
  // For the main loop. No command or event runs afterwards, so the caller may use the sockets.
  void Stop();

 private:
  using Batch = std::vector<Callback>;

  bool has_running_thread() const { return thread_ && thread_->is_running(); }
  void FlushCommands();
  void FlushEvents();

  EventLoop& main_loop_;
  const std::unique_ptr<NetworkThread> thread_;
  // Used by the main loop.
  Batch commands_;
  // Used by the socket loop.
  alignas(64) Batch events_;
  std::int32_t events_size_ = 0;
  FrameBudget frame_budget_;
  // The size of the events that are posted and have not run. Far below 0 after DisableBackpressure.
  std::atomic<std::int32_t> posted_size_ = 0;
  // Disables deferred and posted callbacks. Empty after Stop.
  std::optional<LifetimeGuard> guard_{std::in_place};
};

}  // namespace stripeflow
