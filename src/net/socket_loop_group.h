#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/thread_pool.h"
#include "net/epoll_loop.h"

namespace stripeflow {

// The measurements behind these values are in journal/network-threads.md.
struct NetworkThreadOptions {
  // An upper bound. With 1, all sockets stay on the main loop.
  std::size_t thread_count = 1;
  // The first thread starts when the main loop uses this much of a core.
  int start_percent = 70;
  // The threads stop when they and the main loop together use less than this.
  int stop_percent = 60;
  // Their number doubles when one is busy for this much of the time, and halves when half as many
  // would stay below it.
  int saturation_percent = 90;
};

// Runs `thread_count` socket loops on as few threads as their load needs, because a thread that is
// often idle pays for a wake-up with each event. A loop without a thread is run through its epoll
// descriptor by a loop that has one, or by the main loop. Use the group on the main loop.
class SocketLoopGroup {
 public:
  static Result<std::shared_ptr<SocketLoopGroup>> Create(EpollLoop& main_loop,
                                                         const NetworkThreadOptions& options);
  SocketLoopGroup(EpollLoop& main_loop, const NetworkThreadOptions& options)
      : main_loop_(main_loop), options_(options) {}
  ~SocketLoopGroup() { Stop(); }

  EpollLoop& GetLoop(std::size_t index) const { return *members_[index].loop; }
  // False while the main loop runs the loops. It never changes during one of their callbacks.
  bool has_threads() const { return thread_count_ > 0; }
  // Waits for the running callbacks of all loops. No others run afterwards.
  void Stop();

 private:
  struct Member {
    std::unique_ptr<EpollLoop> loop;
    std::optional<ThreadPool> thread;
    // The loop that runs this one, unless it has a running thread.
    EpollLoop* parent = nullptr;
    EpollLoop::WatchId watch = 0;
    Duration initial_wait_time{};  // At the start of the sample.
  };

  // No thread may be running.
  void RunLoops(std::size_t thread_count);
  Status AttachLoops(std::size_t thread_count);
  void DetachLoops();
  void SetThreadCount(std::size_t thread_count);
  void OnThreadFinished();

  Duration GetCpuTime();
  void StartSample();
  std::int64_t GetPercentOfSample(Duration time) const;
  void CheckMainLoopLoad();
  void CheckThreadLoad();

  EpollLoop& main_loop_;
  const NetworkThreadOptions options_;
  std::deque<Member> members_;
  // The first members have the threads.
  std::size_t thread_count_ = 0;
  // A change stops all threads, and then starts `next_thread_count_`.
  std::size_t next_thread_count_ = 0;
  std::size_t finished_thread_count_ = 0;
  TimePoint sample_start_time_;
  Duration initial_cpu_time_{};
  Timer timer_{main_loop_};
};

}  // namespace stripeflow
