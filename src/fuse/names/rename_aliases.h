#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/event_loop.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// Covers the time between two lookups of one system call.
inline constexpr Duration kLookupLifetime = 10min;

// The kernel looks up a rename's source and then its target, and reports success without a request
// if both are one inode. So if another mount has renamed the file in between, the second lookup
// gets an *alias*, an inode of its own. The rename request has only names. Any other use of an
// alias gets ESTALE, on which the kernel repeats the path walk.
//
// All *hidden* callers, those outside the mount's PID namespace, have the id 0, so any of their
// lookups may be that second one. Each new name of a file that they have looked up therefore gives
// aliases until one is used. Its lookup held the directory's lock, so no rename was between its two
// lookups then. Thread-safe.
class RenameAliases {
 public:
  FileId CreateAlias();

  // Returns the alias for the reply, if the lookup needs one.
  std::optional<FileId> RecordHiddenLookup(const PathReference& path, const FileInfo& file,
                                           TimePoint now);
  // Call it before the reply, while the rename holds the directory's lock.
  void RecordHiddenRename(const PathReference& target, TimePoint now);
  // Call it for each request on an inode that may be an alias. Returns whether it is one.
  bool RecordUse(FileId id);

  void RemoveExpired(TimePoint now);

 private:
  static constexpr FileId kFirstAliasId = FileId{3} << 62;

  using Name = std::pair<FileId, std::string>;  // With its parent.

  struct KnownFile {
    Revision first_revision = 0;
    // The `entry_revision` at which a name needs no alias.
    std::map<Name, Revision> confirmed_revisions;
    TimePoint lookup_time;
  };
  struct Alias {
    FileId file = 0;
    Name name;
    Revision revision = 0;
    TimePoint lookup_time;
  };

  std::mutex mutex_;
  FileId next_alias_id_ = kFirstAliasId;
  std::unordered_map<FileId, KnownFile> files_;
  std::unordered_map<FileId, Alias> aliases_;
  std::map<Name, TimePoint> rename_times_;
  TimePoint next_expiry_check_;
};

}  // namespace stripeflow::mount
