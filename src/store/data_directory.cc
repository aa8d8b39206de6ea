#include "store/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "base/thread_pool.h"
#include "store/file_disk.h"
#include "store/open_store.h"
#include "store/rocksdb_index.h"

namespace stripeflow {
namespace {

// One each for updates, flushes and listings, and two for lookups.
constexpr std::size_t kIndexThreadCount = 5;
constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";

Result<FileDescriptor> LockDirectory(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  }
  if (error) return MakeSystemError("create the directory", error.value());
  // Locking the directory itself leaves no lock file that could be deleted while it is held.
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid()) return MakeSystemError("open the directory");
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK) return MakeError(EBUSY, "another process holds the directory's lock");
  return MakeSystemError("lock the directory");
}

Result<std::string> GetLockId(const FileDescriptor& lock) {
  struct stat attributes = {};
  if (::fstat(lock.get(), &attributes) != 0) return MakeSystemError("stat the directory");
  std::string boot_id;
  if (!(std::ifstream(kBootIdPath) >> boot_id)) return MakeSystemError(kBootIdPath);
  return fmt::format("{}:{}:{}", boot_id, attributes.st_dev, attributes.st_ino);
}

// Makes the entries of the directory, and its own entry in its parent, durable.
Status SyncDirectory(const FileDescriptor& directory) {
  const FileDescriptor parent(::openat(directory.get(), "..", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // A parent that this user cannot read was not modified by this process either.
  if (::fsync(directory.get()) != 0 || (parent.is_valid() && ::fsync(parent.get()) != 0)) {
    return MakeSystemError("fsync the directory");
  }
  return {};
}

Task<Result<DirectoryStore>> LockAndOpen(EventLoop& loop, std::filesystem::path directory,
                                         StoreOptions options) {
  SF_CO_ASSIGN_OR_RETURN(FileDescriptor lock, LockDirectory(directory));
  DirectoryStore opened;
  SF_CO_ASSIGN_OR_RETURN(opened.lock_id, GetLockId(lock));
  StoreDevices devices;
  SF_CO_ASSIGN_OR_RETURN(devices.disk, OpenFileDisk(loop, directory / "log"));
  SF_CO_ASSIGN_OR_RETURN(devices.index,
                         OpenRocksDbIndex(directory / "index", options.index_cache_size));
  SF_CO_RETURN_IF_ERROR(SyncDirectory(lock));
  devices.executor = std::make_unique<ThreadPool>(loop, "index", kIndexThreadCount);
  devices.lock = std::move(lock);
  Task<Result<std::unique_ptr<Store>>> opening = OpenStore(loop, std::move(devices), options);
  SF_CO_ASSIGN_OR_RETURN(opened.store, co_await opening);
  co_return opened;
}

}  // namespace

Task<Result<DirectoryStore>> OpenDataDirectory(EventLoop& loop, std::filesystem::path directory,
                                               StoreOptions options) {
  Result<DirectoryStore> opened = co_await LockAndOpen(loop, directory, options);
  if (opened.ok()) co_return opened;
  co_return opened.status().WithContext("data directory " + directory.string());
}

}  // namespace stripeflow
