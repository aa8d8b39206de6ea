#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "protocol/layout.h"
#include "tools/file_system.h"

// Copying from files of which more is lost than parity covers.
namespace stripeflow {

struct FileLosses {
  // Ascending. They may be larger than the lost bytes by less than 64 KiB at each end.
  std::vector<Extent> ranges;
  // Set if the file may have been longer than this.
  std::optional<std::uint64_t> minimum_size;
};

// Thread-safe.
class SalvageReport {
 public:
  using LossHandler = std::function<void(const std::string& path, const FileLosses& losses)>;

  explicit SalvageReport(LossHandler on_losses) : on_losses_(std::move(on_losses)) {}

  // Returns `file`, except that lost ranges read as zeros and are added to this report.
  std::unique_ptr<FileAccess> WrapFile(std::unique_ptr<FileAccess> file, const std::string& path,
                                       const FileAttributes& attributes);
  void AddRange(const std::string& path, Extent range);
  // Passes any losses of `path` to `on_losses`. Call it before the copy replaces its target, which
  // may be the only record of the damage.
  void ReportLosses(const std::string& path);
  // By path. Call it after ReportLosses.
  std::map<std::string, FileLosses> TakeLosses();

 private:
  const LossHandler on_losses_;
  std::mutex mutex_;
  std::map<std::string, FileLosses> losses_;
};

}  // namespace stripeflow
