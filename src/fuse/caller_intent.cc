#include "fuse/caller_intent.h"

#include <thread>

#include "base/run_on_executor.h"

namespace stripeflow::mount {
namespace {

// How long a caller may take to start sleeping, or a request to reach its shard.
constexpr Duration kSchedulingTimeout = 1s;
constexpr Duration kCallPollInterval = 10us;
constexpr Duration kAppendPollInterval = 1ms;

Task<CallKind> PollCallKind(Shard& shard, pid_t thread_id) {
  return RunOnExecutor(shard.loop(), shard.executor(), [thread_id] {
    std::this_thread::sleep_for(kCallPollInterval);
    return ReadCallKind(thread_id);
  });
}

Task<bool> MayBeAsynchronous(Shard& shard, Handle& handle, pid_t thread_id) {
  if (handle.may_be_asynchronous) co_return true;
  const auto query = [thread_id] { return UsesAsynchronousIo(thread_id); };
  const bool is_used = co_await RunOnExecutor(shard.loop(), shard.executor(), query);
  handle.may_be_asynchronous |= is_used;
  co_return is_used;
}

// Only an asynchronous write that ends within the inode lets its thread continue.
Task<> WaitForCallKind(Shard& shard, Handle& handle, pid_t thread_id, bool is_extension,
                       CallKind& kind) {
  const TimePoint deadline = shard.loop().Now() + kSchedulingTimeout;
  while (kind == CallKind::kRunning) {
    const bool is_sleep_expected = is_extension && shard.loop().Now() < deadline;
    if (!is_sleep_expected && handle.may_be_asynchronous) co_return;
    kind = co_await PollCallKind(shard, thread_id);
    if (kind == CallKind::kRunning && !is_sleep_expected) {
      std::ignore = co_await MayBeAsynchronous(shard, handle, thread_id);
    }
  }
}

// The requests of an asynchronous call arrive concurrently, with consecutive offsets.
Task<> WaitForEarlierAppends(EventLoop& loop, const FileNode& node, std::uint64_t offset) {
  TimePoint deadline = loop.Now() + kSchedulingTimeout;
  while (offset > node.last_known_size) {
    if (node.appender.is_busy()) deadline = loop.Now() + kSchedulingTimeout;
    if (loop.Now() >= deadline) co_return;
    co_await SleepFor(loop, kAppendPollInterval);
  }
}

}  // namespace

Task<CallKind> FindCallKind(Shard& shard, pid_t thread_id) {
  CallKind kind = CallKind::kRunning;
  while (kind == CallKind::kRunning) kind = co_await PollCallKind(shard, thread_id);
  co_return kind;
}

Task<> ResolveWrite(Shard& shard, Handle& handle, pid_t thread_id, WriteCall& call) {
  FileNode& node = *handle.node;
  KernelSize& kernel_size = node.kernel_size;
  const bool is_inflated_offset = kernel_size.IsInflatedOffset(call.offset);
  const bool is_at_end = !kernel_size.is_inflated() && call.offset == node.last_known_size;
  const bool is_extension = is_inflated_offset || is_at_end || (call.flags & O_APPEND) != 0;
  co_await WaitForCallKind(shard, handle, thread_id, is_extension, call.kind);
  switch (call.kind) {
    case CallKind::kWrite:
    case CallKind::kSubmit:
      break;
    case CallKind::kAppend:
      // Either a stat has raised the inode since, or the request is that of an earlier call.
      if (!is_extension) call.may_be_append = co_await MayBeAsynchronous(shard, handle, thread_id);
      if (!call.may_be_append) call.flags |= O_APPEND;
      break;
    case CallKind::kNoAppend:
      call.flags &= ~O_APPEND;
      break;
    default:
      if (is_inflated_offset) call.flags |= O_APPEND;
      call.may_be_append = is_at_end && call.kind != CallKind::kUnreadable;
  }
  if ((call.flags & O_APPEND) == 0) {
    call.offset = handle.TranslateOffset(call.offset);
  } else if (IsSubmission(call.kind)) {
    co_await WaitForEarlierAppends(shard.loop(), node, kernel_size.DeflateOffset(call.offset));
  } else {
    kernel_size.PrepareAppend();
  }
}

Task<Status> CheckTruncateIsRequested(Shard& shard, Handle& handle, pid_t thread_id) {
  const CallKind kind = co_await FindCallKind(shard, thread_id);
  const bool has_write_failed = handle.failed_writer_thread_ids.erase(thread_id) != 0;
  if (!IsSubmission(kind)) {
    if (kind == CallKind::kTruncate || !has_write_failed) co_return Status();
    const bool may_be_asynchronous = co_await MayBeAsynchronous(shard, handle, thread_id);
    if (!may_be_asynchronous) co_return Status();
  }
  co_return MakeError(IsSubmission(kind) ? EOPNOTSUPP : ESTALE,
                      "the truncate by pid={} may be the kernel's own", thread_id);
}

}  // namespace stripeflow::mount
