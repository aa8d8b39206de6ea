#pragma once

#include <array>

#include "base/event_loop.h"
#include "protocol/data_messages.h"

namespace stripeflow {

// The ReportedTimes of one incarnation. Files share buckets, which only causes needless queries.
class ReportedTimeTable {
 public:
  ReportedTimeTable(const Clock& clock, bool is_restart) : clock_(clock) {
    if (is_restart) restart_time_ = clock.Now();
  }

  void RecordRequest(const SizeRequest& request) {
    if (request.client_time_ns == 0) return;
    Bucket& bucket = buckets_[request.file % kBucketCount];
    bucket = {std::max(bucket.max_time_ns, request.client_time_ns), clock_.Now()};
  }

  ReportedTimes GetTimes(FileId file) const {
    const Bucket& bucket = buckets_[file % kBucketCount];
    ReportedTimes times{bucket.max_time_ns, GetAgeUs(bucket.request_time)};
    if (restart_time_) times.restart_age_us = GetAgeUs(*restart_time_);
    return times;
  }

 private:
  struct Bucket {
    std::int64_t max_time_ns = 0;
    TimePoint request_time;
  };
  // A prime, since each metadata service allocates aligned blocks of ids.
  static constexpr std::size_t kBucketCount = 4093;

  std::uint64_t GetAgeUs(TimePoint time) const { return (clock_.Now() - time) / 1us; }

  const Clock& clock_;
  std::optional<TimePoint> restart_time_;
  std::array<Bucket, kBucketCount> buckets_;
};

}  // namespace stripeflow
