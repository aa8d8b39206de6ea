#include "net/socket_shard.h"

#include <limits>

namespace stripeflow {
namespace {

// A full batch leaves before the end of the loop's iteration, so that both loops work at once.
constexpr std::size_t kMaxBatchSize = 64;
constexpr std::int32_t kEventOverheadSize = 128;
constexpr std::int32_t kMaxPostedSize = 1 * kMiB;

void RunBatch(const std::vector<Callback>& batch) {
  for (const Callback& callback : batch) callback();
}

}  // namespace

SocketShard::SocketShard(EventLoop& main_loop, std::unique_ptr<NetworkThread> thread,
                         std::size_t frame_budget_size)
    : main_loop_(main_loop),
      thread_(std::move(thread)),
      frame_budget_(socket_loop(), frame_budget_size) {}

void SocketShard::DisableBackpressure() {
  posted_size_ = std::numeric_limits<std::int32_t>::min() / 2;
  posted_size_.notify_all();
}

void SocketShard::Stop() {
  if (thread_) thread_->Stop();
  guard_.reset();
}

void SocketShard::TransferSocket(std::unique_ptr<Socket> socket,
                                 Network::AcceptHandler on_arrival) {
  if (!thread_) return on_arrival(std::move(socket));
  thread_->TransferSocket(std::move(socket), std::move(on_arrival));
}

void SocketShard::PushCommand(Callback command) {
  if (!guard_) return;
  if (commands_.empty()) main_loop_.Defer(guard_->Bind([this] { FlushCommands(); }));
  commands_.push_back(std::move(command));
  if (commands_.size() >= kMaxBatchSize && has_running_thread()) FlushCommands();
}

void SocketShard::FlushCommands() {
  if (commands_.empty()) return;
  if (!thread_) return RunBatch(std::exchange(commands_, {}));
  thread_->Dispatch([batch = std::exchange(commands_, {})] { RunBatch(batch); });
}

void SocketShard::PushEvent(Callback event, std::size_t size) {
  if (!guard_) return;
  if (events_.empty()) socket_loop().Defer(guard_->Bind([this] { FlushEvents(); }));
  events_.push_back(std::move(event));
  events_size_ += kEventOverheadSize + static_cast<std::int32_t>(size);
  if (events_.size() >= kMaxBatchSize || events_size_ >= kMaxPostedSize) FlushEvents();
}

void SocketShard::FlushEvents() {
  if (events_.empty()) return;
  const std::int32_t size = std::exchange(events_size_, 0);
  if (!has_running_thread()) return RunBatch(std::exchange(events_, {}));
  posted_size_ += size;
  main_loop_.Post(guard_->Bind([this, size, batch = std::exchange(events_, {})] {
    RunBatch(batch);
    if (posted_size_.fetch_sub(size) > kMaxPostedSize) posted_size_.notify_one();
  }));
  for (std::int32_t posted = posted_size_; posted > kMaxPostedSize; posted = posted_size_) {
    posted_size_.wait(posted);
  }
}

}  // namespace stripeflow
