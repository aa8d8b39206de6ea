#include "net/service.h"

#include <deque>
#include <map>
#include <unordered_map>

#include "net/accepted_session.h"

namespace stripeflow {
namespace {

// `max_call_count` bounds the memory of such requests, and large ones never displace them.
constexpr std::size_t kMaxSmallRequestSize = 1 * kKiB;

constexpr Duration kRefusalReportTime = 5min;

std::size_t GetCountedSize(const Frame& request) {
  return request.body.size() > kMaxSmallRequestSize ? request.body.size() : 0;
}

class ListeningService final : public Service, public AcceptedSession::Owner {
 public:
  using Pointer = AcceptedSession::Pointer;

  ListeningService(EventLoop& loop, ServiceOptions options)
      : loop_(loop), options_(std::move(options)) {}
  ~ListeningService() override {
    for (SocketShard& shard : shards_) shard.DisableBackpressure();
    for (SocketShard& shard : shards_) shard.Stop();
    calls_.CancelAll();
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
  void SetIdentity(ServiceIdentity identity) override { options_.identity = identity; }
  void SetCloseHandler(Function<void(const SessionPtr&, const Status&)> handler) override {
    on_close_ = std::move(handler);
  }
  void SetReplyCheck(Function<Status()> check) override { check_reply_ = std::move(check); }

  void HandleFrames(MessageType type, FrameHandler on_frame, bool accepts_payload) override {
    AddRoute(type, {std::move(on_frame), accepts_payload, nullptr});
  }

 private:
  struct Route {
    FrameHandler on_frame;
    bool accepts_payload;
    CallHandler on_call;
  };

  void HandleEncodedCalls(MessageType type, CallHandler handler) override {
    AddRoute(type, {nullptr, false, std::move(handler)});
  }

  void AddRoute(MessageType type, Route route) {
    const bool is_new_type = routes_.emplace(type, std::move(route)).second;
    SF_CHECK(is_new_type);
  }

  Status CheckSessionLimits() const {
    if (sessions_.size() < options_.max_session_count) return listener_->CheckDescriptorLimit();
    return MakeError(EMFILE, "the process is at its connection limit of {}",
                     options_.max_session_count);
  }

  // Peers without the key must not keep out those that have it.
  bool CloseOldestHandshake(const Status& reason) {
    for (auto entry = sessions_.lower_bound(first_handshake_id_); entry != sessions_.end();
         ++entry) {
      const Pointer session = entry->second;
      first_handshake_id_ = entry->first + 1;
      if (session->is_authenticated() || !session->is_open()) continue;
      session->Close(reason);
      return true;
    }
    return false;
  }

  static void Refuse(Socket& socket, const Status& reason) {
    SendQueue queue;
    queue.Push(ErrorMessage::kType, 0, Encode(ErrorMessage{reason.code(), reason.message()}), {});
    queue.WriteTo(socket);
  }

  void Accept(std::unique_ptr<Socket> socket) {
    const Status limit_status = CheckSessionLimits();
    if (!limit_status.ok()) {
      last_refusal_ = limit_status;
      last_refusal_time_ = loop_.Now();
      if (!CloseOldestHandshake(limit_status)) return Refuse(*socket, limit_status);
    }
    const std::uint64_t id = ++last_session_id_;
    SocketShard& shard = shards_[id % shards_.size()];
    const auto session = std::make_shared<AcceptedSession>(*this, shard, options_, id);
    sessions_.emplace(id, session);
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
    const auto entry = routes_.find(frame.type);
    if (entry == routes_.end()) {
      return session->Close(MakeError(EPROTO, "unknown message type={}", frame.type));
    }
    const Route& route = entry->second;
    if (frame.payload_size > 0 && !route.accepts_payload) {
      session->Close(MakeError(EPROTO, "unexpected payload in message type={}", frame.type));
    } else if (route.on_frame) {
      route.on_frame(session, frame);
    } else if (calls_.size() >= options_.max_call_count ||
               session->call_count >= options_.max_call_count_per_session ||
               total_request_size_ + GetCountedSize(frame) > options_.max_total_request_size) {
      session->SendError(frame.stream_id, MakeError(EBUSY, "too many calls in progress"));
    } else {
      calls_.Spawn(RunCall(route.on_call, session, frame));
    }
  }

  // `frame.body` is valid only until the first suspension; the handler decodes it before that.
  Task<> RunCall(const CallHandler& handler, Pointer session, Frame frame) {
    const std::size_t request_size = GetCountedSize(frame);
    total_request_size_ += request_size;
    ++session->call_count;
    CallContext context{session, {}};
    Result<ByteVector> reply = co_await handler(context, frame.body);
    --session->call_count;
    total_request_size_ -= request_size;
    Status status = check_reply_ ? check_reply_() : Status();
    if (status.ok()) status = reply.status();
    if (status.ok()) {
      session->SendFrame(frame.stream_id, kReplyType, std::move(*reply),
                         std::move(context.reply_payload));
    } else {
      session->SendError(frame.stream_id, status);
    }
  }

  void OnClose(const Pointer& session, const Status& reason) override {
    if (!session->is_authenticated()) return;
    loop_.Defer(lifetime_.Bind([this, session, reason] {
      if (on_close_) on_close_(session, reason);
    }));
  }

  void OnRelease(const AcceptedSession& session) override {
    const std::uint64_t id = session.id();
    sessions_.erase(id);
  }

  EventLoop& loop_;
  ServiceOptions options_;
  std::deque<SocketShard> shards_;
  std::unordered_map<MessageType, Route> routes_;
  Function<void(const SessionPtr&, const Status&)> on_close_;
  Function<Status()> check_reply_;
  std::map<std::uint64_t, Pointer> sessions_;
  std::uint64_t last_session_id_ = 0;
  std::uint64_t first_handshake_id_ = 0;  // Earlier sessions are authenticated or closed.
  Status last_refusal_;
  TimePoint last_refusal_time_;
  std::size_t total_request_size_ = 0;
  std::unique_ptr<Listener> listener_;
  Timer progress_timer_{loop_};
  TaskScope calls_;
  LifetimeGuard lifetime_;
};

}  // namespace

Result<std::unique_ptr<Service>> Service::Create(EventLoop& loop, Network& network,
                                                 ServiceOptions options) {
  auto service = std::make_unique<ListeningService>(loop, std::move(options));
  SF_RETURN_IF_ERROR(service->Listen(network));
  return service;
}

}  // namespace stripeflow
