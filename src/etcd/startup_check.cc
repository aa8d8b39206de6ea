#include "etcd/startup_check.h"

#include <httplib.h>
#include <spdlog/spdlog.h>

#include <map>
#include <nlohmann/json.hpp>

#include "etcd/certificates.h"
#include "etcd/etcd_client.h"
#include "etcd/log_catch_up.h"
#include "etcd/member_directory.h"
#include "etcd/peer_proxy.h"
#include "etcd/rollback_record.h"
#include "etcd/startup_listener.h"
#include "etcd/write_ahead_log.h"
#include "net/epoll_loop.h"
#include "net/socket_address.h"

namespace stripeflow {
namespace {

constexpr int kHttpOk = 200;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kMessageInterval = 5s;
constexpr Duration kCallTimeout = 3s;
// In this time, every running server's progress arrives through some metadata service.
constexpr Duration kAnnouncementTime = 3s;
// A member does not answer between its check and the start of etcd.
constexpr Duration kMinAbsenceTime = 3s;
// In this time, running members elect a leader if they can, and ask for votes otherwise.
constexpr Duration kElectionTime = 6s;

enum class PeerState : std::uint8_t { kEmpty, kWaiting, kCatchingUp, kRunning };

struct Peer {
  std::size_t index = 0;
  PeerState state = PeerState::kRunning;
  RaftEntryId log_end;                                     // If it is waiting.
  nlohmann::json known_members = nlohmann::json::array();  // If it is running.
  std::string backup_revision;                             // If it is waiting after a restore.
};

struct PeerSurvey {
  std::size_t Count(PeerState state) const {
    return std::ranges::count(peers, state, &Peer::state);
  }
  std::vector<Peer> peers;  // Those that answered.
  Status failure;           // Of the last one that did not.
};

// How a member that has passed the check must start.
struct StartupPlan {
  std::optional<LogSource> log_source;  // If it may vote only once it has this log.
  std::set<std::size_t> missing_indexes;
  std::optional<RaftLeader> leader;  // If it joins a serving majority.
};

bool IsFinal(const Status& status) { return status.ok() || status.code() == EMEDIUMTYPE; }

class StartupCheck {
 public:
  StartupCheck(const EtcdMember& member, const MemberData& data)
      : member_(member),
        data_(data),
        paths_(member.certificate_directory),
        majority_count_(member.peer_addresses.size() / 2 + 1) {}

  Result<StartupPlan> Run() {
    SF_ASSIGN_OR_RETURN(loop_, EpollLoop::Create());
    SF_ASSIGN_OR_RETURN(listener_, StartupListener::Create(member_, data_));
    const bool is_empty = data_.state == MemberDataState::kEmpty;
    TimePoint message_time = loop_->Now() + kMessageInterval;
    while (true) {
      const PeerSurvey survey = SurveyPeers();
      Result<StartupPlan> plan = is_empty ? CheckHasNotServed(survey) : CheckVoteIsSafe(survey);
      if (IsFinal(plan.status())) return plan;
      if (loop_->Now() > message_time) {
        spdlog::warn("this etcd member {}, and waits for {}",
                     is_empty ? "has no data" : "may have an old copy of its data",
                     plan.status().message());
        message_time = loop_->Now() + kMessageInterval;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

 private:
  Result<Peer> QueryPeer(std::size_t index) const {
    SF_ASSIGN_OR_RETURN(const HostAndPort peer, SplitAddress(member_.peer_addresses[index]));
    httplib::SSLClient client(peer.host, std::stoi(peer.port), paths_.certificate,
                              paths_.private_key);
    client.set_ca_cert_path(paths_.authority);
    client.set_connection_timeout(HttpListener::kTimeout);
    client.set_read_timeout(HttpListener::kTimeout);
    const httplib::Result response = client.Get(kMemberListPath);
    if (!response) return MakeError(EHOSTDOWN, "{} error", httplib::to_string(response.error()));
    if (response->status == kHttpStatusOfEmptyMember) return Peer{index, PeerState::kEmpty};
    if (response->status == kHttpStatusOfCatchingUpMember) {
      return Peer{index, PeerState::kCatchingUp};
    }
    if (response->status == kHttpStatusOfWaitingMember) {
      SF_ASSIGN_OR_RETURN(const auto log_end, Decode<RaftEntryId>(AsBytes(response->body)));
      return Peer{.index = index,
                  .state = PeerState::kWaiting,
                  .log_end = log_end,
                  .backup_revision = response->get_header_value(kBackupRevisionHeader)};
    }
    Peer running{index};
    running.known_members =
        nlohmann::json::parse(response->body, nullptr, /*allow_exceptions=*/false);
    if (response->status == kHttpOk && running.known_members.is_array()) return running;
    return MakeError(EPROTO, "HTTP status={} without a member list", response->status);
  }

  PeerSurvey SurveyPeers() {
    PeerSurvey survey;
    for (std::size_t index = 0; index < member_.peer_addresses.size(); ++index) {
      if (index == member_.index) continue;
      Result<Peer> peer = QueryPeer(index);
      if (peer.ok()) {
        if (peer->state != PeerState::kRunning) restarted_log_ends_[index] = peer->log_end;
        survey.peers.push_back(std::move(*peer));
      } else {
        survey.failure =
            peer.status().WithContext("the member at " + member_.peer_addresses[index]);
      }
    }
    if (std::exchange(answer_count_, survey.peers.size()) != answer_count_) {
      answer_count_change_time_ = loop_->Now();
    }
    if (std::exchange(running_count_, survey.Count(PeerState::kRunning)) != running_count_) {
      running_count_change_time_ = loop_->Now();
    }
    return survey;
  }

  // Returns the entry of the member at `index` in the list of `peer`, or an empty object.
  nlohmann::json FindMemberEntry(const Peer& peer, std::size_t index) const {
    const nlohmann::json peer_urls = {"https://" + member_.peer_addresses[index]};
    for (const nlohmann::json& entry : peer.known_members) {
      if (entry.is_object() && entry.value("peerURLs", nlohmann::json()) == peer_urls) return entry;
    }
    return nlohmann::json::object();
  }

  std::uint64_t GetMemberId(const Peer& peer) const {
    return FindMemberEntry(peer, peer.index).value("id", std::uint64_t{0});
  }

  // Empty if `peer` may be, or follow, a leader that was elected before this member started.
  std::optional<RaftEntryId> FindLogEnd(const Peer& peer) const {
    if (const auto log_end = listener_->FindCandidateLogEnd(GetMemberId(peer))) return log_end;
    const auto entry = restarted_log_ends_.find(peer.index);
    if (entry == restarted_log_ends_.end()) return std::nullopt;
    return entry->second;
  }

  // After --force-new-cluster, the members are added one at a time.
  std::set<std::size_t> FindMissingMembers(const PeerSurvey& survey) const {
    std::set<std::size_t> indexes;
    if (!member_.joins || survey.Count(PeerState::kRunning) == 0) return indexes;
    for (std::size_t index = 0; index < member_.peer_addresses.size(); ++index) {
      const auto lacks_member = [&](const Peer& peer) {
        return FindMemberEntry(peer, index).empty();
      };
      if (std::ranges::all_of(survey.peers, lacks_member)) indexes.insert(index);
    }
    return indexes;
  }

  // A member publishes its client URLs when it first serves.
  Result<StartupPlan> CheckHasNotServed(const PeerSurvey& survey) const {
    for (const Peer& peer : survey.peers) {
      if (!FindMemberEntry(peer, member_.index).contains("clientURLs")) continue;
      return MakeError(EMEDIUMTYPE,
                       "data_directory={} is empty, but this member has served before; mount its "
                       "disk, or see \"Replace an etcd member\" in operations.md",
                       member_.data_directory);
    }
    StartupPlan plan{.missing_indexes = FindMissingMembers(survey)};
    if (plan.missing_indexes.contains(member_.index)) {
      return MakeError(EAGAIN, "\"etcdctl member add\" with --peer-urls=https://{}",
                       member_.peer_addresses[member_.index]);
    }
    std::set<std::size_t> checked_indexes = plan.missing_indexes;
    for (const Peer& peer : survey.peers) checked_indexes.insert(peer.index);
    if (checked_indexes.size() + 1 < member_.peer_addresses.size()) return survey.failure;
    if (survey.Count(PeerState::kWaiting) + survey.Count(PeerState::kCatchingUp) == 0) return plan;
    return MakeError(EAGAIN, "the members with data to start");
  }

  // A restored log starts with the same entries as any other, so etcd would apply that one's
  // entries to the backup's database. The first restored member to run has seen that all are
  // restored.
  Status CheckPeersAreRestored(const PeerSurvey& survey) {
    std::optional<std::size_t> unrestored_index;
    std::size_t restored_count = 1;
    for (const Peer& peer : survey.peers) {
      if (!peer.backup_revision.empty() && peer.backup_revision != data_.backup_revision) {
        return MakeError(EMEDIUMTYPE,
                         "this member was restored at revision={}, but the one at {} at "
                         "revision={}; restore all members from one backup",
                         data_.backup_revision, member_.peer_addresses[peer.index],
                         peer.backup_revision);
      }
      const std::uint64_t term = FindLogEnd(peer).value_or(RaftEntryId()).term;
      if (term > kInitialRaftTerm) unrestored_index = peer.index;
      if (term != kInitialRaftTerm) continue;
      ++restored_count;
      has_restored_peer_started_ |= peer.state == PeerState::kRunning;
    }
    if (has_restored_peer_started_ || restored_count == member_.peer_addresses.size()) return {};
    if (!unrestored_index) {
      return MakeError(EAGAIN,
                       "all members to start on the restored backup; if the others serve, see "
                       "\"Replace an etcd member\" in operations.md");
    }
    return MakeError(EMEDIUMTYPE,
                     "data_directory={} was just restored from a backup, but the member at {} was "
                     "not; restore all members, or see \"Replace an etcd member\" in operations.md",
                     member_.data_directory, member_.peer_addresses[*unrestored_index]);
  }

  Result<StartupPlan> CheckVoteIsSafe(const PeerSurvey& survey) {
    if (data_.is_restored) SF_RETURN_IF_ERROR(CheckPeersAreRestored(survey));
    const bool is_election_overdue = loop_->Now() - running_count_change_time_ >= kElectionTime;
    const bool is_current = CheckReachesCommittedProgress(data_.log_end).ok();
    if (running_count_ >= majority_count_) {
      const Result<RaftLeader> leader = JoinServingMajority(survey);
      if (leader.ok()) return StartupPlan{.leader = *leader};
      const Status& status = leader.status();
      // The others may be unable to reach each other, or to flush.
      if (IsFinal(status) || (!is_current && !is_election_overdue)) return status;
    } else if (running_count_ + survey.Count(PeerState::kCatchingUp) >= majority_count_) {
      return MakeError(EAGAIN, "another member to catch up");
    }
    SF_ASSIGN_OR_RETURN(StartupPlan plan, CompareLogs(survey, is_current, is_election_overdue));
    for (const Peer& peer : survey.peers) {
      // One that has restarted too has not served since, so it would not answer.
      if (peer.state != PeerState::kRunning || restarted_log_ends_.contains(peer.index)) continue;
      SF_RETURN_IF_ERROR(CreateClient());
      const Result<RollbackRecord> record =
          loop_->RunTask(ReadLocalRollbackRecord(*client_, peer.index, kCallTimeout));
      if (record.ok()) SF_RETURN_IF_ERROR(CheckNotDiverged(*record));
    }
    for (const Peer& peer : survey.peers) SF_RETURN_IF_ERROR(CheckPeerIsNotRolledBack(peer));
    return plan;
  }

  // For a start without a serving majority.
  Result<StartupPlan> CompareLogs(const PeerSurvey& survey, bool is_current,
                                  bool is_election_overdue) const {
    const auto has_log_end = [&](const Peer& peer) {
      return peer.state != PeerState::kEmpty && FindLogEnd(peer).has_value();
    };
    const std::size_t known_log_count = std::ranges::count_if(survey.peers, has_log_end) + 1;
    Status absence = survey.failure;
    LogSource longest{.log_end = data_.log_end};
    for (const Peer& peer : survey.peers) {
      const std::string& address = member_.peer_addresses[peer.index];
      if (peer.state == PeerState::kWaiting &&
          std::tie(peer.log_end, member_.index) > std::tie(data_.log_end, peer.index)) {
        return MakeError(EAGAIN, "the member at {} to start first", address);
      }
      if (peer.state != PeerState::kRunning) continue;
      const std::optional<RaftEntryId> log_end = FindLogEnd(peer);
      if (!log_end) {
        // A member with a hung disk answers but never asks, so it counts as absent.
        absence = MakeError(EAGAIN, "the member at {} to ask for a vote", address);
        if (!is_election_overdue || known_log_count < majority_count_) return absence;
      } else if (*log_end > longest.log_end) {
        longest = {GetMemberId(peer), *log_end};
      }
    }
    if (is_current) return StartupPlan();
    StartupPlan plan;
    if (longest.log_end != data_.log_end) plan.log_source = longest;
    if (absence.ok()) return plan;
    if (plan.log_source && loop_->Now() - answer_count_change_time_ < kMinAbsenceTime) {
      return absence;
    }
    const Status status = CheckReachesCommittedProgress(longest.log_end);
    if (status.ok()) return plan;
    return MakeError(EAGAIN, "{}; {}", absence.message(), status.message());
  }

  Result<EtcdProgress> GetAnnouncedProgress() const {
    const std::optional<StartupListener::Announcement> announcement = listener_->GetAnnouncement();
    if (!announcement || announcement->progress.cluster_id == 0 ||
        announcement->age < kAnnouncementTime) {
      return MakeError(EAGAIN,
                       "no storage server or metadata service has reported etcd's progress");
    }
    return announcement->progress;
  }

  // A peer that has not served since its start answers no read of its RollbackRecord. This member
  // waits instead of exiting, because terms and indexes recur in a rolled-back log.
  Status CheckPeerIsNotRolledBack(const Peer& peer) const {
    const std::optional<RaftEntryId> peer_end = FindLogEnd(peer);
    if (!peer_end) return {};
    const bool is_peer_ahead = *peer_end > data_.log_end;
    if (is_peer_ahead && running_count_ >= majority_count_) {
      SF_RETURN_IF_ERROR(GetAnnouncedProgress().status().WithContext("the other members to serve"));
    }
    const std::optional<StartupListener::Announcement> announcement = listener_->GetAnnouncement();
    const RaftEntryId entry =
        announcement ? announcement->progress.rolled_back_entry : RaftEntryId();
    if (entry == RaftEntryId() || *peer_end < entry) return {};
    // A shorter log would keep its own entries of a term that this log has too.
    if (!is_peer_ahead && peer_end->term != entry.term) return {};
    // Until the services have moved the leadership, the current log can have the term of `entry`.
    const bool is_entry_distinct = entry.term != announcement->progress.entry.term;
    if (is_entry_distinct && data_.log_end >= entry && data_.log_end.term == peer_end->term)
      return {};
    return MakeError(
        EAGAIN,
        "an operator: the member at {} was rolled back with others, so data_directory={} may hold "
        "changes that they lack; see \"Rolled-back etcd\" in operations.md",
        member_.peer_addresses[peer.index], member_.data_directory);
  }

  Status CheckReachesCommittedProgress(RaftEntryId log_end) const {
    if (data_.state != MemberDataState::kOriginal) {
      return MakeError(EAGAIN, "the files in data_directory={} were copied or restored",
                       member_.data_directory);
    }
    SF_ASSIGN_OR_RETURN(const EtcdProgress progress, GetAnnouncedProgress());
    const RaftEntryId& committed = progress.entry;
    if (log_end >= committed) return {};
    return MakeError(EAGAIN,
                     "the longest log ends at term={} index={}, but term={} index={} was committed",
                     log_end.term, log_end.index, committed.term, committed.index);
  }

  Result<RaftLeader> JoinServingMajority(const PeerSurvey& survey) {
    const Result<RollbackRecord> record = ReadRecordFromPeer(survey);
    if (!record.ok()) return record.status().WithContext("the other members");
    SF_RETURN_IF_ERROR(CheckNotDiverged(*record));
    Result<RaftLeader> leader = ReplaceLeader(survey);
    if (!leader.ok()) return leader.status().WithContext("a change of leader");
    return leader;
  }

  Status CheckNotDiverged(const RollbackRecord& record) const {
    if (data_.state != MemberDataState::kOriginal || record.unix_time_ns == 0) return {};
    SF_ASSIGN_OR_RETURN(const bool has_record, HasRollbackRecord(member_.data_directory, record));
    if (has_record) return {};
    return MakeError(EMEDIUMTYPE,
                     "the other members were rolled back while this one was stopped, so "
                     "data_directory={} may hold changes that they lack; see \"Rolled-back etcd\" "
                     "in operations.md",
                     member_.data_directory);
  }

  // Each read gets a new client, because gRPC delays reconnections to members that were down.
  Status CreateClient() {
    SF_ASSIGN_OR_RETURN(client_, EtcdClient::Create(*loop_, member_.client_addresses,
                                                    member_.certificate_directory));
    return {};
  }

  // Its success also proves that a majority without this member has every committed entry.
  Result<RollbackRecord> ReadRecordFromPeer(const PeerSurvey& survey) {
    SF_RETURN_IF_ERROR(CreateClient());
    const auto peer = std::ranges::find(survey.peers, PeerState::kRunning, &Peer::state);
    return loop_->RunTask(ReadRollbackRecord(*client_, peer->index, kCallTimeout));
  }

  // A leader remembers what this member has acknowledged and never sends it again, which makes the
  // member abort. A new leader starts from the member's actual log, but the old one's heartbeats
  // may still be queued, so the member must start in the new term.
  Result<RaftLeader> ReplaceLeader(const PeerSurvey& survey) {
    std::optional<std::size_t> leader_index;
    RaftLeader next_leader;
    for (const Peer& peer : survey.peers) {
      if (peer.state != PeerState::kRunning) continue;
      SF_ASSIGN_OR_RETURN(const EtcdMemberStatus status,
                          loop_->RunTask(client_->GetStatus(peer.index, kCallTimeout)));
      if (status.IsLeader()) {
        if (FindLogEnd(peer)) return RaftLeader{status.member_id, status.entry.term};
        leader_index = peer.index;
        next_leader.term = status.entry.term + 1;
      } else {
        next_leader.member_id = status.member_id;
      }
    }
    if (!leader_index) return MakeError(EAGAIN, "no member is the leader");
    SF_RETURN_IF_ERROR(
        loop_->RunTask(client_->MoveLeader(*leader_index, next_leader.member_id, kCallTimeout)));
    return next_leader;
  }

  const EtcdMember& member_;
  const MemberData data_;
  const CertificatePaths paths_;
  const std::size_t majority_count_;
  std::unique_ptr<EpollLoop> loop_;
  std::unique_ptr<EtcdClient> client_;
  std::unique_ptr<StartupListener> listener_;
  // By index, for the peers that were seen before they ran etcd.
  std::map<std::size_t, RaftEntryId> restarted_log_ends_;
  bool has_restored_peer_started_ = false;
  std::size_t answer_count_ = 0;
  TimePoint answer_count_change_time_;
  std::size_t running_count_ = 0;
  TimePoint running_count_change_time_;
};

Result<EtcdMember> PrepareMember(EtcdMember member) {
  SF_ASSIGN_OR_RETURN(MemberData data, InspectMemberDirectory(member.data_directory));
  if (member.peer_addresses.size() > 1 && !member.forces_new_cluster) {
    if (data.is_restored) {
      SF_ASSIGN_OR_RETURN(data.backup_revision, ReadBackupRevision(member.data_directory));
    }
    SF_ASSIGN_OR_RETURN(const StartupPlan plan, StartupCheck(member, data).Run());
    if (plan.log_source) SF_RETURN_IF_ERROR(CatchUpLog(member, *plan.log_source));
    if (plan.leader)
      SF_RETURN_IF_ERROR(RaiseLogTerm(member.data_directory + kLogPath, *plan.leader));
    member.missing_indexes = plan.missing_indexes;
  }
  if (member.forces_new_cluster && data.state != MemberDataState::kEmpty)
    SF_RETURN_IF_ERROR(CommitLogEnd(member.data_directory + kLogPath));
  if (data.state != MemberDataState::kOriginal) {
    SF_RETURN_IF_ERROR(StampMemberDirectory(member.data_directory));
  }
  return member;
}

}  // namespace

Result<EtcdMember> WaitUntilMemberMayVote(const EtcdMember& member) {
  while (true) {
    Result<EtcdMember> prepared = PrepareMember(member);
    if (prepared.status().code() != EAGAIN) return prepared;
    spdlog::warn("this etcd member has not caught up: {}", prepared.status().message());
  }
}

}  // namespace stripeflow
