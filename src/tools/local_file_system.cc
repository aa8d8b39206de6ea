#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/file_descriptor.h"
#include "tools/file_system.h"

namespace stripeflow {
namespace {

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;

Status CheckCall(int return_value, std::string_view action, const std::string& path) {
  if (return_value >= 0) return {};
  const int code = errno;
  return MakeSystemError(fmt::format("cannot {} {}", action, path), code);
}

std::int64_t ToNanoseconds(const timespec& time) {
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

timespec ToTimespec(std::optional<std::int64_t> time_ns) {
  if (!time_ns) return {0, UTIME_OMIT};
  const std::chrono::nanoseconds time(*time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), (time - seconds).count()};
}

// Reopening a redirected stream by its path would lose its position and O_APPEND.
std::optional<int> FindStandardStream(const std::string& path) {
  if (path == kStandardInputPath) return STDIN_FILENO;
  if (path == kStandardOutputPath) return STDOUT_FILENO;
  return std::nullopt;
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
  Status Flush() override { return CheckCall(::fsync(file_.get()), "flush", path_); }

  bool MayHaveData(std::uint64_t offset, std::uint64_t size) override {
    const off_t data_offset = ::lseek(file_.get(), offset, SEEK_DATA);
    if (data_offset < 0) return errno != ENXIO;
    return static_cast<std::uint64_t>(data_offset) < offset + size;
  }
  void DropCache() override { ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED); }

 private:
  const FileDescriptor file_;
  const std::string path_;
  const bool is_seekable_;
};

class LocalFileSystem final : public FileSystem {
 public:
  explicit LocalFileSystem(int extra_open_flags) : extra_open_flags_(extra_open_flags) {}

  std::string FormatPath(const std::string& path) const override { return path; }

  Result<std::unique_ptr<FileAccess>> Open(const std::string& path,
                                           const OpenOptions& options) override {
    const int flags = (options.can_write ? O_WRONLY : O_RDONLY) | (options.creates ? O_CREAT : 0) |
                      (options.is_exclusive ? O_EXCL : 0) | (options.truncates ? O_TRUNC : 0);
    const std::optional<int> stream = FindStandardStream(path);
    FileDescriptor file(
        stream ? ::fcntl(*stream, F_DUPFD_CLOEXEC, 0)
               : ::open(path.c_str(), flags | extra_open_flags_ | O_CLOEXEC, options.mode));
    SF_RETURN_IF_ERROR(CheckCall(file.get(), "open", path));
    return std::make_unique<LocalFile>(std::move(file), path);
  }

  Result<FileAttributes> Stat(const std::string& path) override {
    struct stat status {};
    SF_RETURN_IF_ERROR(CheckCall(::lstat(path.c_str(), &status), "access", path));
    return FileAttributes{.id = status.st_ino,
                          .mode = status.st_mode,
                          .uid = status.st_uid,
                          .gid = status.st_gid,
                          .size = static_cast<std::uint64_t>(status.st_size),
                          .access_time_ns = ToNanoseconds(status.st_atim),
                          .modification_time_ns = ToNanoseconds(status.st_mtim),
                          .change_time_ns = ToNanoseconds(status.st_ctim)};
  }

  Result<std::vector<DirectoryEntryInfo>> ListDirectory(const std::string& path) override {
    std::vector<DirectoryEntryInfo> entries;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      const Result<FileAttributes> info = Stat(entry->path());
      if (info.status().code() == ENOENT) continue;
      SF_RETURN_IF_ERROR(info);
      entries.push_back({entry->path().filename(), info->id, info->mode & S_IFMT});
    }
    if (error) return MakeSystemError("cannot list " + path, error.value());
    return entries;
  }

  Status MakeDirectory(const std::string& path, std::uint32_t mode) override {
    return CheckCall(::mkdir(path.c_str(), mode), "create directory", path);
  }
  Status RemoveDirectory(const std::string& path) override {
    return CheckCall(::rmdir(path.c_str()), "remove directory", path);
  }
  Status Unlink(const std::string& path) override {
    return CheckCall(::unlink(path.c_str()), "remove", path);
  }
  Status Rename(const std::string& source_path, const std::string& target_path) override {
    return CheckCall(::rename(source_path.c_str(), target_path.c_str()), "rename to", target_path);
  }
  Status CreateSymlink(const std::string& target, const std::string& path) override {
    return CheckCall(::symlink(target.c_str(), path.c_str()), "create symbolic link", path);
  }

  Result<std::string> ReadSymlink(const std::string& path) override {
    std::error_code error;
    std::string target = std::filesystem::read_symlink(path, error);
    if (error) return MakeSystemError("cannot read symbolic link " + path, error.value());
    return target;
  }

  Status SetAttributes(const std::string& path, const AttributeUpdate& update) override {
    if (update.uid || update.gid) {
      SF_RETURN_IF_ERROR(
          CheckCall(::chown(path.c_str(), update.uid.value_or(-1), update.gid.value_or(-1)),
                    "set the owner of", path));
    }
    if (update.mode) {
      SF_RETURN_IF_ERROR(CheckCall(::chmod(path.c_str(), *update.mode), "set the mode of", path));
    }
    const std::array times = {ToTimespec(update.access_time_ns),
                              ToTimespec(update.modification_time_ns)};
    return CheckCall(::utimensat(AT_FDCWD, path.c_str(), times.data(), 0), "set the times of",
                     path);
  }

  bool IsStream(const std::string& path) override {
    struct stat status {};
    return FindStandardStream(path) || (::stat(path.c_str(), &status) == 0 &&
                                        !S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode));
  }

 private:
  const int extra_open_flags_;
};

}  // namespace

std::unique_ptr<FileSystem> CreateLocalFileSystem(int extra_open_flags) {
  return std::make_unique<LocalFileSystem>(extra_open_flags);
}

}  // namespace stripeflow
