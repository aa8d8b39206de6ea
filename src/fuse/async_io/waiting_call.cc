#include "fuse/async_io/waiting_call.h"

#include <thread>

#include "base/run_on_executor.h"
#include "base/task_group.h"
#include "fuse/callers/caller.h"
#include "fuse/callers/caller_intent.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 1ms;
// The kernel estimates the time in user mode, so it also grows during a system call. Pinning the
// pages of the largest call takes less than this.
constexpr std::uint64_t kMaxUserTickCount = 20;
// exec keeps /proc from answering while it waits for the process's libaio calls.
constexpr Duration kSampleTimeout = 10s;

struct Sample {
  std::optional<ThreadState> state;
  std::optional<WaitingCall> result;  // Nullopt if the thread runs, or is queueing requests.
};

std::optional<TransferWait> ClassifyStack(std::string_view stack) {
  const std::string_view innermost = stack.substr(0, stack.find('\n'));
  const auto has_text = [](std::string_view text, std::string_view part) {
    return text.find(part) != std::string_view::npos;
  };
  if (has_text(innermost, "fuse_direct_IO")) return TransferWait::kAllRequests;
  if (has_text(innermost, "request_wait_answer") && has_text(stack, "fuse_direct_io")) {
    return has_text(stack, "write_iter") ? TransferWait::kWriteRequest : TransferWait::kReadRequest;
  }
  // At the limit of background requests, it waits for this one, so the rest of its call is unknown.
  if (has_text(innermost, "fuse_get_req")) return TransferWait::kNone;
  // It may wait for a page of the buffer.
  if (has_text(stack, "fuse_direct_IO") && has_text(stack, "fuse_direct_io")) return std::nullopt;
  return TransferWait::kNone;
}

Sample TakeSample(pid_t thread_id) {
  // The stack of a running thread is incomplete.
  const std::string stack = ReadKernelStack(thread_id);
  SystemCallInfo call = ReadSystemCall(thread_id);
  const bool is_stable = call.kind != CallKind::kRunning && ReadKernelStack(thread_id) == stack;
  const std::optional<TransferWait> wait = is_stable ? ClassifyStack(stack) : std::nullopt;
  if (!wait) return {ReadThreadState(thread_id)};
  return {.result = wait == TransferWait::kNone ? WaitingCall() : WaitingCall{*wait, call}};
}

}  // namespace

Task<WaitingCall> FindWaitingCall(Shard& shard, pid_t thread_id) {
  std::optional<std::uint64_t> first_tick_count;
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    const auto take_sample = [thread_id, interval] {
      std::this_thread::sleep_for(interval);
      return TakeSample(thread_id);
    };
    RunningTask<Sample> task(shard.loop(),
                             RunOnExecutor(shard.loop(), shard.executor(), take_sample));
    const bool is_done = co_await task.WaitUntil(shard.loop().Now() + kSampleTimeout);
    if (!is_done) co_return WaitingCall();
    const Sample sample = task.TakeResult();
    if (sample.result) co_return *sample.result;
    if (!sample.state) co_return WaitingCall();
    if (!first_tick_count) first_tick_count = sample.state->user_tick_count;
    if (sample.state->user_tick_count > *first_tick_count + kMaxUserTickCount)
      co_return WaitingCall();
  }
}

Task<SystemCallInfo> WaitForTransferCall(Shard& shard, pid_t thread_id) {
  if (shard.mount().async_io() == nullptr) co_return co_await WaitForSystemCall(shard, thread_id);
  const WaitingCall waiting = co_await FindWaitingCall(shard, thread_id);
  if (waiting.wait == TransferWait::kNone) co_return SystemCallInfo{CallKind::kUnreadable};
  co_return waiting.call;
}

}  // namespace stripeflow::mount
