#pragma once

#include "protocol/meta_messages.h"

namespace stripeflow::meta {

// Places the new file `id` on the servers that are live and not draining. A `stripe_size` or
// `stripe_count` of 0 selects the default. kMetaUnavailableError if there are too few servers for
// the cluster's redundancy.
Result<Layout> ChooseLayout(const ClusterView& view, FileId id, std::uint32_t stripe_size,
                            std::uint32_t stripe_count);

}  // namespace stripeflow::meta
