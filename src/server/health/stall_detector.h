#pragma once

#include "server/health/disk_watch.h"
#include "server/health/peer_load_sampler.h"

namespace stripeflow {

// Finds a process or disk that stops often, but never for a whole lease. It has its full rate
// between the stalls, so the StragglerDetector confirms nothing, and a handoff would wait for the
// stalls too. The limits are explained in journal/stall-detection.md.
class StallDetector {
 public:
  // The referenced arguments must outlive the detector.
  StallDetector(EventLoop& loop, Store& store, PeerLoadSampler& peers, const FlowHealth& writes,
                const FlowHealth& reads, Duration lease_duration);

  // Whether the stalls have lately taken a much larger share of the time than those of the peers.
  bool is_stalling() const { return is_stalling_; }
  const DiskWatch& disk() const { return disk_; }
  // Also makes an idle server measure its stalls, since the caller compares its own with them.
  StallReport ReportStalls();
  // Call when the commit of a location record begins or ends.
  void NoteLocation() { location_time_ = loop_.Now(); }

 private:
  Task<> Run();
  void RecordStalls(Duration lateness);
  // Whether a client's request has needed the disk during a stall of `duration` that has just
  // ended.
  bool HasDelayedClient(Duration duration) const;
  // Whether a stall of `duration` is much longer than a flow takes at the peers.
  bool ExceedsPeerDelay(Duration duration);
  // Whether the process has a queue, and serves it about as fast as its peers serve theirs.
  bool IsProcessSaturated();
  // Whether the disk's rate is near the highest that its peers have reached.
  bool IsDiskSaturated(DiskRate StallReport::*peak_rate) const;
  void AddStall(double& share, Duration duration);
  double GetStalledShare() const;
  void CompareWithPeers();

  EventLoop& loop_;
  PeerLoadSampler& peers_;
  const FlowHealth& writes_;
  const FlowHealth& reads_;
  const Duration lease_duration_;
  DiskWatch disk_;

  // Moving averages of the share of the time that each has been stalled.
  double process_share_ = 0;
  double write_share_ = 0;
  double read_share_ = 0;
  TimePoint stall_end_time_ = TimePoint::min();  // Of the last one that may have delayed a client.
  TimePoint location_time_ = TimePoint::min();
  TimePoint report_time_ = TimePoint::min();
  bool is_stalling_ = false;
  TaskScope tasks_;
};

}  // namespace stripeflow
