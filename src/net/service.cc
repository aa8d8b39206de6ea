#include "net/service.h"

#include <map>
#include <unordered_map>

#include "net/accepted_session.h"

namespace stripeflow {
namespace {

class ListeningService final : public Service, public AcceptedSession::Owner {
 public:
  using Pointer = AcceptedSession::Pointer;

  ListeningService(EventLoop& loop, Network& network, ServiceOptions options)
      : loop_(loop), options_(std::move(options)), batcher_(loop, network) {}
  ~ListeningService() override {
    calls_.CancelAll();
    while (!sessions_.empty()) sessions_.begin()->second->Close({ESHUTDOWN, "shutdown"});
  }

  Status Listen(Network& network) {
    SF_ASSIGN_OR_RETURN(
        listener_, network.Listen(options_.listen_address, [this](std::unique_ptr<Socket> socket) {
          Accept(std::move(socket));
        }));
    return {};
  }

  std::string GetAddress() const override { return listener_->GetAddress(); }
  std::size_t GetSessionCount() const override { return sessions_.size(); }
  void SetIdentity(ServiceIdentity identity) override { options_.identity = identity; }
  void SetCloseHandler(Function<void(const SessionPtr&, const Status&)> handler) override {
    on_close_ = std::move(handler);
  }
  void SetReplyCheck(Function<Status()> check) override { check_reply_ = std::move(check); }

  void HandleFrames(MessageType type, Access access, FrameHandler on_frame,
                    PayloadHandler get_buffers) override {
    AddRoute(type, {access, std::move(on_frame), std::move(get_buffers), nullptr});
  }

 private:
  struct Route {
    Access access;
    FrameHandler on_frame;
    PayloadHandler get_buffers;
    CallHandler on_call;

    bool Admits(const Session& session) const {
      return access == Access::kAnyTicket || session.is_privileged();
    }
  };

  void HandleEncodedCalls(MessageType type, Access access, CallHandler handler) override {
    AddRoute(type, {access, nullptr, nullptr, std::move(handler)});
  }

  void AddRoute(MessageType type, Route route) {
    const bool is_new_type = routes_.emplace(type, std::move(route)).second;
    SF_CHECK(is_new_type);
  }

  void Accept(std::unique_ptr<Socket> socket) {
    if (sessions_.size() >= options_.max_session_count) return;
    const std::uint64_t id = ++last_session_id_;
    sessions_.emplace(
        id, std::make_shared<AcceptedSession>(loop_, batcher_, *this, id, std::move(socket)));
    ScheduleProgressCheck();
  }

  void ScheduleProgressCheck() {
    if (progress_timer_.is_pending() || sessions_.empty()) return;
    progress_timer_.StartAfter(options_.stall_timeout / AcceptedSession::kStallCheckCount, [this] {
      for (auto entry = sessions_.begin(); entry != sessions_.end();) {
        const Pointer session = entry->second;
        session->CheckProgress();
        entry = sessions_.upper_bound(session->id());
      }
      ScheduleProgressCheck();
    });
  }

  const ServiceOptions& options() const override { return options_; }

  PayloadBuffers GetPayloadBuffers(const Pointer& session, const Frame& frame) override {
    const auto route = routes_.find(frame.type);
    if (route != routes_.end() && route->second.get_buffers && route->second.Admits(*session)) {
      return route->second.get_buffers(session, frame);
    }
    session->Close(MakeError(EPROTO, "unexpected payload in message type={}", frame.type));
    return {};
  }

  void OnFrame(const Pointer& session, const Frame& frame) override {
    const auto entry = routes_.find(frame.type);
    if (entry == routes_.end()) {
      return session->Close(MakeError(EPROTO, "unknown message type={}", frame.type));
    }
    const Route& route = entry->second;
    if (!route.Admits(*session)) {
      session->SendError(frame.stream_id,
                         MakeError(EACCES, "message type={} requires the cluster key", frame.type));
    } else if (route.on_frame) {
      route.on_frame(session, frame);
    } else if (calls_.size() >= options_.max_call_count ||
               session->call_count >= options_.max_call_count_per_session) {
      session->SendError(frame.stream_id, MakeError(EBUSY, "too many calls in progress"));
    } else {
      calls_.Spawn(RunCall(route.on_call, session, frame));
    }
  }

  // `frame.body` is valid only until the first suspension; the handler decodes it before that.
  Task<> RunCall(const CallHandler& handler, Pointer session, Frame frame) {
    ++session->call_count;
    CallContext context{session, {}};
    const Result<ByteVector> reply = co_await handler(context, frame.body);
    --session->call_count;
    Status status = check_reply_ ? check_reply_() : Status();
    if (status.ok()) status = reply.status();
    if (status.ok()) {
      session->SendFrame(frame.stream_id, kReplyType, *reply, std::move(context.reply_payload));
    } else {
      session->SendError(frame.stream_id, status);
    }
  }

  void OnClose(const Pointer& session, const Status& reason) override {
    sessions_.erase(session->id());
    if (!session->is_authenticated()) return;
    loop_.Defer(lifetime_.Bind([this, session, reason] {
      if (on_close_) on_close_(session, reason);
    }));
  }

  EventLoop& loop_;
  ServiceOptions options_;
  TransferBatcher batcher_;
  std::unordered_map<MessageType, Route> routes_;
  Function<void(const SessionPtr&, const Status&)> on_close_;
  Function<Status()> check_reply_;
  std::map<std::uint64_t, Pointer> sessions_;
  std::uint64_t last_session_id_ = 0;
  std::unique_ptr<Listener> listener_;
  Timer progress_timer_{loop_};
  TaskScope calls_;
  LifetimeGuard lifetime_;
};

}  // namespace

Result<std::unique_ptr<Service>> Service::Create(EventLoop& loop, Network& network,
                                                 ServiceOptions options) {
  auto service = std::make_unique<ListeningService>(loop, network, std::move(options));
  SF_RETURN_IF_ERROR(service->Listen(network));
  return service;
}

}  // namespace stripeflow
