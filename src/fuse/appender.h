#pragma once

#include "fuse/cluster_link.h"

namespace stripeflow::mount {

// Serves O_APPEND writes to one file under a cluster-wide lock, so that appends from different
// mounts never overwrite each other. It keeps the lock between appends that follow closely.
class Appender {
 public:
  Appender(ClusterLink& link, FileId id, EngineFilePtr file);

  // `writer_session` holds the writer's own locks, or is 0.
  Task<Status> Append(ByteView data, SessionId writer_session);
  // Returns when the lock is released or lost. Await it before destruction.
  Task<> ReleaseLock();

 private:
  Task<Status> AcquireLock();
  Task<> SendUnlock();

  ClusterLink& link_;
  FileId id_;
  EngineFilePtr file_;
  Semaphore mutex_;
  SessionPin pin_;         // Set while the lock may be held.
  SessionId session_ = 0;  // Set once the lock is known to be granted.
  TimePoint grant_time_;
  Timer idle_timer_;
  TaskScope tasks_;
};

}  // namespace stripeflow::mount
