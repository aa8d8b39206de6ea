#include "tools/file_tree.h"

#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "tools/parallel.h"

namespace stripeflow {
namespace {

constexpr int kMaxSymlinkCount = 40;

std::string GetTemporaryPrefix(const std::string& path, std::string_view tag) {
  return JoinPath(GetParentPath(path), fmt::format(".stripeflow-{}", tag));
}

}  // namespace

Result<std::vector<TreeEntry>> ListTree(FileSystem& file_system, const std::string& path,
                                        bool is_recursive) {
  std::vector<TreeEntry> tree;
  std::vector<std::string> level = {""};
  for (std::size_t depth = 1; !level.empty(); ++depth) {
    std::vector<std::vector<DirectoryEntryInfo>> listings(level.size());
    SF_RETURN_IF_ERROR(RunInParallel(level.size(), kMetadataConcurrency, [&](std::size_t index) {
      SF_ASSIGN_OR_RETURN(listings[index], file_system.ListDirectory(JoinPath(path, level[index])));
      return Status();
    }));
    std::vector<std::string> next_level;
    for (std::size_t index = 0; index < level.size(); ++index) {
      for (const DirectoryEntryInfo& entry : listings[index]) {
        tree.push_back({JoinPath(level[index], entry.name), entry.type, depth});
        if (is_recursive && S_ISDIR(entry.type)) next_level.push_back(tree.back().relative_path);
      }
    }
    level = std::move(next_level);
  }
  return tree;
}

Status RemoveTree(FileSystem& file_system, const std::string& path,
                  const std::function<void(std::size_t, std::size_t)>& on_progress) {
  Status status = file_system.Unlink(path);
  if (status.code() != EISDIR) return status;
  SF_ASSIGN_OR_RETURN(std::vector<TreeEntry> tree, ListTree(file_system, path));
  std::ranges::reverse(tree);
  const auto remove_entry = [&](std::size_t index) {
    on_progress(index, tree.size());
    const std::string child = JoinPath(path, tree[index].relative_path);
    const bool is_directory = S_ISDIR(tree[index].type);
    return IgnoreError(
        is_directory ? file_system.RemoveDirectory(child) : file_system.Unlink(child), ENOENT);
  };
  SF_RETURN_IF_ERROR(RunInStages(
      tree.size(), kMetadataConcurrency, [&](std::size_t index) { return tree[index].depth; },
      remove_entry));
  return file_system.RemoveDirectory(path);
}

Status MakeDirectories(FileSystem& file_system, const std::string& path, std::uint32_t mode) {
  SF_ASSIGN_OR_RETURN(bool is_directory, IsDirectory(file_system, path));
  if (is_directory) return {};
  const std::string parent = GetParentPath(path);
  if (parent != path) SF_RETURN_IF_ERROR(MakeDirectories(file_system, parent, mode));
  Status status = file_system.MakeDirectory(path, mode);
  if (status.code() != EEXIST) return status;
  SF_ASSIGN_OR_RETURN(is_directory, IsDirectory(file_system, path));
  return is_directory ? Status() : status;
}

Result<std::string> FollowSymlinks(FileSystem& file_system, std::string path) {
  for (int link_count = 0; link_count < kMaxSymlinkCount; ++link_count) {
    const Result<std::string> target = file_system.ReadSymlink(path);
    if (target.status().code() == EINVAL || target.status().code() == ENOENT) return path;
    SF_RETURN_IF_ERROR(target);
    path = JoinPath(GetParentPath(path), *target);
  }
  return MakeSystemError(file_system.FormatPath(path), ELOOP);
}

Result<bool> IsDirectory(FileSystem& file_system, const std::string& path) {
  // Unlike Stat of the path itself, this needs no size query if the path is a regular file.
  const Status status = file_system.Stat(JoinPath(path, ".")).status();
  if (status.code() == ENOENT || status.code() == ENOTDIR) return false;
  SF_RETURN_IF_ERROR(status);
  return true;
}

std::string MakeTemporaryPath(const std::string& path, std::string_view tag) {
  thread_local std::random_device random;
  return fmt::format("{}{:08x}{:08x}", GetTemporaryPrefix(path, tag), random(), random());
}

bool IsTemporaryPath(const std::string& path, std::string_view tag) {
  constexpr std::size_t kRandomDigitCount = 16;
  const std::string prefix = GetTemporaryPrefix(path, tag);
  return path.starts_with(prefix) && path.size() == prefix.size() + kRandomDigitCount;
}

}  // namespace stripeflow
