#include "tools/file_tree.h"

#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "tools/parallel.h"

namespace stripeflow {
namespace {

std::string GetTemporaryPrefix(std::string_view tag) { return fmt::format(".stripeflow-{}", tag); }

Result<std::vector<TreeEntry>> ListChildren(const TreeEntry& parent, bool needs_ids) {
  DirectoryPtr directory = parent.location.directory;
  if (parent.depth != 0) {
    SF_ASSIGN_OR_RETURN(directory, directory->OpenDirectory(parent.location.path, parent.id));
  }
  SF_ASSIGN_OR_RETURN(const auto listing,
                      needs_ids ? directory->ListDirectory(".") : directory->ListNames("."));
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

// ESTALE is for a directory that is known by its id.
bool HasVanished(const Status& status) {
  return status.code() == ENOENT || status.code() == ESTALE;
}

struct RemovalBatch {
  std::size_t first_index = 0;  // In the tree. All entries have its directory and kind.
  std::vector<std::string> names;
};

std::vector<RemovalBatch> SplitIntoBatches(const std::vector<TreeEntry>& tree) {
  std::vector<RemovalBatch> batches;
  const auto get_kind = [&](std::size_t index) {
    return std::pair(tree[index].location.directory.get(), S_ISDIR(tree[index].type));
  };
  for (std::size_t index = 0; index < tree.size(); ++index) {
    const auto& [directory, name] = tree[index].location;
    if (batches.empty() || get_kind(index) != get_kind(index - 1) ||
        batches.back().names.size() == directory->GetRemovalBatchSize()) {
      batches.push_back({index});
    }
    batches.back().names.push_back(name);
  }
  return batches;
}

}  // namespace

Result<std::vector<TreeEntry>> ListTree(const DirectoryPtr& directory, bool is_recursive,
                                        bool is_for_removal) {
  std::vector<TreeEntry> tree;
  std::vector<TreeEntry> level = {{.location = {directory, "."}}};
  while (!level.empty()) {
    std::vector<std::vector<TreeEntry>> listings(level.size());
    SF_RETURN_IF_ERROR(RunInParallel(level.size(), kMetadataConcurrency, [&](std::size_t index) {
      auto children = ListChildren(level[index], /*needs_ids=*/!is_for_removal);
      if (is_for_removal && HasVanished(children.status())) return Status();
      SF_ASSIGN_OR_RETURN(listings[index], std::move(children));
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
  SF_ASSIGN_OR_RETURN(std::vector<TreeEntry> tree,
                      ListTree(root, /*is_recursive=*/true, /*is_for_removal=*/true));
  std::ranges::stable_sort(tree, std::greater(), [](const TreeEntry& child) {
    return std::pair(child.depth, S_ISDIR(child.type));
  });
  const std::vector<RemovalBatch> batches = SplitIntoBatches(tree);
  const auto get_depth = [&](std::size_t index) { return tree[batches[index].first_index].depth; };
  const auto remove_batch = [&](std::size_t index) {
    const auto& [first_index, names] = batches[index];
    on_progress(first_index, tree.size());
    const TreeEntry& first = tree[first_index];
    const Status removal = first.location.directory->RemoveNames(names, S_ISDIR(first.type));
    // Whatever remains fails the removal of its directory.
    return HasVanished(removal) ? Status() : removal;
  };
  const std::size_t thread_count = std::min(
      kMetadataConcurrency, root->GetRemovalConcurrency() * batches.size() / (tree.size() + 1) + 1);
  SF_RETURN_IF_ERROR(RunInStages(batches.size(), thread_count, get_depth, remove_batch));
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
