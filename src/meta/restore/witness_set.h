#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "protocol/meta_membership_messages.h"

// A change is acknowledged once a majority of the witnesses has saved it, and etcd counts as
// current once the silent witnesses are no majority. specs/witness_set.pml models this.
namespace stripeflow::meta {

inline constexpr const char* kWitnessesKey = "/stripeflow/witnesses";  // WitnessRecord.
inline constexpr std::size_t kMaxWitnessCount = 7;

using WitnessSet = std::vector<ServerId>;  // Sorted. A server that occurs twice counts twice.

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

// What the members of a set show about etcd.
struct WitnessStates {
  std::set<ServerId> silent_ids;
  std::set<ServerId> rebuilt_ids;  // Those of the silent ones whose disks are not needed any more.
  std::set<ServerId> stale_ids;    // Their disks have lost what they had saved.
};

// Whether only silent members could know of an acknowledged change. Stale disks add to their
// number, unless only rebuilt members are silent: the repair of a stale disk needs a confirmed
// etcd, and those members may never return.
bool MayHideChange(const WitnessSet& members, const WitnessStates& states);

// Selects servers of `view`, live ones if they span three failure domains. A loss that parity
// covers leaves a majority of the result if it leaves most of its domains, and half of the result
// if it leaves half of them. Four domains with two parities can get 8 members.
WitnessSet SelectWitnesses(const ClusterView& view);

// Returns "server 1, server 4" for the `members` for which `predicate` holds.
template <typename Predicate>
std::string FormatWitnesses(const WitnessSet& members, Predicate predicate) {
  std::set<ServerId> ids(members.begin(), members.end());
  std::erase_if(ids, std::not_fn(predicate));
  return ids.empty() ? "" : fmt::format("server {}", fmt::join(ids, ", server "));
}

}  // namespace stripeflow::meta
