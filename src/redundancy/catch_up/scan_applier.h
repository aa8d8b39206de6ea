#pragma once

#include <functional>
#include <map>
#include <set>

#include "redundancy/context.h"

namespace stripeflow {

// A file of which this server may have lost records.
struct AffectedFile {
  FileId id = 0;
  ServerId coordinator = kNoServer;  // If no peer has told, this server may not be in the set.
  // The first offsets of the fragments that may have lost their parity.
  std::vector<Extent> ranges;
};

// Appends to this disk what the peers report of a file during a CatchUp.
class ScanApplier {
 public:
  // `has_returned` is as in CatchUp. `on_lost_records` is called when a report is the first proof
  // that this disk has lost records.
  ScanApplier(RedundancyContext& context, bool has_returned, std::function<void()> on_lost_records)
      : context_(context),
        has_returned_(has_returned),
        on_lost_records_(std::move(on_lost_records)) {}

  // `is_scan` is false for ranges that were loaded ahead of the scan. kRetryError on a full disk,
  // and ESTALE for a deleted file.
  Task<Status> ApplyFile(const ScannedFile& scanned, bool is_scan);

  bool IsDiskFull() const { return context_.loop.Now() < full_disk_expiry_; }
  // If so, the peers should look up which files exclude this server.
  bool HasReachedLookupLimit() const;
  bool HasRecentFiles() const { return !recent_files_.empty(); }
  std::vector<AffectedFile> TakeRecentFiles();

 private:
  Status AddRecentFile(const ScannedFile& scanned);
  bool IsStateApplied(const ScannedFile& scanned) const;
  Task<Result<bool>> BelongsToServerSet(const ScannedFile& scanned);

  RedundancyContext& context_;
  const bool has_returned_;
  std::function<void()> on_lost_records_;
  TimePoint full_disk_expiry_ = TimePoint::min();  // In the future if the last append got ENOSPC.
  std::map<FileId, AffectedFile> recent_files_;
  std::set<FileId> excluded_files_;
  // For each recent file, the last reported state that needs no more records. Most peers repeat it.
  std::map<FileId, FileState> applied_states_;
  std::set<FileId> looked_up_files_;  // It stops growing once the peers do the lookups.
};

}  // namespace stripeflow
