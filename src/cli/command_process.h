#pragma once

#include <sys/signalfd.h>

#include <optional>
#include <string>
#include <vector>

#include "cli/group_signal_detector.h"

namespace stripeflow {

// The command of `stripeflow run`. It gets each signal for this process once, as it would if it
// were this process.
class CommandProcess {
 public:
  // Blocks all signals of this process, which must have one thread. A program that cannot be
  // executed gives the exit status 126 or 127.
  Status Start(std::vector<std::string> arguments);

  // Readable when HandleSignal has work.
  int signal_descriptor() const { return signals_.get(); }
  void HandleSignal();
  void SendSignal(int signal) const;
  // Lets a new SIGTERM or the like end this process, once the command has ended.
  void UnblockTerminationSignals() const;
  // Set once the command has ended. It is 128 plus the number of a fatal signal.
  std::optional<int> exit_status() const { return exit_status_; }

 private:
  void ReapChildren();
  void ForwardSignal(const signalfd_siginfo& signal);

  GroupSignalDetector detector_;
  FileDescriptor signals_;
  pid_t pid_ = 0;
  bool is_stopped_ = false;
  // The signal that stops this process as soon as it has stopped the command, or 0.
  int stop_signal_ = 0;
  std::optional<int> exit_status_;
};

}  // namespace stripeflow
