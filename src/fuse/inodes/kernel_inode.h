#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/event_loop.h"
#include "base/executor.h"
#include "protocol/layout.h"
#include "stripeflow/types.h"

namespace stripeflow::mount {

class BackingConnection;

// The kernel's side of a mount.
struct KernelConnection {
  int descriptor = -1;           // Of /dev/fuse.
  int cloned_descriptor = -1;    // Only of a BackingConnection. No request is read from it.
  dev_t device = 0;              // The st_dev of the mount's files.
  std::string mount_point;       // The original one, which is absolute.
  std::string hidden_directory;  // See HiddenMount::path.
  std::weak_ptr<const void> hidden_mount;  // See HiddenMount::token.
  bool flush_takes_lock = false;           // See KernelProperties.
  BackingConnection* backing = nullptr;
};

// What the mount can do to the kernel from one shard.
struct KernelAccess {
  EventLoop& loop;
  Executor& executor;
  const KernelConnection& connection;
};

using PageMap = std::map<std::uint64_t, ByteVector>;

// With this flag, the mount's own descriptor of a backing file reads from the page cache.
inline constexpr int kCachedOpenFlag = O_NONBLOCK;

// Changes the kernel's inode of one file. Except for the first three, these functions may block on
// requests to the mount, so they must not run on a shard. `connection` must outlive them.
class KernelInode {
 public:
  // `opener_thread_id` is a thread that may have the file open, or 0.
  KernelInode(const KernelConnection& connection, FileId file, pid_t opener_thread_id = 0)
      : connection_(connection), file_(file), opener_thread_id_(opener_thread_id) {}

  // Makes the kernel ignore the attributes in replies to the lookup and getattr requests that it
  // has issued so far.
  bool DiscardPendingReplies() const;
  // Does the same, and then RaiseSize. It locks only pages at inflated offsets, and no shard serves
  // reads of those.
  bool RaiseInflatedSize(std::uint64_t size) const;
  // For a file without a handle. Drops its unused dentries, and returns whether the inode remains,
  // as for an O_PATH descriptor. The result is false before Linux 6.18, which cannot drop them.
  bool IsReferenced() const;

  // Discards the pending replies, and drops the cached pages from `offset` on. A `size` of 0 stands
  // for all of them.
  bool DiscardPages(std::uint64_t offset, std::uint64_t size = 0) const;
  // Sets the size to `size`, unless it is larger already. Also works during a truncate.
  bool RaiseSize(std::uint64_t size) const;
  // Copies `changes`, each within a page, into the cached pages of a backing inode, which stay
  // mapped and do not become dirty. It leaves out the bytes that differ from `old_bytes`, since a
  // program has stored those. It can raise the size to the end of a change. `begin_store` gets the
  // index of each change after that comparison, and cancels it by returning false.
  bool StoreChanges(const std::vector<WriteExtent>& changes, WriteExtent old_bytes,
                    const std::function<bool(std::size_t)>& begin_store) const;

  // The next five make system calls on the file, through the hidden directory. If that is
  // unreachable, they need a descriptor of `opener_thread_id`.

  // Makes the kernel apply the reply to a new getattr request, unless its size is `sufficient_size`
  // already.
  bool Refresh(std::optional<std::uint64_t> sufficient_size) const;
  // Waits for no page.
  std::optional<std::uint64_t> ReadSize() const;
  // Makes the kernel send a setattr request that changes nothing. The kernel holds the inode's lock
  // exclusively for it, and never discards its reply.
  bool RunBarrier() const;
  // Writes back the dirty pages of `extent` in a backing inode, or all of them for a size of 0.
  // Returns false if it could not try.
  bool WriteBackPages(Extent extent) const;
  // Returns the cached pages of the aligned `extent` in a backing inode, by offset. Each ends at
  // the inode's size, so those past it are empty. Returns nullopt if it could not try.
  std::optional<PageMap> ReadCachedPages(Extent extent) const;

 private:
  bool Invalidate(std::int64_t offset, std::int64_t size) const;
  // Runs `action` on a new thread, with a descriptor of the file that has `open_flags`. The thread
  // has no other descriptor of the process, except `kept_descriptor`.
  bool RunOnFile(std::function<bool(int descriptor)> action, bool has_timeout,
                 int open_flags = O_PATH, int kept_descriptor = -1) const;

  const KernelConnection& connection_;
  FileId file_;
  pid_t opener_thread_id_;
};

}  // namespace stripeflow::mount
