#pragma once

#include <vector>

#include "protocol/placement.h"

namespace stripeflow {

// A group that is replaced only because it is narrow.
struct NarrowGroup {
  std::vector<DomainId> domains;  // Of its members.
  std::uint64_t data_size = 0;
  std::uint64_t parity_size = 0;
};

// Returns sets of indexes into `groups`. The members of each set fit into one group, whose parity
// follows from theirs. It leaves out a set that would take over `max_size_ratio` times the size of
// its data. The first group of a set has the largest parity.
std::vector<std::vector<std::size_t>> PackWholeGroups(const std::vector<NarrowGroup>& groups,
                                                      std::size_t max_member_count,
                                                      double max_size_ratio);

}  // namespace stripeflow
