#pragma once

#include <map>

#include "meta_client/format_gate.h"
#include "protocol/peer_messages.h"
#include "redundancy/catch_up/rollback_reporter.h"
#include "redundancy/context.h"

namespace stripeflow {

// A catch-up after a crash skips absent peers, whose groups may be the only record of a rollback of
// this disk. This scans each of them when its disk returns, and adds the members that this disk
// lacks as missing fragments. See specs/late_scan.pml.
class LateScan {
 public:
  // Called once missing fragments of a file are committed. It must end the file's open passes,
  // which have not listed them.
  using MissingFragmentHandler = Function<void(FileId)>;

  // Resumes the scans that an earlier incarnation has left pending.
  LateScan(RedundancyContext& context, MissingFragmentHandler on_missing_fragments);

  // The catch-up has skipped `peer`.
  void AddPeer(ServerId peer);
  // kRetryError if one of a pass's `dependencies` may be a disk that is not scanned yet. That pass
  // would free the groups of the fragments that this disk lacks.
  Status CheckPass(const std::vector<Dependency>& dependencies) const;

 private:
  // The members that this disk may have lost.
  struct ScanRange {
    LogPosition position = 0;  // They were acknowledged after it.
    Version end_version = 0;
  };

  void AddRange(ServerId peer, ScanRange range);
  Task<> ScanAfterReturn(ServerId peer);
  // Advances `cursor`, which is nullopt after the last page.
  Task<Status> ScanPages(ServerId peer, std::optional<ScanCursor>& cursor);
  Task<Status> AddMissingFragments(ServerId peer, const ScannedFile& scanned);
  // Keeps the pending scans of the latest crash on the disk, until none is left.
  Task<> SavePendingScans();

  RedundancyContext& context_;
  MissingFragmentHandler on_missing_fragments_;
  RollbackReporter reporter_;
  FormatGate formats_;
  std::map<ServerId, ScanRange> pending_scans_;
  TaskScope scans_;
  TaskScope saver_;
};

}  // namespace stripeflow
