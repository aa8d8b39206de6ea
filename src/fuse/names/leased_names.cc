#include "fuse/names/leased_names.h"

namespace stripeflow::mount {
namespace {

// How long the results wait for the next extension of their lease.
constexpr Duration kRetentionTime = 1s;

}  // namespace

void LeasedNames::Save(const LookupPathRequest& request, const LookupPathReply& reply,
                       TimePoint send_time) {
  if (reply.lease_revision == 0) return;
  const std::scoped_lock lock(mutex_);
  if (reply.lease_revision < revision_) return;
  if (reply.lease_revision > revision_ || ids_.size() + files_.size() >= kMaxEntryCount) Clear();
  revision_ = reply.lease_revision;
  expiry_ = std::max(expiry_, send_time + reply.lease_duration_us * 1us);
  if (reply.base) files_.insert_or_assign(request.base, *reply.base);
  FileId directory = request.base;
  for (std::size_t index = 0; index < request.names.size(); ++index) {
    const FileInfo* file = index < reply.files.size() ? &reply.files[index] : nullptr;
    SaveName(directory, request.names[index], file);
    if (file == nullptr || file->type != FileType::kDirectory) return;
    directory = file->id;
  }
}

std::optional<Result<FileInfo>> LeasedNames::Find(const PathReference& path, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  if (now >= expiry_) return std::nullopt;
  FileId id = path.base;
  if (!path.path.empty()) {
    const auto found = ids_.find({path.base, path.path});
    if (found == ids_.end()) return std::nullopt;
    id = found->second;
    if (id == 0) return Result<FileInfo>(MakeSystemError(path.path, ENOENT));
  }
  const auto file = files_.find(id);
  if (file == files_.end()) return std::nullopt;
  return Result<FileInfo>(file->second);
}

void LeasedNames::RemoveExpired(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now < expiry_ + kRetentionTime) return;
  Clear();
  revision_ = 0;
}

void LeasedNames::SaveName(FileId directory, const std::string& name, const FileInfo* file) {
  ids_[{directory, name}] = file != nullptr ? file->id : 0;
  if (file != nullptr) files_.insert_or_assign(file->id, *file);
}

void LeasedNames::Clear() {
  ids_.clear();
  files_.clear();
  expiry_ = TimePoint::min();
}

}  // namespace stripeflow::mount
