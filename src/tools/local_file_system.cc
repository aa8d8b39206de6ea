#include <dirent.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>

#include "base/durable_directory.h"
#include "base/file_descriptor.h"
#include "base/unix_time.h"
#include "mount_protocol/removal_ioctl.h"
#include "tools/file_system.h"

namespace stripeflow {
namespace {

Status CheckCall(int return_value, std::string_view action, const std::string& path) {
  if (return_value >= 0) return {};
  const int code = errno;
  return MakeSystemError(fmt::format("cannot {} {}", action, path), code);
}

timespec ToTimespecOrOmit(std::optional<std::int64_t> time_ns) {
  return time_ns ? ToTimespec(*time_ns) : timespec{0, UTIME_OMIT};
}

FileAttributes ToAttributes(const struct stat& status) {
  return FileAttributes{.id = status.st_ino,
                        .mode = status.st_mode,
                        .uid = status.st_uid,
                        .gid = status.st_gid,
                        .size = static_cast<std::uint64_t>(status.st_size),
                        .access_time_ns = ToNanoseconds(status.st_atim),
                        .modification_time_ns = ToNanoseconds(status.st_mtim),
                        .change_time_ns = ToNanoseconds(status.st_ctim)};
}

// Reopening a redirected stream by its path would lose its position and O_APPEND.
std::optional<int> FindStandardStream(const std::string& path) {
  if (path == kStandardInputPath) return STDIN_FILENO;
  if (path == kStandardOutputPath) return STDOUT_FILENO;
  if (!path.starts_with(kDescriptorPathPrefix)) return std::nullopt;
  const char* const end = path.data() + path.size();
  int descriptor = -1;
  if (std::from_chars(path.data() + kDescriptorPathPrefix.size(), end, descriptor).ptr != end)
    return std::nullopt;
  // One with FD_CLOEXEC was not inherited, so for the caller it is not open.
  return ::fcntl(descriptor, F_GETFD) == 0 ? descriptor : -1;
}

// Sets the mode last, since it may deny access.
Status SetFileAttributes(int descriptor, const AttributeUpdate& update, const std::string& path) {
  if (update.uid || update.gid) {
    SF_RETURN_IF_ERROR(
        CheckCall(::fchown(descriptor, update.uid.value_or(-1), update.gid.value_or(-1)),
                  "set the owner of", path));
  }
  const std::array times = {ToTimespecOrOmit(update.access_time_ns),
                            ToTimespecOrOmit(update.modification_time_ns)};
  SF_RETURN_IF_ERROR(CheckCall(::futimens(descriptor, times.data()), "set the times of", path));
  if (!update.mode) return {};
  return CheckCall(::fchmod(descriptor, *update.mode), "set the mode of", path);
}

// Unlike the descriptor, its link also serves calls if the file was opened with O_PATH.
std::string GetProcPath(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

Result<ExtendedAttributes> ReadExtendedAttributes(const FileDescriptor& file,
                                                  const std::string& path) {
  ExtendedAttributes attributes;
  std::string buffer(std::max(XATTR_LIST_MAX, XATTR_SIZE_MAX), '\0');
  ssize_t size = ::listxattr(GetProcPath(file).c_str(), buffer.data(), buffer.size());
  if (size < 0 && errno == EOPNOTSUPP) return attributes;
  SF_RETURN_IF_ERROR(CheckCall(static_cast<int>(size), "list the attributes of", path));
  const std::string names = buffer.substr(0, size);
  for (std::size_t offset = 0; offset < names.size(); offset = names.find('\0', offset) + 1) {
    const char* const name = &names[offset];
    if (!IsSupportedAttributeName(name)) continue;
    size = ::getxattr(GetProcPath(file).c_str(), name, buffer.data(), buffer.size());
    if (size < 0 && (errno == ENODATA || errno == EACCES)) continue;
    SF_RETURN_IF_ERROR(CheckCall(static_cast<int>(size), "read an attribute of", path));
    attributes.push_back({name, buffer.substr(0, size)});
  }
  return attributes;
}

// Pipes, terminals and the directories of some file systems have no fsync.
Status SyncFile(int descriptor, const std::string& path) {
  if (::fsync(descriptor) == 0 || errno == EINVAL) return {};
  return CheckCall(-1, "flush", path);
}

// The creation time tells a directory from an earlier one with the same inode number.
struct DirectoryIdentity {
  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
  std::uint64_t inode = 0;
  std::int64_t creation_time_ns = 0;
  bool operator==(const DirectoryIdentity&) const = default;
};

Result<DirectoryIdentity> GetIdentity(const FileDescriptor& directory, const std::string& path) {
  struct statx status {};
  SF_RETURN_IF_ERROR(
      CheckCall(::statx(directory.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status),
                "access", path));
  return DirectoryIdentity{status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                           ToNanoseconds({status.stx_btime.tv_sec, status.stx_btime.tv_nsec})};
}

Status MakeReplacedError(const std::string& path) {
  return MakeError(ESTALE, "{} was replaced by another directory", path);
}

// The links under /proc to pipes and sockets name no path, so only the kernel can follow them.
bool IsInProc(const FileDescriptor& file) {
  struct statfs status {};
  return ::fstatfs(file.get(), &status) == 0 && status.f_type == PROC_SUPER_MAGIC;
}

class LocalFile final : public FileAccess {
 public:
  LocalFile(FileDescriptor file, std::string path)
      : file_(std::move(file)),
        path_(std::move(path)),
        is_seekable_(!FindStandardStream(path_) && ::lseek(file_.get(), 0, SEEK_CUR) >= 0) {}

  Result<std::uint64_t> Read(std::uint64_t offset, MutableByteView data) override {
    std::uint64_t read_size = 0;
    while (read_size < data.size()) {
      const MutableByteView rest = data.subspan(read_size);
      const ssize_t size = is_seekable_
                               ? ::pread(file_.get(), rest.data(), rest.size(), offset + read_size)
                               : ::read(file_.get(), rest.data(), rest.size());
      if (size == 0) break;
      if (size < 0 && errno != EINTR) return CheckCall(-1, "read", path_);
      read_size += std::max<ssize_t>(size, 0);
    }
    return read_size;
  }

  Status Write(std::uint64_t offset, ByteView data) override {
    while (!data.empty()) {
      const ssize_t size = is_seekable_ ? ::pwrite(file_.get(), data.data(), data.size(), offset)
                                        : ::write(file_.get(), data.data(), data.size());
      if (size < 0 && errno != EINTR) return CheckCall(-1, "write", path_);
      data = data.subspan(std::max<ssize_t>(size, 0));
      offset += std::max<ssize_t>(size, 0);
    }
    return {};
  }

  Status Extend(std::uint64_t size) override {
    return CheckCall(::ftruncate(file_.get(), size), "extend", path_);
  }
  Status Flush() override { return SyncFile(file_.get(), path_); }

  Result<std::uint64_t> GetId() const override {
    SF_ASSIGN_OR_RETURN(const FileAttributes attributes, GetAttributes());
    return attributes.id;
  }
  Result<FileAttributes> GetAttributes() const override {
    struct stat status {};
    SF_RETURN_IF_ERROR(CheckCall(::fstat(file_.get(), &status), "access", path_));
    return ToAttributes(status);
  }
  Status SetAttributes(const AttributeUpdate& update) override {
    return SetFileAttributes(file_.get(), update, path_);
  }

  bool MayHaveData(std::uint64_t offset, std::uint64_t size) override {
    const off_t data_offset = ::lseek(file_.get(), offset, SEEK_DATA);
    if (data_offset < 0) return errno != ENXIO;
    return static_cast<std::uint64_t>(data_offset) < offset + size;
  }
  std::uint64_t FindHole(std::uint64_t offset, std::uint64_t /*size*/) override {
    return std::max<off_t>(::lseek(file_.get(), offset, SEEK_HOLE), offset);
  }
  std::size_t GetMinHoleSize() const override { return 4 * kKiB; }
  void DropCache() override { ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED); }

 private:
  const FileDescriptor file_;
  const std::string path_;
  const bool is_seekable_;
};

// A tree may have more directories than a process can keep open, so each call opens the directory
// again and checks its identity.
class LocalFileSystem final : public FileSystem {
 public:
  // An empty `path` without an `identity` is the working directory.
  LocalFileSystem(int extra_open_flags, std::string path, std::optional<DirectoryIdentity> identity)
      : extra_open_flags_(extra_open_flags), path_(std::move(path)), identity_(identity) {}

  std::string FormatPath(const std::string& path) const override {
    return JoinDisplayPath(path_, path);
  }
  bool IsPrivileged() const override { return ::geteuid() == 0; }

  Result<DirectoryPtr> OpenDirectory(const std::string& path,
                                     std::optional<std::uint64_t> id) override {
    SF_ASSIGN_OR_RETURN(const FileDescriptor directory,
                        OpenEntry(path, O_PATH | O_DIRECTORY | O_NOFOLLOW));
    SF_ASSIGN_OR_RETURN(const DirectoryIdentity identity, GetIdentity(directory, FormatPath(path)));
    if (id && *id != identity.inode) return MakeReplacedError(FormatPath(path));
    return std::make_shared<LocalFileSystem>(extra_open_flags_,
                                             path == "." ? path_ : FormatPath(path), identity);
  }

  Result<DirectoryPtr> MakeDirectory(const std::string& path, std::uint32_t mode) override {
    SF_RETURN_IF_ERROR(CallAt(::mkdirat, "create directory", path, mode));
    // No system call creates a directory and opens it, so another one may have taken the name.
    SF_ASSIGN_OR_RETURN(DirectoryPtr directory, OpenDirectory(path, {}));
    SF_ASSIGN_OR_RETURN(const auto entries, directory->ListDirectory("."));
    if (!entries.empty()) return MakeReplacedError(FormatPath(path));
    SF_RETURN_IF_ERROR(SyncDirectory(path));
    SF_RETURN_IF_ERROR(SyncDirectory(GetParentPath(path)));
    return directory;
  }

  Status SetOwnAttributes(const AttributeUpdate& update) override {
    SF_ASSIGN_OR_RETURN(const FileDescriptor directory, OpenEntry(".", O_RDONLY));
    SF_RETURN_IF_ERROR(SetFileAttributes(directory.get(), update, FormatPath(".")));
    return SyncFile(directory.get(), FormatPath("."));
  }

  Result<std::unique_ptr<FileAccess>> Open(const std::string& path,
                                           const OpenOptions& options) override {
    if (const std::optional<int> stream = FindStandardStream(path)) {
      FileDescriptor file(::fcntl(*stream, F_DUPFD_CLOEXEC, 0));
      SF_RETURN_IF_ERROR(CheckCall(file.get(), "open", path));
      return std::make_unique<LocalFile>(std::move(file), path);
    }
    const int flags = (options.can_write ? O_WRONLY : O_RDONLY) | (options.creates ? O_CREAT : 0) |
                      (options.is_exclusive ? O_EXCL : 0) | (options.truncates ? O_TRUNC : 0) |
                      (FollowsSymlinks() ? 0 : O_NOFOLLOW) | extra_open_flags_;
    SF_ASSIGN_OR_RETURN(FileDescriptor file, OpenEntry(path, flags, options.mode));
    return std::make_unique<LocalFile>(std::move(file), FormatPath(path));
  }

  Result<FileAttributes> Stat(const std::string& path) override {
    struct stat status {};
    SF_RETURN_IF_ERROR(CallAt(::fstatat, "access", path, &status, AT_SYMLINK_NOFOLLOW));
    return ToAttributes(status);
  }

  Result<ExtendedMetadata> GetExtendedMetadata(const std::string& path, std::uint64_t id) override {
    struct stat status {};
    SF_ASSIGN_OR_RETURN(const FileDescriptor file, OpenKnownFile(path, id, status));
    SF_ASSIGN_OR_RETURN(auto attributes, ReadExtendedAttributes(file, FormatPath(path)));
    return ExtendedMetadata{status.st_mode & ALLPERMS, std::move(attributes)};
  }
  Status SetExtendedAttribute(const std::string& path, std::uint64_t id, const std::string& name,
                              const std::optional<std::string>& value) override {
    struct stat status {};
    SF_ASSIGN_OR_RETURN(const FileDescriptor file, OpenKnownFile(path, id, status));
    const std::string action = fmt::format("change the attribute {:?} of", name);
    const std::string display_path = FormatPath(path);
    const std::string link = GetProcPath(file);
    const int result = value
                           ? ::setxattr(link.c_str(), name.c_str(), value->data(), value->size(), 0)
                           : ::removexattr(link.c_str(), name.c_str());
    return CheckCall(result, action, display_path);
  }

  Result<std::vector<DirectoryEntryInfo>> ListDirectory(const std::string& path) override {
    return ReadEntries(path, /*needs_ids=*/true);
  }
  Result<std::vector<DirectoryEntryInfo>> ListNames(const std::string& path) override {
    return ReadEntries(path, /*needs_ids=*/false);
  }

  std::size_t GetRemovalBatchSize() const override { return RemovalMessage::kMaxNameCount; }
  // After any failure of the ioctl, the system calls remove the rest or name the cause.
  Status RemoveNames(std::span<const std::string> names, bool are_directories) override {
    while (!names.empty()) {
      SF_RETURN_IF_ERROR(FileSystem::RemoveNames(names.first(1), are_directories));
      names = names.subspan(1);
      RemovalMessage message{are_directories};
      std::size_t count = 0;
      for (std::size_t size = 0; count < std::min(names.size(), RemovalMessage::kMaxNameCount) &&
                                 size + names[count].size() < message.names.size();) {
        size += names[count++].copy(&message.names[size], NAME_MAX) + 1;
      }
      if (count == 0) continue;
      const Result<FileDescriptor> directory = OpenEntry(".", O_RDONLY | O_DIRECTORY);
      if (!directory.ok() || ::ioctl(directory->get(), kRemoveNamesIoctl, &message) != 0)
        SF_RETURN_IF_ERROR(FileSystem::RemoveNames(names.first(count), are_directories));
      names = names.subspan(count);
    }
    return {};
  }

  Status RemoveDirectory(const std::string& path) override {
    return CallAt(::unlinkat, "remove directory", path, AT_REMOVEDIR);
  }
  Status Unlink(const std::string& path) override { return CallAt(::unlinkat, "remove", path, 0); }
  Status Rename(const std::string& source_path, FileSystem& target_directory,
                const std::string& target_path) override {
    SF_ASSIGN_OR_RETURN(const FileDescriptor source, OpenSelf());
    const auto rename = [&](int target, const char* path) {
      return ::renameat(source.get(), source_path.c_str(), target, path);
    };
    const auto& target = dynamic_cast<LocalFileSystem&>(target_directory);
    SF_RETURN_IF_ERROR(target.CallAt(rename, "rename to", target_path));
    return target.SyncDirectory(GetParentPath(target_path));
  }
  Status CreateSymlink(const std::string& target, const std::string& path) override {
    const auto create = [&](int directory, const char* link_path) {
      return ::symlinkat(target.c_str(), directory, link_path);
    };
    return CallAt(create, "create symbolic link", path);
  }

  Result<Symlink> ReadSymlink(const std::string& path) override {
    SF_ASSIGN_OR_RETURN(const FileDescriptor link, OpenEntry(path, O_PATH | O_NOFOLLOW));
    struct stat status {};
    SF_RETURN_IF_ERROR(CheckCall(::fstat(link.get(), &status), "access", FormatPath(path)));
    if (!S_ISLNK(status.st_mode) || (IsInProc(link) && IsStream(path))) {
      return MakeError(EINVAL, "{} is not a symbolic link to a path", FormatPath(path));
    }
    std::string target(PATH_MAX, '\0');
    const ssize_t size = ::readlinkat(link.get(), "", target.data(), target.size());
    SF_RETURN_IF_ERROR(CheckCall(static_cast<int>(size), "read symbolic link", FormatPath(path)));
    target.resize(size);
    return Symlink{std::move(target), status.st_uid, IsInProc(link)};
  }

  bool IsStream(const std::string& path) override {
    if (FindStandardStream(path)) return true;
    struct stat status {};
    const int flags = FollowsSymlinks() ? 0 : AT_SYMLINK_NOFOLLOW;
    return CallAt(::fstatat, "access", path, &status, flags).ok() && !S_ISREG(status.st_mode) &&
           !S_ISDIR(status.st_mode) && !S_ISLNK(status.st_mode);
  }

 private:
  Result<std::vector<DirectoryEntryInfo>> ReadEntries(const std::string& path,
                                                      bool needs_ids) const {
    SF_ASSIGN_OR_RETURN(const FileDescriptor directory, OpenEntry(path, O_RDONLY | O_DIRECTORY));
    std::vector<DirectoryEntryInfo> entries;
    alignas(dirent64) std::array<char, 32 * kKiB> buffer;
    while (const ssize_t size = ::getdents64(directory.get(), buffer.data(), buffer.size())) {
      SF_RETURN_IF_ERROR(CheckCall(static_cast<int>(size), "list", FormatPath(path)));
      for (ssize_t offset = 0; offset < size;) {
        const auto* const entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
        offset += entry->d_reclen;
        const std::string name = entry->d_name;
        if (name == "." || name == "..") continue;
        if (!needs_ids && entry->d_type != DT_DIR && entry->d_type != DT_UNKNOWN) {
          entries.push_back({name, 0, static_cast<std::uint32_t>(DTTOIF(entry->d_type))});
          continue;
        }
        struct stat status {};
        const int result = ::fstatat(directory.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW);
        if (result != 0 && errno == ENOENT) continue;
        SF_RETURN_IF_ERROR(CheckCall(result, "access", JoinPath(FormatPath(path), name)));
        entries.push_back({name, status.st_ino, status.st_mode & S_IFMT});
      }
    }
    return entries;
  }

  Result<FileDescriptor> OpenSelf() const {
    const std::string path = FormatPath(".");
    FileDescriptor directory(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    SF_RETURN_IF_ERROR(CheckCall(directory.get(), "open", path));
    if (!identity_) return directory;
    SF_ASSIGN_OR_RETURN(const DirectoryIdentity identity, GetIdentity(directory, path));
    if (identity != *identity_) return MakeReplacedError(path);
    return directory;
  }

  // `function` takes the descriptor of this directory, `path` and `arguments`.
  template <typename Function, typename... Arguments>
  Status CallAt(Function function, std::string_view action, const std::string& path,
                Arguments... arguments) const {
    // An absolute path needs no access to the working directory.
    SF_ASSIGN_OR_RETURN(const FileDescriptor directory,
                        path.starts_with('/') ? FileDescriptor() : OpenSelf());
    const std::string display_path = FormatPath(path);
    return CheckCall(function(directory.get(), path.c_str(), arguments...), action, display_path);
  }

  Result<FileDescriptor> OpenEntry(const std::string& path, int flags, mode_t mode = 0) const {
    FileDescriptor file;
    const auto open = [&](int directory, const char* entry_path) {
      file = FileDescriptor(::openat(directory, entry_path, flags | O_CLOEXEC, mode));
      return file.get();
    };
    SF_RETURN_IF_ERROR(CallAt(open, "open", path));
    return file;
  }

  Result<FileDescriptor> OpenKnownFile(const std::string& path, std::uint64_t id,
                                       struct stat& status) const {
    SF_ASSIGN_OR_RETURN(FileDescriptor file,
                        OpenEntry(path, O_PATH | (FollowsSymlinks() ? 0 : O_NOFOLLOW)));
    SF_RETURN_IF_ERROR(CheckCall(::fstat(file.get(), &status), "access", FormatPath(path)));
    if (status.st_ino == id) return file;
    return MakeError(ESTALE, "{} was replaced by another file", FormatPath(path));
  }

  Status SyncDirectory(const std::string& path) const {
    const auto sync = [](int directory, const char* entry_path) {
      return SyncDirectoryAt(directory, entry_path) ? 0 : -1;
    };
    return CallAt(sync, "flush", path);
  }

  bool FollowsSymlinks() const {
    if (!identity_) return true;
    const Result<FileDescriptor> directory = OpenSelf();
    return directory.ok() && IsInProc(*directory);
  }

  const int extra_open_flags_;
  const std::string path_;
  const std::optional<DirectoryIdentity> identity_;
};

}  // namespace

std::unique_ptr<FileSystem> CreateLocalFileSystem(int extra_open_flags) {
  return std::make_unique<LocalFileSystem>(extra_open_flags, "", std::nullopt);
}

}  // namespace stripeflow
