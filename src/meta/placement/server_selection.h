#pragma once

#include "protocol/meta_membership_messages.h"

namespace stripeflow::meta {

// Returns the `stripe_count` stripe servers of the new file `id`, followed by the candidates for
// its spares, best first. They are from one pool, unless no pool has `stripe_count` of the `usable`
// servers in `min_domain_count` domains. Over consecutive ids, each server gets stripes in
// proportion to its weight. `stripe_count` is from 1 to the number of `usable`.
std::vector<ServerId> SelectServers(const ClusterView& view, FileId id,
                                    const std::vector<ServerId>& usable, std::size_t stripe_count,
                                    std::size_t min_domain_count);

// Whether the `servers` differ in their weights, and each could get its share of the stripes of
// files with `stripe_count`.
bool AreWeightsEffective(const ClusterView& view, const std::vector<ServerId>& servers,
                         std::size_t stripe_count);

}  // namespace stripeflow::meta
