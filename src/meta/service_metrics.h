#pragma once

#include <optional>
#include <string_view>

#include "etcd/key_value_store.h"
#include "monitoring/metric_list.h"
#include "protocol/meta_messages.h"

namespace stripeflow::meta {

// The outcomes and latencies of one kind of call.
class CallCounter {
 public:
  // Runs `call` and counts it.
  template <typename T>
  Task<Result<T>> Measure(const Clock& clock, Task<Result<T>> call) {
    const TimePoint start_time = clock.Now();
    Result<T> result = co_await call;
    latencies_.Record(clock.Now() - start_time);
    if (result.status().code() == kMetaUnavailableError) ++unavailable_count_;
    co_return result;
  }

  // The names of the samples start with `prefix`.
  void AddMetrics(MetricList& list, std::string_view prefix) const;

 private:
  LatencyBuckets latencies_;
  std::uint64_t unavailable_count_ = 0;
};

// Counts the transactions of a store, and tells whether it answers.
class MeasuredStore final : public KeyValueStore {
 public:
  MeasuredStore(const Clock& clock, KeyValueStore& store)
      : clock_(clock), store_(store), answer_time_(clock.Now()) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;

  // "no-etcd" if no transaction has succeeded lately, "etcd-full" while puts fail for lack of
  // space, otherwise "healthy". The lease checks and heartbeats keep the store in use.
  std::string_view GetState() const;
  void AddMetrics(MetricList& list) const;

 private:
  const Clock& clock_;
  KeyValueStore& store_;
  TimePoint answer_time_;
  std::optional<TimePoint> refusal_time_;  // Of the last ENOSPC.
  CallCounter reads_;
  CallCounter writes_;
};

void AddSpaceMetrics(MetricList& list, const MetadataSpace& space);

// Adds the number of storage servers in each condition.
void AddViewMetrics(MetricList& list, const ClusterView& view);

}  // namespace stripeflow::meta
