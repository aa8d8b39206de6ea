#pragma once

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// Server id: Marker. See ServerInfo::is_awaited.
inline constexpr Table kAwaitedServers{"/stripeflow/awaited/"};

// Records that the restore of `generation` follows no rollback of etcd. No log position is lost, so
// it awaits no further absent server. Does nothing while a restore from a backup is pending, or
// before format version 9.
Task<Status> MarkRestoreLossless(Operation& operation, std::uint64_t generation);
Task<Result<bool>> IsRestoreLossless(Operation& operation, const RestoreRecord& restore);

}  // namespace stripeflow::meta
