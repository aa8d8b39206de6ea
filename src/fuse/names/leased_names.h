#pragma once

#include <map>
#include <mutex>
#include <unordered_map>

#include "base/event_loop.h"
#include "protocol/meta_path_messages.h"

namespace stripeflow::mount {

// The results of lookups under the services' shared cache lease, during which the namespace does
// not change. Each reply under the same lease extends all of them. See specs/mount_lease.pml.
// Thread-safe.
class LeasedNames {
 public:
  static constexpr std::size_t kMaxEntryCount = 8192;

  void Save(const LookupPathRequest& request, const LookupPathReply& reply, TimePoint send_time);
  // `path` has one name or none. The result is ENOENT for an absent name.
  std::optional<Result<FileInfo>> Find(const PathReference& path, TimePoint now) const;
  void RemoveExpired(TimePoint now);

 private:
  // The caller holds `mutex_`. `file` is null for an absent name.
  void SaveName(FileId directory, const std::string& name, const FileInfo* file);
  void Clear();

  mutable std::mutex mutex_;
  Revision revision_ = 0;
  TimePoint expiry_ = TimePoint::min();
  std::map<std::pair<FileId, std::string>, FileId> ids_;
  std::unordered_map<FileId, FileInfo> files_;
};

}  // namespace stripeflow::mount
