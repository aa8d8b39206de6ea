#include "fuse/access/directory_permissions.h"

#include <algorithm>
#include <utility>

#include "fuse/names/namespace_hints.h"

namespace stripeflow::mount {
namespace {

// How long a thread may take to process its reply.
constexpr Duration kReplyLifetime = 1s;

}  // namespace

void DirectoryPermissions::PrepareReply(FileInfo& info, TimePoint now) {
  if (info.type != FileType::kDirectory) return;
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[info.id];
  Permissions& newest = entry.permissions;
  if (info.permission_version > newest.version && now < entry.expiry)
    entry.has_hidden_change = true;
  if (info.permission_version >= newest.version) newest = Permissions::FromFile(info);
  if (std::exchange(entry.change_time_ns, info.change_time_ns) != info.change_time_ns)
    entry.other_time_expiry = entry.expiry;
  entry.max_change_time_ns = std::max(entry.max_change_time_ns, info.change_time_ns);
  entry.expiry = now + kReplyLifetime;
  info.mode = newest.mode;
  info.uid = newest.uid;
  info.gid = newest.gid;
  info.acl_entries = newest.acl_entries;
}

std::optional<Permissions> DirectoryPermissions::Find(FileId id, TimePoint min_reply_time) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.expiry < min_reply_time + kReplyLifetime)
    return std::nullopt;
  return entry->second.permissions;
}

TimePoint DirectoryPermissions::ScheduleLookup(const FileInfo& info, TimePoint now) {
  if (info.type != FileType::kDirectory) return now;
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(info.id);
  if (found == entries_.end()) return now;
  Entry& entry = found->second;
  if (info.permission_version > entry.permissions.version && now < entry.expiry &&
      !HaveEqualOwnership(entry.permissions, Permissions::FromFile(info))) {
    // This is no reply, so it cannot hide a further change from the lookup's repetition.
    entry = {.permissions = Permissions::FromFile(info),
             .expiry = entry.expiry,
             .min_lookup_time = entry.expiry + kRoundedDirectoryAttributeTimeout};
  }
  return entry.min_lookup_time;
}

bool DirectoryPermissions::TakeHiddenChange(FileId id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  return entry != entries_.end() && (std::exchange(entry->second.has_hidden_change, false) ||
                                     now < entry->second.min_lookup_time);
}

bool DirectoryPermissions::MayHideTimes(const FileInfo& info, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(info.id);
  if (found == entries_.end()) return false;
  const Entry& entry = found->second;
  return info.permission_version == entry.permissions.version &&
         now <
             (info.change_time_ns == entry.change_time_ns ? entry.other_time_expiry : entry.expiry);
}

bool DirectoryPermissions::HasNewerTimes(const FileInfo& info) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(info.id);
  return found != entries_.end() && found->second.max_change_time_ns > info.change_time_ns;
}

void DirectoryPermissions::RemoveExpired(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) {
    return std::max(entry.second.expiry, entry.second.min_lookup_time) < now;
  });
}

}  // namespace stripeflow::mount
