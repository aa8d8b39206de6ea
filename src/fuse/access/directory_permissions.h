#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/event_loop.h"
#include "fuse/access/permissions.h"

namespace stripeflow::mount {

// The kernel discards the attributes in a reply if it has applied another one since the request,
// even an older one. This class finds the lookups that could thus miss a change of a directory's
// mode, owner or times (journal/mount.md). Thread-safe.
class DirectoryPermissions {
 public:
  // Call it before each reply with `info`. If that is a directory, it gets the newest known mode,
  // owner and access ACL.
  void PrepareReply(FileInfo& info, TimePoint now);
  // Returns the newest permissions that a recent reply has had, unless the last one was before
  // `min_reply_time`.
  std::optional<Permissions> Find(FileId id, TimePoint min_reply_time = TimePoint::min());
  // Call it with the result of each lookup, which must be repeated at the returned time if that is
  // later than `now`. The kernel checks the owner and the sticky bit without a getattr request, so
  // a reply that changes those must not be discarded, and waits until the earlier ones have
  // expired.
  TimePoint ScheduleLookup(const FileInfo& info, TimePoint now);
  // Returns true once after a change that an earlier reply may hide, and before the time from
  // ScheduleLookup.
  bool TakeHiddenChange(FileId id, TimePoint now);
  // Whether a recent reply had the permissions of `info`, but other times.
  bool MayHideTimes(const FileInfo& info, TimePoint now);
  // Whether a recent reply had a later change time than `info`.
  bool HasNewerTimes(const FileInfo& info);
  // Forgets the directories whose replies the kernel has had time to process.
  void RemoveExpired(TimePoint now);

 private:
  struct Entry {
    Permissions permissions;
    TimePoint expiry = TimePoint::min();
    bool has_hidden_change = false;
    TimePoint min_lookup_time = TimePoint::min();
    std::int64_t change_time_ns = 0;                 // Of the latest reply.
    TimePoint other_time_expiry = TimePoint::min();  // Of the replies with another one.
    std::int64_t max_change_time_ns = 0;
  };

  std::mutex mutex_;
  std::unordered_map<FileId, Entry> entries_;
};

}  // namespace stripeflow::mount
