#include "etcd/quota_query.h"

#include <httplib.h>

#include "etcd/certificates.h"
#include "net/socket_address.h"
#include "protocol/meta_types.h"

namespace stripeflow {
namespace {

constexpr std::string_view kSamplePrefix = "\netcd_server_quota_backend_bytes ";
constexpr Duration kTimeout = 1s;

}  // namespace

Result<std::uint64_t> FetchEtcdQuota(const std::string& address,
                                     const std::string& certificate_directory) {
  const Result<SocketAddress> resolved = ResolveAddress(address, /*allows_lookup=*/true);
  if (!resolved.ok()) return Status(kMetaUnavailableError, resolved.status().message());
  SF_ASSIGN_OR_RETURN(const HostAndPort member, SplitAddress(resolved->ToString()));
  const CertificatePaths paths(certificate_directory);
  httplib::SSLClient client(kEtcdServerName, std::stoi(member.port), paths.certificate,
                            paths.private_key);
  client.set_hostname_addr_map({{kEtcdServerName, member.host}});
  client.set_ca_cert_path(paths.authority);
  client.set_connection_timeout(kTimeout);
  client.set_read_timeout(kTimeout);
  const httplib::Result response = client.Get("/metrics");
  if (!response) {
    return MakeError(kMetaUnavailableError, "metrics of etcd at {}: {} error", address,
                     httplib::to_string(response.error()));
  }
  const std::size_t position = response->body.find(kSamplePrefix);
  if (position == std::string::npos) {
    return MakeError(EPROTO, "the metrics of etcd at {} lack its quota: HTTP status={}", address,
                     response->status);
  }
  return static_cast<std::uint64_t>(
      std::strtod(response->body.c_str() + position + kSamplePrefix.size(), nullptr));
}

}  // namespace stripeflow
