#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <unordered_map>
#include <vector>

#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/task.h"

namespace stripeflow {

// The production event loop.
class EpollLoop final : public EventLoop {
 public:
  using WatchId = std::uint64_t;
  using EventHandler = Function<void(std::uint32_t epoll_events)>;

  static Result<std::unique_ptr<EpollLoop>> Create();
  ~EpollLoop() override;

  // Runs callbacks on the calling thread until Stop. It can be called again afterwards.
  void Run();
  // Called before the loop sleeps. It may repeat `poll`, which returns true once it finds events.
  using Spinner = Function<void(const Function<bool()>& poll)>;
  void SetSpinner(Spinner spinner) { spinner_ = std::move(spinner); }
  // Thread-safe.
  void Stop();
  // The total time for which the loop has waited for events. Thread-safe.
  Duration GetWaitTime() const;
  // Runs the loop until `task` finishes.
  template <typename T>
  T RunTask(Task<T> task) {
    std::optional<T> result;
    TaskScope scope;
    scope.Spawn(std::move(task), [&](T value) { result.emplace(std::move(value)); });
    while (!result) RunOnce();
    return std::move(*result);
  }

  // For another loop that runs this one, without its timers. The descriptor is readable while
  // RunReadyEvents has work. Neither method waits, and the second does not poll the descriptors.
  int descriptor() const { return epoll_.get(); }
  void RunReadyEvents();
  void RunQueuedCallbacks();

  // Calls `handler` for `epoll_events` on `descriptor`. Call Unwatch before closing it.
  Result<WatchId> Watch(int descriptor, std::uint32_t epoll_events, EventHandler handler);
  void Unwatch(int descriptor, WatchId id);

  TimePoint Now() const override;
  std::int64_t GetUnixTimeNs() const override;
  void Defer(Callback callback) override;
  void Post(Callback callback) override;
  TimerId StartTimer(TimePoint expiry, Callback callback) override;
  void CancelTimer(TimerId id) override;
  std::uint64_t GenerateRandom() override;
  void FillSecureRandom(MutableByteView bytes) override;

 private:
  EpollLoop(FileDescriptor epoll, FileDescriptor wakeup);
  void RunOnce();
  void PollDescriptors(bool may_wait);
  void RunTimers();
  void RunDeferred();
  void TakePosted();

  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  Spinner spinner_;
  bool is_stopping_ = false;
  // During a wait, its start time is subtracted, which makes the value negative.
  std::atomic<Duration::rep> wait_time_ns_ = 0;
  std::uint64_t last_id_ = 0;
  std::mt19937_64 random_;
  std::unordered_map<WatchId, std::shared_ptr<EventHandler>> watches_;
  std::map<std::pair<TimePoint, TimerId>, Callback> timers_;
  std::unordered_map<TimerId, TimePoint> timer_expiries_;
  std::deque<Callback> deferred_;
  std::mutex posted_mutex_;
  std::vector<Callback> posted_;
};

}  // namespace stripeflow
