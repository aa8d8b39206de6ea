#include "cli/job_summary.h"

#include <nlohmann/json.hpp>

#include "config/units.h"

namespace stripeflow {
namespace {

// A wait counts in the second in which it ends, so the sum can exceed the job's time.
Duration GetWaitTime(const WaitTime& wait, Duration elapsed_time) {
  return std::min<Duration>(wait.critical, elapsed_time);
}

double GetMibPerSecond(const TransferUsage& usage, Duration elapsed_time) {
  return static_cast<double>(usage.byte_count) / kMiB / ToSeconds(elapsed_time);
}

Json DescribeWait(const WaitTime& wait, Duration elapsed_time) {
  return {{"wait_seconds", ToSeconds(GetWaitTime(wait, elapsed_time))},
          {"thread_wait_seconds", ToSeconds(wait.total)}};
}

Json DescribeTransfers(const TransferUsage& usage, const WaitTime& wait, Duration elapsed_time) {
  Json sizes = Json::array();
  for (std::size_t index = 0; index < usage.call_counts.size(); ++index) {
    if (usage.call_counts[index] != 0)
      sizes.push_back(
          {{"max_bytes", std::uint64_t{1} << index}, {"calls", usage.call_counts[index]}});
  }
  Json description = {{"bytes", usage.byte_count},
                      {"mib_per_s", GetMibPerSecond(usage, elapsed_time)},
                      {"calls", usage.CountCalls()},
                      {"call_sizes", sizes}};
  description.update(DescribeWait(wait, elapsed_time));
  return description;
}

std::string FormatWait(const WaitTime& wait, Duration elapsed_time) {
  const Duration time = GetWaitTime(wait, elapsed_time);
  return fmt::format("{:.1f} s ({}%)", ToSeconds(time), 100 * time / elapsed_time);
}

std::vector<std::string> FormatTransfers(const char* name, const TransferUsage& usage,
                                         const WaitTime& wait, Duration elapsed_time) {
  const std::uint64_t call_count = usage.CountCalls();
  return {name,
          FormatSize(usage.byte_count),
          fmt::format("{:.1f}", GetMibPerSecond(usage, elapsed_time)),
          std::to_string(call_count),
          call_count != 0 ? FormatSize(usage.byte_count / call_count) : "",
          call_count != 0 ? "<= " + FormatExactSize(usage.GetMedianSize()) : "",
          FormatWait(wait, elapsed_time)};
}

}  // namespace

Json DescribeJobUsage(const JobUsage& usage, Duration elapsed_time) {
  return {
      {"seconds", ToSeconds(elapsed_time)},
      {"write", DescribeTransfers(usage.writes, usage.GetWait(UsageKind::kWrite), elapsed_time)},
      {"read", DescribeTransfers(usage.reads, usage.GetWait(UsageKind::kRead), elapsed_time)},
      {"other", DescribeWait(usage.GetWait(UsageKind::kOther), elapsed_time)}};
}

std::string FormatJobUsage(const JobUsage& usage, Duration elapsed_time) {
  return fmt::format("stripeflow: the job's I/O on this host, in {:.1f} s\n",
                     ToSeconds(elapsed_time)) +
         FormatTable("lrrrrrr", {{"", "BYTES", "MiB/s", "CALLS", "MEAN", "MEDIAN", "WAITING"},
                                 FormatTransfers("write", usage.writes,
                                                 usage.GetWait(UsageKind::kWrite), elapsed_time),
                                 FormatTransfers("read", usage.reads,
                                                 usage.GetWait(UsageKind::kRead), elapsed_time),
                                 {"other", "", "", "", "", "",
                                  FormatWait(usage.GetWait(UsageKind::kOther), elapsed_time)}});
}

}  // namespace stripeflow
