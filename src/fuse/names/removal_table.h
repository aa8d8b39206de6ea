#pragma once

#include <sys/types.h>

#include <atomic>
#include <list>
#include <memory>
#include <mutex>

#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// The unlinks and renames in progress. After each, the kernel decrements the link count of the file
// that has lost its name, even if another reply has already lowered it, and it refuses to link an
// inode with a count of 0. Thread-safe.
class RemovalTable {
 public:
  struct Removal {
    pid_t thread_id = 0;
    PathReference path;
    std::atomic<FileId> file;  // Set it before the request to the metadata service.
  };

  // The removal is in progress until the result is destroyed.
  std::shared_ptr<Removal> BeginRemoval(pid_t thread_id, PathReference path);
  // Whether the kernel may still decrement the link count after a reply with `info` to `thread_id`.
  bool MayDecrementLinkCount(const FileInfo& info, pid_t thread_id) const;

 private:
  mutable std::mutex mutex_;
  std::list<Removal> removals_;
};

}  // namespace stripeflow::mount
