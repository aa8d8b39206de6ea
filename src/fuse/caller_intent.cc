#include "fuse/caller_intent.h"

#include <thread>

#include "base/run_on_executor.h"

namespace stripeflow::mount {
namespace {

// How long a caller may take to start sleeping.
constexpr Duration kSchedulingTimeout = 1s;
constexpr Duration kCallPollInterval = 10us;

Task<SystemCallInfo> PollSystemCall(Shard& shard, pid_t thread_id) {
  return RunOnExecutor(shard.loop(), shard.executor(), [thread_id] {
    std::this_thread::sleep_for(kCallPollInterval);
    return ReadSystemCall(thread_id);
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
Task<SystemCallInfo> WaitForSystemCall(Shard& shard, Handle& handle, pid_t thread_id,
                                       bool is_extension) {
  const TimePoint deadline = shard.loop().Now() + kSchedulingTimeout;
  while (true) {
    const SystemCallInfo call = co_await PollSystemCall(shard, thread_id);
    if (call.kind != CallKind::kRunning) co_return call;
    if (is_extension && shard.loop().Now() < deadline) continue;
    const bool may_be_asynchronous = co_await MayBeAsynchronous(shard, handle, thread_id);
    if (may_be_asynchronous) co_return call;
  }
}

bool MayBeInodeSize(const KernelSize& kernel_size, std::uint64_t size, bool has_write_failed) {
  // The inode does not include the other requests of a failed call.
  const AppendFilter& filter = kernel_size.append_filter();
  const std::uint64_t min_size = has_write_failed ? filter.min_offset() : filter.GetWrittenEnd();
  return kernel_size.IsInflatedOffset(size) ||
         (size >= min_size && size <= kernel_size.upper_bound() && !filter.IsSkippedSize(size));
}

}  // namespace

Task<CallKind> FindCallKind(Shard& shard, pid_t thread_id) {
  SystemCallInfo call{CallKind::kRunning};
  while (call.kind == CallKind::kRunning) call = co_await PollSystemCall(shard, thread_id);
  co_return call.kind;
}

Task<> ResolveWrite(Shard& shard, Handle& handle, pid_t thread_id, WriteCall& call) {
  FileNode& node = *handle.node;
  KernelSize& kernel_size = node.kernel_size;
  const Extent extent = call.GetKernelExtent();
  const bool has_flag = (call.flags & O_APPEND) != 0;
  call.offset = extent.offset;
  if (call.is_copy || (!has_flag && !kernel_size.append_filter().MayBeAppend(extent))) co_return;
  const bool is_inflated_offset = kernel_size.IsInflatedOffset(extent.offset);
  const bool is_extension = has_flag || extent.end() > node.last_known_size;
  call.system_call = co_await WaitForSystemCall(shard, handle, thread_id, is_extension);
  switch (call.system_call.kind) {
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
      call.may_be_append = true;
  }
  // Later appends then leave the right file offset.
  if ((call.flags & O_APPEND) != 0 && call.system_call.may_move_file_offset) {
    kernel_size.ForbidInflation();
  }
}

Task<Result<bool>> ResolveTruncate(Shard& shard, Handle& handle, pid_t thread_id,
                                   std::uint64_t size) {
  FileNode& node = *handle.node;
  const bool has_write_failed = std::exchange(handle.has_write_failed, false);
  if (!MayBeInodeSize(node.kernel_size, size, has_write_failed)) co_return true;
  const CallKind kind = co_await FindCallKind(shard, thread_id);
  if (kind == CallKind::kTruncate) co_return true;
  SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
  if (size == node.queried_size()) co_return false;
  co_await node.kernel_size.PrepareTruncateRetry();
  co_return MakeError(ESTALE, "the truncate to size={} by pid={} may be the kernel's own", size,
                      thread_id);
}

}  // namespace stripeflow::mount
