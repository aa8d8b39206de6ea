#include "server/membership/host_domain.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/scope_exit.h"
#include "net/socket_address.h"

namespace stripeflow {
namespace {

Result<std::set<std::string>> ListOwnAddresses() {
  ifaddrs* interfaces = nullptr;
  if (::getifaddrs(&interfaces) != 0) return MakeSystemError("getifaddrs");
  const ScopeExit free_interfaces([interfaces] { ::freeifaddrs(interfaces); });
  std::set<std::string> addresses;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    std::array<char, NI_MAXHOST> host{};
    if (entry->ifa_addr != nullptr &&
        ::getnameinfo(entry->ifa_addr, sizeof(sockaddr_in6), host.data(), host.size(), nullptr, 0,
                      NI_NUMERICHOST) == 0) {
      addresses.insert(host.data());
    }
  }
  return addresses;
}

}  // namespace

Result<std::string> GetHostDomain(const ClusterView& view, ServerId server) {
  utsname names{};
  if (::uname(&names) != 0) return MakeSystemError("uname");
  std::string host_name = names.nodename;
  const auto has_host_name = [&](const ServerInfo& peer) {
    return peer.domain.configured_name == host_name;
  };
  if (std::ranges::any_of(view.servers, has_host_name)) return host_name;
  SF_ASSIGN_OR_RETURN(const std::set<std::string> own_addresses, ListOwnAddresses());
  const ServerInfo* self = view.FindServer(server);
  for (const ServerInfo& peer : view.servers) {
    const std::string& name = peer.domain.configured_name;
    if (!peer.HasLiveDisk() || name.empty()) continue;
    // The registration renames those that have this server's earlier name.
    if (self != nullptr && name == self->domain.configured_name) continue;
    const Result<HostAndPort> address = SplitAddress(peer.address);
    if (address.ok() && own_addresses.contains(address->host)) return name;
  }
  return host_name;
}

}  // namespace stripeflow
