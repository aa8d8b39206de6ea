#include "net/socket_loop_group.h"

#include <sys/epoll.h>

#include <algorithm>

#include "base/system_clock.h"

namespace stripeflow {
namespace {

// A saturated loop gets help quickly, and a pause between two commits does not end the help.
constexpr Duration kMainLoopSampleTime = 20ms;
constexpr Duration kThreadSampleTime = 50ms;
constexpr Duration kAttachRetryDelay = 20ms;

}  // namespace

Result<std::shared_ptr<SocketLoopGroup>> SocketLoopGroup::Create(
    EpollLoop& main_loop, const NetworkThreadOptions& options) {
  auto group = std::make_shared<SocketLoopGroup>(main_loop, options);
  while (group->members_.size() < options.thread_count) {
    Member& member = group->members_.emplace_back();
    SF_ASSIGN_OR_RETURN(member.loop, EpollLoop::Create());
    member.thread.emplace(main_loop, "sf-network", 1);
  }
  group->RunLoops(/*thread_count=*/0);
  return group;
}

void SocketLoopGroup::Stop() {
  timer_.Cancel();
  for (std::size_t index = 0; index < thread_count_; ++index) GetLoop(index).Stop();
  for (Member& member : members_) member.thread.reset();
  DetachLoops();
}

void SocketLoopGroup::RunLoops(std::size_t thread_count) {
  DetachLoops();
  if (!AttachLoops(thread_count).ok()) {
    DetachLoops();
    return timer_.StartAfter(kAttachRetryDelay, [this] { RunLoops(/*thread_count=*/0); });
  }
  thread_count_ = thread_count;
  for (std::size_t index = 0; index < thread_count; ++index) {
    members_[index].thread->Run([&loop = GetLoop(index)] { loop.Run(); },
                                [this] { OnThreadFinished(); });
  }
  StartSample();
}

Status SocketLoopGroup::AttachLoops(std::size_t thread_count) {
  for (std::size_t index = thread_count; index < members_.size(); ++index) {
    Member& member = members_[index];
    EpollLoop& parent = thread_count == 0 ? main_loop_ : GetLoop(index % thread_count);
    SF_ASSIGN_OR_RETURN(member.watch, parent.Watch(member.loop->descriptor(), EPOLLIN,
                                                   [this, &member](std::uint32_t) {
                                                     member.loop->RunReadyEvents();
                                                     if (!has_threads()) CheckMainLoopLoad();
                                                   }));
    member.parent = &parent;
  }
  return {};
}

void SocketLoopGroup::DetachLoops() {
  for (Member& member : members_) {
    if (member.parent == nullptr) continue;
    std::exchange(member.parent, nullptr)->Unwatch(member.loop->descriptor(), member.watch);
  }
}

void SocketLoopGroup::SetThreadCount(std::size_t thread_count) {
  // If the system refuses a thread, the others keep the sockets.
  for (next_thread_count_ = 0; next_thread_count_ < thread_count; ++next_thread_count_) {
    if (!members_[next_thread_count_].thread->EnsureThread().ok()) break;
  }
  if (next_thread_count_ == thread_count_) return StartSample();
  if (!has_threads()) return RunLoops(next_thread_count_);
  for (std::size_t index = 0; index < thread_count_; ++index) GetLoop(index).Stop();
}

void SocketLoopGroup::OnThreadFinished() {
  if (++finished_thread_count_ < thread_count_) return;
  thread_count_ = finished_thread_count_ = 0;
  // Callbacks that were posted while the threads were stopping precede all later ones.
  for (const Member& member : members_) member.loop->RunQueuedCallbacks();
  RunLoops(next_thread_count_);
}

// Elapsed time would count the waits for a core, and so start threads on every overloaded host.
Duration SocketLoopGroup::GetCpuTime() {
  Duration time = ReadClock(CLOCK_THREAD_CPUTIME_ID);
  for (Member& member : members_) time += member.thread->GetCpuTime();
  return time;
}

void SocketLoopGroup::StartSample() {
  sample_start_time_ = main_loop_.Now();
  initial_cpu_time_ = GetCpuTime();
  for (Member& member : members_) member.initial_wait_time = member.loop->GetWaitTime();
  if (has_threads()) timer_.StartAfter(kThreadSampleTime, [this] { CheckThreadLoad(); });
}

std::int64_t SocketLoopGroup::GetPercentOfSample(Duration time) const {
  return 100 * time / (main_loop_.Now() - sample_start_time_);
}

void SocketLoopGroup::CheckMainLoopLoad() {
  if (main_loop_.Now() - sample_start_time_ < kMainLoopSampleTime) return;
  const std::int64_t cpu_percent = GetPercentOfSample(GetCpuTime() - initial_cpu_time_);
  SetThreadCount(cpu_percent >= options_.start_percent ? 1 : 0);
}

void SocketLoopGroup::CheckThreadLoad() {
  if (GetPercentOfSample(GetCpuTime() - initial_cpu_time_) < options_.stop_percent) {
    return SetThreadCount(0);
  }
  std::int64_t total_busy_percent = 0;
  for (std::size_t index = 0; index < thread_count_; ++index) {
    const Duration wait_time = GetLoop(index).GetWaitTime() - members_[index].initial_wait_time;
    const std::int64_t busy_percent = 100 - GetPercentOfSample(wait_time);
    if (busy_percent >= options_.saturation_percent) {
      return SetThreadCount(std::min(2 * thread_count_, members_.size()));
    }
    total_busy_percent += busy_percent;
  }
  const auto half_count = static_cast<std::int64_t>(DivideRoundingUp(thread_count_, 2));
  const bool is_half_enough = total_busy_percent < half_count * options_.saturation_percent;
  SetThreadCount(is_half_enough ? half_count : thread_count_);
}

}  // namespace stripeflow
