#include "tools/tree_copy.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <set>

#include "tools/extended_attributes.h"
#include "tools/file_tree.h"
#include "tools/parallel.h"

namespace stripeflow {
namespace {

// Follows symbolic links, except those that stand for a standard stream.
Result<Location> ResolveOperand(const Location& location, bool is_target = false) {
  const bool is_standard =
      location.path == kStandardInputPath || location.path == kStandardOutputPath;
  if (is_standard && location.directory->IsStream(location.path)) return location;
  return is_target ? ResolveOutputPath(location) : FollowSymlinks(location);
}

Status MakeNotDirectoryError(const Location& location) {
  return MakeError(ENOTDIR, "{} is not a directory", location.ToString());
}

Result<FileAttributes> GetSourceAttributes(const Location& source) {
  if (source.directory->IsStream(source.path)) return FileAttributes{.mode = S_IFIFO | 0666};
  return source.directory->Stat(source.path);
}

// A directory has one id in the cluster and on all mounts. Unrelated file systems can have equal
// ids too, so a temporary file in `target` decides.
Result<bool> IsSameDirectory(FileSystem& source, FileSystem& target) {
  SF_ASSIGN_OR_RETURN(const FileAttributes source_attributes, source.LookUp("."));
  SF_ASSIGN_OR_RETURN(const FileAttributes target_attributes, target.LookUp("."));
  if (source_attributes.id != target_attributes.id) return false;
  if (source.IsCluster() && target.IsCluster()) return true;
  const std::string name = MakeTemporaryName();
  SF_RETURN_IF_ERROR(target.Open(name, {.can_write = true, .creates = true, .is_exclusive = true}));
  const Status status = source.LookUp(name).status();
  SF_RETURN_IF_ERROR(target.Unlink(name));
  SF_RETURN_IF_ERROR(IgnoreError(status, ENOENT));
  return status.ok();
}

// Collects everything to copy before it changes anything.
class CopyPlan {
 public:
  CopyPlan(bool is_recursive, const CopyOptions& options)
      : is_recursive_(is_recursive), options_(options) {}

  Status Add(const Location& source, const Location& target) {
    FileCopy copy;
    SF_ASSIGN_OR_RETURN(copy.source, ResolveOperand(source));
    SF_ASSIGN_OR_RETURN(copy.attributes, GetSourceAttributes(copy.source));
    if (!target_paths_.insert(target.path).second) {
      return MakeError(EINVAL, "two sources would be copied to {}", target.ToString());
    }
    SF_ASSIGN_OR_RETURN(copy.target, ResolveOperand(target, /*is_target=*/true));
    const bool is_target_stream = copy.target.directory->IsStream(copy.target.path);
    if (!is_target_stream) {
      SF_ASSIGN_OR_RETURN(copy.acl_umask, GetAclUmask(*copy.target.directory));
    }
    if (S_ISDIR(copy.attributes.mode)) return AddTree(copy);
    if (target.path.ends_with('/')) return MakeNotDirectoryError(target);
    if (S_ISLNK(copy.attributes.mode)) {
      return MakeError(EAGAIN, "{} was replaced during the copy", copy.source.ToString());
    }
    SF_ASSIGN_OR_RETURN(const bool is_rewritten, is_target_stream ? false : IsRewritten(copy));
    if (is_rewritten) {
      rewritten_files_.push_back(std::move(copy));
    } else if (is_target_stream || copy.attributes.size == 0) {
      // Files under /proc have contents although their size is 0.
      streams_.emplace_back(std::move(copy), !is_target_stream);
    } else {
      files_.push_back(std::move(copy));
    }
    return {};
  }

  Result<CopySummary> Execute() {
    SF_RETURN_IF_ERROR(ForEachDirectory(&CopyPlan::CreateDirectory));
    for (auto& [copy, parent_index] : tree_files_) {
      copy.target.directory = directories_[parent_index].target;
      copy.acl_umask = directories_[parent_index].acl_umask;
      const bool is_own_target = directories_[parent_index].rewrites_files;
      if (S_ISREG(copy.attributes.mode)) {
        (is_own_target ? rewritten_files_ : files_).push_back(std::move(copy));
      } else if (!is_own_target) {
        symlinks_.push_back(std::move(copy));
      }
    }
    SF_RETURN_IF_ERROR(CopyFiles(files_, options_));
    SF_RETURN_IF_ERROR(
        RunInParallel(symlinks_.size(), kMetadataConcurrency,
                      [&](std::size_t index) { return CopySymlink(symlinks_[index]); }));
    CopySummary summary{files_.size() + streams_.size() + rewritten_files_.size(), 0};
    std::set<std::uint64_t> rewritten_ids;
    for (const FileCopy& file : rewritten_files_) {
      // One rewrite replaces the file under all its names.
      if (!rewritten_ids.insert(file.attributes.id).second) continue;
      SF_RETURN_IF_ERROR(options_.rewrite_file(file));
      summary.byte_count += file.attributes.size;
    }
    for (const FileCopy& file : files_) summary.byte_count += file.attributes.size;
    for (const auto& [copy, is_target_regular] : streams_) {
      SF_ASSIGN_OR_RETURN(const std::uint64_t size, CopyStream(copy, is_target_regular, options_));
      summary.byte_count += size;
    }
    // Children come first, because a directory's final mode may deny access to them.
    std::ranges::reverse(directories_);
    SF_RETURN_IF_ERROR(ForEachDirectory(&CopyPlan::SetDirectoryAttributes));
    return summary;
  }

 private:
  struct Directory {
    FileCopy copy;
    std::size_t depth = 0;
    std::size_t parent_index = 0;  // In `directories_`, unless `depth` is 0.
    DirectoryPtr target;           // Once it exists.
    bool is_created = false;
    bool rewrites_files = false;
    std::optional<std::uint32_t> acl_umask;  // For its entries.
  };

  Result<bool> IsRewritten(const FileCopy& copy) const {
    if (!options_.rewrite_file || copy.source.path != copy.target.path) return false;
    return IsSameDirectory(*copy.source.directory, *copy.target.directory);
  }

  // The tree is listed completely first, so a target inside it does not make the copy endless.
  Status AddTree(const FileCopy& root) {
    if (!is_recursive_) {
      return MakeError(EISDIR, "{} is a directory; pass -r to copy it", root.source.ToString());
    }
    SF_ASSIGN_OR_RETURN(const DirectoryPtr source,
                        root.source.directory->OpenDirectory(root.source.path, root.attributes.id));
    SF_ASSIGN_OR_RETURN(const std::vector<TreeEntry> tree, ListTree(source));
    std::vector<FileCopy> copies(tree.size());
    SF_RETURN_IF_ERROR(RunInParallel(tree.size(), kMetadataConcurrency, [&](std::size_t index) {
      FileCopy& copy = copies[index];
      copy.source = tree[index].location;
      copy.target.path = copy.source.path;
      SF_ASSIGN_OR_RETURN(copy.attributes, copy.source.directory->Stat(copy.source.path));
      if ((copy.attributes.mode & S_IFMT) != tree[index].type ||
          (S_ISDIR(tree[index].type) && copy.attributes.id != tree[index].id)) {
        return MakeError(EAGAIN, "{} was replaced during the copy", copy.source.ToString());
      }
      return options_.on_progress(0, 0);
    }));
    std::map<std::string, std::size_t> directory_indexes = {{".", directories_.size()}};
    directories_.push_back({root});
    for (std::size_t index = 0; index < tree.size(); ++index) {
      FileCopy& copy = copies[index];
      const std::uint32_t mode = copy.attributes.mode;
      const std::size_t parent_index =
          directory_indexes.at(GetParentPath(tree[index].relative_path));
      if (S_ISDIR(mode)) {
        directory_indexes[tree[index].relative_path] = directories_.size();
        directories_.push_back({std::move(copy), tree[index].depth, parent_index});
      } else if (S_ISREG(mode) || S_ISLNK(mode)) {
        tree_files_.emplace_back(std::move(copy), parent_index);
      } else {
        return MakeError(ENOTSUP, "{} is not a regular file, directory or symbolic link",
                         copy.source.ToString());
      }
    }
    return {};
  }

  // In the order of `directories_`, but those of one depth concurrently.
  Status ForEachDirectory(Status (CopyPlan::*step)(Directory&) const) {
    return RunInStages(
        directories_.size(), kMetadataConcurrency,
        [&](std::size_t index) { return directories_[index].depth; },
        [&](std::size_t index) { return (this->*step)(directories_[index]); });
  }

  Status CreateDirectory(Directory& directory) const {
    Location& target = directory.copy.target;
    if (directory.depth != 0) {
      target.directory = directories_[directory.parent_index].target;
      directory.copy.acl_umask = directories_[directory.parent_index].acl_umask;
    }
    Result<DirectoryPtr> result = target.directory->MakeDirectory(target.path, S_IRWXU);
    directory.is_created = result.ok();
    if (result.status().code() == EEXIST) result = FindDirectory(target);
    SF_ASSIGN_OR_RETURN(directory.target, std::move(result));
    if (!directory.target) {
      return MakeError(ENOTDIR, "cannot replace the file {} with the directory {}",
                       target.ToString(), directory.copy.source.ToString());
    }
    directory.acl_umask = directory.copy.acl_umask;
    if (directory.is_created) return {};
    SF_ASSIGN_OR_RETURN(directory.acl_umask, GetAclUmask(*directory.target));
    if (!options_.rewrite_file) return {};
    const Location& source = directory.copy.source;
    SF_ASSIGN_OR_RETURN(const DirectoryPtr source_directory,
                        source.directory->OpenDirectory(source.path, directory.copy.attributes.id));
    SF_ASSIGN_OR_RETURN(directory.rewrites_files,
                        IsSameDirectory(*source_directory, *directory.target));
    return {};
  }

  Status SetDirectoryAttributes(Directory& directory) const {
    if (!directory.is_created && !options_.preserves_attributes) return {};
    SF_ASSIGN_OR_RETURN(const FileAttributes target, directory.target->LookUp("."));
    if (options_.preserves_attributes && !directory.rewrites_files)
      SF_RETURN_IF_ERROR(CopyExtendedMetadata(directory, target.id));
    AttributeUpdate update = GetCopyAttributes(directory.copy, options_);
    // The target's own bit gives later files the group of their project.
    update.mode = update.mode.value_or(0) | (target.mode & S_ISGID);
    // Its own mode from the listing could undo a concurrent chmod.
    if (directory.rewrites_files) update.mode.reset();
    return directory.target->SetOwnAttributes(update);
  }

  // It also updates the source's mode, which is part of the access ACL.
  static Status CopyExtendedMetadata(Directory& directory, std::uint64_t target_id) {
    FileCopy& copy = directory.copy;
    SF_ASSIGN_OR_RETURN(const ExtendedMetadata source, copy.source.directory->GetExtendedMetadata(
                                                           copy.source.path, copy.attributes.id));
    copy.attributes.mode = S_IFDIR | source.mode;
    SF_ASSIGN_OR_RETURN(const ExtendedMetadata previous,
                        directory.target->GetExtendedMetadata(".", target_id));
    return ApplyExtendedAttributes({directory.target, "."}, target_id, source.attributes,
                                   previous.attributes);
  }

  static Status CopySymlink(const FileCopy& copy) {
    FileSystem& directory = *copy.target.directory;
    SF_ASSIGN_OR_RETURN(const Symlink link, copy.source.directory->ReadSymlink(copy.source.path));
    SF_RETURN_IF_ERROR(CheckNotLinkTarget(copy.source, copy.target));
    const std::string temporary_name = MakeTemporaryName();
    SF_RETURN_IF_ERROR(directory.CreateSymlink(link.target, temporary_name));
    Status status = directory.Rename(temporary_name, directory, copy.target.path);
    if (!status.ok()) std::ignore = directory.Unlink(temporary_name);
    return status;
  }

  const bool is_recursive_;
  const CopyOptions& options_;
  std::set<std::string> target_paths_;
  std::vector<Directory> directories_;  // Each before its children.
  // The files and symbolic links in trees, with the index of their directory in `directories_`.
  std::vector<std::pair<FileCopy, std::size_t>> tree_files_;
  std::vector<FileCopy> files_;
  std::vector<FileCopy> symlinks_;
  std::vector<FileCopy> rewritten_files_;           // Each is its own target.
  std::vector<std::pair<FileCopy, bool>> streams_;  // With whether the target is a regular file.
};

}  // namespace

Result<CopySummary> CopyPaths(const std::vector<Location>& sources, const Location& destination,
                              bool is_recursive, const CopyOptions& options) {
  SF_ASSIGN_OR_RETURN(const DirectoryPtr directory, FindDirectory(destination));
  if (!directory && sources.size() > 1) return MakeNotDirectoryError(destination);
  CopyPlan plan(is_recursive, options);
  for (const Location& source : sources) {
    std::string name = GetBaseName(source.path);
    if (name == ".." || name.empty()) name = std::string(".");
    SF_RETURN_IF_ERROR(plan.Add(source, directory ? Location{directory, name} : destination));
  }
  return plan.Execute();
}

}  // namespace stripeflow
