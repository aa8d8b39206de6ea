#include "meta/namespace/path_resolver.h"

#include <algorithm>
#include <vector>

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMaxSymlinkCount = 40;

class PathWalk {
 public:
  PathWalk(Operation& operation, PathHints& hints, const PathReference& path, bool follows_symlink)
      : operation_(operation),
        hints_(hints),
        path_(path),
        follows_symlink_(follows_symlink),
        current_(path.base) {}

  Task<Result<ResolvedPath>> Run() {
    SF_CO_RETURN_IF_ERROR(PushComponents(path_.path));
    while (!components_.empty()) {
      std::string name = std::move(components_.back());
      components_.pop_back();
      if (name == ".") continue;
      if (name == "..") {
        SF_CO_ASSIGN_OR_RETURN(const FileInfo directory, co_await ReadUnwatched(current_));
        current_ = directory.parent;
        continue;
      }
      const std::string key = kEntries.GetKey(current_, name);
      SF_CO_ASSIGN_OR_RETURN(const auto entry,
                             co_await ReadValue<EntryRecord>(operation_.store(), key));
      hints_.Record(key, entry.value);
      const bool is_last = components_.empty();
      if (entry.value.type == FileType::kSymlink && (!is_last || follows_symlink_)) {
        SF_CO_RETURN_IF_ERROR(co_await FollowSymlink(entry.value.id));
        continue;
      }
      const bool needs_directory = !is_last || has_trailing_slash_;
      if (entry.exists() && needs_directory && entry.value.type != FileType::kDirectory) {
        co_return MakePathError(ENOTDIR, path_);
      }
      if (is_last) {
        operation_.Watch(key, entry.revision);
        ResolvedPath resolved{current_, std::move(name), entry.value.id, has_trailing_slash_};
        co_return resolved;
      }
      if (!entry.exists()) co_return MakePathError(ENOENT, path_);
      current_ = entry.value.id;
    }
    const ResolvedPath resolved{.id = current_};
    co_return resolved;
  }

 private:
  Status PushComponents(std::string_view text) {
    if (text.size() > kMaxPathSize) {
      return MakeError(ENAMETOOLONG, "path size={} exceeds {}", text.size(), kMaxPathSize);
    }
    if (text.find('\0') != std::string_view::npos) {
      return MakeError(EINVAL, "path contains a null byte");
    }
    if (text.starts_with('/')) current_ = kRootDirectoryId;
    if (components_.empty() && text.ends_with('/')) has_trailing_slash_ = true;
    while (!text.empty()) {
      const std::size_t start = text.rfind('/') + 1;  // npos + 1 is 0.
      const std::string_view name = text.substr(start);
      if (name.size() > kMaxNameSize) return MakePathError(ENAMETOOLONG, path_);
      if (!name.empty()) components_.emplace_back(name);
      text = text.substr(0, start == 0 ? 0 : start - 1);
    }
    return {};
  }

  Task<Status> FollowSymlink(FileId id) {
    if (++symlink_count_ > kMaxSymlinkCount) co_return MakePathError(ELOOP, path_);
    SF_CO_ASSIGN_OR_RETURN(const FileInfo symlink, co_await ReadUnwatched(id));
    co_return PushComponents(symlink.symlink_target);
  }

  Task<Result<FileInfo>> ReadUnwatched(FileId id) {
    SF_CO_ASSIGN_OR_RETURN(auto file,
                           co_await ReadValue<FileInfo>(operation_.store(), kFiles.GetKey(id)));
    if (file.exists()) co_return std::move(file.value);
    if (id == path_.base) co_return MakePathError(ENOENT, path_);
    co_return MakeConflictError();
  }

  Operation& operation_;
  PathHints& hints_;
  const PathReference& path_;
  bool follows_symlink_;
  FileId current_;
  std::vector<std::string> components_;  // Those still to resolve, last first.
  bool has_trailing_slash_ = false;
  std::size_t symlink_count_ = 0;
};

}  // namespace

Status MakePathError(int code, const PathReference& path) {
  if (path.path.empty()) return MakeSystemError(fmt::format("file={}", path.base), code);
  return MakeSystemError(path.path, code);
}

Task<Result<ResolvedPath>> ResolvePath(Operation& operation, PathHints& hints,
                                       const PathReference& path, bool follows_symlink) {
  PathWalk walk(operation, hints, path, follows_symlink);
  co_return co_await walk.Run();
}

Task<Result<FileInfo>> ReadFile(Operation& operation, FileId id) {
  SF_CO_ASSIGN_OR_RETURN(auto file, co_await operation.Read<FileInfo>(kFiles.GetKey(id)));
  if (!file.exists()) co_return MakeError(ESTALE, "file={} has been deleted", id);
  co_return std::move(file.value);
}

Task<Result<FileInfo>> ReadFile(Operation& operation, const PathReference& path,
                                const ResolvedPath& resolved) {
  if (resolved.id == 0) co_return MakePathError(ENOENT, path);
  Result<FileInfo> file = co_await ReadFile(operation, resolved.id);
  if (resolved.name.empty()) co_return file;
  if (file.status().code() == ESTALE) co_return MakeConflictError();
  if (!file.ok() || IsRecordedName(*file, resolved)) co_return file;
  if (file->other_link_count == 0) co_return MakeConflictError();
  // The record does not list its other links, and may be newer than the entry.
  const std::string key = kEntries.GetKey(resolved.parent, resolved.name);
  SF_CO_ASSIGN_OR_RETURN(const auto entry, co_await ReadValue<EntryRecord>(operation.store(), key));
  if (entry.value.id != resolved.id) co_return MakeConflictError();
  co_return file;
}

}  // namespace stripeflow::meta
