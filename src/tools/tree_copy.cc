#include "tools/tree_copy.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "tools/file_tree.h"
#include "tools/parallel.h"

namespace stripeflow {
namespace {

Location GetChild(const Location& directory, const std::string& name) {
  return {directory.file_system, JoinPath(directory.path, name)};
}

// Returns the path after symbolic links, and its attributes. The links to pipes under /proc name no
// path, so such a link stands for its pipe.
Result<std::pair<Location, FileAttributes>> ResolveLocation(Location location) {
  FileSystem& file_system = *location.file_system;
  if (file_system.IsStream(location.path)) {
    return std::pair(location, FileAttributes{.mode = S_IFIFO | 0666});
  }
  SF_ASSIGN_OR_RETURN(location.path, FollowSymlinks(file_system, location.path));
  SF_ASSIGN_OR_RETURN(FileAttributes attributes, file_system.Stat(location.path));
  return std::pair(std::move(location), std::move(attributes));
}

// Collects everything to copy before it changes anything.
class CopyPlan {
 public:
  CopyPlan(bool is_recursive, const CopyOptions& options)
      : is_recursive_(is_recursive), options_(options) {}

  Status Add(const Location& source, Location target) {
    SF_ASSIGN_OR_RETURN(auto resolved, ResolveLocation(source));
    FileCopy copy{std::move(resolved.first), std::move(target), std::move(resolved.second)};
    FileSystem& target_file_system = *copy.target.file_system;
    if (!target_paths_.insert(copy.target.path).second) {
      return MakeError(EINVAL, "two sources would be copied to {}", copy.target.ToString());
    }
    if (S_ISDIR(copy.attributes.mode)) return AddTree(copy);
    const bool is_target_stream = target_file_system.IsStream(copy.target.path);
    if (!is_target_stream) {
      SF_ASSIGN_OR_RETURN(copy.target.path, FollowSymlinks(target_file_system, copy.target.path));
    }
    // Files under /proc have contents although their size is 0.
    if (is_target_stream || copy.attributes.size == 0) {
      streams_.emplace_back(std::move(copy), !is_target_stream);
    } else {
      files_.push_back(std::move(copy));
    }
    return {};
  }

  Result<CopySummary> Execute() {
    SF_RETURN_IF_ERROR(ForEachDirectory(&CopyPlan::CreateDirectory));
    SF_RETURN_IF_ERROR(CopyFiles(files_, options_));
    SF_RETURN_IF_ERROR(
        RunInParallel(symlinks_.size(), kMetadataConcurrency,
                      [&](std::size_t index) { return CopySymlink(symlinks_[index]); }));
    CopySummary summary{files_.size() + streams_.size(), 0};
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
    bool is_created = false;
  };

  // The tree is listed completely first, so a target inside it does not make the copy endless.
  Status AddTree(const FileCopy& root) {
    if (!is_recursive_) {
      return MakeError(EISDIR, "{} is a directory; pass -r to copy it", root.source.ToString());
    }
    FileSystem& file_system = *root.source.file_system;
    SF_ASSIGN_OR_RETURN(const std::vector<TreeEntry> tree, ListTree(file_system, root.source.path));
    std::vector<FileCopy> copies(tree.size());
    SF_RETURN_IF_ERROR(RunInParallel(tree.size(), kMetadataConcurrency, [&](std::size_t index) {
      FileCopy& copy = copies[index];
      copy.source = GetChild(root.source, tree[index].relative_path);
      copy.target = GetChild(root.target, tree[index].relative_path);
      SF_ASSIGN_OR_RETURN(copy.attributes, file_system.Stat(copy.source.path));
      return options_.on_progress(0, 0);
    }));
    directories_.push_back({root});
    for (std::size_t index = 0; index < tree.size(); ++index) {
      FileCopy& copy = copies[index];
      const std::uint32_t mode = copy.attributes.mode;
      if (S_ISDIR(mode)) {
        directories_.push_back({std::move(copy), tree[index].depth});
      } else if (S_ISREG(mode) || S_ISLNK(mode)) {
        (S_ISREG(mode) ? files_ : symlinks_).push_back(std::move(copy));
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
    const Location& target = directory.copy.target;
    Status status = target.file_system->MakeDirectory(target.path, S_IRWXU);
    directory.is_created = status.ok();
    if (status.code() != EEXIST) return status;
    SF_ASSIGN_OR_RETURN(const bool is_directory, IsDirectory(*target.file_system, target.path));
    if (is_directory) return {};
    return MakeError(ENOTDIR, "cannot replace the file {} with the directory {}", target.ToString(),
                     directory.copy.source.ToString());
  }

  Status SetDirectoryAttributes(Directory& directory) const {
    if (!directory.is_created && !options_.preserves_attributes) return {};
    const FileCopy& copy = directory.copy;
    return copy.target.file_system->SetAttributes(copy.target.path,
                                                  GetCopyAttributes(copy.attributes, options_));
  }

  static Status CopySymlink(const FileCopy& link) {
    FileSystem& file_system = *link.target.file_system;
    SF_ASSIGN_OR_RETURN(const std::string text,
                        link.source.file_system->ReadSymlink(link.source.path));
    const std::string temporary_path = MakeTemporaryPath(link.target.path);
    SF_RETURN_IF_ERROR(file_system.CreateSymlink(text, temporary_path));
    Status status = file_system.Rename(temporary_path, link.target.path);
    if (!status.ok()) std::ignore = file_system.Unlink(temporary_path);
    return status;
  }

  const bool is_recursive_;
  const CopyOptions& options_;
  std::set<std::string> target_paths_;
  std::vector<Directory> directories_;  // Each before its children.
  std::vector<FileCopy> files_;
  std::vector<FileCopy> symlinks_;
  std::vector<std::pair<FileCopy, bool>> streams_;  // With whether the target is a regular file.
};

}  // namespace

Result<CopySummary> CopyPaths(const std::vector<Location>& sources, const Location& destination,
                              bool is_recursive, const CopyOptions& options) {
  SF_ASSIGN_OR_RETURN(const bool is_directory,
                      IsDirectory(*destination.file_system, destination.path));
  if (!is_directory && (sources.size() > 1 || (destination.path.ends_with('/') && !is_recursive))) {
    return MakeError(ENOTDIR, "{} is not a directory", destination.ToString());
  }
  CopyPlan plan(is_recursive, options);
  for (const Location& source : sources) {
    std::string name = GetBaseName(source.path);
    if (name == "..") name = ".";
    SF_RETURN_IF_ERROR(plan.Add(source, is_directory ? GetChild(destination, name) : destination));
  }
  return plan.Execute();
}

}  // namespace stripeflow
