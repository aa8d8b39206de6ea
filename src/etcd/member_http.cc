#include "etcd/member_http.h"

#include <httplib.h>

#include "etcd/certificates.h"
#include "net/socket_address.h"
#include "protocol/meta_types.h"

namespace stripeflow {
namespace {

constexpr Duration kTimeout = 1s;

// `send` has the signature httplib::Result(httplib::SSLClient&).
template <typename Sender>
Result<httplib::Response> SendRequest(const std::string& address,
                                      const std::string& certificate_directory, Sender send) {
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
  const httplib::Result response = send(client);
  if (response) return *response;
  return MakeError(kMetaUnavailableError, "HTTPS request to etcd at {}: {} error", address,
                   httplib::to_string(response.error()));
}

// Returns 0 if `metrics` has no sample `name`.
double ParseSample(const std::string& metrics, std::string_view name) {
  const std::string prefix = fmt::format("\n{} ", name);
  const std::size_t offset = metrics.find(prefix);
  if (offset == std::string::npos) return 0;
  return std::strtod(metrics.c_str() + offset + prefix.size(), nullptr);
}

}  // namespace

Status PostEtcdProgress(const std::string& address, const std::string& certificate_directory,
                        const EtcdProgress& progress) {
  const std::string body(AsString(Encode(progress)));
  const auto post = [&](httplib::SSLClient& client) {
    return client.Post(kEtcdProgressPath, body, "application/octet-stream");
  };
  return SendRequest(address, certificate_directory, post).status();
}

Result<EtcdMetrics> FetchEtcdMetrics(const std::string& address,
                                     const std::string& certificate_directory) {
  const auto get = [](httplib::SSLClient& client) { return client.Get("/metrics"); };
  const Result<httplib::Response> response = SendRequest(address, certificate_directory, get);
  SF_RETURN_IF_ERROR(response);
  const double quota = ParseSample(response->body, "etcd_server_quota_backend_bytes");
  if (quota == 0) {
    return MakeError(EPROTO, "the metrics of etcd at {} lack its quota: HTTP status={}", address,
                     response->status);
  }
  return EtcdMetrics{static_cast<std::uint64_t>(quota),
                     {ParseSample(response->body, "etcd_disk_wal_fsync_duration_seconds_count"),
                      ParseSample(response->body, "etcd_disk_wal_fsync_duration_seconds_sum")}};
}

}  // namespace stripeflow
