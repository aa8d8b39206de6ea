#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"
#include "base/event_loop.h"
#include "base/task.h"

namespace stripeflow {

// Absent in a cluster whose etcd never lost an acknowledged change.
inline constexpr const char* kRollbackKey = "/stripeflow/rollback";

// Why a cluster without storage servers is neither served nor backed up.
inline constexpr const char* kNoServerMessage =
    "etcd lists no storage server; in a new cluster start one, and otherwise mount etcd's disks or "
    "restore its backup";

// The metadata services write it, and a starting etcd member reads it.
struct RollbackRecord {
  // Of the last accepted restore. See meta/restore/generation.h.
  std::uint64_t generation = 0;
  // Why etcd counts as rolled back. Empty if it does not.
  std::string description;
  // When the last rollback was detected or accepted. It identifies it, and orders nothing.
  std::int64_t unix_time_ns = 0;
  SF_FIELDS(generation, description, unix_time_ns)
};

class EtcdClient;

// Reads it through etcd's log, so a success also proves that the member at `index` belongs to a
// majority and has applied every entry that was committed before the call.
Task<Result<RollbackRecord>> ReadRollbackRecord(EtcdClient& client, std::size_t index,
                                                Duration timeout);
// Reads the copy of the member at `index`, which may be old.
Task<Result<RollbackRecord>> ReadLocalRollbackRecord(EtcdClient& client, std::size_t index,
                                                     Duration timeout);

}  // namespace stripeflow
