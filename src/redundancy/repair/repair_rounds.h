#pragma once

#include <vector>

#include "base/function.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow {

using LayoutFilter = Function<bool(const Layout&)>;

// Divides the files of `server`, which lacks records, into the rounds of its repair. If other
// domains lack records too, the files that have lost all that their parity covers come first. Each
// layout passes exactly one filter, however the view changes later.
std::vector<LayoutFilter> ListRepairRounds(const ClusterView& view, ServerId server);

}  // namespace stripeflow
