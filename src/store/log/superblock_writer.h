#pragma once

#include "base/async.h"
#include "store/io/log_device.h"
#include "store/log/superblock.h"

namespace stripeflow {

// Updates the superblock. One copy is overwritten only while the other is flushed.
class SuperblockWriter {
 public:
  // `on_failure` receives the errors of background updates.
  SuperblockWriter(EventLoop& loop, LogDevice& device, const Superblock& superblock,
                   Function<void(const Status&)> on_failure);

  const Superblock& superblock() const { return superblock_; }

  // Raises `flushed_position` in the background, a few times a second, sharing the log's flushes.
  void RecordProgress(LogPosition flushed_position);
  // Raises `flushed_position`, and makes it durable at once.
  Task<Status> RecordCommit(LogPosition flushed_position);
  // Raises `checkpoint_position`, and makes it durable together with the recorded progress.
  Task<Status> RecordCheckpoint(LogPosition checkpoint_position);
  // Records that the log once reached `position` and no longer does. Every later recovery then
  // reports lost records until the log continues, and rejects an index before `min_index_position`.
  Task<Status> RecordLoss(LogPosition position, LogPosition min_index_position);
  // Makes the state durable in both copies, so that damage to one cannot bring back an older state.
  Task<Status> RecordState(StoreIdentity identity, Incarnation incarnation, bool is_closed_cleanly);
  // Overwrites both copies, which repairs a damaged one.
  Task<Status> RewriteCopies();

 private:
  Task<> WriteProgress();
  Task<Semaphore::Permit> LockWithoutDelay();
  Task<Status> WriteAllCopies();
  Task<Status> WriteCopy(Duration max_flush_delay);

  EventLoop& loop_;
  LogDevice& device_;
  Superblock superblock_;
  Function<void(const Status&)> on_failure_;
  bool has_unwritten_progress_ = false;
  Semaphore mutex_;
  TaskScope progress_task_;
};

}  // namespace stripeflow
