#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/event_loop.h"
#include "simulator/scheduler.h"

namespace stripeflow::simulator {

// The event loop of one simulated process. Destroying it drops its callbacks without running them,
// which must not happen inside one of them.
class SimulatedLoop final : public EventLoop {
 public:
  explicit SimulatedLoop(Scheduler& scheduler, std::string name = {})
      : scheduler_(scheduler), name_(std::move(name)) {}
  ~SimulatedLoop() override;

  // Like SIGSTOP and SIGCONT: time advances, but no callback runs.
  void Pause() { is_paused_ = true; }
  void Resume();
  bool is_paused() const { return is_paused_; }
  // Each turn of a few callbacks starts after a random delay of at most `delay`. A large value
  // models a starved CPU.
  void SetSchedulingDelay(Duration delay) { scheduling_delay_ = delay; }
  // Shifts GetUnixTimeNs, but not the monotonic clock.
  void SetClockOffset(Duration offset) { clock_offset_ = offset; }

  TimePoint Now() const override { return scheduler_.Now(); }
  std::int64_t GetUnixTimeNs() const override;
  void Defer(Callback callback) override;
  void Post(Callback callback) override { Defer(std::move(callback)); }
  TimerId StartTimer(TimePoint expiry, Callback callback) override;
  void CancelTimer(TimerId id) override;
  std::uint64_t GenerateRandom() override { return scheduler_.random().Generate(); }
  void FillSecureRandom(MutableByteView bytes) override { scheduler_.random().Fill(bytes); }

  static constexpr Duration kDefaultSchedulingDelay = 10us;

 private:
  struct PendingTimer {
    Scheduler::EventId event = 0;
    Callback callback;
  };

  void ScheduleTurn();
  void RunTurn();
  void RunTimer(TimerId id);

  Scheduler& scheduler_;
  const std::string name_;
  Duration scheduling_delay_ = kDefaultSchedulingDelay;
  Duration clock_offset_{};
  bool is_paused_ = false;
  Scheduler::EventId turn_event_ = 0;
  TimerId last_timer_id_ = 0;
  std::deque<Callback> ready_callbacks_;
  std::map<TimerId, PendingTimer> timers_;
};

}  // namespace stripeflow::simulator
