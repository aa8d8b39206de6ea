#include "simulator/scheduler.h"

#include <algorithm>
#include <bit>

namespace stripeflow::simulator {

void Scheduler::AddToTrace(std::uint64_t value) {
  constexpr std::uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  trace_hash_ = (std::rotl(trace_hash_, 23) ^ value) * kOddMultiplier;
}

Scheduler::EventId Scheduler::ScheduleAt(TimePoint time, Callback callback) {
  queue_.emplace(std::max(time, now_), ++last_id_);
  callbacks_.emplace(last_id_, std::move(callback));
  return last_id_;
}

void Scheduler::Cancel(EventId id) {
  // The callback's destructor may call this scheduler, so it runs after the map has changed.
  const auto node = callbacks_.extract(id);
}

bool Scheduler::Step(TimePoint limit) {
  while (!queue_.empty() && queue_.top().first <= limit) {
    const auto [time, id] = queue_.top();
    queue_.pop();
    const auto node = callbacks_.extract(id);
    if (node.empty()) continue;
    now_ = time;
    ++step_count_;
    AddToTrace(time.time_since_epoch().count() + id);
    node.mapped()();
    return true;
  }
  now_ = std::max(now_, limit);
  return false;
}

void Scheduler::RunFor(Duration duration) {
  const TimePoint limit = now_ + duration;
  while (Step(limit)) {
  }
}

}  // namespace stripeflow::simulator
