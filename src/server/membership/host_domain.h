#pragma once

#include <string>

#include "protocol/meta_membership_messages.h"

namespace stripeflow {

// Returns the failure domain of `server` if none is configured: the host name, or the name under
// which other servers still run on this host, if `view` does not know the host name yet.
Result<std::string> GetHostDomain(const ClusterView& view, ServerId server);

}  // namespace stripeflow
