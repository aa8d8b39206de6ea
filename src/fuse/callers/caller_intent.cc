#include "fuse/callers/caller_intent.h"

#include <thread>

#include "base/run_on_executor.h"
#include "fuse/async_io/concurrent_requests.h"
#include "fuse/callers/caller.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kCallPollInterval = 10us;

Task<SystemCallInfo> PollSystemCall(Shard& shard, pid_t thread_id) {
  return RunOnExecutor(shard.loop(), shard.executor(), [thread_id] {
    std::this_thread::sleep_for(kCallPollInterval);
    return ReadSystemCall(thread_id);
  });
}

// A thread can start a linked io_uring write with O_DIRECT at the end of any system call. Returns
// false if the writes of `call` are all to other files.
Task<bool> MayWriteToFile(Shard& shard, pid_t thread_id, const SystemCallInfo& call, FileId file) {
  const FileIdentity identity{shard.mount().connection().device, file};
  return RunOnExecutor(
      shard.loop(), shard.executor(), [thread_id, identity, transfers = call.transfers] {
        return std::ranges::any_of(transfers, [&](const TransferArguments& transfer) {
          return transfer.is_write && ReadFileOffset(thread_id, transfer.descriptor, identity);
        });
      });
}

}  // namespace

// The thread waits for its reply, but may not sleep yet.
Task<SystemCallInfo> WaitForSystemCall(Shard& shard, pid_t thread_id) {
  SystemCallInfo call{CallKind::kRunning};
  while (call.kind == CallKind::kRunning) call = co_await PollSystemCall(shard, thread_id);
  co_return call;
}

Task<CallKind> FindCallKind(Shard& shard, pid_t thread_id) {
  const SystemCallInfo call = co_await WaitForSystemCall(shard, thread_id);
  co_return call.kind;
}

Task<Status> ResolveWrite(Shard& shard, Handle& handle, const Request& request, WriteCall& call) {
  FileNode& node = *handle.node;
  KernelSize& kernel_size = node.kernel_size;
  const Extent extent = call.GetKernelExtent();
  const pid_t thread_id = request.caller().pid;
  call.offset = extent.offset;
  const bool is_concurrent = shard.mount().async_io() != nullptr && !call.is_copy;
  if (is_concurrent)
    SF_CO_RETURN_IF_ERROR(co_await PrepareConcurrentWrite(shard, request, node, call));
  if (call.holds_inode_lock) kernel_size.RecordInodeLock();
  call.has_inode_size |= kernel_size.MayBeInodeSize(extent.offset);
  if (call.is_copy || ((call.flags & O_APPEND) == 0 && !call.has_inode_size)) co_return Status();
  const bool is_inflated_offset = kernel_size.IsInflatedOffset(extent.offset);
  if (!is_concurrent) call.system_call = co_await WaitForSystemCall(shard, thread_id);
  if (!is_concurrent && (call.flags & O_DIRECT) != 0 && !call.system_call.transfers.empty()) {
    const bool is_own_call = co_await MayWriteToFile(shard, thread_id, call.system_call, node.id);
    if (!is_own_call) call.system_call = {CallKind::kOpaqueSubmit};
  }
  switch (call.system_call.kind) {
    case CallKind::kWrite:
      break;
    case CallKind::kAppend:
      call.flags |= O_APPEND;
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
    kernel_size.RecordAppender(thread_id, IsSynchronousWrite(call.system_call.kind));
  }
  co_return Status();
}

Task<Result<bool>> ResolveTruncate(Shard& shard, Handle& handle, pid_t thread_id,
                                   std::uint64_t size) {
  FileNode& node = *handle.node;
  if (!node.kernel_size.MayBeInodeSize(size)) co_return true;
  const CallKind kind = co_await FindCallKind(shard, thread_id);
  if (kind == CallKind::kTruncate) co_return true;
  SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
  if (size == node.queried_size()) co_return false;
  co_await node.kernel_size.PrepareRetry();
  co_return MakeError(ESTALE, "the truncate to size={} by pid={} may be the kernel's own", size,
                      thread_id);
}

}  // namespace stripeflow::mount
