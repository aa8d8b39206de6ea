#pragma once

#include "etcd/etcd_member.h"

namespace stripeflow {

// Blocks until `member` may vote, or returns EMEDIUMTYPE if it never may. Raft assumes that a
// member keeps the entries that it has acknowledged. One that does not can elect a leader that
// lacks them, and a snapshot of its disk looks like its current data.
//
// Without data, it waits for an answer from each other member of its cluster, and is refused if it
// has served before. etcd makes this check itself, but passes it if no peer answers at that moment.
//
// With data, it starts in one of three cases:
// - The others commit an entry without it. It is refused if they were rolled back in its absence:
//   its history may then be the only one with the last changes.
// - All members answer. The longest logs start first, and only as many as a majority needs.
// - Its log, or that of a running member, reaches the progress that the metadata services and the
//   storage servers have seen committed. Files that are known to be copies do not start this way.
// In the last two cases, a member that relies on the log of another first receives that log.
// It waits instead if the services have found that log to be rolled back.
//
// Returns the configuration with which to start etcd.
Result<EtcdMember> WaitUntilMemberMayVote(const EtcdMember& member);

}  // namespace stripeflow
