#pragma once

#include "meta/operation.h"

namespace stripeflow::meta {

// Deletes the stored outcomes of mutations that no client repeats any more.
class RequestExpiry {
 public:
  // The least time between two calls of DeleteOldRequests.
  static constexpr Duration kInterval = kMaxMutationRetryTime + 1min;

  explicit RequestExpiry(KeyValueStore& store) : store_(store) {}

  // Deletes the outcomes that existed at the previous call.
  Task<Status> DeleteOldRequests();

 private:
  KeyValueStore& store_;
  Revision previous_revision_ = 0;
};

}  // namespace stripeflow::meta
