#include "tools/path_resolution.h"

#include <sys/stat.h>
#include <unistd.h>

#include "tools/file_tree.h"

#include <algorithm>

#include "tools/extended_attributes.h"

namespace stripeflow {
namespace {

constexpr int kMaxSymlinkCount = 40;

class PathWalk {
 public:
  // With `new_directory_mode`, missing directories are created.
  explicit PathWalk(std::optional<std::uint32_t> new_directory_mode = {}, std::uint32_t umask = 0)
      : new_directory_mode_(new_directory_mode), umask_(umask) {}

  Result<Location> ResolveParent(const Location& location) {
    std::string_view rest = location.path;
    if (rest.empty()) return MakeError(ENOENT, "the path is empty");
    DirectoryPtr directory = location.directory;
    SF_ASSIGN_OR_RETURN(directory, directory->OpenDirectory(rest.starts_with('/') ? "/" : "."));
    while (true) {
      rest.remove_prefix(std::min(rest.find_first_not_of('/'), rest.size()));
      const std::size_t name_size = std::min(rest.find('/'), rest.size());
      if (rest.find_first_not_of('/', name_size) == std::string_view::npos) break;
      SF_ASSIGN_OR_RETURN(directory, Enter({directory, std::string(rest.substr(0, name_size))}));
      rest.remove_prefix(name_size);
    }
    return Location{std::move(directory), rest.empty() ? "." : std::string(rest)};
  }

  Result<Location> FollowSymlinks(const Location& location, bool stops_at_descriptor = false) {
    SF_ASSIGN_OR_RETURN(Location entry, ResolveEntry(location));
    if (stops_at_descriptor &&
        entry.ToString() == fmt::format("/proc/{}/fd/{}", ::getpid(), entry.path)) {
      return Location{CreateLocalFileSystem(),
                      fmt::format("{}{}", kDescriptorPathPrefix, entry.path)};
    }
    const Result<Symlink> link = ReadSymlink(entry);
    if (link.status().code() == EINVAL || link.status().code() == ENOENT) return entry;
    SF_RETURN_IF_ERROR(link);
    SF_ASSIGN_OR_RETURN(Location target,
                        FollowSymlinks({entry.directory, link->target}, stops_at_descriptor));
    SF_RETURN_IF_ERROR(CheckTarget(entry, *link, target));
    if (stops_at_descriptor && link->is_in_proc &&
        !target.directory->OpenDirectory(target.path).ok()) {
      return MakeError(EBUSY,
                       "{} is a file that a process has open, and would keep after its "
                       "replacement; name {} if that is intended",
                       entry.ToString(), target.ToString());
    }
    return target;
  }

  Result<DirectoryPtr> ResolveDirectory(const Location& location) {
    SF_ASSIGN_OR_RETURN(const Location entry, ResolveEntry(location));
    return Enter(entry);
  }

 private:
  Result<Location> ResolveEntry(const Location& location) {
    SF_ASSIGN_OR_RETURN(Location entry, ResolveParent(location));
    entry.path = GetBaseName(entry.path);
    return entry;
  }

  Result<DirectoryPtr> Enter(const Location& entry) {
    Result<DirectoryPtr> directory = entry.directory->OpenDirectory(entry.path);
    if (directory.status().code() == ENOENT && new_directory_mode_) {
      directory = MakeDirectoryWithUmask(entry, *new_directory_mode_, umask_);
      // A concurrent caller has created it, or has already added entries.
      if (directory.status().code() == EEXIST || directory.status().code() == ESTALE) {
        directory = entry.directory->OpenDirectory(entry.path);
      }
    }
    if (directory.status().code() != ENOTDIR) return directory;
    const Result<Symlink> link = ReadSymlink(entry);
    if (link.status().code() == EINVAL) return directory;
    SF_RETURN_IF_ERROR(link);
    const auto mode = std::exchange(new_directory_mode_, std::nullopt);
    SF_ASSIGN_OR_RETURN(DirectoryPtr target, ResolveDirectory({entry.directory, link->target}));
    new_directory_mode_ = mode;
    SF_RETURN_IF_ERROR(CheckTarget(entry, *link, {target, "."}));
    return target;
  }

  Result<Symlink> ReadSymlink(const Location& entry) {
    SF_ASSIGN_OR_RETURN(Symlink link, entry.directory->ReadSymlink(entry.path));
    if (++symlink_count_ > kMaxSymlinkCount) return MakeSystemError(entry.ToString(), ELOOP);
    return link;
  }

  static Status CheckTarget(const Location& entry, const Symlink& link, const Location& target) {
    if (!entry.directory->IsPrivileged() || link.uid == 0 || link.uid == ::geteuid()) return {};
    Result<FileAttributes> attributes = target.directory->LookUp(target.path);
    if (attributes.status().code() == ENOENT) attributes = target.directory->LookUp(".");
    SF_RETURN_IF_ERROR(attributes);
    if (attributes->uid == link.uid) return {};
    return MakeError(EACCES,
                     "{} is a symbolic link of uid={} to {}, which belongs to uid={}; name that "
                     "path if it is intended",
                     entry.ToString(), link.uid, target.ToString(), attributes->uid);
  }

  std::optional<std::uint32_t> new_directory_mode_;
  std::uint32_t umask_;
  int symlink_count_ = 0;
};

Result<bool> LeadsToFile(const Location& location, const FileAttributes& expected) {
  Result<Location> resolved = FollowSymlinks(location);
  const Result<FileAttributes> file =
      resolved.ok() ? resolved->directory->LookUp(resolved->path) : resolved.status();
  const int code = file.status().code();
  if (code == ENOENT || code == ENOTDIR || code == ELOOP) return false;
  SF_RETURN_IF_ERROR(file);
  // A file of the cluster has the same id on a mount. An unrelated file rarely has all three.
  return file->id == expected.id && file->mode == expected.mode && file->uid == expected.uid;
}

}  // namespace

Result<Location> ResolveParent(const Location& location) {
  return PathWalk().ResolveParent(location);
}

Result<Location> FollowSymlinks(const Location& location) {
  return PathWalk().FollowSymlinks(location);
}

Result<Location> ResolveOutputPath(const Location& location) {
  return PathWalk().FollowSymlinks(location, /*stops_at_descriptor=*/true);
}

Result<DirectoryPtr> ResolveDirectory(const Location& location) {
  return PathWalk().ResolveDirectory(location);
}

Result<DirectoryPtr> FindDirectory(const Location& location) {
  Result<DirectoryPtr> directory = ResolveDirectory(location);
  const int code = directory.status().code();
  if (code == ENOENT || code == ENOTDIR) return DirectoryPtr();
  return directory;
}

Status CheckNotLinkTarget(const Location& source, const Location& target) {
  const Result<FileAttributes> replaced = target.directory->LookUp(target.path);
  if (!replaced.ok()) return IgnoreError(replaced.status(), ENOENT);
  if (!S_ISREG(replaced->mode)) return {};
  SF_ASSIGN_OR_RETURN(bool is_same_file, LeadsToFile(source, *replaced));
  // On a mount, an absolute target is a path of the host.
  const Result<Symlink> link = source.directory->ReadSymlink(source.path);
  if (!is_same_file && link.ok() && link->target.starts_with('/')) {
    SF_ASSIGN_OR_RETURN(is_same_file,
                        LeadsToFile({CreateLocalFileSystem(), link->target}, *replaced));
  }
  if (!is_same_file) return IgnoreError(link.status(), EINVAL);
  return MakeError(EINVAL, "{} and {} are the same file", source.ToString(), target.ToString());
}

Status MakeDirectories(FileSystem& file_system, const std::string& path, std::uint32_t mode,
                       std::uint32_t umask) {
  SF_ASSIGN_OR_RETURN(DirectoryPtr start,
                      file_system.OpenDirectory(path.starts_with('/') ? "/" : "."));
  return PathWalk(mode, umask).ResolveDirectory({std::move(start), path}).status();
}

}  // namespace stripeflow
