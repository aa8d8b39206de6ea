#include "base/durable_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/file_descriptor.h"

namespace stripeflow {

bool SyncDirectoryAt(int base_descriptor, const std::string& path) {
  const FileDescriptor directory(
      ::openat(base_descriptor, path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // EINVAL: the file system has no fsync for directories.
  if (directory.is_valid()) return ::fsync(directory.get()) == 0 || errno == EINVAL;
  if (errno != EACCES) return false;
  // A user can change a directory without read permission, which fsync and syncfs need.
  ::sync();
  return true;
}

Status SyncParentDirectory(const std::string& path) {
  if (SyncDirectoryAt(AT_FDCWD, std::filesystem::path(path).parent_path() / ".")) return {};
  return MakeSystemError("cannot flush the directory of " + path);
}

Status EnsureDirectory(const std::string& path, mode_t mode) {
  if (::mkdir(path.c_str(), mode) != 0) {
    return errno == EEXIST ? Status() : MakeSystemError("cannot create " + path);
  }
  if (SyncDirectoryAt(AT_FDCWD, path) && SyncDirectoryAt(AT_FDCWD, path + "/..")) return {};
  return MakeSystemError("cannot flush " + path);
}

Status EnsureDirectoryAndParents(const std::string& path, mode_t mode) {
  Status status = EnsureDirectory(path, mode);
  const std::string parent = (std::filesystem::path(path) / "").parent_path().parent_path();
  if (status.code() != ENOENT || parent.empty()) return status;
  SF_RETURN_IF_ERROR(EnsureDirectoryAndParents(parent, ACCESSPERMS));
  return EnsureDirectory(path, mode);
}

}  // namespace stripeflow
