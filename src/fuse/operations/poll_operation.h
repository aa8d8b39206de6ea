#pragma once

#include <fuse_lowlevel.h>

namespace stripeflow::mount {

// A regular file is always ready, so the mount serves polls only for the RingOffsetGuard.
void ServePoll(fuse_req_t raw, fuse_ino_t id, fuse_file_info* file, fuse_pollhandle* notification);

}  // namespace stripeflow::mount
