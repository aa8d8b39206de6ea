#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"
#include "fuse/connection/request_rejecter.h"

namespace stripeflow::mount {

// After an abort, the kernel fails calls without showing them to any process. With this, the child
// fails them itself until the unmount, and aborts only if the killed mount cannot exit.
struct DeadMountService {
  int fuse_descriptor = -1;
  std::size_t buffer_size = 0;
  RequestObserver observer;  // It runs in the child.
};

// A child process that aborts the FUSE connection of `device` when the creating thread dies.
//
// A thread that drops pages waits uninterruptibly for their reads. It would keep a killed mount and
// its connection alive, although nothing can answer those reads any more.
class AbortProcess {
 public:
  // An abort needs access to the fusectl file system. This one also aborts once the connection of
  // `watched_descriptor` has ended, as after `umount -f`.
  AbortProcess(dev_t device, int watched_descriptor);
  AbortProcess(dev_t device, const DeadMountService& service);
  AbortProcess(const AbortProcess&) = delete;
  AbortProcess& operator=(const AbortProcess&) = delete;
  // Also aborts the connection.
  ~AbortProcess();

 private:
  FileDescriptor abort_file_;
  pid_t process_id_ = -1;
};

}  // namespace stripeflow::mount
