#include "fuse/async_io/concurrent_requests.h"

#include "base/run_on_executor.h"
#include "fuse/async_io/waiting_call.h"
#include "fuse/callers/caller.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

// Whether one of the transfers of `call` includes `extent`, or appends to `file`. It may block.
bool HasTransfer(pid_t thread_id, const SystemCallInfo& call, FileIdentity file, Extent extent,
                 bool is_append) {
  return std::ranges::any_of(call.transfers, [&](const TransferArguments& transfer) {
    if (!transfer.is_write) return false;
    // The kernel moves the file offset only when the call ends.
    const auto file_offset = ReadFileOffset(thread_id, transfer.descriptor, file);
    if (!file_offset) return false;
    const std::uint64_t offset = transfer.offset < 0 ? *file_offset : transfer.offset;
    return is_append || transfer.size == 0 ||
           (offset <= extent.offset && extent.end() <= offset + transfer.size);
  });
}

// Returns what the thread waits for, if that may be the call of this request, once all requests of
// that call have their tickets.
Task<WaitingCall> FindOwnCall(Shard& shard, pid_t thread_id, FileId id, const WriteCall& write) {
  const WaitingCall waiting = co_await FindWaitingCall(shard, thread_id);
  const bool is_append = (write.flags & O_APPEND) != 0 || waiting.call.kind != CallKind::kWrite;
  const auto check_transfers = [&barrier = shard.mount().async_io()->dispatch_barrier, thread_id,
                                file = FileIdentity{shard.mount().connection().device, id},
                                call = waiting.call, extent = write.GetKernelExtent(), is_append] {
    barrier.WaitForReaders();
    return call.transfers.empty() || HasTransfer(thread_id, call, file, extent, is_append);
  };
  const bool has_transfer = co_await RunOnExecutor(shard.loop(), shard.executor(), check_transfers);
  const std::uint64_t later_size = write.ticket->GetLaterSize();
  bool is_own_call = false;
  if (waiting.wait == TransferWait::kWriteRequest) {
    // io_uring waits for no single request with O_DIRECT.
    is_own_call =
        later_size == 0 && (IsSynchronousWrite(waiting.call.kind) || (write.flags & O_DIRECT) == 0);
  } else if (waiting.wait == TransferWait::kAllRequests) {
    const auto includes_later_requests = [&](const TransferArguments& transfer) {
      return transfer.is_write && write.data.size() + later_size <= transfer.size;
    };
    is_own_call = waiting.call.kind != CallKind::kAppend ||
                  std::ranges::any_of(waiting.call.transfers, includes_later_requests);
  }
  co_return has_transfer&& is_own_call ? waiting : WaitingCall();
}

}  // namespace

void WatchCaller(Shard& shard, Request& request, std::uint64_t owner) {
  if (AsyncIo* const async_io = shard.mount().async_io())
    request.SetProcess(async_io->processes.Find(request.caller().pid, owner));
}

EngineFilePtr FenceByProcess(const Request& request, const WriteCall& call, EngineFilePtr file) {
  if (!call.ring_guard || !request.process()) return file;
  return ClientEngine::AddFence(
      file, [process = request.process()] { return process->HasDescriptors(); });
}

Task<Status> PrepareConcurrentWrite(Shard& shard, const Request& request, FileNode& node,
                                    WriteCall& call) {
  const pid_t thread_id = request.caller().pid;
  if (!request.process() && (thread_id == 0 || call.ring_guard)) {
    co_return MakeError(EIO,
                        "the write may outlive its process, and pid={} has exited or is outside "
                        "the mount's PID namespace",
                        thread_id);
  }
  KernelSize& kernel_size = node.kernel_size;
  const Extent extent = call.GetKernelExtent();
  call.holds_inode_lock = false;
  if ((call.flags & O_APPEND) == 0 && !kernel_size.MayExtendInode(extent) &&
      !kernel_size.NeedsLockHolder()) {
    co_return Status();
  }
  call.has_inode_size = kernel_size.MayBeInodeSize(extent.offset);
  call.ticket =
      node.appender.sequence().AddRequest(shard.loop(), thread_id, call.request_id, extent);
  const WaitingCall waiting = co_await FindOwnCall(shard, thread_id, node.id, call);
  call.system_call = waiting.call;
  // An earlier call of a batch has released the lock, but did not extend the inode.
  call.holds_inode_lock = waiting.wait == TransferWait::kWriteRequest ||
                          (waiting.wait == TransferWait::kAllRequests &&
                           (call.has_inode_size || extent.end() > kernel_size.size()));
  if (waiting.wait == TransferWait::kNone && kernel_size.NeedsLockHolder())
    kernel_size.StartBarrier();
  co_return co_await call.ticket->WaitForTurn();
}

}  // namespace stripeflow::mount
