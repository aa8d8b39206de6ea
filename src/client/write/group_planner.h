#pragma once

#include <cstddef>
#include <vector>

#include "protocol/placement.h"

namespace stripeflow::client {

struct FragmentIndex {
  std::size_t share_index = 0;
  std::size_t row_index = 0;  // Within the share.
  bool operator==(const FragmentIndex&) const = default;
};

struct ShareShape {
  DomainId domain = 0;
  std::size_t fragment_count = 0;
  bool is_counted = true;  // Whether its fragments count toward `max_member_count`.
};

// Divides the fragments of one slice into parity groups of similar size. A group has at most one
// fragment of each domain and at most `max_member_count` in all.
//
// Members are neighbors in the file, so that a reader often has a whole group in its buffer. Rows
// start at share `rotation`, which spreads the servers that are left over as holders.
std::vector<std::vector<FragmentIndex>> PlanGroups(const std::vector<ShareShape>& shares,
                                                   std::size_t max_member_count,
                                                   std::size_t rotation);

}  // namespace stripeflow::client
