#include "fuse/operations/append_operation.h"

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/callers/call_restart.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

Task<bool> ScheduleRestart(Shard& shard, pid_t thread_id) {
  return RunOnExecutor(shard.loop(), shard.executor(),
                       [thread_id] { return ScheduleCallRestart(thread_id); });
}

Task<Status> RefuseInflatedAppend(Shard& shard, FileNode& node, pid_t thread_id,
                                  SystemCallInfo call) {
  SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
  co_await node.kernel_size.Deflate();
  if (node.kernel_size.MayBeInflated()) {
    co_return MakeError(EIO, "an append to file={} needs the mount at its original mount point",
                        node.id);
  }
  bool will_restart = call.repeats_after_eagain;
  if (IsSynchronousWrite(call.kind)) will_restart = co_await ScheduleRestart(shard, thread_id);
  if (will_restart) co_return Status(kRestartError, "the inode was inflated");
  co_return MakeError(ESTALE,
                      "an append without O_APPEND at open must be repeated, and the mount cannot "
                      "restart the call of pid={}",
                      thread_id);
}

bool MayBeUnguardedRingAppend(const WriteCall& call) {
  return call.may_be_append && call.system_call.transfers.empty() && (call.flags & O_DIRECT) != 0 &&
         !call.ring_guard && !call.ticket;
}

}  // namespace

Task<Status> Append(Shard& shard, Request& request, FileNode& node, WriteCall& call,
                    SessionId session) {
  const SystemCallInfo& system_call = call.system_call;
  const pid_t thread_id = request.caller().pid;
  const Appender::Writer writer{session, &request};
  if (system_call.may_move_file_offset && node.kernel_size.IsInflatedOffset(call.kernel_offset)) {
    co_return co_await RefuseInflatedAppend(shard, node, thread_id, system_call);
  }
  const Extent extent = call.GetKernelExtent();
  const bool is_first_request =
      system_call.size != 0 ? node.appender.RecordRequest(thread_id, extent, system_call.size)
                            : node.appender.RecordOpaqueRequest(thread_id, extent);
  Result<std::uint64_t> offset = Status(EINTR, "interrupted");
  const ScopeExit end_failed_call([&] {
    if (!offset.ok()) node.appender.RecordCallEnd();
  });
  // An error for a later request of a call would only shorten that call.
  if (system_call.may_move_file_offset && system_call.size != 0 && is_first_request) {
    offset = co_await node.appender.AppendAt(call.kernel_offset, call.data, writer, thread_id);
    if (offset.ok()) call.offset = *offset;
    if (offset.status().code() != ESTALE) co_return offset.status();
    bool will_restart = false;
    const ScopeExit cancel_restart([&] {
      if (!will_restart) node.appender.CancelRestart(thread_id);
    });
    SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
    co_await node.kernel_size.CorrectSize();
    // Without the mount point, the inode cannot shrink, and the call would repeat for ever.
    bool is_corrected = true;
    if (call.kernel_offset > node.last_known_size)
      is_corrected = co_await node.kernel_size.LowerSize();
    if (is_corrected) will_restart = co_await ScheduleRestart(shard, thread_id);
    if (will_restart) co_return Status(kRestartError, "the inode's size was outdated");
  }
  const bool may_be_new_call =
      system_call.size == 0 && node.kernel_size.may_append_start_at_last_end();
  auto append = is_first_request ? node.appender.Append(call.data, writer)
                                 : node.appender.ContinueAppend(call.data, writer, may_be_new_call);
  offset = co_await append;
  SF_CO_RETURN_IF_ERROR(offset);
  call.offset = *offset;
  if (system_call.size == 0) node.kernel_size.SeparateNextAppend(call.kernel_offset);
  co_return Status();
}

Task<Status> WritePossibleAppend(Shard& shard, Request& request, FileNode& node,
                                 const WriteCall& call, SessionId session) {
  const Appender::Writer writer{session, &request};
  const Result<std::uint64_t> offset =
      co_await node.appender.WriteUnlessOccupied(call.offset, call.data, writer);
  if (offset.status().code() != ESTALE) co_return offset.status();
  SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
  co_await node.kernel_size.PrepareRetry(call.holds_inode_lock);
  if (call.system_call.repeats_after_eagain) co_return Status(kRestartError, "the range has data");
  co_return offset.status();
}

void RecordAppendResult(Handle& handle, const WriteCall& call, const Status& status) {
  if (!MayBeUnguardedRingAppend(call)) return;
  if (status.ok()) {
    handle.last_append_end = call.GetKernelExtent().end();
  } else if (handle.last_append_end == call.kernel_offset) {
    handle.has_partial_append |= handle.node->kernel_size.may_append_continue();
  }
}

Status RefuseRestOfAppend(const Handle& handle, const WriteCall& call) {
  if (!handle.has_partial_append || !MayBeUnguardedRingAppend(call)) return {};
  return MakeError(EIO,
                   "io_uring may be continuing a partial append to file={}: open the file again",
                   handle.node->id);
}

}  // namespace stripeflow::mount
