#pragma once

#include <vector>

#include "protocol/meta_membership_messages.h"

// A change is acknowledged once a majority of the witnesses has saved it, and etcd counts as
// current once the silent witnesses are no majority. specs/witness_set.pml models this.
namespace stripeflow::meta {

inline constexpr const char* kWitnessesKey = "/stripeflow/witnesses";  // WitnessRecord.
inline constexpr std::size_t kMaxWitnessCount = 7;

using WitnessSet = std::vector<ServerId>;  // In increasing order.

struct WitnessRecord {
  // Empty until the first confirmation after the creation, an upgrade or an accepted restore.
  WitnessSet members;
  // If not empty, it replaces `members` once a majority of those has saved this record.
  WitnessSet proposed_members;
  SF_FIELDS(members, proposed_members)
};

template <typename Predicate>
bool HoldsForMajority(const WitnessSet& members, Predicate predicate) {
  return 2 * std::ranges::count_if(members, predicate) > std::ssize(members);
}

// Selects servers of `view`, live ones if they span three failure domains. A loss that parity
// covers leaves a majority of the result if it leaves most of its domains, and neither of two
// domains is a majority.
WitnessSet SelectWitnesses(const ClusterView& view);

}  // namespace stripeflow::meta
