#include "fuse/operations/poll_operation.h"

#include <poll.h>

#include "base/run_on_executor.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

constexpr unsigned kReadyEvents = POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM;

Task<Status> ReplyAfterInspection(Shard& shard, Request& request,
                                  std::shared_ptr<RingOffsetGuard> guard) {
  const auto record_writes = [guard, thread_id = request.caller().pid] {
    guard->RecordSubmittedWrites(thread_id);
    return true;
  };
  co_await RunOnExecutor(shard.loop(), shard.executor(), record_writes);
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
  using enum RingOffsetGuard::PollReply;
  const auto reply = guard->RecordPoll(fuse_req_ctx(raw)->pid, file->poll_events, notification);
  if (reply == kReadyAfterInspection) {
    mount.GetShard(id).Submit(Request(raw), ReplyAfterInspection, guard);
  } else {
    fuse_reply_poll(raw, reply == kReady ? kReadyEvents : 0);
  }
}

}  // namespace stripeflow::mount
