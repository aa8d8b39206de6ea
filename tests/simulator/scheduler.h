#pragma once

#include <cstdint>
#include <queue>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/event_loop.h"
#include "base/result.h"
#include "base/task.h"
#include "simulator/random.h"

namespace stripeflow::simulator {

// Virtual time and the queue of all events. A run is a function of the seed alone.
class Scheduler {
 public:
  using EventId = std::uint64_t;  // Never 0.

  explicit Scheduler(std::uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  TimePoint Now() const { return now_; }
  Random& random() { return random_; }
  std::uint64_t step_count() const { return step_count_; }
  // Equal in two runs only if they had the same events and the same AddToTrace calls.
  std::uint64_t trace_hash() const { return trace_hash_; }
  void AddToTrace(std::uint64_t value);
  // For logs: the name of the process whose callback is running, or an empty string.
  std::string_view running_process() const { return running_process_; }
  void set_running_process(std::string_view name) { running_process_ = name; }

  // Events run outside every process, so they may pause or destroy one. Events with equal times
  // run in the order of these calls.
  EventId ScheduleAt(TimePoint time, Callback callback);
  EventId ScheduleAfter(Duration delay, Callback callback) {
    return ScheduleAt(now_ + delay, std::move(callback));
  }
  void Cancel(EventId id);

  // Runs the next event. If none is due by `limit`, advances to `limit` and returns false.
  bool Step(TimePoint limit);
  void RunFor(Duration duration);
  // Checks `is_done` before each event. Returns false after `timeout` of virtual time.
  template <typename Predicate>
  [[nodiscard]] bool RunUntil(Predicate is_done, Duration timeout = 10min) {
    const TimePoint limit = now_ + timeout;
    while (!is_done()) {
      if (!Step(limit)) return false;
    }
    return true;
  }
  // Runs events until `task` has finished, and returns its result. Aborts after `timeout`.
  template <typename T>
  T RunTask(Task<T> task, Duration timeout = 60min) {
    task.Start();
    const bool has_task_finished = RunUntil([&task] { return task.is_done(); }, timeout);
    SF_CHECK(has_task_finished);
    return task.operator co_await().await_resume();
  }

 private:
  using QueueEntry = std::pair<TimePoint, EventId>;

  Random random_;
  // Not the epoch, so that a default TimePoint is in the distant past, as it is on a real host.
  TimePoint now_{std::chrono::hours(1000)};
  std::string_view running_process_;
  EventId last_id_ = 0;
  std::uint64_t step_count_ = 0;
  std::uint64_t trace_hash_ = 0;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::unordered_map<EventId, Callback> callbacks_;
};

}  // namespace stripeflow::simulator
