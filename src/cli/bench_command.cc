#include <algorithm>
#include <nlohmann/json.hpp>

#include "bench/benchmark.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "net/tcp_network.h"

namespace stripeflow {
namespace {

constexpr std::uint32_t kMaxRankCount = 1'000'000;

double GetMibPerSecond(std::uint64_t size, Duration time) {
  return static_cast<double>(size) / kMiB / ToSeconds(time);
}

Json DescribeLatencies(const LatencyHistogram& latencies) {
  const auto get_ms = [&](double fraction) {
    return std::chrono::duration<double, std::milli>(latencies.GetQuantile(fraction)).count();
  };
  return {{"p50", get_ms(0.5)}, {"p99", get_ms(0.99)}, {"max", get_ms(1)}};
}

// Returns when the first, the median and the last rank finished, from the first open.
std::array<Duration, 3> GetFinishTimes(const PhaseReport& report) {
  std::vector<std::uint64_t> times = report.rank_finish_ns;
  std::ranges::sort(times);
  const auto get_time = [&](std::size_t index) {
    return Duration(times[index] - report.first_open_ns);
  };
  return {get_time(0), get_time(times.size() / 2), get_time(times.size() - 1)};
}

Json DescribePhase(const PhaseReport& report, Duration sample_interval) {
  const PhaseTotals& totals = report.totals;
  const auto [first_finish, median_finish, last_finish] = GetFinishTimes(report);
  Json timeline = Json::array();
  for (const std::uint64_t size : report.timeline) {
    timeline.push_back(std::round(GetMibPerSecond(size, sample_interval) * 10) / 10);
  }
  return {{"mib_per_s", GetMibPerSecond(totals.byte_count, report.GetElapsedTime())},
          {"seconds", ToSeconds(report.GetElapsedTime())},
          {"bytes", totals.byte_count},
          {"calls", report.call_latencies.GetCount()},
          {"latency_ms", DescribeLatencies(report.call_latencies)},
          {"open_latency_ms", DescribeLatencies(report.open_latencies)},
          {"rank_finish_seconds",
           {{"min", ToSeconds(first_finish)},
            {"p50", ToSeconds(median_finish)},
            {"max", ToSeconds(last_finish)}}},
          {"client_cpu_seconds", ToSeconds(Duration(totals.cpu_time_ns))},
          {"parity_bytes", totals.parity_byte_count},
          {"handoff_bytes", totals.handoff_byte_count},
          {"reconstructed_bytes", totals.reconstructed_byte_count},
          {"busy_count", totals.busy_count},
          {"retry_count", totals.retry_count},
          {"timeline_mib_per_s", std::move(timeline)}};
}

void PrintPhase(Phase phase, const PhaseReport& report) {
  const PhaseTotals& totals = report.totals;
  const LatencyHistogram& latencies = report.call_latencies;
  const auto [first_finish, median_finish, last_finish] = GetFinishTimes(report);
  fmt::print("{:<6} {:.1f} MiB/s: {} {} in {}\n", GetPhaseName(phase),
             GetMibPerSecond(totals.byte_count, report.GetElapsedTime()),
             FormatSize(totals.byte_count), phase == Phase::kWrite ? "durable" : "verified",
             FormatDuration(report.GetElapsedTime()));
  fmt::print("       call latency: p50 {}, p99 {}, max {}\n",
             FormatDuration(latencies.GetQuantile(0.5)),
             FormatDuration(latencies.GetQuantile(0.99)), FormatDuration(latencies.GetQuantile(1)));
  fmt::print("       ranks finished: first {}, median {}, last {}; client CPU {}\n",
             FormatDuration(first_finish), FormatDuration(median_finish),
             FormatDuration(last_finish), FormatDuration(Duration(totals.cpu_time_ns)));
  std::fflush(stdout);
}

class BenchCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    DefineWorkloadOptions(options);
    DefineTargetOptions(options);
    options.AddInteger("hosts", bench_.host_count, "Number of hosts", 1, kMaxRankCount);
    options.AddInteger("host-index", bench_.host_index, "This host's index, from 0");
    options.AddString("coordinator", bench_.coordinator_address, "Address on which host 0 listens")
        .SetValueName("HOST:PORT");
    options.AddDuration("join-timeout", bench_.join_timeout, "Wait for the other hosts", 1s);
    options.AddPath("key-file", bench_.client.key_file,
                    "Key that authenticates the hosts (default: the client configuration's)");
    options.AddDuration("sample-interval", bench_.sample_interval,
                        "Resolution of the timelines in --json", 10ms);
    AddClientConfigOption(options, bench_.client.config_path);
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& options) override {
    const bool is_restart = bench_.phase == Phase::kRead;
    bench_.inherits_pattern = is_restart && !options.IsAssigned("pattern");
    bench_.inherits_total_size = is_restart && !options.IsAssigned("total-size");
    if (options.IsAssigned("avoid-stragglers"))
      bench_.client.avoids_stragglers = avoids_stragglers_;

    SF_ASSIGN_OR_RETURN(const auto loop, EpollLoop::Create());
    const std::unique_ptr<Network> network = CreateTcpNetwork(*loop);
    Benchmark benchmark(*loop, *network, bench_,
                        {std::bind_front(&BenchCommand::ShowProgress, this),
                         std::bind_front(&BenchCommand::AddReport, this)});
    workload_ = &benchmark.workload();
    // Preparation blocks, so until its end a signal keeps its default action.
    Task<Status> run = benchmark.Run();
    run.Start();
    SF_ASSIGN_OR_RETURN(const auto signals,
                        TerminationHandler::Create(*loop, [&] { benchmark.Interrupt(); }));
    const Status status = loop->RunTask(std::move(run));
    progress_.reset();
    SF_RETURN_IF_ERROR(status);
    if (is_json_ && bench_.host_index == 0) PrintResult();
    return {};
  }

 private:
  void DefineWorkloadOptions(OptionSet& options) {
    Workload& workload = bench_.workload;
    std::vector<std::pair<std::string, Pattern>> patterns;
    for (const Pattern pattern : {Pattern::kFilePerProcess, Pattern::kShared, Pattern::kStrided}) {
      patterns.emplace_back(GetPatternName(pattern), pattern);
    }
    options.AddChoice("pattern", workload.pattern, patterns,
                      "One file for each process, or one file in which the processes' transfers "
                      "are consecutive (shared) or interleaved (strided)");
    options.AddInteger("processes", workload.rank_count, "Processes on all hosts together", 1,
                       kMaxRankCount);
    options.AddValue("transfer-size", "SIZE|MIN..MAX", workload.FormatTransferSize(),
                     "Bytes in each call; a range gives unaligned calls of log-uniform sizes",
                     std::bind_front(&Workload::ParseTransferSize, &workload));
    options.AddFlag("skewed-files", workload.skews_files,
                    "Write as many files as processes, with Zipf-distributed sizes");
    options.AddSize("total-size", workload.total_size, "Bytes of all processes together", 1);
    options.AddChoice("phase", bench_.phase, {{"write", Phase::kWrite}, {"read", Phase::kRead}},
                      "Run one phase and keep the files (default: write, read and remove)");
    options.AddChoice("replace", bench_.replacement,
                      {{"remove", Replacement::kRemove},
                       {"truncate", Replacement::kTruncate},
                       {"overwrite", Replacement::kOverwrite}},
                      "What --phase write does with the files of the previous checkpoint");
    options.AddFlag("skewed-reads", bench_.skews_reads,
                    "Read random transfers with a Zipf distribution instead of each one once");
  }

  void DefineTargetOptions(OptionSet& options) {
    options.AddPath("directory", bench_.directory,
                    "Existing directory in which to work. A path without sf: is accessed with "
                    "POSIX calls, so it can be any mounted file system");
    options.AddString("name", bench_.name, "Name of the checkpoint's subdirectory");
    options.AddSize("stripe-size", bench_.stripe_size,
                    "With an sf: directory: stripe size (default: the cluster's)", 1);
    options.AddInteger("stripe-count", bench_.stripe_count,
                       "With an sf: directory: servers for each file (default: the cluster's)", 1);
    options.AddInteger("client-threads", bench_.client.max_thread_count,
                       "Most I/O threads in each process (default: by CPU count)", 1, 64);
    options.AddFlag("avoid-stragglers", avoids_stragglers_,
                    "Use handoff and parity reads around slow servers; disable with =false");
    options.AddFlag("fsync-per-write", bench_.flushes_each_write,
                    "POSIX: call fsync after each write instead of once before close");
    options.AddFlag("direct", bench_.uses_direct_io, "POSIX: open files with O_DIRECT");
    options.AddDuration("timeout", bench_.timeout, "Timeout of each call", 1ms);
  }

  void ShowProgress(Phase phase, std::uint64_t transferred_size) {
    if (!progress_) progress_.emplace(GetPhaseName(phase));
    progress_->Update(transferred_size, workload_->total_size);
  }

  void AddReport(Phase phase, const PhaseReport& report) {
    progress_.reset();
    if (!is_json_) {
      if (phase == bench_.phase.value_or(Phase::kWrite)) PrintWorkload();
      return PrintPhase(phase, report);
    }
    const Json description = DescribePhase(report, bench_.sample_interval);
    for (const auto& item : description.items()) {
      figures_[fmt::format("{}_{}", GetPhaseName(phase), item.key())] = item.value();
    }
    if (phase == Phase::kRead) figures_["verified_bytes"] = report.totals.byte_count;
  }

  void PrintWorkload() const {
    fmt::print("{}, {} processes{}, transfers of {}\n", GetPatternName(workload_->pattern),
               workload_->rank_count,
               bench_.host_count > 1 ? fmt::format(" on {} hosts", bench_.host_count) : "",
               workload_->FormatTransferSize());
  }

  void PrintResult() const {
    Json result = {{"pattern", GetPatternName(workload_->pattern)},
                   {"processes", workload_->rank_count},
                   {"hosts", bench_.host_count},
                   {"transfer_size", workload_->transfer_size},
                   {"min_transfer_size", workload_->GetMinTransferSize()},
                   {"skewed_files", workload_->skews_files},
                   {"total_size", workload_->total_size},
                   {"sample_interval_seconds", ToSeconds(bench_.sample_interval)}};
    result.update(figures_);
    PrintJson(result);
  }

  BenchOptions bench_;
  bool avoids_stragglers_ = true;
  bool is_json_ = false;
  const Workload* workload_ = nullptr;
  std::optional<ProgressBar> progress_;
  Json figures_ = {
      {"write_mib_per_s", nullptr}, {"read_mib_per_s", nullptr}, {"verified_bytes", 0}};
};

const CommandRegistration<BenchCommand> kRegistration({
    .name = "bench",
    .summary = "Write a checkpoint from many processes, read it back and verify it",
    .details = "Time runs from the first open to the last acknowledgement. The data is "
               "incompressible and new in each run. Readers are new processes, and each verifies "
               "every byte of another rank's data. For several hosts, start the same command on "
               "each with its own --host-index; host 0 prints the combined result.",
    .examples = {"stripeflow bench --pattern shared --processes 64 --transfer-size 4MiB "
                 "--total-size 8GiB",
                 "stripeflow bench --phase write --processes 64 && stripeflow bench --phase read "
                 "--processes 48",
                 "stripeflow bench --directory /mnt/scratch --fsync-per-write --json",
                 "stripeflow bench --processes 4000 --hosts 250 --host-index $SLURM_PROCID "
                 "--coordinator client0:7600"},
});

}  // namespace
}  // namespace stripeflow
