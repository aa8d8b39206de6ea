#pragma once

#include "protocol/meta_messages.h"

namespace stripeflow::meta {

inline constexpr std::uint32_t kDefaultStripeCount = 64;
// Starts the name of a rebalance's copy. That keeps its width, since it replaces a file on the
// servers that are short of space, and its creator checks their room.
inline constexpr std::string_view kRebalanceCopyPrefix = ".stripeflow-rebalance-";

// A write needs a domain for its data and for each parity, also after the losses that parity
// covers.
std::size_t GetMinDomainCount(const ClusterView& view);

// Places the new file `id` on the servers that are live and not draining. A `stripe_size` or
// `stripe_count` of 0 selects the default. kMetaUnavailableError if there are too few servers for
// the cluster's redundancy. With `keeps_width`, a shortage of space does not lower the stripe
// count.
Result<Layout> ChooseLayout(const ClusterView& view, FileId id, std::uint32_t stripe_size,
                            std::uint32_t stripe_count, bool keeps_width = false);

// For how long after a server's restart a new file waits for those that are down. It is a lease if
// the file would have at most half of the servers, or could not be written after one more loss,
// which a single lost domain never causes. Otherwise it only covers servers that start together.
Duration GetStartWaitDuration(const ClusterView& view);

// Whether `layout` has too few domains for a failover, and a server that is down would add one.
bool LacksDomainOfDownServer(const ClusterView& view, const Layout& layout);

}  // namespace stripeflow::meta
