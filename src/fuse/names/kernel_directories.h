#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <unordered_map>

#include "protocol/permissions.h"

namespace stripeflow::mount {

// The directories of which the kernel has an inode, each under the one name that it has there.
// Thread-safe.
class KernelDirectories {
 public:
  // Call it before each reply that names `file`.
  void RecordLookup(const PathReference& path, const FileInfo& file);
  // `removed_id` is the file that this mount has removed from `path`, or 0.
  void RecordRemoval(const PathReference& path, FileId removed_id);
  void RecordRename(const PathReference& source, const PathReference& target, FileId removed_id);
  // Call it once the kernel has accepted the name in `directory`.
  void RecordMove(const FileInfo& directory);
  void Forget(FileId id, std::uint64_t lookup_count);

  // The directories that a lookup has found in `parent`, while the kernel had them in another.
  std::set<FileId> ListMovedChildren(FileId parent) const;
  void ForgetMovedChild(FileId parent, FileId child);

  bool Contains(FileId id) const;
  // Those of the last lookup.
  std::optional<Permissions> FindPermissions(FileId id) const;
  bool HasOutdatedName(const FileInfo& directory) const;
  // The directory that the kernel has under `path`, or 0.
  FileId FindId(const PathReference& path) const;
  std::optional<PathReference> FindPath(FileId id) const;
  // The last attributes of a directory that this mount has removed, such as a working directory.
  std::optional<FileInfo> FindRemoved(FileId id) const;

 private:
  using Name = std::pair<FileId, std::string>;  // With its parent.

  struct Entry {
    FileInfo info;
    std::optional<Name> name;
    std::uint64_t lookup_count = 0;
    bool is_removed = false;
    std::set<FileId> moved_children;
  };

  // Returns the entry that had the name, or null.
  Entry* ReleaseName(const Name& name);
  void AssignName(Entry& entry, const Name& name);

  mutable std::mutex mutex_;
  std::unordered_map<FileId, Entry> entries_;
  std::map<Name, FileId> ids_by_name_;
};

}  // namespace stripeflow::mount
