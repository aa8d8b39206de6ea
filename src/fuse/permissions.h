#pragma once

#include <fuse_lowlevel.h>

#include "base/result.h"
#include "protocol/meta_namespace_messages.h"

// The kernel checks every access, but against the mode and owner in its inode. Those can predate
// another mount's change: fchmod and fchown do not refresh them, and a concurrent write makes the
// kernel discard the refresh. These functions repeat the checks that such a change can revoke.
namespace stripeflow::mount {

struct Permissions {
  static Permissions FromFile(const FileInfo& file) {
    return {file.mode, file.uid, file.gid, file.permission_version};
  }

  std::uint32_t mode = 0;
  uid_t uid = 0;
  gid_t gid = 0;
  std::uint64_t version = 0;
};

// Returns EACCES unless `caller` may open a file with the open(2) `flags`.
Status CheckOpen(const fuse_ctx& caller, const Permissions& file, int flags);
// Returns EPERM unless `caller` owns the file or is privileged, or `update` changes no permission
// but the set-user-ID and set-group-ID bits, which every write clears.
Status CheckUpdate(const fuse_ctx& caller, const Permissions& file,
                   const SetAttributesRequest& update);

}  // namespace stripeflow::mount
