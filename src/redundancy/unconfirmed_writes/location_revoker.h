#pragma once

#include "protocol/peer_messages.h"
#include "redundancy/repair/damage_marker.h"

namespace stripeflow {

// The group is in neither the home's domain nor the delegate's (I19).
bool MayHoldGroup(const ClusterView& view, const Layout& layout, ServerId server,
                  const FragmentEntry& entry);

// Removes a location record whose delegate lost the data before any parity existed. Such a write
// was never acknowledged, so its bytes return to their old value instead of failing with EIO.
class LocationRevoker {
 public:
  LocationRevoker(RedundancyContext& context, DamageMarker& marker);

  // Frees the kRemote `entry` unless the fragment or a group with it exists somewhere, which gives
  // EEXIST. If a second server has lost records, they may have included that group: the file is
  // then marked as damaged first.
  Task<Status> Revoke(FileId file, const Layout& layout, const FragmentEntry& entry);

 private:
  Task<Result<ProbeReply>> HandleProbe(ProbeRequest request);
  // Returns whether a server other than the home and the delegate has lost records.
  Task<Result<bool>> ProbeServerSet(FileId file, const Layout& layout, const FragmentEntry& entry);

  RedundancyContext& context_;
  DamageMarker& marker_;
};

}  // namespace stripeflow
