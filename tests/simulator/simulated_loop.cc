#include "simulator/simulated_loop.h"

namespace stripeflow::simulator {

SimulatedLoop::~SimulatedLoop() {
  Pause();
  scheduler_.Cancel(turn_event_);
  // The destructor of a callback may add or cancel others.
  while (!timers_.empty() || !ready_callbacks_.empty()) {
    const auto callbacks = std::exchange(ready_callbacks_, {});
    if (!timers_.empty()) CancelTimer(timers_.begin()->first);
  }
}

void SimulatedLoop::Resume() {
  is_paused_ = false;
  ScheduleTurn();
}

std::int64_t SimulatedLoop::GetUnixTimeNs() const {
  constexpr Duration kUnixTimeAtBoot = 1'800'000'000s;
  return (Now().time_since_epoch() + kUnixTimeAtBoot + clock_offset_).count();
}

void SimulatedLoop::Defer(Callback callback) {
  ready_callbacks_.push_back(std::move(callback));
  ScheduleTurn();
}

EventLoop::TimerId SimulatedLoop::StartTimer(TimePoint expiry, Callback callback) {
  const TimerId id = ++last_timer_id_;
  const Scheduler::EventId event =
      scheduler_.ScheduleAt(expiry, [this, id] { Defer([this, id] { RunTimer(id); }); });
  timers_.emplace_hint(timers_.end(), id, PendingTimer{event, std::move(callback)});
  return id;
}

void SimulatedLoop::CancelTimer(TimerId id) {
  const auto node = timers_.extract(id);
  if (!node.empty()) scheduler_.Cancel(node.mapped().event);
}

void SimulatedLoop::RunTimer(TimerId id) {
  const auto node = timers_.extract(id);
  if (!node.empty()) node.mapped().callback();
}

void SimulatedLoop::ScheduleTurn() {
  if (turn_event_ != 0 || is_paused_ || ready_callbacks_.empty()) return;
  // Never 0, so that a process that always has work cannot stop time.
  const Duration delay = scheduler_.random().GenerateBetween(Duration(1), scheduling_delay_);
  turn_event_ = scheduler_.ScheduleAfter(delay, [this] { RunTurn(); });
}

void SimulatedLoop::RunTurn() {
  constexpr std::uint64_t kMaxCallbackCountPerTurn = 16;
  std::uint64_t callback_count = scheduler_.random().GenerateBetween(1, kMaxCallbackCountPerTurn);
  scheduler_.set_running_process(name_);
  while (callback_count-- > 0 && !is_paused_ && !ready_callbacks_.empty()) {
    const Callback callback = std::move(ready_callbacks_.front());
    ready_callbacks_.pop_front();
    callback();
  }
  scheduler_.set_running_process({});
  turn_event_ = 0;
  ScheduleTurn();
}

}  // namespace stripeflow::simulator
