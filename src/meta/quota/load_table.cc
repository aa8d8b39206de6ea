#include "meta/quota/load_table.h"

#include <algorithm>

namespace stripeflow::meta {
namespace {

// An idle mount sends no report.
constexpr Duration kRateLifetime = kLoadReportInterval * 5 / 2;
// Longer than the usual scrape intervals.
constexpr Duration kSeriesLifetime = 5min;
// Interactive commands must not use up the series.
constexpr LoadAmount kMinNewSeriesLoad{.request_count = 100};

}  // namespace

Status LoadTable::AddReport(const ReportLoadRequest& report, TimePoint now) {
  if (report.duration_ms == 0 || report.loads.size() > kMaxLoadEntryCount) {
    return MakeError(EINVAL,
                     "a load report has duration_ms={} and job_count={}; expected at most {}",
                     report.duration_ms, report.loads.size(), kMaxLoadEntryCount);
  }
  if (now >= next_removal_time_) RemoveExpired(now);
  MountRates& rates = mounts_[report.mount_id] = {.expiry = now + kRateLifetime};
  const auto get_rate = [&](std::uint64_t count) { return count * 1000 / report.duration_ms; };
  for (JobLoad load : report.loads) {
    load.job.resize(std::min(load.job.size(), kMaxJobNameSize));
    Series& series = FindSeries(load, now);
    series.total += load.amount;
    series.last_report_time = now;
    load.amount = {get_rate(load.amount.read_byte_count), get_rate(load.amount.written_byte_count),
                   get_rate(load.amount.request_count)};
    rates.loads.push_back(std::move(load));
  }
  return {};
}

LoadRates LoadTable::GetRates(TimePoint now) const {
  std::vector<JobLoad> loads;
  for (const auto& [id, rates] : mounts_) {
    if (now < rates.expiry) loads.insert(loads.end(), rates.loads.begin(), rates.loads.end());
  }
  return {RankJobLoads(loads, kMaxLoadEntryCount)};
}

void LoadTable::AddMetrics(MetricList& list) const {
  for (const auto& [uid, user] : users_) {
    const auto add_series = [&, uid = uid](const std::string& job, const LoadAmount& total) {
      list.SetLabel("uid", uid == kOtherUsers ? kOtherJobs : std::to_string(uid));
      list.AddLabel("job_name", job);
      list.AddValue("job_read_bytes_total", "Bytes read through mounts", total.read_byte_count);
      list.AddValue("job_written_bytes_total", "Bytes written through mounts",
                    total.written_byte_count);
      list.AddValue("job_requests_total", "Requests to mounts", total.request_count);
    };
    for (const auto& [job, series] : user.jobs) add_series(job, series.total);
    if (user.other_jobs.total.GetWeight() != 0) add_series(kOtherJobs, user.other_jobs.total);
  }
  list.ClearLabel();
}

LoadTable::Series& LoadTable::FindSeries(const JobLoad& load, TimePoint now) {
  const bool is_significant = load.amount.GetWeight() >= kMinNewSeriesLoad.GetWeight();
  const auto has_user_series = [&] {
    return users_.contains(load.uid) ||
           (is_significant && users_.size() - users_.count(kOtherUsers) < kMaxUserCount);
  };
  const bool has_priority = is_significant && load.is_batch_job;
  if (has_priority && !has_user_series()) RemoveUserWithoutBatchJob();
  const bool has_series = has_user_series();
  User& user = users_[has_series ? load.uid : kOtherUsers];
  user.other_jobs.last_report_time = now;
  if (!has_series || load.job == kOtherJobs) return user.other_jobs;
  if (!user.jobs.contains(load.job)) {
    if (has_priority && user.jobs.size() == kMaxJobCountPerUser) {
      RemoveCommandSeries(&user);
    } else if (has_priority && job_count_ == kMaxJobCount) {
      RemoveCommandSeries(nullptr);
    }
    if (!is_significant || job_count_ == kMaxJobCount || user.jobs.size() == kMaxJobCountPerUser) {
      return user.other_jobs;
    }
    ++job_count_;
  }
  Series& series = user.jobs[load.job];
  series.is_batch_job |= load.is_batch_job;
  return series;
}

void LoadTable::RemoveCommandSeries(const User* owner) {
  User* oldest_user = nullptr;
  std::map<std::string, Series>::iterator oldest;
  for (auto& [uid, user] : users_) {
    if (owner != nullptr && owner != &user) continue;
    for (auto job = user.jobs.begin(); job != user.jobs.end(); ++job) {
      if (job->second.is_batch_job || (oldest_user != nullptr && oldest->second.last_report_time <=
                                                                     job->second.last_report_time))
        continue;
      oldest_user = &user;
      oldest = job;
    }
  }
  if (oldest_user == nullptr) return;
  oldest_user->jobs.erase(oldest);
  --job_count_;
}

void LoadTable::RemoveUserWithoutBatchJob() {
  const auto get_removal_order = [](const auto& entry) {
    const auto& [uid, user] = entry;
    const bool is_needed =
        uid == kOtherUsers ||
        std::ranges::any_of(user.jobs, [](const auto& job) { return job.second.is_batch_job; });
    return is_needed ? TimePoint::max() : user.other_jobs.last_report_time;
  };
  const auto oldest = std::ranges::min_element(users_, {}, get_removal_order);
  if (get_removal_order(*oldest) == TimePoint::max()) return;
  job_count_ -= oldest->second.jobs.size();
  users_.erase(oldest);
}

void LoadTable::RemoveExpired(TimePoint now) {
  next_removal_time_ = now + kRateLifetime;
  const auto is_idle = [&](const Series& series) {
    return now - series.last_report_time > kSeriesLifetime;
  };
  for (auto& [uid, user] : users_) {
    job_count_ -= std::erase_if(user.jobs, [&](const auto& job) { return is_idle(job.second); });
  }
  std::erase_if(users_, [&](const auto& user) { return is_idle(user.second.other_jobs); });
  std::erase_if(mounts_, [&](const auto& mount) { return mount.second.expiry <= now; });
}

}  // namespace stripeflow::meta
