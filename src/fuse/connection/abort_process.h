#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace stripeflow::mount {

// A child process that aborts the FUSE connection of `device` when the creating thread dies.
//
// A thread that drops pages waits uninterruptibly for their reads. It would keep a killed mount and
// its connection alive, although nothing can answer those reads any more.
class AbortProcess {
 public:
  // Starts no process without access to the fusectl file system. It also aborts once the
  // connection of `watched_descriptor` has ended, as after `umount -f`.
  explicit AbortProcess(dev_t device, int watched_descriptor = -1);
  AbortProcess(const AbortProcess&) = delete;
  AbortProcess& operator=(const AbortProcess&) = delete;
  // Also aborts the connection.
  ~AbortProcess();

 private:
  FileDescriptor abort_file_;
  pid_t process_id_ = -1;
};

}  // namespace stripeflow::mount
