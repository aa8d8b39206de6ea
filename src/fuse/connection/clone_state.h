#pragma once

#include <memory>

#include "fuse/inodes/kernel_inode.h"

namespace stripeflow::mount {

// Whether the mount had a HiddenMount's clone, and has given it up after a lazy unmount.
inline bool HasCloneEnded(const KernelConnection& connection) {
  const std::weak_ptr<const void>& token = connection.hidden_mount;
  const std::weak_ptr<const void> empty;
  return token.expired() && (token.owner_before(empty) || empty.owner_before(token));
}

}  // namespace stripeflow::mount
