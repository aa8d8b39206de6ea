#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "mount_protocol/attachment.h"
#include "preload/descriptor.h"

namespace stripeflow::preload {

// A file that this process may access directly.
struct AttachedFile {
  Attachment attachment;
  std::uint64_t file_id = 0;
  SharedSegment* segment = nullptr;

  SharedFileState& shared_state() const { return segment->files[attachment.file_index]; }
  // Whether the mount still runs and has kept the file open since it issued the attachment.
  bool IsCurrent() const;
  // Whether any lock on the file through this mount may have expired.
  bool MayHaveLostLock() const;
};

// Thread-safe.
class AttachmentCache {
 public:
  // Returns the attachment of `key`, asking the mount through `descriptor` if necessary. Returns
  // null if the mount refuses, or if its shared memory is in another IPC namespace.
  std::shared_ptr<const AttachedFile> Attach(int descriptor, const FileKey& key, bool is_write);

 private:
  static constexpr std::size_t kMaxFileCount = 4096;

  std::shared_ptr<const AttachedFile> FindCurrent(const FileKey& key, bool is_write);
  SharedSegment* MapSegment(const Attachment& attachment);

  std::mutex mutex_;
  std::map<FileKey, std::shared_ptr<const AttachedFile>> files_;
  std::map<std::uint64_t, SharedSegment*> segments_by_nonce_;
};

}  // namespace stripeflow::preload
