#include "fuse/operations/poll_operation.h"

#include <poll.h>

#include "base/run_on_executor.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

constexpr unsigned kReadyEvents = POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM;

Task<Status> ReplyAfterSnapshot(Shard& shard, Request& request, std::uint64_t request_id,
                                std::uint64_t handle_id, bool is_write) {
  const Handle& handle = shard.files().GetHandle(handle_id);
  const pid_t thread_id = request.caller().pid;
  const FileIdentity file{shard.mount().connection().device, handle.node->id};
  const auto guard =
      shard.mount().rings().GetTransferGuard(file.inode, handle_id, handle.flags, thread_id);
  const bool is_direct = (handle.flags & O_DIRECT) != 0;
  if (guard && (is_direct || !is_write)) {
    const auto take_snapshot = [=] {
      return TakeRingSnapshot(thread_id, file, is_write, !is_direct);
    };
    RingSnapshot snapshot = co_await RunOnExecutor(shard.loop(), shard.executor(), take_snapshot);
    guard->RecordSnapshot(request_id, thread_id, is_write, std::move(snapshot));
  }
  request.Reply(fuse_reply_poll, kReadyEvents);
  co_return Status();
}

}  // namespace

void ServePoll(fuse_req_t raw, fuse_ino_t id, fuse_file_info* file, fuse_pollhandle* notification) {
  Mount& mount = *static_cast<Mount*>(fuse_req_userdata(raw));
  const std::shared_ptr<RingOffsetGuard> guard = mount.rings().GetPollGuard(id, file->fh);
  if (!guard) {
    if (notification != nullptr) fuse_pollhandle_destroy(notification);
    // The kernel then answers all polls by itself.
    fuse_reply_err(raw, ENOSYS);
    return;
  }
  const bool is_ready = guard->RecordPoll(fuse_req_ctx(raw)->pid, file->poll_events, notification);
  if (mount.async_io() == nullptr || ClassifyPoll(file->poll_events) != RingPoll::kAttempt) {
    fuse_reply_poll(raw, is_ready ? kReadyEvents : 0);
    return;
  }
  mount.GetShard(id).Submit(Request(raw), ReplyAfterSnapshot, RequestReader::GetCurrentRequestId(),
                            file->fh, file->poll_events == POLLOUT);
}

}  // namespace stripeflow::mount
