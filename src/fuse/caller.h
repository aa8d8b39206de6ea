#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "mount_protocol/job.h"

// What /proc tells about the thread that made a request. `thread_id` is 0 for a thread outside the
// mount's PID namespace.
namespace stripeflow::mount {

class SignalSet {
 public:
  explicit SignalSet(std::uint64_t bits) : bits_(bits) {}
  bool Contains(int signal) const { return (bits_ >> (signal - 1) & 1) != 0; }

 private:
  std::uint64_t bits_;
};

// Returns the signals that are pending and not blocked.
std::optional<SignalSet> ReadPendingSignals(pid_t thread_id);

// Blocks until the kernel has finished with the last reply that was sent to `thread_id`.
void WaitUntilReplyIsProcessed(pid_t thread_id);

// Returns the defaults if the environment is not readable.
JobSettings ReadJobSettings(pid_t thread_id);

}  // namespace stripeflow::mount
