#include "server/membership/snapshot_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <functional>

#include "base/crc32c.h"
#include "base/durable_directory.h"
#include "base/file_descriptor.h"
#include "base/run_on_executor.h"
#include "base/text_file.h"
#include "base/thread_pool.h"
#include "net/frame.h"

namespace stripeflow {
namespace {

constexpr std::size_t kChecksumDigitCount = 8;
constexpr off_t kMinGrowthReserve = 64 * kKiB;

std::string FormatChecksum(const std::string& snapshot) {
  return fmt::format("{:0{}x}", ComputeCrc32c(AsBytes(snapshot)), kChecksumDigitCount);
}

std::string LoadSnapshot(const std::string& path) {
  const Result<std::string> text = ReadTextFile(path, kChecksumDigitCount + kMaxBodySize);
  if (!text.ok() || text->size() < kChecksumDigitCount) return "";
  const std::string snapshot = text->substr(kChecksumDigitCount);
  return text->starts_with(FormatChecksum(snapshot)) ? snapshot : "";
}

FileDescriptor OpenSpareFile(const std::string& spare_path) {
  return FileDescriptor(::open(spare_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
}

// Allocates blocks for a later snapshot that exceeds `size`, if the file system can.
void ReserveSpace(const FileDescriptor& file, off_t size) {
  std::ignore =
      ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, size + std::max(size, kMinGrowthReserve));
}

Status OverwriteSpareFile(const std::string& spare_path, const std::string& text) {
  const FileDescriptor file = OpenSpareFile(spare_path);
  const auto size = static_cast<off_t>(text.size());
  struct stat attributes {};
  // Any truncate frees the reserved blocks.
  if (!file.is_valid() || ::fstat(file.get(), &attributes) != 0 ||
      !WriteFully(file.get(), AsBytes(text)) ||
      (attributes.st_size > size && ::ftruncate(file.get(), size) != 0)) {
    return MakeSystemError("cannot write " + spare_path);
  }
  ReserveSpace(file, size);
  return ::fsync(file.get()) == 0 ? Status() : MakeSystemError("cannot flush " + spare_path);
}

// Failovers of other servers wait for this, so it needs no free space: two files swap their names.
Status SaveSnapshot(const std::string& path, const std::string& snapshot) {
  const std::string spare_path = path + ".spare";
  const std::string text = FormatChecksum(snapshot) + snapshot;
  // After an interrupted save, the spare file may still have the name `path` on the disk.
  SF_RETURN_IF_ERROR(SyncParentDirectory(path));
  SF_RETURN_IF_ERROR(OverwriteSpareFile(spare_path, text));
  // The exchange fails for the first snapshot, and on file systems that lack it.
  if (::renameat2(AT_FDCWD, spare_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0 &&
      ::rename(spare_path.c_str(), path.c_str()) != 0) {
    return MakeSystemError("cannot replace " + path);
  }
  if (const FileDescriptor spare_file = OpenSpareFile(spare_path); spare_file.is_valid()) {
    ReserveSpace(spare_file, static_cast<off_t>(text.size()));
  }
  return SyncParentDirectory(path);
}

class LocalSnapshotFile final : public SnapshotFile {
 public:
  LocalSnapshotFile(EventLoop& loop, std::string path, const char* thread_name)
      : loop_(loop), path_(std::move(path)), thread_(loop, thread_name, 1) {}

  Task<std::string> Load() override {
    return RunOnExecutor(loop_, thread_, std::bind_front(LoadSnapshot, path_));
  }
  Task<Status> Save(std::string snapshot) override {
    return RunOnExecutor(loop_, thread_, std::bind_front(SaveSnapshot, path_, std::move(snapshot)));
  }

 private:
  EventLoop& loop_;
  const std::string path_;
  ThreadPool thread_;
};

}  // namespace

std::unique_ptr<SnapshotFile> CreateSnapshotFile(EventLoop& loop, const std::string& data_directory,
                                                 const char* name) {
  return std::make_unique<LocalSnapshotFile>(loop, data_directory + "/" + name, name);
}

}  // namespace stripeflow
