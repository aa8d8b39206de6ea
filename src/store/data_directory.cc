#include "store/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>

#include "base/durable_directory.h"
#include "base/file_descriptor.h"
#include "base/thread_pool.h"
#include "store/index/buffered_index.h"
#include "store/index/caching_index.h"
#include "store/index/rocksdb_index.h"
#include "store/io/file_disk.h"
#include "store/log/superblock.h"
#include "store/open_store.h"

namespace stripeflow {
namespace {

// One each for updates, flushes and listings, and two for lookups.
constexpr std::size_t kIndexThreadCount = 5;
// With less free space, a read-only index does not try to become writable.
constexpr std::uint64_t kMinIndexSpace = 1 * kMiB;
constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";

Result<FileDescriptor> LockDirectory(const std::filesystem::path& directory) {
  SF_RETURN_IF_ERROR(EnsureDirectoryAndParents(directory, S_IRWXU));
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

Status RemoveIndex(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  return error ? MakeSystemError("remove " + path.string(), error.value()) : Status();
}

Status RenameIndex(const std::filesystem::path& source, const std::filesystem::path& target) {
  SF_RETURN_IF_ERROR(RemoveIndex(target));
  if (::rename(source.c_str(), target.c_str()) == 0) return {};
  return MakeSystemError("rename " + source.string());
}

Result<std::unique_ptr<Index>> OpenIndex(const std::filesystem::path& path, std::size_t cache_size,
                                         IndexMode mode) {
  const auto open = std::bind_front(OpenRocksDbIndex, path, cache_size);
  if (mode == IndexMode::kReadWrite) {
    SF_ASSIGN_OR_RETURN(std::unique_ptr<Index> files, open(mode));
    return CreateBufferedIndex(CreateCachingIndex(std::move(files), cache_size / 4));
  }
  return OpenOverlayIndex(open, [path] {
    std::error_code error;
    return std::filesystem::space(path, error).available >= kMinIndexSpace;
  });
}

bool IsLossPermitted(const std::optional<LossPermit>& permit,
                     const std::optional<StoreIdentity>& identity) {
  return permit && (!identity || (identity->cluster_id == permit->cluster_id &&
                                  identity->server_id == permit->server_id));
}

class DirectoryOpener {
 public:
  DirectoryOpener(EventLoop& loop, const std::filesystem::path& directory,
                  const StoreOptions& options, const std::optional<LossPermit>& loss_permit)
      : loop_(loop),
        directory_(directory),
        index_path_(directory / "index"),
        new_index_path_(directory / "index.new"),
        old_index_path_(directory / "index.old"),
        options_(options),
        loss_permit_(loss_permit) {}

  Task<Result<DirectoryStore>> Open() {
    SF_CO_ASSIGN_OR_RETURN(lock_, LockDirectory(directory_));
    DirectoryStore opened;
    SF_CO_ASSIGN_OR_RETURN(opened.lock_id, GetLockId(lock_));
    SF_CO_RETURN_IF_ERROR(RemoveIndex(new_index_path_));
    Result<std::unique_ptr<Store>> store = co_await OpenWithCurrentIndex();
    if (store.status().code() == kIndexDamagedError) {
      const std::string damage = store.status().message();
      spdlog::error("{}; replacing the index", damage);
      const Status status = co_await ReplaceIndex();
      if (!status.ok()) co_return MakeError(EIO, "{}: {}", damage, status.message());
      store = co_await OpenWithCurrentIndex();
    }
    SF_CO_ASSIGN_OR_RETURN(opened.store, std::move(store));
    co_return opened;
  }

 private:
  Task<Result<std::unique_ptr<Store>>> OpenWithCurrentIndex() {
    Result<std::unique_ptr<Store>> store = co_await OpenWithIndex(index_path_);
    std::error_code error;
    if (store.status().code() != kIndexFullError ||
        !std::filesystem::exists(index_path_ / "CURRENT", error)) {
      co_return store;
    }
    spdlog::error("{}; refusing new data until the file system has space",
                  store.status().message());
    co_return co_await OpenWithIndex(index_path_, IndexMode::kReadOnly);
  }

  Task<Result<std::unique_ptr<Store>>> OpenWithIndex(std::filesystem::path index_path,
                                                     IndexMode mode = IndexMode::kReadWrite) {
    StoreDevices devices;
    devices.on_start = [path = old_index_path_] {
      if (const Status status = RemoveIndex(path); !status.ok())
        spdlog::warn("{}", status.message());
    };
    // The lock lasts while any duplicate is open.
    devices.lock = FileDescriptor(::fcntl(lock_.get(), F_DUPFD_CLOEXEC, 0));
    if (!devices.lock.is_valid()) co_return MakeSystemError("duplicate the directory's lock");
    SF_CO_ASSIGN_OR_RETURN(devices.disk, OpenFileDisk(loop_, directory_ / "log"));
    SF_CO_ASSIGN_OR_RETURN(devices.index, OpenIndex(index_path, options_.index_cache_size, mode));
    SF_CO_RETURN_IF_ERROR(SyncDirectory(lock_));
    devices.executor = std::make_unique<ThreadPool>(loop_, "index", kIndexThreadCount);
    Task<Result<std::unique_ptr<Store>>> opening = OpenStore(loop_, std::move(devices), options_);
    co_return co_await opening;
  }

  // An operator who has put a wrong log into the directory can put the right one back.
  Task<Status> ReplaceIndex() {
    std::error_code error;
    if (std::filesystem::exists(old_index_path_, error)) {
      const Status status = (co_await OpenWithIndex(old_index_path_)).status();
      if (status.ok()) co_return RenameIndex(old_index_path_, index_path_);
    }
    co_return co_await RebuildIndex();
  }

  // Replays the log into a second index first, because the damaged one may be all that an operator
  // has to salvage from. After a permitted loss, it leaves no index.
  Task<Status> RebuildIndex() {
    SF_CO_ASSIGN_OR_RETURN(std::unique_ptr<Store> store, co_await OpenWithIndex(new_index_path_));
    const std::optional<StoreIdentity> identity = store->GetIdentity();
    const bool is_complete = identity && !store->HasLostRecords();
    store.reset();
    if (is_complete) co_return InstallNewIndex();
    SF_CO_RETURN_IF_ERROR(RemoveIndex(new_index_path_));
    if (IsLossPermitted(loss_permit_, identity)) co_return RemoveIndex(index_path_);
    co_return MakeError(EIO,
                        "the log no longer has all records, so the index cannot be rebuilt. With "
                        "parity, start again once no other server is degraded. Otherwise restore "
                        "the disk, or run `stripeflow server replace --accept-data-loss`");
  }

  Status InstallNewIndex() const {
    std::error_code error;
    if (!std::filesystem::exists(old_index_path_, error)) {
      SF_RETURN_IF_ERROR(RenameIndex(index_path_, old_index_path_));
    }
    return RenameIndex(new_index_path_, index_path_);
  }

  EventLoop& loop_;
  const std::filesystem::path directory_;
  const std::filesystem::path index_path_;
  const std::filesystem::path new_index_path_;
  // The index that a rebuild has replaced, until the cluster has accepted the log.
  const std::filesystem::path old_index_path_;
  const StoreOptions options_;
  const std::optional<LossPermit> loss_permit_;
  FileDescriptor lock_;
};

}  // namespace

std::uint32_t ReadSegmentSize(const std::filesystem::path& directory) {
  std::string blocks(kSuperblockCopyCount * kBlockSize, '\0');
  std::ifstream(directory / "log").read(blocks.data(), std::ssize(blocks));
  const Result<std::optional<Superblock>> superblock = DecodeSuperblock(AsBytes(blocks));
  return superblock.ok() && *superblock ? (*superblock)->segment_size : 0;
}

Task<Result<DirectoryStore>> OpenDataDirectory(EventLoop& loop, std::filesystem::path directory,
                                               StoreOptions options,
                                               std::optional<LossPermit> loss_permit) {
  DirectoryOpener opener(loop, directory, options, loss_permit);
  Result<DirectoryStore> opened = co_await opener.Open();
  if (opened.ok()) co_return opened;
  co_return opened.status().WithContext("data directory " + directory.string());
}

}  // namespace stripeflow
