#pragma once

#include <sys/types.h>

#include <optional>
#include <ostream>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/file_descriptor.h"

namespace stripeflow::test {

using Arguments = std::vector<std::string>;

// Generous, because tests also run on two cores and under sanitizers.
inline constexpr Duration kCommandTimeout = 5min;

struct CommandResult {
  // 128 + the signal if one ended the process, which is SIGKILL after a timeout.
  int exit_status = 0;
  std::string output;
  std::string error_output;

  bool ok() const { return exit_status == 0; }
};

std::ostream& operator<<(std::ostream& stream, const CommandResult& result);

// A child process whose output is captured. It is killed on destruction.
class Subprocess {
 public:
  // `arguments[0]` is searched in $PATH. `environment` has additional "NAME=value" entries.
  explicit Subprocess(const Arguments& arguments, const Arguments& environment = {});
  Subprocess(const Subprocess&) = delete;
  Subprocess& operator=(const Subprocess&) = delete;
  ~Subprocess();

  pid_t pid() const { return pid_; }
  bool IsRunning();
  void SendSignal(int signal);
  CommandResult Wait(Duration timeout = kCommandTimeout);

 private:
  FileDescriptor output_;
  FileDescriptor error_output_;
  pid_t pid_ = 0;
  std::optional<int> wait_status_;
};

CommandResult RunCommand(const Arguments& arguments, const Arguments& environment = {});
// Runs the executable under test.
CommandResult RunStripeflow(Arguments arguments, const Arguments& environment = {});

}  // namespace stripeflow::test
