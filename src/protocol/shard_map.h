#pragma once

#include "protocol/layout.h"
#include "protocol/meta_membership_messages.h"

// When a shard moves, and where. Servers and the metadata service evaluate the same functions on
// the cluster view. They are only policy: leases, fences and complete listings keep answers right.
namespace stripeflow {

// Whether the cluster lacks something that was stored on the disk of `server`: the disk is absent
// and not rebuilt, or it was found stale and is being repaired.
bool LacksDisk(const ServerInfo& server);

// Whether parity covers the absence of the disk of `shard`, together with those of the servers that
// may share a file with it.
bool CanFailOver(const ClusterView& view, ServerId shard);

// Whether writes, which need two failure domains, could continue without the disk of `shard`.
bool CanWriteWithout(const ClusterView& view, ServerId shard);

// Whether a server that may share a file with `shard` has a pending repair. Data may lack parity
// until it ends, so `shard` should not take its disk out of service voluntarily.
bool IsOtherServerRepairing(const ClusterView& view, ServerId shard);

// The server that should start an acting owner for `shard` now, or kNoServer.
ServerId ChooseActingOwner(const ClusterView& view, ServerId shard);

// Whether the disk of `shard` should stay out of service, because its data is being moved for good.
bool IsDiskWithdrawn(const ClusterView& view, ServerId shard);

// Returns ESTALE if `layout` has parity and at most `parity_count` servers that are not retired. No
// write can succeed then, and a drain leaves more to every file that exists.
Status CheckEnoughServersRemain(const ClusterView& view, FileId file, const Layout& layout);

// The same, but only after a restore of etcd, which can bring such a file back. A drain does not
// move tombstones, so no disk may record the deletion.
Status CheckServersNotRetired(const ClusterView& view, FileId file, const Layout& layout);

}  // namespace stripeflow
