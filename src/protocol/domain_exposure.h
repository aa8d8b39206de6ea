#pragma once

#include <string>

#include "protocol/meta_membership_messages.h"

namespace stripeflow {

// Why the stored data of the server `info` may not survive the loss of one failure domain, although
// no disk is lost. Empty if it would.
std::string FindDomainExposure(const ClusterView& view, const ServerInfo& info);

}  // namespace stripeflow
