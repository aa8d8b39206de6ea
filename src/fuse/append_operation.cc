#include "fuse/append_operation.h"

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/call_restart.h"

namespace stripeflow::mount {
namespace {

Task<bool> ScheduleRestart(Shard& shard, pid_t thread_id) {
  return RunOnExecutor(shard.loop(), shard.executor(),
                       [thread_id] { return ScheduleCallRestart(thread_id); });
}

Task<Status> RefuseInflatedAppend(Shard& shard, FileNode& node, pid_t thread_id, CallKind kind) {
  SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
  co_await node.kernel_size.Deflate();
  if (node.kernel_size.MayBeInflated()) {
    co_return MakeError(EIO, "an append to file={} needs the mount at its original mount point",
                        node.id);
  }
  if (IsSynchronousWrite(kind)) {
    const bool will_restart = co_await ScheduleRestart(shard, thread_id);
    if (will_restart) co_return Status(kRestartError, "the inode was inflated");
  }
  co_return MakeError(ESTALE,
                      "an append without O_APPEND at open must be repeated, and the mount cannot "
                      "restart the call of pid={}",
                      thread_id);
}

}  // namespace

Task<Status> Append(Shard& shard, FileNode& node, pid_t thread_id, WriteCall& call,
                    SessionId session) {
  const SystemCallInfo& system_call = call.system_call;
  if (system_call.may_move_file_offset && node.kernel_size.IsInflatedOffset(call.kernel_offset)) {
    co_return co_await RefuseInflatedAppend(shard, node, thread_id, system_call.kind);
  }
  // An error for a later request of a call would only shorten that call.
  if (system_call.may_move_file_offset && system_call.size == call.data.size()) {
    const Result<std::uint64_t> offset =
        co_await node.appender.AppendAt(call.kernel_offset, call.data, session, thread_id);
    if (offset.ok()) call.offset = *offset;
    if (offset.status().code() != ESTALE) co_return offset.status();
    bool will_restart = false;
    const ScopeExit cancel_restart([&] {
      if (!will_restart) node.appender.CancelRestart(thread_id);
    });
    SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
    co_await node.kernel_size.CorrectSize();
    will_restart = co_await ScheduleRestart(shard, thread_id);
    if (will_restart) co_return Status(kRestartError, "the inode's size was outdated");
  }
  SF_CO_ASSIGN_OR_RETURN(call.offset, co_await node.appender.Append(call.data, session));
  co_return Status();
}

}  // namespace stripeflow::mount
