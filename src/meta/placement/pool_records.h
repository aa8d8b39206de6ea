#pragma once

#include "meta/key_value/operation.h"
#include "meta/placement/pool_plan.h"

// The pools in etcd. Any two servers of a file that etcd has are in linked pools (specs/pools.pml).
namespace stripeflow::meta {

inline constexpr const char* kPoolsKey = "/stripeflow/pools";           // PoolsRecord.
inline constexpr const char* kPoolLinksKey = "/stripeflow/pool_links";  // Vector of PoolSet.
// The revision of kPoolsKey at which a server last changed its pool. Absent if that is the latest.
inline constexpr const char* kPoolMoveKey = "/stripeflow/pool_move";
inline constexpr std::uint32_t kPoolMoveFormatVersion = 9;
// A Marker, which the creation of each file with several pools rewrites.
inline constexpr const char* kWideFileKey = "/stripeflow/wide_file";

// Absent while the cluster is one pool.
struct PoolsRecord {
  // Of the last restore of etcd. After a later one the record is void, since the servers may have
  // files that etcd lacks.
  std::uint64_t generation = 0;
  std::vector<PoolMember> members;  // By server.
  SF_FIELDS(generation, members)
};

// `pools` and `links` are the reads of kPoolsKey and kPoolLinksKey.
Status AddPools(const RangeResult& pools, const RangeResult& links, std::uint64_t generation,
                ClusterView& view);
// Call it for each new record of a regular file. `operation` must watch the revision of `view`.
void LinkPoolsOfFile(Operation& operation, const ClusterView& view, const Layout& layout);
// Makes the cluster one pool, until a PoolUpdater divides it again. For a file whose layout was not
// chosen under the current pools.
Task<Status> MergePools(Operation& operation);

}  // namespace stripeflow::meta
