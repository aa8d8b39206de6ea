#include "fuse/names/rename_aliases.h"

#include <algorithm>
#include <utility>

namespace stripeflow::mount {

FileId RenameAliases::CreateAlias() {
  const std::scoped_lock lock(mutex_);
  return next_alias_id_++;
}

std::optional<FileId> RenameAliases::RecordHiddenLookup(const PathReference& path,
                                                        const FileInfo& file, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Name name{path.base, path.path};
  KnownFile& known = files_.try_emplace(file.id, KnownFile{file.entry_revision}).first->second;
  const TimePoint previous_lookup_time = std::exchange(known.lookup_time, now);
  const auto rename = rename_times_.extract(name);
  if (file.entry_revision == known.first_revision) return std::nullopt;
  Revision& confirmed_revision = known.confirmed_revisions[name];
  // No later rename has looked up its source.
  if (!rename.empty() && previous_lookup_time < rename.mapped()) {
    confirmed_revision = file.entry_revision;
  }
  if (confirmed_revision == file.entry_revision) {
    std::erase_if(known.confirmed_revisions,
                  [&](const auto& entry) { return entry.second < file.entry_revision; });
    return std::nullopt;
  }
  aliases_[next_alias_id_] = {file.id, std::move(name), file.entry_revision, now};
  return next_alias_id_++;
}

void RenameAliases::RecordHiddenRename(const PathReference& target, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  rename_times_[{target.base, target.path}] = now;
}

bool RenameAliases::RecordUse(FileId id) {
  if (id < kFirstAliasId) return false;
  const std::scoped_lock lock(mutex_);
  const auto entry = aliases_.extract(id);
  if (entry.empty()) return true;
  const Alias& alias = entry.mapped();
  const auto known = files_.find(alias.file);
  if (known == files_.end()) return true;
  Revision& confirmed_revision = known->second.confirmed_revisions[alias.name];
  confirmed_revision = std::max(confirmed_revision, alias.revision);
  return true;
}

void RenameAliases::RemoveExpired(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now < next_expiry_check_) return;
  next_expiry_check_ = now + kLookupLifetime / 10;
  const auto is_expired = [now](const auto& entry) {
    return entry.second.lookup_time + kLookupLifetime < now;
  };
  std::erase_if(files_, is_expired);
  std::erase_if(aliases_, is_expired);
  std::erase_if(rename_times_,
                [now](const auto& entry) { return entry.second + kLookupLifetime < now; });
}

}  // namespace stripeflow::mount
