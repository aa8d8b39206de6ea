#pragma once

#include "protocol/peer_messages.h"
#include "redundancy/repair/damage_marker.h"

namespace stripeflow {

// The home and the delegate of `entry`. No row of its groups is in their domains (I19).
std::vector<ServerId> ListOwnServers(const FragmentEntry& entry);

// Removes a location record whose delegate lost the data before any parity existed. Such a write
// was never acknowledged, so its bytes return to their old value instead of failing with EIO.
class LocationRevoker {
 public:
  LocationRevoker(RedundancyContext& context, DamageMarker& marker);

  // Frees the kRemote `entry` unless the fragment or a group with it exists somewhere, which gives
  // EEXIST. If `parity_count` other domains have lost records, those may have included that group:
  // the file is then marked as damaged first.
  Task<Status> Revoke(FileId file, const Layout& layout, const FragmentEntry& entry);

 private:
  Task<Result<ProbeReply>> HandleProbe(ProbeRequest request);
  // Returns the servers that have lost records.
  Task<Result<std::vector<ServerId>>> ProbeServerSet(FileId file, const Layout& layout,
                                                     const FragmentEntry& entry);

  RedundancyContext& context_;
  DamageMarker& marker_;
};

}  // namespace stripeflow
