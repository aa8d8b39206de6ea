#include "etcd/startup_check.h"

#include <httplib.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "etcd/certificates.h"
#include "etcd/etcd_client.h"
#include "etcd/member_directory.h"
#include "etcd/rollback_record.h"
#include "http/http_listener.h"
#include "net/epoll_loop.h"
#include "net/socket_address.h"

namespace stripeflow {
namespace {

constexpr const char* kMemberListPath = "/members";
constexpr int kHttpOk = 200;
// The answers of members that are making this check. etcd takes them for failed requests.
constexpr int kHttpStatusOfEmptyMember = 204;
constexpr int kHttpStatusOfUnverifiedMember = 202;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kMessageInterval = 5s;
constexpr Duration kCallTimeout = 3s;

struct Peer {
  std::size_t index = 0;
  // kOriginal once it runs etcd.
  MemberDataState state = MemberDataState::kOriginal;
  nlohmann::json known_members = nlohmann::json::array();
};

struct PeerSurvey {
  std::size_t Count(MemberDataState state) const {
    return std::ranges::count(peers, state, &Peer::state);
  }
  std::vector<Peer> peers;  // Those that answered.
  Status failure;           // Of the last one that did not.
};

class StartupCheck {
 public:
  explicit StartupCheck(const EtcdMember& member)
      : member_(member),
        paths_(member.certificate_directory),
        majority_count_(member.peer_addresses.size() / 2 + 1) {}

  Status Run(const MemberData& data) {
    SF_ASSIGN_OR_RETURN(loop_, EpollLoop::Create());
    if (data.state == MemberDataState::kOriginal) return CheckNotDiverged(data);
    const bool is_empty = data.state == MemberDataState::kEmpty;
    SF_ASSIGN_OR_RETURN(const auto listener, Listen(is_empty ? kHttpStatusOfEmptyMember
                                                             : kHttpStatusOfUnverifiedMember));
    TimePoint message_time = loop_->Now() + kMessageInterval;
    while (true) {
      const PeerSurvey survey = SurveyPeers();
      Status status = is_empty ? CheckHasNotServed(survey) : CheckCopyIsHarmless(survey);
      if (status.ok() || status.code() == EMEDIUMTYPE) return status;
      if (loop_->Now() > message_time) {
        spdlog::warn("this etcd member {}, and waits for {}",
                     is_empty ? "has no data" : "may have an old copy of its data",
                     status.message());
        message_time = loop_->Now() + kMessageInterval;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

 private:
  Result<std::unique_ptr<HttpListener>> Listen(int http_status) const {
    auto server = std::make_unique<httplib::SSLServer>(
        paths_.certificate.c_str(), paths_.private_key.c_str(), paths_.authority.c_str());
    if (!server->is_valid()) {
      return MakeError(EINVAL, "cannot load {} and {}", paths_.certificate, paths_.private_key);
    }
    server->Get(kMemberListPath, [http_status](const httplib::Request&, httplib::Response& reply) {
      reply.status = http_status;
    });
    return HttpListener::Create(std::move(server), member_.GetPeerListenAddress());
  }

  Result<Peer> QueryPeer(std::size_t index) const {
    SF_ASSIGN_OR_RETURN(const HostAndPort peer, SplitAddress(member_.peer_addresses[index]));
    httplib::SSLClient client(peer.host, std::stoi(peer.port), paths_.certificate,
                              paths_.private_key);
    client.set_ca_cert_path(paths_.authority);
    client.set_connection_timeout(HttpListener::kTimeout);
    client.set_read_timeout(HttpListener::kTimeout);
    const httplib::Result response = client.Get(kMemberListPath);
    if (!response) return MakeError(EHOSTDOWN, "{} error", httplib::to_string(response.error()));
    if (response->status == kHttpStatusOfEmptyMember) return Peer{index, MemberDataState::kEmpty};
    if (response->status == kHttpStatusOfUnverifiedMember) {
      return Peer{index, MemberDataState::kUnverified};
    }
    Peer running{index};
    running.known_members =
        nlohmann::json::parse(response->body, nullptr, /*allow_exceptions=*/false);
    if (response->status == kHttpOk && running.known_members.is_array()) return running;
    return MakeError(EPROTO, "HTTP status={} without a member list", response->status);
  }

  PeerSurvey SurveyPeers() const {
    PeerSurvey survey;
    for (std::size_t index = 0; index < member_.peer_addresses.size(); ++index) {
      if (index == member_.index) continue;
      Result<Peer> peer = QueryPeer(index);
      if (peer.ok()) {
        survey.peers.push_back(std::move(*peer));
      } else {
        survey.failure =
            peer.status().WithContext("the member at " + member_.peer_addresses[index]);
      }
    }
    return survey;
  }

  // A member publishes its client URLs when it first serves.
  Status CheckHasNotServed(const PeerSurvey& survey) const {
    const nlohmann::json peer_urls = {"https://" + member_.peer_addresses[member_.index]};
    const auto is_own_served_entry = [&](const nlohmann::json& entry) {
      return entry.contains("clientURLs") && entry.value("peerURLs", nlohmann::json()) == peer_urls;
    };
    for (const Peer& peer : survey.peers) {
      if (std::ranges::none_of(peer.known_members, is_own_served_entry)) continue;
      return MakeError(EMEDIUMTYPE,
                       "data_directory={} is empty, but this member has served before; mount its "
                       "disk, or see \"Replace an etcd member\" in operations.md",
                       member_.data_directory);
    }
    SF_RETURN_IF_ERROR(survey.failure);
    if (survey.Count(MemberDataState::kUnverified) == 0) return {};
    return MakeError(EAGAIN, "the members with copied data to start");
  }

  Status CheckCopyIsHarmless(const PeerSurvey& survey) {
    std::size_t voter_count = survey.Count(MemberDataState::kOriginal);
    if (voter_count >= majority_count_) {
      SF_RETURN_IF_ERROR(ReadRollbackRecord(survey).status().WithContext("the other members"));
      return ReplaceLeader(survey).WithContext("a change of leader");
    }
    SF_RETURN_IF_ERROR(survey.failure);
    voter_count += std::ranges::count_if(survey.peers, [this](const Peer& peer) {
      return peer.state == MemberDataState::kUnverified && peer.index < member_.index;
    });
    if (voter_count < majority_count_) return {};
    return MakeError(EAGAIN, "the members with lower indexes to start");
  }

  // If the others do not serve, they have no history that could have diverged.
  Status CheckNotDiverged(const MemberData& data) {
    const PeerSurvey survey = SurveyPeers();
    if (survey.Count(MemberDataState::kOriginal) < majority_count_) return {};
    const Result<RollbackRecord> record = ReadRollbackRecord(survey);
    if (!record.ok() || record->unix_time_ns <= data.last_write_unix_time_ns) return {};
    return MakeError(EMEDIUMTYPE,
                     "the other members were rolled back while this one was stopped, so "
                     "data_directory={} may hold changes that they lack; see \"Rolled-back etcd\" "
                     "in operations.md",
                     member_.data_directory);
  }

  // Its success also proves that a majority without this member has every committed entry.
  Result<RollbackRecord> ReadRollbackRecord(const PeerSurvey& survey) {
    // A new client, because gRPC delays reconnections to members that were down.
    SF_ASSIGN_OR_RETURN(client_, EtcdClient::Create(*loop_, member_.client_addresses,
                                                    member_.certificate_directory));
    const Transaction read{.reads = {{kRollbackKey}}, .deletions = {{kAbsentKey}}};
    const auto peer = std::ranges::find(survey.peers, MemberDataState::kOriginal, &Peer::state);
    SF_ASSIGN_OR_RETURN(const TransactionResult result,
                        loop_->RunTask(client_->Execute(peer->index, read, kCallTimeout)));
    if (result.ranges[0].entries.empty()) return RollbackRecord();
    return Decode<RollbackRecord>(AsBytes(result.ranges[0].entries[0].value));
  }

  // A leader remembers what this member has acknowledged and never sends it again, which makes the
  // member abort. A new leader starts from the member's actual log.
  Status ReplaceLeader(const PeerSurvey& survey) {
    std::optional<std::size_t> leader_index;
    std::uint64_t follower_id = 0;
    for (const Peer& peer : survey.peers) {
      if (peer.state != MemberDataState::kOriginal) continue;
      SF_ASSIGN_OR_RETURN(const EtcdMemberStatus status,
                          loop_->RunTask(client_->GetStatus(peer.index, kCallTimeout)));
      if (status.IsLeader()) {
        leader_index = peer.index;
      } else {
        follower_id = status.member_id;
      }
    }
    if (!leader_index) return MakeError(EAGAIN, "no member is the leader");
    return loop_->RunTask(client_->MoveLeader(*leader_index, follower_id, kCallTimeout));
  }

  const EtcdMember& member_;
  const CertificatePaths paths_;
  const std::size_t majority_count_;
  std::unique_ptr<EpollLoop> loop_;
  std::unique_ptr<EtcdClient> client_;
};

}  // namespace

Status WaitUntilMemberMayVote(const EtcdMember& member) {
  SF_ASSIGN_OR_RETURN(const MemberData data, InspectMemberDirectory(member.data_directory));
  if (member.peer_addresses.size() > 1 && !member.forces_new_cluster) {
    SF_RETURN_IF_ERROR(StartupCheck(member).Run(data));
  }
  if (data.state == MemberDataState::kOriginal) return {};
  return StampMemberDirectory(member.data_directory);
}

}  // namespace stripeflow
