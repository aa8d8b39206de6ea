#include "cli/job_loads.h"

#include <nlohmann/json.hpp>

#include "cli/user_names.h"

namespace stripeflow {
namespace {

double ToMib(std::uint64_t byte_count) { return static_cast<double>(byte_count) / kMiB; }

std::string FormatOwner(const JobLoad& load) {
  return load.uid == kOtherUsers ? kOtherJobs : FormatUser(load.uid);
}

Json DescribeLoads(const std::vector<JobLoad>& loads) {
  Json descriptions = Json::array();
  for (const JobLoad& load : loads) {
    Json description = {{"uid", load.uid == kOtherUsers ? Json() : Json(load.uid)},
                        {"user", FormatOwner(load)},
                        {"write_mib_per_s", ToMib(load.amount.written_byte_count)},
                        {"read_mib_per_s", ToMib(load.amount.read_byte_count)},
                        {"requests_per_s", load.amount.request_count}};
    if (!load.job.empty()) description["job"] = load.job;
    descriptions.push_back(std::move(description));
  }
  return descriptions;
}

}  // namespace

std::vector<JobLoad> FetchJobLoads(ClusterMonitor& monitor, Duration timeout) {
  std::vector<JobLoad> loads;
  for (const Result<LoadRates>& rates : monitor.CallEveryMeta(GetLoadRequest(), timeout)) {
    if (rates.ok()) loads.insert(loads.end(), rates->loads.begin(), rates->loads.end());
  }
  return RankJobLoads(loads, kMaxLoadEntryCount);
}

Json DescribeJobLoads(const std::vector<JobLoad>& loads) {
  std::vector<JobLoad> user_loads = loads;
  for (JobLoad& load : user_loads) load = {load.uid, {}, load.amount};
  return {{"jobs", DescribeLoads(loads)},
          {"users", DescribeLoads(RankJobLoads(user_loads, kMaxLoadEntryCount))}};
}

std::string FormatJobLoads(const std::vector<JobLoad>& loads, std::size_t max_count) {
  if (loads.empty()) return {};
  std::vector<std::vector<std::string>> rows = {{"USER", "JOB", "WRITE", "READ", "REQUESTS/s"}};
  for (const JobLoad& load : RankJobLoads(loads, max_count)) {
    rows.push_back({FormatOwner(load), load.job,
                    fmt::format("{:.1f}", ToMib(load.amount.written_byte_count)),
                    fmt::format("{:.1f}", ToMib(load.amount.read_byte_count)),
                    std::to_string(load.amount.request_count)});
  }
  return FormatTable("llrrr", rows) + '\n';
}

}  // namespace stripeflow
