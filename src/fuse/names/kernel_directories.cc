#include "fuse/names/kernel_directories.h"

namespace stripeflow::mount {

void KernelDirectories::RecordLookup(const PathReference& path, const FileInfo& file) {
  const std::scoped_lock lock(mutex_);
  const Name name(path.base, path.path);
  const auto found = entries_.find(file.id);
  const bool has_moved =
      found != entries_.end() && (!found->second.name || found->second.name->first != path.base);
  ReleaseName(name);
  if (file.type != FileType::kDirectory) return;
  Entry& entry = entries_[file.id];
  entry.info = file;
  entry.is_removed = false;
  ++entry.lookup_count;
  if (has_moved) {
    entries_[path.base].moved_children.insert(file.id);
  } else {
    AssignName(entry, name);
  }
}

void KernelDirectories::RecordRemoval(const PathReference& path, FileId removed_id) {
  const std::scoped_lock lock(mutex_);
  ReleaseName({path.base, path.path});
  const auto found = entries_.find(removed_id);
  if (found != entries_.end()) found->second.is_removed = true;
}

void KernelDirectories::RecordRename(const PathReference& source, const PathReference& target,
                                     FileId removed_id) {
  RecordRemoval(target, removed_id);
  const std::scoped_lock lock(mutex_);
  if (Entry* entry = ReleaseName({source.base, source.path})) {
    AssignName(*entry, {target.base, target.path});
  }
}

void KernelDirectories::RecordMove(const FileInfo& directory) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(directory.id);
  if (found == entries_.end()) return;
  const Name name(directory.parent, directory.name);
  ReleaseName(name);
  AssignName(found->second, name);
}

void KernelDirectories::Forget(FileId id, std::uint64_t lookup_count) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.lookup_count -= std::min(entry.lookup_count, lookup_count);
  if (entry.lookup_count != 0) return;
  if (entry.name) ids_by_name_.erase(*entry.name);
  entries_.erase(found);
}

std::set<FileId> KernelDirectories::ListMovedChildren(FileId parent) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(parent);
  return found != entries_.end() ? found->second.moved_children : std::set<FileId>();
}

void KernelDirectories::ForgetMovedChild(FileId parent, FileId child) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(parent);
  if (found != entries_.end()) found->second.moved_children.erase(child);
}

bool KernelDirectories::Contains(FileId id) const {
  const std::scoped_lock lock(mutex_);
  return entries_.contains(id);
}

std::optional<Permissions> KernelDirectories::FindPermissions(FileId id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end()) return std::nullopt;
  return Permissions::FromFile(found->second.info);
}

bool KernelDirectories::HasOutdatedName(const FileInfo& directory) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(directory.id);
  return directory.id != kRootDirectoryId && found != entries_.end() &&
         found->second.name != Name(directory.parent, directory.name);
}

FileId KernelDirectories::FindId(const PathReference& path) const {
  const std::scoped_lock lock(mutex_);
  const auto found = ids_by_name_.find({path.base, path.path});
  return found != ids_by_name_.end() ? found->second : 0;
}

std::optional<PathReference> KernelDirectories::FindPath(FileId id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end() || !found->second.name) return std::nullopt;
  return PathReference{found->second.name->first, found->second.name->second};
}

std::optional<FileInfo> KernelDirectories::FindRemoved(FileId id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end() || !found->second.is_removed) return std::nullopt;
  return found->second.info;
}

KernelDirectories::Entry* KernelDirectories::ReleaseName(const Name& name) {
  const auto node = ids_by_name_.extract(name);
  if (node.empty()) return nullptr;
  Entry& entry = entries_.at(node.mapped());
  entry.name.reset();
  return &entry;
}

void KernelDirectories::AssignName(Entry& entry, const Name& name) {
  if (entry.name) ids_by_name_.erase(*entry.name);
  entry.name = name;
  ids_by_name_[name] = entry.info.id;
}

}  // namespace stripeflow::mount
