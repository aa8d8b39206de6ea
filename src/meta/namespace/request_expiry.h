#pragma once

#include <deque>

#include "meta/key_value/operation.h"
#include "meta/key_value/range_pager.h"

namespace stripeflow::meta {

// Deletes the stored outcomes of mutations that no client repeats any more, and ends their
// RequestId::epoch. One step covers a slice of the client ids.
class RequestExpiry {
 public:
  static constexpr Duration kMinRetentionTime = kMaxMutationRetryTime + 1min;
  static constexpr std::size_t kSliceCount = 16;
  static constexpr Duration kStepInterval = 2s;

  RequestExpiry(const Clock& clock, KeyValueStore& store) : clock_(clock), store_(store) {}

  Task<Status> ExpireNextSlice();

 private:
  struct RevisionSample {
    TimePoint time;
    Revision revision = 0;
  };

  const Clock& clock_;
  KeyValueStore& store_;
  RangePager pager_;
  std::size_t next_slice_index_ = 0;
  std::deque<RevisionSample> samples_;  // Those of the last kMinRetentionTime.
  Revision expired_revision_ = 0;
};

Task<Result<RequestEpochReply>> GetRequestEpoch(Operation& operation,
                                                const GetRequestEpochRequest& request);

}  // namespace stripeflow::meta
