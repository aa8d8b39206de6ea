#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "protocol/layout.h"
#include "protocol/version.h"

namespace stripeflow {

// One registered server, as the metadata service last described it.
struct PeerInfo {
  ServerId id = 0;
  Incarnation incarnation = 0;
  std::string address;
  bool is_up = false;
  // Its catch-up, rebuild or re-protection is unfinished.
  bool needs_repair = false;
};

// What a server with parity must do after an unclean shutdown or on a stale disk. The metadata
// service keeps it, across restarts, until RedundancyHost::FinishRepair.
struct RepairOrder {
  // The disk holds everything that was acknowledged at or before this position.
  LogPosition position = 0;
  // The disk is known to lack acknowledged records.
  bool is_stale = false;
  // Peers that have had no lease since before `position`, so they hold nothing that the disk lacks.
  std::vector<ServerId> skipped_peers;
};

// What the redundancy module needs from the server that contains it.
class RedundancyHost {
 public:
  virtual ~RedundancyHost() = default;

  // A new version, above all earlier ones.
  virtual Version AllocateVersion() = 0;
  // Fragments and location records of this home below this version are durably refused.
  virtual Version GetVersionFloor() const = 0;
  // Applies every deletion and truncate that was committed before the call.
  virtual Task<Status> SyncFileEvents() = 0;
  // Ends the RepairOrder at the metadata service, and publishes the current log position with it.
  virtual Task<Status> FinishRepair() = 0;
};

}  // namespace stripeflow
