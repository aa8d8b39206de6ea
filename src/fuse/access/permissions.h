#pragma once

#include <fuse_lowlevel.h>

#include "protocol/permissions.h"

// The kernel checks every access, but against the mode and owner in its inode, which can predate
// another mount's change. So the metadata service checks each mutation again, and the mount each
// open that such a change can revoke.
namespace stripeflow::mount {

// Returns the credentials of the thread that made a request.
Caller DescribeCaller(const fuse_ctx& context);
// Compares the owner, the group and the sticky bit.
bool HaveEqualOwnership(const Permissions& left, const Permissions& right);
// Returns EACCES unless the thread may open a file with the open(2) `flags`. With
// `accepts_unknown_caller`, it leaves a thread that /proc does not show to the kernel.
Status CheckOpen(const fuse_ctx& context, const Permissions& file, int flags,
                 bool accepts_unknown_caller = false);

}  // namespace stripeflow::mount
