#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "client/file_handle.h"
#include "simulation/oracle/file_oracle.h"

namespace stripeflow::simulation {

// The name of a deleted file.
inline const std::string kNoName;

struct TrackedFile {
  FileHandle handle;
  FileOracle oracle;
  // One name, or several while a rename or unlink is in progress and after one has failed.
  std::set<std::string> possible_names;
  // A rename or unlink has failed. It may still take effect, so `possible_names` only grows.
  bool has_failed_move = false;

  FileId id() const { return handle.id; }
  bool MayBeDeleted() const { return possible_names.contains(kNoName); }
  bool IsDeleted() const { return MayBeDeleted() && possible_names.size() == 1; }
};

// What the injected faults permit besides timeouts. No fault permits a wrong byte or size.
struct Allowances {
  bool is_disk_full = false;  // ENOSPC.
  // A disk was lost, rolled back or corrupted, which may have removed unacknowledged data.
  bool is_disk_damaged = false;
  // Each set of shards that have had acting owners at the same time; the last is the current one.
  std::vector<std::set<ServerId>> acting_shard_sets = {{}};
  // EIO for bytes of unacknowledged writes, which may have no parity to repair them from.
  bool has_flipped_bits = false;
  bool has_io_errors = false;  // EIO for any call, because a disk returned errors.
  bool has_lost_data = false;  // EIO for any call, because more is lost than redundancy covers.
};

// The oracles of all files of a run, and the first violation.
class History {
 public:
  Tick NextTick() { return ++last_tick_; }
  std::map<FileId, TrackedFile>& files() { return files_; }
  Allowances& allowances() { return allowances_; }

  // Records an error as a violation.
  void Expect(const Status& status, std::string_view context) {
    if (!status.ok()) ReportViolation(status.WithContext(context).message());
  }
  void ReportViolation(std::string description);
  const std::optional<std::string>& violation() const { return violation_; }

  // Namespace calls must not overlap in time. An unlink is a move to kNoName.
  TrackedFile& AddFile(const std::string& name, FileHandle handle);
  // `id` is 0 if the name did not exist.
  void CheckLookup(const std::string& name, FileId id);
  void StartMove(const std::string& source, const std::string& target);
  // `error_code` is 0, ENOENT, or another value if the move may still take effect.
  void FinishMove(const std::string& source, const std::string& target, int error_code);

 private:
  Tick last_tick_ = 0;
  std::map<FileId, TrackedFile> files_;
  Allowances allowances_;
  std::optional<std::string> violation_;
};

}  // namespace stripeflow::simulation
