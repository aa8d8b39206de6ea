#include <sys/ioctl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "cli/job_loads.h"
#include "cli/monitor_command.h"
#include "cli/server_description.h"

namespace stripeflow {
namespace {

constexpr std::size_t kBarWidth = 10;
constexpr std::size_t kHeaderLineCount = 4;
constexpr std::size_t kMaxPrintedJobCount = 8;

// One server's rates between two snapshots.
struct Activity {
  const ServerSnapshot* server = nullptr;
  double write_mib_per_s = 0;
  double read_mib_per_s = 0;
  double handoff_mib_per_s = 0;
  double busy_per_s = 0;
  Duration queue_delay{};
  Duration flush_time{};

  bool NeedsAttention() const { return server->IsSlow() || server->GetState() != "healthy"; }
};

Activity MeasureActivity(const ServerSnapshot& server, const ClusterSnapshot& previous_snapshot) {
  Activity activity{&server};
  const ServerStatus* earlier_status = previous_snapshot.FindEarlierStatus(server);
  if (earlier_status == nullptr) return activity;
  const ServerStatus& now = *server.status;
  const ServerStatus& before = *earlier_status;

  const double seconds = ToSeconds(std::chrono::microseconds(now.uptime_us - before.uptime_us));
  const auto get_rate = [&](std::uint64_t count) { return static_cast<double>(count) / seconds; };
  activity.write_mib_per_s = get_rate(now.writes.byte_count - before.writes.byte_count) / kMiB;
  activity.read_mib_per_s = get_rate(now.reads.byte_count - before.reads.byte_count) / kMiB;
  activity.handoff_mib_per_s =
      get_rate(now.handoff.handed_off_bytes - before.handoff.handed_off_bytes) / kMiB;
  activity.busy_per_s = get_rate(now.writes.busy_count - before.writes.busy_count +
                                 now.reads.busy_count - before.reads.busy_count);
  activity.queue_delay = std::chrono::microseconds(
      std::max(now.writes.load.queue_delay_us, now.reads.load.queue_delay_us));
  if (const std::uint64_t count = now.disk.flush_count - before.disk.flush_count; count > 0) {
    activity.flush_time =
        std::chrono::microseconds((now.disk.flush_time_us - before.disk.flush_time_us) / count);
  }
  return activity;
}

Json DescribeActivities(const std::vector<Activity>& activities, const std::vector<JobLoad>& jobs) {
  Json servers = Json::array();
  for (const Activity& activity : activities) {
    servers.emplace_back(DescribeServer(*activity.server))
        .update({{"write_mib_per_s", activity.write_mib_per_s},
                 {"read_mib_per_s", activity.read_mib_per_s},
                 {"handoff_mib_per_s", activity.handoff_mib_per_s},
                 {"busy_per_s", activity.busy_per_s},
                 {"flush_seconds", ToSeconds(activity.flush_time)}});
  }
  Json description = {{"servers", std::move(servers)}};
  description.update(DescribeJobLoads(jobs));
  return description;
}

std::vector<std::string> FormatRow(const Activity& activity, double max_mib_per_s) {
  const ServerSnapshot& server = *activity.server;
  std::vector row = {std::to_string(server.info.id), std::string(server.GetState())};
  if (!server.status.ok()) return row;
  const double fraction = (activity.write_mib_per_s + activity.read_mib_per_s) / max_mib_per_s;
  row.insert(row.end(), {std::string(std::lround(fraction * kBarWidth), '#'),
                         fmt::format("{:.1f}", activity.write_mib_per_s),
                         fmt::format("{:.1f}", activity.read_mib_per_s),
                         fmt::format("{:.1f}", activity.handoff_mib_per_s),
                         FormatDuration(activity.queue_delay), FormatDuration(activity.flush_time),
                         fmt::format("{:.0f}", activity.busy_per_s),
                         FormatUsedPercent(server.status->space), FormatServerNotes(server)});
  return row;
}

// On a terminal, redraws the screen with as many servers as fit, and highlights the first ones.
void PrintActivities(std::vector<Activity> activities, const std::vector<JobLoad>& jobs,
                     const Status& metadata_status) {
  const std::size_t highlighted_count =
      std::stable_partition(activities.begin(), activities.end(),
                            std::mem_fn(&Activity::NeedsAttention)) -
      activities.begin();
  Activity total;
  double max_mib_per_s = 1;
  for (const Activity& activity : activities) {
    total.write_mib_per_s += activity.write_mib_per_s;
    total.read_mib_per_s += activity.read_mib_per_s;
    max_mib_per_s = std::max(max_mib_per_s, activity.write_mib_per_s + activity.read_mib_per_s);
  }
  std::vector<std::vector<std::string>> rows = {{"SERVER", "STATE", "THROUGHPUT", "WRITE", "READ",
                                                 "HANDOFF", "DELAY", "FLUSH", "BUSY/s", "USE",
                                                 "NOTES"}};
  for (const Activity& activity : activities) rows.push_back(FormatRow(activity, max_mib_per_s));

  winsize window{};
  const bool is_terminal = ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0;
  const std::string job_table = FormatJobLoads(jobs, kMaxPrintedJobCount);
  const std::size_t line_count = kHeaderLineCount + std::ranges::count(job_table, '\n');
  if (window.ws_row > line_count) {
    rows.resize(std::min(rows.size(), window.ws_row - line_count + 1));
  }
  std::string screen = fmt::format(
      "{}write {:.1f} MiB/s, read {:.1f} MiB/s; {} of {} servers are slow or not healthy\n{}\n",
      is_terminal ? "\x1b[H\x1b[J" : "", total.write_mib_per_s, total.read_mib_per_s,
      highlighted_count, activities.size(), EscapeControlCharacters(metadata_status.message()));
  screen += job_table;
  std::istringstream table(FormatTable("rllrrrrrrrl", rows));
  std::string line;
  for (std::size_t index = 0; std::getline(table, line); ++index) {
    const bool is_highlighted = is_terminal && index > 0 && index <= highlighted_count;
    screen += (is_highlighted ? "\x1b[1;31m" + line + "\x1b[m" : line) + '\n';
  }
  fmt::print("{}{}", screen, is_terminal ? "" : "\n");
}

class TopCommand final : public MonitorCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddDuration("interval", interval_, "Time between updates", 100ms);
    options.AddInteger("count", update_count_, "Exit after this many updates", 1).SetShortName('n');
    MonitorCommand::DefineOptions(options);
  }

 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    ClusterSnapshot previous = monitor.TakeSnapshot(kStatusTimeout);
    SF_RETURN_IF_ERROR(previous.metadata_status);
    for (std::uint64_t count = 0; count != update_count_; ++count) {
      std::this_thread::sleep_for(interval_);
      ClusterSnapshot snapshot = monitor.TakeSnapshot(kStatusTimeout);
      std::vector<Activity> activities;
      activities.reserve(snapshot.servers.size());
      for (const ServerSnapshot& server : snapshot.servers) {
        activities.push_back(MeasureActivity(server, previous));
      }
      const std::vector<JobLoad> jobs = FetchJobLoads(monitor, kStatusTimeout);
      is_json() ? PrintJson(DescribeActivities(activities, jobs))
                : PrintActivities(activities, jobs, snapshot.metadata_status);
      std::fflush(stdout);
      previous = std::move(snapshot);
    }
    return {};
  }

  Duration interval_ = 1s;
  std::optional<std::uint64_t> update_count_;
};

const CommandRegistration<TopCommand> kRegistration({
    .name = "top",
    .summary = "Show the busiest jobs and each server's throughput and delay, live",
    .details =
        "A job is the batch system's job id, or else the command. WRITE, READ and HANDOFF are in "
        "MiB/s, and for servers include parity. DELAY is the expected time "
        "of a new request, and FLUSH the mean time of a disk flush. Slow and unhealthy "
        "servers are listed first, in red.",
    .examples = {"stripeflow top", "stripeflow top --json --count 10"},
});

}  // namespace
}  // namespace stripeflow
