#include "server/membership/snapshot_file.h"

#include <functional>

#include "base/crc32c.h"
#include "base/run_on_executor.h"
#include "base/text_file.h"
#include "base/thread_pool.h"
#include "net/frame.h"

namespace stripeflow {
namespace {

constexpr std::size_t kChecksumDigitCount = 8;

std::string FormatChecksum(const std::string& snapshot) {
  return fmt::format("{:0{}x}", ComputeCrc32c(AsBytes(snapshot)), kChecksumDigitCount);
}

std::string LoadSnapshot(const std::string& path) {
  const Result<std::string> text = ReadTextFile(path, kChecksumDigitCount + kMaxBodySize);
  if (!text.ok() || text->size() < kChecksumDigitCount) return "";
  const std::string snapshot = text->substr(kChecksumDigitCount);
  return text->starts_with(FormatChecksum(snapshot)) ? snapshot : "";
}

Status SaveSnapshot(const std::string& path, const std::string& snapshot) {
  return WriteTextFile(path, FormatChecksum(snapshot) + snapshot);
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
