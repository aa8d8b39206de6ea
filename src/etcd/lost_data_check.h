#pragma once

#include "etcd/etcd_member.h"

namespace stripeflow {

// Returns EMEDIUMTYPE if `member` has no data although it has served before. It would vote without
// the entries that it has acknowledged, and could elect a leader that lacks them.
//
// etcd makes this check itself, but passes it if no peer answers at that moment. So for a member
// without data, this call blocks until each other member has answered. Meanwhile it answers on the
// member's peer port, so that the members of a new cluster do not wait for each other forever.
Status CheckMemberHasNotLostData(const EtcdMember& member);

}  // namespace stripeflow
