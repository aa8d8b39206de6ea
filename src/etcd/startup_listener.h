#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "etcd/etcd_member.h"
#include "etcd/member_directory.h"
#include "http/http_listener.h"

namespace stripeflow {

inline constexpr const char* kMemberListPath = "/members";
// The answers of a StartupListener on that path. etcd takes them for failed requests.
inline constexpr int kHttpStatusOfEmptyMember = 204;
inline constexpr int kHttpStatusOfWaitingMember = 202;  // The body is its encoded RaftEntryId.
// In that answer of a restored member: MemberData::backup_revision.
inline constexpr const char* kBackupRevisionHeader = "Backup-Revision";

// Occupies the ports of a member that may not vote yet. It tells the other members where this one's
// log ends, and collects what they and the metadata services send.
class StartupListener {
 public:
  struct Announcement {
    EtcdProgress progress;  // The latest of all services.
    Duration age{};         // Since the first one arrived.
  };

  static Result<std::unique_ptr<StartupListener>> Create(const EtcdMember& member,
                                                         const MemberData& data);

  // A running member without a leader sends the end of its log with each request for a vote.
  std::optional<RaftEntryId> FindCandidateLogEnd(std::uint64_t member_id) const;
  std::optional<Announcement> GetAnnouncement() const;

 private:
  void HandleRaftMessage(const std::string& body);
  void HandleAnnouncement(const std::string& body);

  mutable std::mutex mutex_;
  std::map<std::uint64_t, RaftEntryId> candidate_log_ends_;
  std::optional<EtcdProgress> announced_progress_;
  std::chrono::steady_clock::time_point first_announcement_time_;
  std::vector<std::unique_ptr<HttpListener>> listeners_;
};

}  // namespace stripeflow
