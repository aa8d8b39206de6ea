#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/event_loop.h"
#include "base/parallel_executor.h"

namespace stripeflow {

class Connection;

// Collects the socket reads and writes that many connections need in one loop iteration, and runs
// their system calls on several threads. The loop waits for them and then processes the results, so
// protocol code stays single-threaded and no buffer is in use between callbacks.
class TransferBatcher {
 public:
  TransferBatcher(EventLoop& loop, ParallelExecutor& executor) : loop_(loop), executor_(executor) {}

  // Otherwise connections transfer at once, which costs less CPU time in total.
  bool IsActive() const { return executor_.IsActive(); }
  void AddReader(std::shared_ptr<Connection> connection);
  void AddWriter(std::shared_ptr<Connection> connection);

 private:
  using ConnectionList = std::deque<std::shared_ptr<Connection>>;

  void ScheduleBatch();
  void ReadBatch();
  void WriteBatch();

  EventLoop& loop_;
  ParallelExecutor& executor_;
  ConnectionList readers_;
  ConnectionList writers_;
  ByteVector scratch_;
  bool is_scheduled_ = false;
  LifetimeGuard guard_;
};

}  // namespace stripeflow
