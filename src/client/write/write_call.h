#pragma once

#include <vector>

#include "client/call.h"
#include "client/write/change_fence.h"
#include "client/write/write_versions.h"

namespace stripeflow::client {

// Writes `extents` in slices, several at a time. Each slice sends its data and then its parity. The
// size mark follows the data of all slices, concurrently with the last parity. Bytes that a
// concurrent append has announced are then written again, which orders this call after it.
Task<Status> RunWrite(Call& call, std::vector<WriteExtent> extents, BufferAccess access);
// See ClientEngine::WriteBack for these two.
Task<Status> RunPageWrite(Call& call, std::vector<WriteExtent> extents);
Task<Status> RunBufferedWrite(Call& call, std::vector<WriteExtent> extents,
                              const WriteVersions& versions);

// See ClientEngine::FetchWriteVersions.
Task<Result<WriteVersions>> RunFetchWriteVersions(Call& call, Extent extent);

using GrantMap = std::map<ServerId, VersionGrant>;

// Takes a version from each home of `extents`, which are normalized and not empty.
Task<Result<GrantMap>> FetchGrants(Call& call, const std::vector<WriteExtent>& extents);
// Each truncate that precedes one of `grants` has at most these versions.
VersionMap ListMarkVersions(const GrantMap& grants);

// The write of an append. `extents` are normalized, and `grants` has each of their homes.
Task<Result<AppendOutcome>> WriteWithGrants(Call& call, const std::vector<WriteExtent>& extents,
                                            const GrantMap& grants, Function<Status()> check_locks);

}  // namespace stripeflow::client
