#include "fuse/names/namespace_hints.h"

#include <csignal>

namespace stripeflow::mount {
namespace {

// Covers the time from a rename's lookups to its permission checks.
constexpr Duration kSearchLifetime = 2s;
constexpr Duration kRemovalLifetime = 2s;

}  // namespace

void NamespaceHints::SaveDirectory(const FileInfo& directory, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  directories_[directory.id] = {directory, now, now + kDirectoryAttributeTimeout};
}

void NamespaceHints::RefreshDirectory(const FileInfo& directory, TimePoint start_time) {
  const auto found = directories_.find(directory.id);
  if (found == directories_.end()) return;
  SavedDirectory& saved = found->second;
  if (start_time >= saved.save_time || directory.change_time_ns > saved.info.change_time_ns) {
    saved.info = directory;
  }
}

void NamespaceHints::ForgetDirectory(FileId id) {
  walks_.RecordChange({id});
  const std::scoped_lock lock(mutex_);
  directories_.erase(id);
}

std::optional<FileInfo> NamespaceHints::FindDirectory(FileId id, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const auto saved = directories_.find(id);
  if (saved == directories_.end() || now >= saved->second.expiry) return std::nullopt;
  return saved->second.info;
}

void NamespaceHints::SaveLookup(pid_t thread_id, const PathReference& path, const FileInfo& file,
                                TimePoint start_time, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  RefreshDirectory(file, start_time);
  SavedLookup& lookup = lookups_[thread_id];
  // All threads outside the mount's PID namespace have the id 0.
  lookup = {.last = {path, GetEntryVersion(file)},
            .previous = lookup.FindRenameSource(path),
            .save_time = now,
            .may_be_rename_source = thread_id != 0};
  const auto found = directories_.find(path.base);
  if (found == directories_.end()) return;
  SavedDirectory& saved = found->second;
  if (start_time < saved.save_time + kDirectoryAttributeTimeout) {
    saved.expiry =
        std::min(now + kDirectoryAttributeTimeout, saved.save_time + kMaxDirectoryAttributeAge);
  }
}

std::optional<EntryVersion> NamespaceHints::TakeLookup(pid_t thread_id, const PathReference& path) {
  const std::scoped_lock lock(mutex_);
  const auto saved = lookups_.extract(thread_id);
  if (saved.empty() || !HaveEqualFields(saved.mapped().last.path, path)) return std::nullopt;
  return saved.mapped().last.version;
}

std::optional<std::string> NamespaceHints::FindNameBeforeRename(pid_t thread_id,
                                                                const PathReference& path,
                                                                const FileInfo& file) const {
  const std::scoped_lock lock(mutex_);
  const auto found = lookups_.find(thread_id);
  if (found == lookups_.end()) return std::nullopt;
  const std::optional<FoundName> source = found->second.FindRenameSource(path);
  const bool is_renamed = source && source->version.file == file.id &&
                          source->version.entry_revision != file.entry_revision;
  return is_renamed ? std::optional(source->path.path) : std::nullopt;
}

void NamespaceHints::RuleOutRename(pid_t thread_id) {
  const std::scoped_lock lock(mutex_);
  const auto found = lookups_.find(thread_id);
  if (found != lookups_.end()) found->second.may_be_rename_source = false;
}

int NamespaceHints::CountRefusal(pid_t thread_id) {
  const std::scoped_lock lock(mutex_);
  return ++lookups_[thread_id].refusal_count;
}

void NamespaceHints::ForgetLookup(pid_t thread_id) {
  const std::scoped_lock lock(mutex_);
  lookups_.erase(thread_id);
  search_expiries_.erase(search_expiries_.lower_bound({thread_id, 0}),
                         search_expiries_.lower_bound({thread_id + 1, 0}));
}

void NamespaceHints::SetUnverifiedName(pid_t thread_id, std::optional<UnverifiedName> name) {
  const std::scoped_lock lock(mutex_);
  unverified_names_.erase(thread_id);
  if (name) unverified_names_.emplace(thread_id, std::move(*name));
}

std::optional<UnverifiedName> NamespaceHints::TakeUnverifiedName(pid_t thread_id, FileId file) {
  const std::scoped_lock lock(mutex_);
  const auto entry = unverified_names_.find(thread_id);
  if (entry == unverified_names_.end() || entry->second.file != file) return std::nullopt;
  return std::move(unverified_names_.extract(entry).mapped());
}

void NamespaceHints::RecordSearch(pid_t thread_id, FileId directory, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  search_expiries_[{thread_id, directory}] = now + kSearchLifetime;
}

bool NamespaceHints::HasRecentSearch(pid_t thread_id, FileId directory, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const auto found = search_expiries_.find({thread_id, directory});
  return found != search_expiries_.end() && now < found->second;
}

void NamespaceHints::RecordRemoval(pid_t thread_id, FileId directory, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  // All threads outside the mount's PID namespace have the id 0.
  if (thread_id != 0) removal_expiries_[{thread_id, directory}] = now + kRemovalLifetime;
}

bool NamespaceHints::TakeRecentRemoval(pid_t thread_id, FileId directory, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto entry = removal_expiries_.extract({thread_id, directory});
  return !entry.empty() && now < entry.mapped();
}

void NamespaceHints::RemoveExpired(TimePoint now) {
  aliases_.RemoveExpired(now);
  listings_.RemoveExpired(now);
  leased_names_.RemoveExpired(now);
  walks_.RemoveExpired(now);
  const std::scoped_lock lock(mutex_);
  const auto is_expired = [now](const auto& entry) {
    return entry.second.save_time + kMaxDirectoryAttributeAge < now;
  };
  std::erase_if(directories_, is_expired);
  // A stopped thread may continue its call at any time.
  std::erase_if(unverified_names_,
                [](const auto& entry) { return ::kill(entry.first, 0) != 0 && errno == ESRCH; });
  std::erase_if(search_expiries_, [now](const auto& entry) { return entry.second <= now; });
  std::erase_if(removal_expiries_, [now](const auto& entry) { return entry.second <= now; });
  std::erase_if(lookups_, [now](const auto& entry) {
    return entry.second.save_time + kLookupLifetime < now;
  });
}

}  // namespace stripeflow::mount
