#include "fuse/names/removal_table.h"

#include <algorithm>

namespace stripeflow::mount {

std::shared_ptr<RemovalTable::Removal> RemovalTable::BeginRemoval(pid_t thread_id,
                                                                  PathReference path) {
  const std::scoped_lock lock(mutex_);
  const auto position = removals_.emplace(removals_.end());
  position->thread_id = thread_id;
  position->path = std::move(path);
  const auto end_removal = [this, position](Removal* /*removal*/) {
    const std::scoped_lock erase_lock(mutex_);
    removals_.erase(position);
  };
  return {&*position, end_removal};
}

bool RemovalTable::MayDecrementLinkCount(const FileInfo& info, pid_t thread_id) const {
  if (info.parent == 0 || info.type == FileType::kDirectory) return false;
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(removals_, [&](const Removal& removal) {
    if (removal.file != info.id || (thread_id != 0 && removal.thread_id == thread_id)) return false;
    // The removal of the only name must leave a count of 0.
    return info.other_link_count != 0 || info.parent != removal.path.base ||
           info.name != removal.path.path;
  });
}

}  // namespace stripeflow::mount
