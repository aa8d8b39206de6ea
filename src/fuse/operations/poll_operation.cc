#include "fuse/operations/poll_operation.h"

#include <poll.h>

#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

constexpr unsigned kReadyEvents = POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM;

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
  fuse_reply_poll(raw, is_ready ? kReadyEvents : 0);
}

}  // namespace stripeflow::mount
