#include "net/service.h"

#include <deque>
#include <map>

#include <algorithm>
#include "net/handshake_table.h"
#include "net/routing_service.h"

namespace stripeflow {
namespace {

constexpr Duration kRefusalReportTime = 5min;
// From this part of a limit on, handshakes may be only an eighth of the sessions. Peers without the
// key thus leave room for new connections.
constexpr std::uint32_t kHandshakeLimitPercent = 75;
constexpr std::size_t kMinHandshakeLimit = 8;

class ListeningService;

class GuestService final : public RoutingService {
 public:
  GuestService(EventLoop& loop, const ServiceOptions& options, ListeningService& host);
  ~GuestService() override;

  std::string GetAddress() const override { return address_; }
  std::size_t GetSessionCount() const override;
  Status GetRecentRefusal() const override { return {}; }
  Result<std::unique_ptr<Service>> CreateGuest() override {
    return MakeError(EINVAL, "server={} is a guest, and cannot have one", identity().server_id);
  }
  // For the host's destructor.
  void Detach() {
    CancelCalls();
    host_ = nullptr;
  }

 private:
  ListeningService* host_;
  const std::string address_;
};

class ListeningService final : public RoutingService, public AcceptedSession::Owner {
 public:
  ListeningService(EventLoop& loop, ServiceOptions options)
      : RoutingService(loop, options_), loop_(loop), options_(std::move(options)) {
    SetIdentity(options_.identity);
  }
  ~ListeningService() override {
    for (SocketShard& shard : shards_) shard.DisableBackpressure();
    for (SocketShard& shard : shards_) shard.Stop();
    CancelCalls();
    for (GuestService* guest : guests_) guest->Detach();
    for (const auto& entry : sessions_) entry.second->Abort();
  }

  Status Listen(Network& network) {
    SF_ASSIGN_OR_RETURN(auto threads, network.CreateThreads());
    if (threads.empty()) threads.push_back(nullptr);
    const std::size_t budget_size = std::max(options_.frame_budget_size / threads.size(),
                                             options_.max_backlog_size + 2 * kMaxBodySize);
    for (auto& thread : threads) shards_.emplace_back(loop_, std::move(thread), budget_size);
    SF_ASSIGN_OR_RETURN(
        listener_, network.Listen(options_.listen_address, [this](std::unique_ptr<Socket> socket) {
          Accept(std::move(socket));
        }));
    return {};
  }

  std::string GetAddress() const override { return listener_->GetAddress(); }
  std::size_t GetSessionCount() const override { return sessions_.size(); }
  Status GetRecentRefusal() const override {
    return loop_.Now() - last_refusal_time_ < kRefusalReportTime ? last_refusal_ : Status();
  }

  Result<std::unique_ptr<Service>> CreateGuest() override {
    if (guests_.size() == kMaxGuestCount) {
      return MakeError(EMFILE, "the service at {} has the maximum of {} guests", GetAddress(),
                       kMaxGuestCount);
    }
    auto guest = std::make_unique<GuestService>(loop_, options_, *this);
    guests_.push_back(guest.get());
    return guest;
  }

  std::vector<Pointer> ListSessions(const GuestService& guest) const {
    std::vector<Pointer> sessions;
    for (const auto& [id, session] : sessions_) {
      if (session->guest() == guest.identity()) sessions.push_back(session);
    }
    return sessions;
  }

  void RemoveGuest(GuestService& guest) {
    std::erase(guests_, &guest);
    for (const Pointer& session : ListSessions(guest)) session->Close(MakeGuestError());
  }

 private:
  static Status MakeGuestError() { return MakeError(ENOTCONN, "the guest service has ended"); }

  // Null if the session's guest has ended.
  RoutingService* FindService(const AcceptedSession& session) {
    if (!session.guest()) return this;
    const auto guest = std::ranges::find(guests_, *session.guest(), &GuestService::identity);
    return guest != guests_.end() ? *guest : nullptr;
  }

  Challenge MakeChallenge() const {
    Challenge challenge{.identity = identity()};
    for (const GuestService* guest : guests_) {
      if (guest->identity().incarnation != 0) challenge.guests.push_back(guest->identity());
    }
    return challenge;
  }

  Status CheckSessionLimits(std::uint32_t percent) const {
    if (sessions_.size() * 100 / percent < options_.max_session_count) {
      return listener_->CheckDescriptorLimit(percent);
    }
    return MakeError(EMFILE, "the process is at its connection limit of {}",
                     options_.max_session_count);
  }

  void NoteRefusal(Status reason) {
    last_refusal_ = std::move(reason);
    last_refusal_time_ = loop_.Now();
  }

  static void Refuse(Socket& socket, const Status& reason) {
    SendQueue queue;
    queue.Push(ErrorMessage::kType, 0, Encode(ErrorMessage{reason.code(), reason.message()}), {});
    queue.WriteTo(socket);
  }

  void Accept(std::unique_ptr<Socket> socket) {
    if (const Status soft_limit = CheckSessionLimits(kHandshakeLimitPercent); !soft_limit.ok()) {
      if (const Status limit = CheckSessionLimits(100); !limit.ok()) {
        NoteRefusal(limit);
        handshakes_.CloseExcess(0, limit);
        return Refuse(*socket, limit);
      }
      const Status reason = soft_limit.WithContext("too many connections have not authenticated");
      if (handshakes_.CloseExcess(std::max(kMinHandshakeLimit, sessions_.size() / 8), reason)) {
        NoteRefusal(reason);
      }
    }
    const std::uint64_t id = ++last_session_id_;
    SocketShard& shard = shards_[id % shards_.size()];
    const auto session =
        std::make_shared<AcceptedSession>(*this, shard, options_, MakeChallenge(), id);
    sessions_.emplace(id, session);
    handshakes_.Add(session);
    session->Start(std::move(socket));
    ScheduleProgressCheck();
  }

  void ScheduleProgressCheck() {
    if (progress_timer_.is_pending() || sessions_.empty()) return;
    progress_timer_.StartAfter(options_.stall_timeout / AcceptedConnection::kStallCheckCount,
                               [this] {
                                 for (const auto& entry : sessions_) entry.second->CheckProgress();
                                 ScheduleProgressCheck();
                               });
  }

  void OnFrame(const Pointer& session, const Frame& frame) override {
    RoutingService* service = FindService(*session);
    service != nullptr ? service->Dispatch(session, frame) : session->Close(MakeGuestError());
  }

  void OnClose(const Pointer& session, const Status& reason) override {
    RoutingService* service = FindService(*session);
    if (session->is_authenticated() && service != nullptr) service->ReportClose(session, reason);
  }

  void OnRelease(const AcceptedSession& session) override {
    const std::uint64_t id = session.id();
    sessions_.erase(id);
  }

  EventLoop& loop_;
  ServiceOptions options_;
  std::deque<SocketShard> shards_;
  std::map<std::uint64_t, Pointer> sessions_;
  std::uint64_t last_session_id_ = 0;
  HandshakeTable handshakes_;
  Status last_refusal_;
  TimePoint last_refusal_time_;
  std::unique_ptr<Listener> listener_;
  Timer progress_timer_{loop_};
  std::vector<GuestService*> guests_;
};

GuestService::GuestService(EventLoop& loop, const ServiceOptions& options, ListeningService& host)
    : RoutingService(loop, options), host_(&host), address_(host.GetAddress()) {}

GuestService::~GuestService() {
  CancelCalls();
  if (host_ != nullptr) host_->RemoveGuest(*this);
}

std::size_t GuestService::GetSessionCount() const {
  return host_ != nullptr ? host_->ListSessions(*this).size() : 0;
}

}  // namespace

Result<std::unique_ptr<Service>> Service::Create(EventLoop& loop, Network& network,
                                                 ServiceOptions options) {
  auto service = std::make_unique<ListeningService>(loop, std::move(options));
  SF_RETURN_IF_ERROR(service->Listen(network));
  return service;
}

}  // namespace stripeflow
