#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "check/executor.h"

namespace stripeflow::check {

// Forwards calls to a child process, which can be killed or paused without affecting the history.
// A call restarts the process if it has exited.
class WorkerProcess final : public Executor {
 public:
  // `arguments` is a command line that runs ServeCalls with the same `thread_count`, which is the
  // limit of concurrent calls. A call that has no outcome `hang_timeout` after its own timeout
  // fails with EDEADLK.
  WorkerProcess(std::vector<std::string> arguments, std::size_t thread_count,
                Duration hang_timeout);

  // Returns kWorkerKilledError after SendSignal(SIGKILL), or ECHILD if the process exited
  // otherwise.
  Outcome Execute(const Call& call) override;
  // Thread-safe. Does nothing while no process runs.
  void SendSignal(int signal);

 private:
  class Child;

  Result<std::shared_ptr<Child>> GetRunningChild();

  const std::vector<std::string> arguments_;
  const std::size_t thread_count_;
  const Duration hang_timeout_;
  std::mutex mutex_;
  std::shared_ptr<Child> child_;
};

// Executes the calls that arrive on `thread_count` inherited sockets, each on its own thread, until
// they are closed.
Status ServeCalls(Executor& executor, std::size_t thread_count);

}  // namespace stripeflow::check
