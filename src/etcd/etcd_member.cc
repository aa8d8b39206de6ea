#include "etcd/etcd_member.h"

#include "etcd/certificates.h"
#include "etcd/key_value_store.h"
#include "net/socket_address.h"

namespace stripeflow {
namespace {

std::string GetMemberName(std::size_t index) { return fmt::format("etcd-{}", index); }

std::string ReplaceHost(const std::string& address, const std::string& host) {
  return host + ':' + SplitAddress(address)->port;
}

void AddTlsArguments(const CertificatePaths& paths, std::vector<std::string>& arguments) {
  for (const char* prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}cert-file={}", prefix, paths.certificate));
    arguments.push_back(fmt::format("{}key-file={}", prefix, paths.private_key));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, paths.authority));
    arguments.push_back(fmt::format("{}client-cert-auth", prefix));
  }
}

}  // namespace

Status EtcdMember::Validate() const {
  if (peer_addresses.size() != client_addresses.size() || index >= client_addresses.size()) {
    return MakeError(EINVAL, "index={} does not select one of {} members and {} peers", index,
                     client_addresses.size(), peer_addresses.size());
  }
  for (std::size_t other = 0; other < peer_addresses.size(); ++other) {
    SF_RETURN_IF_ERROR(SplitAddress(client_addresses[other]).status().WithContext("--members"));
    SF_RETURN_IF_ERROR(SplitAddress(peer_addresses[other]).status().WithContext("--peers"));
  }
  return ResolveAddress(GetPeerListenAddress(), /*allows_lookup=*/false)
      .status()
      .WithContext("--bind");
}

std::string EtcdMember::GetClientListenAddress() const {
  return ReplaceHost(client_addresses[index], bind_host);
}

std::string EtcdMember::GetPeerListenAddress() const {
  return ReplaceHost(peer_addresses[index], bind_host);
}

std::vector<std::string> EtcdMember::GetArguments() const {
  std::vector<std::string> arguments = GetCommonArguments();
  arguments.insert(
      arguments.end(),
      {"--data-dir=" + data_directory, "--listen-client-urls=https://" + GetClientListenAddress(),
       "--listen-peer-urls=https://" + GetPeerListenAddress(), "--log-level=warn"});
  // The certificate authenticates a peer. Its source address depends on routes, so no name has it.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification");
  if (forces_new_cluster) arguments.emplace_back("--force-new-cluster");
  AddTlsArguments(CertificatePaths(certificate_directory), arguments);
  return arguments;
}

std::vector<std::string> EtcdMember::GetCommonArguments() const {
  std::vector<std::string> members;
  for (std::size_t other = 0; other < peer_addresses.size(); ++other) {
    if (missing_indexes.contains(other)) continue;
    members.push_back(fmt::format("{}=https://{}", GetMemberName(other), peer_addresses[other]));
  }
  return {"etcd",
          "--name=" + GetMemberName(index),
          "--advertise-client-urls=https://" + client_addresses[index],
          "--initial-advertise-peer-urls=https://" + peer_addresses[index],
          fmt::format("--initial-cluster={}", fmt::join(members, ",")),
          fmt::format("--initial-cluster-state={}", joins ? "existing" : "new"),
          fmt::format("--max-txn-ops={}", kMaxEtcdOperationCount),
          fmt::format("--max-request-bytes={}", 8 * kMiB),
          fmt::format("--quota-backend-bytes={}", quota),
          "--auto-compaction-mode=periodic",
          "--auto-compaction-retention=1m",
          "--snapshot-count=10000",
          "--pre-vote",
          "--enable-grpc-gateway=false",
          "--logger=zap"};
}

}  // namespace stripeflow
