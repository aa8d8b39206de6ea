#include <sched.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "simulation/random_run/run_plan.h"
#include "simulation/runner/seed_pool.h"

namespace stripeflow::simulation {
namespace {

unsigned GetCpuCount() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
}

struct Options {
  std::optional<std::uint64_t> replayed_seed;
  Focus focus = Focus::kAny;
  bool lists_records = false;
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 100;
  std::uint64_t seed_count_per_job = 0;
  unsigned job_count = GetCpuCount();
  std::uint64_t max_failure_count = 20;
  bool checks_coverage = false;
  std::map<std::uint64_t, std::string> expected_violations;  // By seed: a part of the message.
};

int ReplaySeed(const Options& options) {
  spdlog::set_level(options.lists_records ? spdlog::level::trace : spdlog::level::debug);
  const RunResult result = RunSeed(*options.replayed_seed, options.focus);
  fmt::print("seed {}: {}; trace_hash={:016x}\n", *options.replayed_seed,
             result.violation.value_or("passed"), result.trace_hash);
  return result.violation ? EXIT_FAILURE : EXIT_SUCCESS;
}

// Prints the counters. Returns false if one is 0.
bool CheckCoverage(const Coverage& coverage) {
  bool is_complete = true;
  for (const auto& [name, count] : coverage.counts()) {
    fmt::print("{:>14} {}{}\n", count, name, count == 0 ? "  NOT REACHED" : "");
    is_complete &= count > 0;
  }
  return is_complete;
}

int RunManySeeds(const Options& options) {
  spdlog::set_level(spdlog::level::off);
  const std::uint64_t seed_count =
      std::max(options.seed_count, options.seed_count_per_job * options.job_count);
  Coverage coverage;
  std::uint64_t finished_count = 0;
  std::uint64_t failure_count = 0;
  RunSeeds(options.first_seed, seed_count, options.focus, options.job_count,
           [&](std::uint64_t seed, const RunResult& result) {
             ++finished_count;
             for (const auto& [name, count] : result.coverage.counts()) coverage.Add(name, count);
             if (!result.violation) return true;
             fmt::print("seed {} ({}): {}\n", seed,
                        DescribeRunPlan(GenerateRunPlan(seed, options.focus)), *result.violation);
             const auto expected = options.expected_violations.find(seed);
             if (expected != options.expected_violations.end() &&
                 result.violation->find(expected->second) != std::string::npos) {
               fmt::print("seed {}: expected failure\n", seed);
               return true;
             }
             return ++failure_count < options.max_failure_count;
           });
  const bool is_covered = !options.checks_coverage || CheckCoverage(coverage);
  fmt::print("{} seeds, {} failed\n", finished_count, failure_count);
  return failure_count == 0 && is_covered ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace stripeflow::simulation

int main(int argument_count, char** arguments) {
  using stripeflow::simulation::Focus;
  stripeflow::simulation::Options options;
  CLI::App app("Runs simulated clusters under random calls and faults, one for each seed.");
  app.option_defaults()->always_capture_default();
  CLI::Option* replay = app.add_option("--replay", options.replayed_seed,
                                       "Run one seed and log its calls and faults");
  app.add_flag("--list-records", options.lists_records, "Also log the records of the stores")
      ->needs(replay);
  const std::map<std::string, Focus> focus_names = {
      {"any", Focus::kAny},         {"general", Focus::kGeneral},   {"repair", Focus::kRepair},
      {"domains", Focus::kDomains}, {"failover", Focus::kFailover}, {"restore", Focus::kRestore},
      {"parity2", Focus::kParity2}, {"pools", Focus::kPools}};
  app.add_option("--focus", options.focus, "The kind of plan. A replay needs the same value")
      ->transform(CLI::CheckedTransformer(focus_names));
  app.add_option("--first-seed", options.first_seed, "The first seed to run");
  app.add_option("--seeds", options.seed_count, "The number of seeds");
  app.add_option("--seeds-per-job", options.seed_count_per_job, "Run at least this many per job");
  app.add_option("--jobs", options.job_count, "Seeds to run at once")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds");
  app.add_flag("--check-coverage", options.checks_coverage,
               "Print how often each path was reached, and fail if one never was");
  app.add_option("--expect-failure", options.expected_violations,
                 "A seed that shows a known issue, and a part of its violation");
  CLI11_PARSE(app, argument_count, arguments);
  return options.replayed_seed ? ReplaySeed(options) : RunManySeeds(options);
}
