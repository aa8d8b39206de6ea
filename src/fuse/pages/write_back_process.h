#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

// A child process that makes the kernel write back pages of a backing file, even clean ones. It
// forks a worker that maps them and marks them dirty. A thread of the mount cannot do that: it
// would wait for a reply with the mmap lock, which the replying thread may need. Thread-safe.
class WriteBackProcess {
 public:
  // `root_descriptor` is the root directory of the BackingConnection.
  explicit WriteBackProcess(int root_descriptor);
  WriteBackProcess(const WriteBackProcess&) = delete;
  WriteBackProcess& operator=(const WriteBackProcess&) = delete;
  ~WriteBackProcess();

  // `extent` is aligned. Nothing reports a worker's failure, so the caller needs a timeout.
  Status StartWriteBack(FileId file, Extent extent) const;
  bool IsWorker(pid_t thread_id) const;

 private:
  FileDescriptor socket_;
  pid_t process_id_ = -1;  // Also the process group of the workers.
};

}  // namespace stripeflow::mount
