#include "etcd/lost_data_check.h"

#include <httplib.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "etcd/certificates.h"
#include "http/http_listener.h"
#include "net/socket_address.h"

namespace stripeflow {
namespace {

constexpr const char* kMemberListPath = "/members";
constexpr int kHttpOk = 200;
// The answer of a member that is making this check. etcd takes it for a failed request.
constexpr int kHttpNoContent = 204;
constexpr Duration kPollInterval = 50ms;
constexpr int kPollCountPerMessage = 100;

// etcd creates this directory by a rename, once it holds the first log file.
bool HasData(const EtcdMember& member) {
  return ::access((member.data_directory + "/member/wal").c_str(), F_OK) == 0 || errno != ENOENT;
}

Result<std::unique_ptr<HttpListener>> ListenAsEmptyMember(const EtcdMember& member) {
  const CertificatePaths paths(member.certificate_directory);
  auto server = std::make_unique<httplib::SSLServer>(
      paths.certificate.c_str(), paths.private_key.c_str(), paths.authority.c_str());
  if (!server->is_valid()) {
    return MakeError(EINVAL, "cannot load {} and {}", paths.certificate, paths.private_key);
  }
  server->Get(kMemberListPath, [](const httplib::Request&, httplib::Response& response) {
    response.status = kHttpNoContent;
  });
  return HttpListener::Create(std::move(server), member.GetPeerListenAddress());
}

// Returns the members that the peer at `address` knows.
Result<nlohmann::json> FetchMemberList(const CertificatePaths& paths, const std::string& address) {
  SF_ASSIGN_OR_RETURN(const HostAndPort peer, SplitAddress(address));
  httplib::SSLClient client(peer.host, std::stoi(peer.port), paths.certificate, paths.private_key);
  client.set_ca_cert_path(paths.authority);
  client.set_connection_timeout(HttpListener::kTimeout);
  client.set_read_timeout(HttpListener::kTimeout);
  const httplib::Result response = client.Get(kMemberListPath);
  if (!response) return MakeError(EHOSTDOWN, "{} error", httplib::to_string(response.error()));
  if (response->status == kHttpNoContent) return nlohmann::json::array();
  auto members = nlohmann::json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->status == kHttpOk && members.is_array()) return members;
  return MakeError(EPROTO, "HTTP status={} without a member list", response->status);
}

nlohmann::json WaitForMemberList(const CertificatePaths& paths, const std::string& address) {
  for (int poll_count = 1;; ++poll_count) {
    Result<nlohmann::json> members = FetchMemberList(paths, address);
    if (members.ok()) return std::move(*members);
    if (poll_count % kPollCountPerMessage == 0) {
      spdlog::warn("this etcd member has no data, and waits for the member at {}: {}", address,
                   members.status().message());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// A member publishes its client URLs when it first serves.
bool HasServed(const nlohmann::json& members, const std::string& peer_address) {
  const nlohmann::json peer_urls = {"https://" + peer_address};
  return std::ranges::any_of(members, [&](const nlohmann::json& member) {
    return member.contains("clientURLs") && member.value("peerURLs", nlohmann::json()) == peer_urls;
  });
}

}  // namespace

Status CheckMemberHasNotLostData(const EtcdMember& member) {
  if (member.peer_addresses.size() == 1 || HasData(member)) return {};
  SF_ASSIGN_OR_RETURN(const auto listener, ListenAsEmptyMember(member));
  const CertificatePaths paths(member.certificate_directory);
  const std::string& own_address = member.peer_addresses[member.index];
  for (const std::string& address : member.peer_addresses) {
    if (address == own_address || !HasServed(WaitForMemberList(paths, address), own_address)) {
      continue;
    }
    return MakeError(EMEDIUMTYPE,
                     "data_directory={} is empty, but this member has served before; mount its "
                     "disk, or see \"Replace an etcd member\" in operations.md",
                     member.data_directory);
  }
  return {};
}

}  // namespace stripeflow
