#pragma once

#include "fuse/shard.h"

// Keeps a file whose last name this mount has removed until its last close. An adoption runs on
// the file's shard, which alone knows whether the file is open.
namespace stripeflow::mount {

// Deletes the file, or leaves that to its last close, which may be that of an O_PATH descriptor.
void AdoptOrphan(Shard& shard, FileId id, Orphan orphan);
// For a removal without a reply: calls AdoptOrphan if the file loses its last name soon, or
// while it is open.
void AdoptPossibleOrphan(Shard& shard, FileId id, Orphan orphan);

// Only this host can tell its dead mounts from those that are paused or cut off.
Task<Status> DeleteOrphansOfExitedMounts(ClusterLink& link);

}  // namespace stripeflow::mount
