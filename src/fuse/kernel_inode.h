#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "protocol/layout.h"

namespace stripeflow::mount {

// The kernel's side of a mount.
struct KernelConnection {
  int descriptor = -1;  // Of /dev/fuse.
  dev_t device = 0;     // The st_dev of the mount's files.
};

// Changes the kernel's inode of one file. These functions may block on requests to the
// mount, so they must not run on a shard.
class KernelInode {
 public:
  KernelInode(const KernelConnection& connection, FileId file)
      : connection_(connection), file_(file) {}

  // Makes the kernel ignore the attributes in replies to the lookup and getattr requests that it
  // has issued so far.
  bool DiscardPendingReplies() const;
  // Does the same, and drops the cached pages from `offset` on.
  bool DiscardPages(std::uint64_t offset) const;
  // Sets the size to `size`, unless it is larger already. Also works during a truncate.
  bool RaiseSize(std::uint64_t size) const;
  // Makes the kernel apply the reply to a new getattr request, through a descriptor of `thread_id`,
  // unless its size is `sufficient_size` already. Returns false if that thread's descriptors are
  // not accessible.
  bool Refresh(pid_t thread_id, std::optional<std::uint64_t> sufficient_size) const;
  // Refreshes until the size is below `limit`. Unlike Refresh, it does not wait for the kernel to
  // drop the cached pages, so a page may stay locked meanwhile.
  bool LowerSize(pid_t thread_id, std::uint64_t limit) const;

 private:
  bool Invalidate(std::int64_t offset) const;

  KernelConnection connection_;
  FileId file_;
};

}  // namespace stripeflow::mount
