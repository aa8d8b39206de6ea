#include "tools/file_tree.h"

#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "tools/parallel.h"

namespace stripeflow {
namespace {

std::string GetTemporaryPrefix(std::string_view tag) { return fmt::format(".stripeflow-{}", tag); }

Result<std::vector<TreeEntry>> ListChildren(const TreeEntry& parent) {
  DirectoryPtr directory = parent.location.directory;
  if (parent.depth != 0) {
    SF_ASSIGN_OR_RETURN(directory, directory->OpenDirectory(parent.location.path, parent.id));
  }
  SF_ASSIGN_OR_RETURN(const auto listing, directory->ListDirectory("."));
  std::vector<TreeEntry> children;
  children.reserve(listing.size());
  for (const DirectoryEntryInfo& entry : listing) {
    children.push_back({{directory, entry.name},
                        JoinPath(parent.relative_path, entry.name),
                        entry.type,
                        parent.depth + 1,
                        entry.id});
  }
  return children;
}

}  // namespace

Result<std::vector<TreeEntry>> ListTree(const DirectoryPtr& directory, bool is_recursive) {
  std::vector<TreeEntry> tree;
  std::vector<TreeEntry> level = {{.location = {directory, "."}}};
  while (!level.empty()) {
    std::vector<std::vector<TreeEntry>> listings(level.size());
    SF_RETURN_IF_ERROR(RunInParallel(level.size(), kMetadataConcurrency, [&](std::size_t index) {
      SF_ASSIGN_OR_RETURN(listings[index], ListChildren(level[index]));
      return Status();
    }));
    level.clear();
    for (std::vector<TreeEntry>& listing : listings) {
      for (TreeEntry& entry : listing) {
        if (is_recursive && S_ISDIR(entry.type)) level.push_back(entry);
        tree.push_back(std::move(entry));
      }
    }
  }
  return tree;
}

Status RemoveTree(const Location& entry,
                  const std::function<void(std::size_t, std::size_t)>& on_progress) {
  Status status = entry.directory->Unlink(entry.path);
  if (status.code() != EISDIR) return status;
  SF_ASSIGN_OR_RETURN(const DirectoryPtr root,
                      entry.directory->OpenDirectory(GetBaseName(entry.path)));
  SF_ASSIGN_OR_RETURN(std::vector<TreeEntry> tree, ListTree(root));
  std::ranges::reverse(tree);
  const auto remove_entry = [&](std::size_t index) {
    on_progress(index, tree.size());
    const auto& [directory, name] = tree[index].location;
    return IgnoreError(
        S_ISDIR(tree[index].type) ? directory->RemoveDirectory(name) : directory->Unlink(name),
        ENOENT);
  };
  SF_RETURN_IF_ERROR(RunInStages(
      tree.size(), kMetadataConcurrency, [&](std::size_t index) { return tree[index].depth; },
      remove_entry));
  return entry.directory->RemoveDirectory(entry.path);
}

std::string MakeTemporaryName(std::string_view tag) {
  thread_local std::random_device random;
  return fmt::format("{}{:08x}{:08x}", GetTemporaryPrefix(tag), random(), random());
}

bool IsTemporaryName(const std::string& name, std::string_view tag) {
  constexpr std::size_t kRandomDigitCount = 16;
  const std::string prefix = GetTemporaryPrefix(tag);
  return name.starts_with(prefix) && name.size() == prefix.size() + kRandomDigitCount;
}

}  // namespace stripeflow
