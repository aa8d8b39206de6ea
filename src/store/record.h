#pragma once

#include <variant>

#include "protocol/file_state.h"
#include "protocol/fragment.h"

// The records of the log. Each is idempotent. A record for a deleted file fails with ESTALE.
namespace stripeflow {

// Has data if the state is kStored, and then replaces any entry with the same key. The other
// states never replace kStored, and kMissing does not replace kRemote.
struct PutFragment {
  FileId file = 0;
  FragmentEntry entry;
  SF_FIELDS(file, entry)
};

// Has the parity as its data. Replaces a group with the same id.
struct PutGroup {
  FileId file = 0;
  ParityGroup group;
  SF_FIELDS(file, group)
};

// Merges `update` into the file's state. A deletion also frees the file's fragments and groups; it
// is the only case in which the store frees a record without FreeFragment or FreeGroup.
struct UpdateFile {
  FileId file = 0;
  FileState update;
  SF_FIELDS(file, update)
};

// Like UpdateFile, but also for a file that counts as deleted only by Variable::kFileIdWatermark.
// EAGAIN while the store still removes records of the file.
struct RecreateFile {
  FileId file = 0;
  FileState update;
  SF_FIELDS(file, update)
};

// Freeing an absent fragment or group succeeds.
struct FreeFragment {
  FileId file = 0;
  FragmentKey key;
  SF_FIELDS(file, key)
};

struct FreeGroup {
  FileId file = 0;
  GroupId group = 0;
  SF_FIELDS(file, group)
};

// Server-wide durable values, initially 0.
enum class Variable : std::uint8_t {
  kEventRevision,    // File events up to this revision are applied.
  kVersionFloor,     // Writes below this version are refused.
  kStablePosition,   // Owned by the catch-up.
  kLostFileIdLimit,  // Set by format 1 if tombstones were lost, and cleared once that is repaired.
  kEtcdGeneration,   // These two are the stored EtcdWitness.
  kEtcdLeaseRevision,
  // A file below it is deleted unless it has an index entry, and needs no tombstone. It never
  // falls.
  kFileIdWatermark,
  kRewrittenGeneration,  // Segments up to this generation are rewritten by file.
  kRebuildCopiedBytes,   // What the unfinished rebuilds of absent disks have stored here.
  kConfirmedVersion,     // This home's live fragments below this version have been in a group.
  // From format version 9 on, for LateScan: the end of the log at a crash, and the peers that have
  // been absent since, as bit `id % 64`.
  kUnscannedPosition,
  kUnscannedPeerMask,
};

struct SetVariable {
  Variable variable = Variable::kEventRevision;
  std::uint64_t value = 0;
  SF_FIELDS(variable, value)
};

// Raises the log positions that this disk keeps for other servers.
struct PutPeerPositions {
  std::vector<ServerPosition> positions;
  SF_FIELDS(positions)
};

using Record = std::variant<PutFragment, PutGroup, UpdateFile, FreeFragment, FreeGroup, SetVariable,
                            RecreateFile, PutPeerPositions>;

}  // namespace stripeflow
