#pragma once

#include <memory>
#include <vector>

#include "net/accepted_session.h"

namespace stripeflow {

// The sessions of a service that have not authenticated yet.
class HandshakeTable {
 public:
  void Add(const std::shared_ptr<AcceptedSession>& session);
  // If there are more than `max_count`, it closes an eighth of them and returns true. Those are the
  // oldest of the hosts that have the most.
  bool CloseExcess(std::size_t max_count, const Status& reason);

 private:
  void RemoveFinished();

  std::vector<std::weak_ptr<AcceptedSession>> sessions_;  // Oldest first.
  std::size_t unfinished_count_ = 0;                      // At the last RemoveFinished.
};

}  // namespace stripeflow
