#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace stripeflow {

// Tells a signal for this process alone from one for its whole process group or batch job. The
// kernel delivers both alike, so an idle child in the same group shows whether it has a copy.
class GroupSignalDetector {
 public:
  GroupSignalDetector() = default;
  GroupSignalDetector(const GroupSignalDetector&) = delete;
  GroupSignalDetector& operator=(const GroupSignalDetector&) = delete;
  ~GroupSignalDetector();

  // Call it with all signals blocked, and without other threads.
  Status Start();
  // Whether the child has received `signal` from `sender_pid` too. It consumes that copy.
  bool IsGroupSignal(int signal, pid_t sender_pid);
  // Call it for each child that this process has reaped.
  void RecordExit(pid_t pid);

 private:
  pid_t pid_ = 0;
  FileDescriptor socket_;
};

}  // namespace stripeflow
