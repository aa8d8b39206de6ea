#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "monitoring/metric_list.h"
#include "protocol/meta_load_messages.h"

namespace stripeflow::meta {

// The load that mounts have reported to this service, by user and job.
class LoadTable {
 public:
  // Users and jobs past these limits share the series kOtherUsers and kOtherJobs. A batch job takes
  // the series of a command instead.
  static constexpr std::size_t kMaxUserCount = 100;
  static constexpr std::size_t kMaxJobCount = 200;
  static constexpr std::size_t kMaxJobCountPerUser = 10;

  Status AddReport(const ReportLoadRequest& report, TimePoint now);
  LoadRates GetRates(TimePoint now) const;
  void AddMetrics(MetricList& list) const;

 private:
  struct Series {
    LoadAmount total;
    TimePoint last_report_time;
    bool is_batch_job = false;
  };
  struct User {
    Series other_jobs;
    std::map<std::string, Series> jobs;
  };
  struct MountRates {
    std::vector<JobLoad> loads;
    TimePoint expiry;
  };

  Series& FindSeries(const JobLoad& load, TimePoint now);
  // Remove the series that has been idle longest, of those that no batch job needs. Without `owner`
  // it may be any user's.
  void RemoveCommandSeries(const User* owner);
  void RemoveUserWithoutBatchJob();
  void RemoveExpired(TimePoint now);

  std::map<std::uint32_t, User> users_;
  std::size_t job_count_ = 0;
  std::map<std::uint64_t, MountRates> mounts_;
  TimePoint next_removal_time_;
};

}  // namespace stripeflow::meta
