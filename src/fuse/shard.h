#pragma once

#include <memory>
#include <thread>
#include <tuple>
#include <vector>

#include "base/thread_pool.h"
#include "fuse/access/record_check.h"
#include "fuse/connection/request.h"
#include "fuse/inodes/file_table.h"
#include "fuse/names/prepared_opens.h"
#include "fuse/names/release_scheduler.h"
#include "fuse/pages/change_monitor.h"
#include "fuse/space_monitor.h"
#include "net/epoll_loop.h"

namespace stripeflow::mount {

class Mount;

// A thread with an event loop and its own connections. All requests for one file go to one shard,
// so the state of a file needs no mutex. Another shard may then transfer the data. Only Post,
// Submit and GetWaitTime are thread-safe.
class Shard {
 public:
  // An operation either replies to the request, moves it to another shard, or returns the status
  // for the reply. It is cancelled when the caller is interrupted.
  template <typename... Parameters>
  using Operation = Task<Status> (*)(Shard& shard, Request& request, Parameters... parameters);

  Shard(Mount& mount, const MountOptions& options, std::unique_ptr<EpollLoop> loop);

  void Start();
  // Makes the thread cancel its requests, finish buffered writes, close its session and exit.
  void RequestStop();
  void Join();

  void Post(Callback callback) { loop_->Post(std::move(callback)); }
  template <typename... Parameters, typename... Arguments>
  void Submit(Request request, Operation<Parameters...> operation, Arguments... arguments) {
    Post([this, request = std::move(request), operation,
          stored = std::tuple(std::move(arguments)...)]() mutable {
      Serve(std::move(request), [this, operation,
                                 stored = std::move(stored)](Request& own) mutable {
        return std::apply(
            [&](auto&... values) { return operation(*this, own, std::move(values)...); }, stored);
      });
    });
  }

  // Runs `task` to its end, even if the operation that waits for the returned promise is cancelled.
  Promise<Status> RunDetached(Task<Status> task);
  void RunUntilShutdown(Task<> task) {
    if (!is_stopping_) periodic_tasks_.Spawn(std::move(task));
  }

  Mount& mount() { return mount_; }
  const MountOptions& options() const { return options_; }
  EventLoop& loop() { return *loop_; }
  // See EpollLoop::GetWaitTime.
  Duration GetWaitTime() const { return loop_->GetWaitTime(); }
  ThreadPool& executor() { return executor_; }
  // For the JobTable. The threads of `executor` may all be waiting for a failed call to return.
  Executor& job_executor() { return job_executor_; }
  // For the write-backs that precede reads and writes. These may wait for a job of `executor`.
  Executor& write_back_executor() { return write_back_executor_; }
  bool is_stopping() const { return is_stopping_; }
  ClusterLink& link() { return link_; }
  FileTable& files() { return files_; }
  RecordChecks& record_checks() { return record_checks_; }
  ChangeMonitor& change_monitor() { return change_monitor_; }
  SpaceMonitor& space_monitor() { return space_monitor_; }
  // These two are empty, except in the namespace shard.
  PreparedOpens& prepared_opens() { return prepared_opens_; }
  ReleaseScheduler& releases() { return releases_; }

 private:
  using BoundOperation = Function<Task<Status>(Request&)>;

  void Serve(Request request, BoundOperation operation);
  void CancelRequest(Request& request);
  Task<> RunRequest(Request request, BoundOperation operation);
  Task<Status> WaitUnlessInterrupted(Request& request, Task<Status> task);
  Task<> MonitorOpenFiles();
  Task<> RunMaintenance();
  Task<> FlushOpenFiles();
  void DiscardBufferedWrites();
  Task<Status> Shutdown();

  Mount& mount_;
  const MountOptions& options_;
  std::unique_ptr<EpollLoop> loop_;
  std::unique_ptr<Network> network_;
  ClusterLink link_;
  ThreadPool executor_;
  ThreadPool job_executor_;
  ThreadPool write_back_executor_;
  FileTable files_;
  RecordChecks record_checks_;
  ChangeMonitor change_monitor_{*this};
  SpaceMonitor space_monitor_;
  PreparedOpens prepared_opens_{*loop_};
  ReleaseScheduler releases_{*loop_};
  bool is_stopping_ = false;
  // They fail only once each buffered write is durable or has failed (I33).
  std::vector<Request> cancelled_closes_;
  TaskScope periodic_tasks_;
  TaskScope detached_tasks_;
  TaskScope requests_;
  std::jthread thread_;
};

// Continues `request` with `operation` on `target`, which may be the current shard.
template <typename... Parameters, typename... Arguments>
Task<Status> ContinueOn(Shard& target, Shard& shard, Request& request,
                        Shard::Operation<Parameters...> operation, Arguments... arguments) {
  if (&target == &shard) co_return co_await operation(shard, request, std::move(arguments)...);
  target.Submit(std::move(request), operation, std::move(arguments)...);
  co_return Status();
}

}  // namespace stripeflow::mount
