#include <nlohmann/json.hpp>
#include <set>

#include "cli/file_command.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "mount_protocol/user_ioctls.h"
#include "tools/extended_attributes.h"
#include "tools/file_tree.h"

namespace stripeflow {
namespace {

// Applies one change to each operand, and continues after an error as the POSIX utilities do.
class ChangeCommand : public FileCommand {
 public:
  Status Run(const OptionSet& options) final {
    // Without this check, a path that is meant as a local one would name a cluster file.
    for (const std::string& operand : ListDestructiveOperands()) {
      if (!operand.starts_with(kClusterPrefix) && !IsMountPath(operand)) {
        return MakeError(EXDEV, "path \"{}\" must start with sf:{}", operand,
                         AcceptsMountPaths() ? ", or be inside a Stripeflow mount"
                                             : "; only cp takes local paths");
      }
    }
    DirectoryPtr cluster;
    Status failure;
    Json changed_paths = Json::array();
    for (const std::string& operand : operands_) {
      const bool is_on_mount = AcceptsMountPaths() && !operand.starts_with(kClusterPrefix);
      if (!is_on_mount && !cluster) {
        SF_ASSIGN_OR_RETURN(cluster, GetCluster(options));
      }
      const std::string path = is_on_mount ? operand : ToClusterPath(operand);
      Status status = ChangePath({is_on_mount ? CreateLocalFileSystem() : cluster, path});
      if (status.ok()) {
        changed_paths.push_back(path);
        continue;
      }
      if (!failure.ok()) PrintMessage(failure.message());
      failure = std::move(status);
    }
    if (is_json()) PrintJson({{"paths", std::move(changed_paths)}});
    return failure;
  }

 protected:
  virtual Status ChangePath(const Location& location) = 0;
  // The operands that may be removed or replaced.
  virtual std::vector<std::string> ListDestructiveOperands() const { return {}; }
  // Whether an operand without the prefix may be on a mount, which needs no cluster key.
  virtual bool AcceptsMountPaths() const { return false; }

  std::vector<std::string> operands_;

 private:
  bool IsMountPath(const std::string& path) const {
    StripingMessage message;
    return AcceptsMountPaths() &&
           CallMountIoctl(GetParentPath(path), kGetStripingIoctl, &message, "open").ok();
  }
};

class RemoveCommand final : public ChangeCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options
        .AddPathList("PATH", operands_, "Files to remove, written sf:/path or as a path on a mount")
        .MakeOperand()
        .Require();
    options.AddFlag("recursive", is_recursive_, "Remove directories and their contents")
        .SetShortName('r');
    options.AddFlag("force", ignores_missing_, "Ignore paths that do not exist").SetShortName('f');
    DefineCommonOptions(options);
  }

 private:
  Status ChangePath(const Location& location) override {
    const std::string name = GetBaseName(location.path);
    if (name.empty() || name == "." || name == "..") {
      return MakeError(EINVAL, "refusing to remove {}", location.ToString());
    }
    const Status status = Remove(location);
    if (status.code() == EISDIR) {
      return MakeError(EISDIR, "{} is a directory; pass -r to remove it", location.ToString());
    }
    return ignores_missing_ ? IgnoreError(status, ENOENT) : status;
  }

  std::vector<std::string> ListDestructiveOperands() const override { return operands_; }
  bool AcceptsMountPaths() const override { return true; }

  Status Remove(const Location& location) const {
    SF_ASSIGN_OR_RETURN(const Location entry, ResolveParent(location));
    if (!is_recursive_) return entry.directory->Unlink(entry.path);
    ProgressBar progress("rm", ProgressUnit::kFiles);
    return RemoveTree(entry, std::bind_front(&ProgressBar::Update, &progress));
  }

  bool is_recursive_ = false;
  bool ignores_missing_ = false;
};

class MakeDirectoryCommand final : public ChangeCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPathList("PATH", operands_, "Directories to create").MakeOperand().Require();
    options.AddFlag("parents", creates_parents_, "Create missing parents; accept existing ones")
        .SetShortName('p');
    DefineCommonOptions(options);
  }

 private:
  Status ChangePath(const Location& location) override {
    if (creates_parents_)
      return MakeDirectories(*location.directory, location.path, 0777, GetUmask());
    SF_ASSIGN_OR_RETURN(const Location entry, ResolveParent(location));
    return MakeDirectoryWithUmask(entry, 0777, GetUmask()).status();
  }

  bool creates_parents_ = false;
};

class MoveCommand final : public ChangeCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPathList("SOURCE", operands_, "Cluster paths, written sf:/path")
        .MakeOperand()
        .Require();
    options.AddPath("DESTINATION", destination_, "New name, or a directory")
        .MakeOperand()
        .Require();
    DefineCommonOptions(options);
  }

 private:
  std::vector<std::string> ListDestructiveOperands() const override {
    std::vector<std::string> operands = operands_;
    operands.push_back(destination_);
    return operands;
  }

  Status ChangePath(const Location& location) override {
    SF_ASSIGN_OR_RETURN(const Location source, ResolveParent(location));
    Location target{location.directory, ToClusterPath(destination_)};
    SF_ASSIGN_OR_RETURN(const DirectoryPtr directory, FindDirectory(target));
    if (directory) {
      target = {directory, GetBaseName(source.path)};
    } else if (operands_.size() > 1) {
      return MakeError(ENOTDIR, "{} is not a directory", destination_);
    } else {
      SF_ASSIGN_OR_RETURN(target, ResolveParent(target));
    }
    if (!targets_.insert(target.path).second) {
      return MakeError(EEXIST, "two sources would be moved to {}", target.ToString());
    }
    SF_RETURN_IF_ERROR(CheckNotLinkTarget(source, target));
    return source.directory->Rename(source.path, *target.directory, target.path);
  }

  std::string destination_;
  std::set<std::string> targets_;
};

const CommandRegistration<RemoveCommand> kRemoveRegistration({
    .name = "rm",
    .summary = "Remove files or directories from the cluster",
    .examples = {"stripeflow rm sf:/run7/restart.nc", "stripeflow rm -r sf:/run6"},
});

const CommandRegistration<MakeDirectoryCommand> kMakeDirectoryRegistration({
    .name = "mkdir",
    .summary = "Create directories in the cluster",
    .examples = {"stripeflow mkdir -p sf:/run7/checkpoints"},
});

const CommandRegistration<MoveCommand> kMoveRegistration({
    .name = "mv",
    .summary = "Rename files or directories within the cluster, atomically",
    .examples = {"stripeflow mv sf:/run7/restart.tmp sf:/run7/restart.nc"},
});

}  // namespace
}  // namespace stripeflow
