#pragma once

#include "protocol/meta_messages.h"

namespace stripeflow::meta {

inline constexpr std::uint32_t kDefaultStripeCount = 64;

// Places the new file `id` on the servers that are live and not draining. A `stripe_size` or
// `stripe_count` of 0 selects the default. kMetaUnavailableError if there are too few servers for
// the cluster's redundancy.
Result<Layout> ChooseLayout(const ClusterView& view, FileId id, std::uint32_t stripe_size,
                            std::uint32_t stripe_count);

// For how long after a server's restart a new file waits for those that are down. It is a lease if
// the file would have at most half of the servers, or could not be written after one more loss,
// which a single lost domain never causes. Otherwise it only covers servers that start together.
Duration GetStartWaitDuration(const ClusterView& view);

// Whether `layout` has too few domains for a failover, and a server that is down would add one.
bool LacksDomainOfDownServer(const ClusterView& view, const Layout& layout);

}  // namespace stripeflow::meta
