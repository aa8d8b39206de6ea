#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/event_loop.h"
#include "fuse/names/leased_names.h"
#include "fuse/names/listing_table.h"
#include "fuse/names/path_walks.h"
#include "fuse/names/rename_aliases.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// How old the attributes of a directory may be when the kernel uses them.
inline constexpr Duration kDirectoryAttributeTimeout = 10ms;
// The kernel rounds that up to its clock ticks.
inline constexpr Duration kRoundedDirectoryAttributeTimeout = 2 * kDirectoryAttributeTimeout;
// The first, with the time of the lookup that precedes the use in one system call.
inline constexpr Duration kMaxDirectoryAttributeAge = 100ms;

// The answer to a lookup request that may be from before the request's system call.
struct UnverifiedName {
  PathReference path;
  FileId file = 0;
  std::uint64_t directory_permission_version = 0;
};

// The kernel holds a directory's lock during the permission check, the lookup and the create or
// unlink, so their calls to the metadata service limit the rate of changes in one directory. This
// class saves two of the calls with the results of earlier ones. Thread-safe.
class NamespaceHints {
 public:
  // `directory` is from the reply to a create or unlink, after which the kernel asks for it again.
  void SaveDirectory(const FileInfo& directory, TimePoint now);
  // Call it before any other change to the directory through this mount.
  void ForgetDirectory(FileId id);
  std::optional<FileInfo> FindDirectory(FileId id, TimePoint now) const;

  // Call it after a lookup of `path` that began at `start_time`. Attributes of its directory that
  // were valid then stay valid for the permission check of the same system call.
  void SaveLookup(pid_t thread_id, const PathReference& path, const FileInfo& file,
                  TimePoint start_time, TimePoint now);
  // What the last lookup of `thread_id` found, if it was of `path`. It may be outdated.
  std::optional<EntryVersion> TakeLookup(pid_t thread_id, const PathReference& path);
  // The other name, if any, under which `thread_id` found `file` before a rename, in its last
  // lookup that was not of `path`.
  std::optional<std::string> FindNameBeforeRename(pid_t thread_id, const PathReference& path,
                                                  const FileInfo& file) const;
  // Call it for a request or a reply that cannot occur between the two lookups of a rename.
  void RuleOutRename(pid_t thread_id);
  // Counts a refusal of the lookup after the saved one, and returns the new count.
  int CountRefusal(pid_t thread_id);
  void ForgetLookup(pid_t thread_id);

  // Call it for each lookup request.
  void SetUnverifiedName(pid_t thread_id, std::optional<UnverifiedName> name);
  std::optional<UnverifiedName> TakeUnverifiedName(pid_t thread_id, FileId file);

  // Call it at the end of each lookup in `directory`, whatever its result.
  void RecordSearch(pid_t thread_id, FileId directory, TimePoint now);
  // Whether such a lookup of `thread_id` has ended recently, and after its last ForgetLookup.
  bool HasRecentSearch(pid_t thread_id, FileId directory, TimePoint now) const;

  // Call it for an unlink or rmdir request in `directory`, which the kernel has thus allowed.
  void RecordRemoval(pid_t thread_id, FileId directory, TimePoint now);
  // Returns true once after such a request of `thread_id`.
  bool TakeRecentRemoval(pid_t thread_id, FileId directory, TimePoint now);

  RenameAliases& aliases() { return aliases_; }
  ListingTable& listings() { return listings_; }
  LeasedNames& leased_names() { return leased_names_; }
  PathWalks& walks() { return walks_; }

  void RemoveExpired(TimePoint now);

 private:
  struct SavedDirectory {
    FileInfo info;
    TimePoint save_time;
    TimePoint expiry;
  };
  struct FoundName {
    PathReference path;
    EntryVersion version;
  };
  struct SavedLookup {
    // What a rename to `target` would have found as its source.
    std::optional<FoundName> FindRenameSource(const PathReference& target) const {
      if (!may_be_rename_source) return std::nullopt;
      return HaveEqualFields(last.path, target) ? previous : last;
    }

    FoundName last;
    // The lookup before those of `last.path`, if it may be of a rename's source. The kernel looks
    // the target up twice if its cached entry is outdated.
    std::optional<FoundName> previous;
    TimePoint save_time;
    bool may_be_rename_source = false;
    int refusal_count = 0;
  };

  // Replaces saved attributes that are older than `directory`, whose lookup began at `start_time`.
  void RefreshDirectory(const FileInfo& directory, TimePoint start_time);

  RenameAliases aliases_;
  ListingTable listings_;
  LeasedNames leased_names_;
  PathWalks walks_;
  mutable std::mutex mutex_;
  std::unordered_map<FileId, SavedDirectory> directories_;
  std::unordered_map<pid_t, SavedLookup> lookups_;
  std::unordered_map<pid_t, UnverifiedName> unverified_names_;
  std::map<std::pair<pid_t, FileId>, TimePoint> search_expiries_;
  std::map<std::pair<pid_t, FileId>, TimePoint> removal_expiries_;
};

}  // namespace stripeflow::mount
