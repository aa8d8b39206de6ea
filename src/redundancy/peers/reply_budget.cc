#include "redundancy/peers/reply_budget.h"

#include "base/scope_exit.h"

namespace stripeflow {
namespace {

constexpr Duration kStallTimeout = 2s;

}  // namespace

class ReplyBudget::Permit {
 public:
  Permit(std::shared_ptr<State> state, Semaphore::Permit permit, const SessionPtr& session)
      : state_(std::move(state)),
        permit_(std::move(permit)),
        holder_(state_->holders.try_emplace(session->id(), Holder{.session = session}).first) {
    ++holder_->second.permit_count;
  }
  Permit(const Permit&) = delete;
  Permit& operator=(const Permit&) = delete;
  ~Permit() {
    if (--holder_->second.permit_count == 0) state_->holders.erase(holder_);
  }

 private:
  const std::shared_ptr<State> state_;
  const Semaphore::Permit permit_;
  const std::map<std::uint64_t, Holder>::iterator holder_;
};

ReplyBudget::ReplyBudget(EventLoop& loop, std::size_t permit_count)
    : loop_(loop),
      state_(std::make_shared<State>(State{.foreground_permits = Semaphore(loop, permit_count),
                                           .background_permits = Semaphore(loop, permit_count)})),
      scan_timer_(loop) {}

Task<Result<std::shared_ptr<void>>> ReplyBudget::Acquire(SessionPtr session, IoPriority priority) {
  const std::shared_ptr<State> state = state_;
  Semaphore& permits =
      priority == IoPriority::kForeground ? state->foreground_permits : state->background_permits;
  if (!scan_timer_.is_pending()) StartScanTimer();
  ++state->waiter_count;
  const auto [entry, is_new] = state->queue_mutexes.try_emplace({session->id(), &permits});
  if (is_new) entry->second = std::make_shared<Semaphore>(loop_, 1);
  const ScopeExit end_wait([&, position = entry] {
    --state->waiter_count;
    if (position->second.use_count() == 1) state->queue_mutexes.erase(position);
  });
  const std::shared_ptr<Semaphore> queue_mutex = entry->second;
  const Semaphore::Permit lock = co_await queue_mutex->Acquire();
  Semaphore::Permit permit = co_await permits.Acquire();
  if (!session->is_open()) co_return MakeError(ENOTCONN, "the session is closed");
  co_return std::shared_ptr<void>(std::make_shared<Permit>(state, std::move(permit), session));
}

void ReplyBudget::StartScanTimer() {
  scan_timer_.StartAfter(kStallTimeout, [this] {
    if (state_->waiter_count == 0) return;
    StartScanTimer();
    CloseStalledSessions();
  });
}

void ReplyBudget::CloseStalledSessions() {
  std::vector<SessionPtr> stalled_sessions;
  for (auto& [id, holder] : state_->holders) {
    const SessionPtr session = holder.session.lock();
    if (!session || session->GetUnsentSize() == 0) continue;
    const std::uint64_t sent_size = session->total_payload_size() - session->GetUnsentSize();
    if (std::exchange(holder.sent_size, sent_size) == sent_size)
      stalled_sessions.push_back(session);
  }
  for (const SessionPtr& session : stalled_sessions) {
    session->Close(MakeError(ETIMEDOUT, "the peer does not read its replies, and others wait"));
  }
}

}  // namespace stripeflow
