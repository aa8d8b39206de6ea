#pragma once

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
  // Returns `file`, except that lost ranges read as zeros and are added to this report.
  std::unique_ptr<FileAccess> WrapFile(std::unique_ptr<FileAccess> file, const std::string& path,
                                       const FileAttributes& attributes);
  void AddRange(const std::string& path, Extent range);
  // By path.
  std::map<std::string, FileLosses> TakeLosses();

 private:
  std::mutex mutex_;
  std::map<std::string, FileLosses> losses_;
};

}  // namespace stripeflow
