#pragma once

#include "check/fault_context.h"

// Faults that parity must cover. Each waits until the cluster is healthy, and then affects the disk
// of one server, which it restarts.
namespace stripeflow::check {

Status EmptyDisk(FaultContext& context);
Status EmptyDomain(FaultContext& context);
Status EmptyTwoDomains(FaultContext& context);
Status DeleteIndex(FaultContext& context);
// Restores a copy that was taken a random time earlier.
Status RollBackDisk(FaultContext& context);
// These leave a log and an index that do not match, and empty a disk once the cluster is healthy.
Status RollBackLog(FaultContext& context);
Status RollBackIndex(FaultContext& context);
Status TruncateLog(FaultContext& context);
// Flips bits in acknowledged data, leaves them to the reads for a random time, and then requires a
// scrub to repair the rest.
Status CorruptDisk(FaultContext& context);
// Starts the server on another host with an empty disk, while its old process is cut off or paused.
Status ReplaceServer(FaultContext& context);

// A step of other faults, for a stopped `server`.
Status StartOnEmptyDisk(FaultContext& context, ProcessName server);

}  // namespace stripeflow::check
