#include "etcd/startup_listener.h"

#include <etcd_kv.pb.h>
#include <httplib.h>

#include "etcd/certificates.h"
#include "etcd/member_http.h"

namespace stripeflow {
namespace {

constexpr const char* kRaftMessagePath = "/raft";
constexpr int kHttpServiceUnavailable = 503;
constexpr std::size_t kMaxRequestSize = kKiB;

Result<std::unique_ptr<httplib::Server>> CreateTlsServer(const CertificatePaths& paths) {
  auto server = std::make_unique<httplib::SSLServer>(
      paths.certificate.c_str(), paths.private_key.c_str(), paths.authority.c_str());
  if (server->is_valid()) return std::unique_ptr<httplib::Server>(std::move(server));
  return MakeError(EINVAL, "cannot load {} and {}", paths.certificate, paths.private_key);
}

}  // namespace

Result<std::unique_ptr<StartupListener>> StartupListener::Create(const EtcdMember& member,
                                                                 const MemberData& data) {
  auto listener = std::make_unique<StartupListener>();
  const CertificatePaths paths(member.certificate_directory);
  SF_ASSIGN_OR_RETURN(auto peer_server, CreateTlsServer(paths));
  peer_server->Get(kMemberListPath, [data](const httplib::Request&, httplib::Response& reply) {
    const bool is_empty = data.state == MemberDataState::kEmpty;
    reply.status = is_empty ? kHttpStatusOfEmptyMember : kHttpStatusOfWaitingMember;
    if (!is_empty) reply.body = AsString(Encode(data.log_end));
    if (data.is_restored) reply.set_header(kBackupRevisionHeader, data.backup_revision);
  });
  peer_server->Post(kRaftMessagePath, [self = listener.get()](const httplib::Request& request,
                                                              httplib::Response& reply) {
    self->HandleRaftMessage(request.body);
    reply.status = kHttpServiceUnavailable;
  });
  SF_ASSIGN_OR_RETURN(auto client_server, CreateTlsServer(paths));
  client_server->Post(kEtcdProgressPath,
                      [self = listener.get()](const httplib::Request& request, httplib::Response&) {
                        self->HandleAnnouncement(request.body);
                      });
  SF_ASSIGN_OR_RETURN(listener->listeners_.emplace_back(),
                      HttpListener::Create(std::move(client_server),
                                           member.GetClientListenAddress(), kMaxRequestSize));
  SF_ASSIGN_OR_RETURN(
      listener->listeners_.emplace_back(),
      HttpListener::Create(std::move(peer_server), member.GetPeerListenAddress(), kMaxRequestSize));
  return listener;
}

std::optional<RaftEntryId> StartupListener::FindCandidateLogEnd(std::uint64_t member_id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = candidate_log_ends_.find(member_id);
  if (entry == candidate_log_ends_.end()) return std::nullopt;
  return entry->second;
}

std::optional<StartupListener::Announcement> StartupListener::GetAnnouncement() const {
  const std::lock_guard lock(mutex_);
  if (!announced_progress_) return std::nullopt;
  return Announcement{*announced_progress_,
                      std::chrono::steady_clock::now() - first_announcement_time_};
}

void StartupListener::HandleRaftMessage(const std::string& body) {
  etcd::RaftMessage message;
  if (!message.ParseFromString(body) || message.type() != etcd::RaftMessage::PRE_VOTE) return;
  const std::lock_guard lock(mutex_);
  candidate_log_ends_[message.sender_id()] = {message.log_term(), message.log_index()};
}

void StartupListener::HandleAnnouncement(const std::string& body) {
  const Result<EtcdProgress> progress = Decode<EtcdProgress>(AsBytes(body));
  if (!progress.ok()) return;
  const std::lock_guard lock(mutex_);
  // The first real progress starts the time in which the other servers can report theirs.
  if (!announced_progress_ || (announced_progress_->cluster_id == 0 && progress->cluster_id != 0)) {
    first_announcement_time_ = std::chrono::steady_clock::now();
  }
  if (!announced_progress_) announced_progress_ = *progress;
  announced_progress_->Merge(*progress);
}

}  // namespace stripeflow
