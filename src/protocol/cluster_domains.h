#pragma once

#include <algorithm>

#include "protocol/meta_membership_messages.h"

namespace stripeflow {

// The failure domains in which log positions are kept, whatever the file. If all servers have the
// same domain, each disk counts as one. `view` must outlive the object.
class ClusterDomains {
 public:
  explicit ClusterDomains(const ClusterView& view) : view_(view) {
    const auto is_member = [](const ServerInfo& server) { return !server.shard.is_retired; };
    const auto first = std::ranges::find_if(view.servers, is_member);
    has_domains_ = std::any_of(first, view.servers.end(), [&](const ServerInfo& server) {
      return is_member(server) && server.GetDomain() != first->GetDomain();
    });
  }

  DomainId GetDomain(ServerId server) const {
    return has_domains_ ? view_.GetDomain(server) : server;
  }

 private:
  const ClusterView& view_;
  bool has_domains_;
};

}  // namespace stripeflow
