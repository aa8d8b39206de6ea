#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/connection.h"

namespace stripeflow {

// Opens one connection to a service, with overlapping attempts. The first attempt is never
// abandoned, so a slow network or an overloaded listener loses no progress. A second one is
// restarted periodically, so the kernel's exponential backoff does not outlast an outage.
class Connector final {
 public:
  // `handler` receives the events of the attempt that receives a frame first, or one OnFailure once
  // every attempt has failed. It must outlive the connector, and may destroy it in any event.
  Connector(EventLoop& loop, Network& network, std::string address, SegmentLimit segment_limit,
            Connection::Handler& handler, TransferBatcher* batcher);
  Connector(const Connector&) = delete;
  Connector& operator=(const Connector&) = delete;
  // Closes the connection and the pending attempts.
  ~Connector();

  // Call it once. After an error, `handler` gets no event.
  Status Start() { return StartAttempt(); }
  // Null until the handler's first frame.
  Connection* connection() const { return connection_; }

 private:
  class Attempt;

  Status StartAttempt();
  void RestartSecondAttempt();
  void SelectAttempt(const Attempt& attempt);
  void RemoveAttempt(const Attempt& attempt, const Status& error);

  EventLoop& loop_;
  Network& network_;
  const std::string address_;
  const SegmentLimit segment_limit_;
  Connection::Handler& handler_;
  TransferBatcher* const batcher_;
  std::vector<std::unique_ptr<Attempt>> attempts_;  // At most two, the oldest first.
  Connection* connection_ = nullptr;
  Timer restart_timer_{loop_};
};

}  // namespace stripeflow
