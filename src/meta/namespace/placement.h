#pragma once

#include "protocol/meta_messages.h"

namespace stripeflow::meta {

// Places the new file `id` on the servers that are live and not draining. A `stripe_size` or
// `stripe_count` of 0 selects the default. kMetaUnavailableError if there are too few servers for
// the cluster's redundancy.
Result<Layout> ChooseLayout(const ClusterView& view, FileId id, std::uint32_t stripe_size,
                            std::uint32_t stripe_count);

// Whether so many servers are down that a new file would have at most half of them, or could not be
// written after one more loss. The loss of a single failure domain never counts.
bool LacksMostServers(const ClusterView& view);

// Whether `layout` has too few domains for a failover, and a server that is down would add one.
bool LacksDomainOfDownServer(const ClusterView& view, const Layout& layout);

}  // namespace stripeflow::meta
