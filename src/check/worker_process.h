#pragma once

#include <sys/types.h>

#include <mutex>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "check/executor.h"

namespace stripeflow::check {

// Forwards calls to a child process, which can be killed or paused without affecting the history.
// A call restarts the process if it has exited.
class WorkerProcess final : public Executor {
 public:
  // `arguments` is a command line that runs ServeCalls. A call that has no outcome `hang_timeout`
  // after its own timeout fails with EDEADLK.
  WorkerProcess(std::vector<std::string> arguments, Duration hang_timeout);
  ~WorkerProcess() override;

  // Returns kWorkerKilledError after SendSignal(SIGKILL), or ECHILD if the process exited
  // otherwise.
  Outcome Execute(const Call& call) override;
  // Thread-safe. Does nothing while no process runs.
  void SendSignal(int signal);

 private:
  Status Start();
  Result<Outcome> Exchange(const Call& call);
  // Returns the outcome of the call that was in progress.
  Outcome Stop();

  const std::vector<std::string> arguments_;
  const Duration hang_timeout_;
  FileDescriptor socket_;
  std::mutex mutex_;
  pid_t pid_ = 0;
  bool is_killed_ = false;
};

// Executes the calls that arrive on the standard input, a socket, until it is closed.
Status ServeCalls(Executor& executor);

}  // namespace stripeflow::check
