#pragma once

#include "etcd/etcd_member.h"

namespace stripeflow {

// Blocks until `member` may vote, or returns EMEDIUMTYPE if it never may. Raft assumes that a
// member keeps the entries that it has acknowledged. One that does not can elect a leader that
// lacks them.
//
// - Without data, it waits for an answer from each other member, and is refused if it has served
//   before. etcd makes this check itself, but passes it if no peer answers at that moment.
// - With data that may be an old copy, it waits until the others have committed an entry without
//   it. If too few of them have their original data for that, all must answer, and only as many
//   copies start as a majority needs.
// - With its original data, it is refused if the others were rolled back in its absence. Their
//   history has then diverged from its own, which may be the only one with the last changes.
//
// Meanwhile it answers on the member's peer port, so that members do not wait for each other
// forever.
Status WaitUntilMemberMayVote(const EtcdMember& member);

}  // namespace stripeflow
