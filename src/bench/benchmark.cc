#include "bench/benchmark.h"

#include <unistd.h>

#include "base/async.h"
#include "bench/checkpoint_directory.h"
#include "config/client_config.h"
#include "config/units.h"
#include "tools/file_tree.h"
#include "tools/parallel.h"

namespace stripeflow {
namespace {

constexpr std::uint64_t kMaxHostRankCount = 16384;
constexpr Duration kPollInterval = 20ms;
// Lets a call's own timeout, whose error names the server, come before the watchdog's.
constexpr Duration kWatchdogSlack = 10s;
// A failed run may be caused by an unreachable cluster, which must not delay its error for long.
constexpr Duration kFailedCleanupTimeout = 5s;

Status CheckHostResources(const BenchOptions& options) {
  const Workload& workload = options.workload;
  const std::uint64_t rank_count = DivideRoundingUp(workload.rank_count, options.host_count);
  if (rank_count > kMaxHostRankCount) {
    return MakeError(EINVAL, "--processes {} on --hosts {} is above the maximum of {} for a host",
                     workload.rank_count, options.host_count, kMaxHostRankCount);
  }
  const std::uint64_t memory_size = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  if (std::min(workload.transfer_size, workload.total_size / rank_count) >
      memory_size / rank_count) {
    return MakeError(ENOMEM, "{} processes with --transfer-size {} exceed this host's memory of {}",
                     rank_count, workload.FormatTransferSize(), FormatSize(memory_size));
  }
  return {};
}

Status CheckOptions(const BenchOptions& options) {
  if (options.host_index >= options.host_count) {
    return MakeError(EINVAL, "--host-index {} is not below --hosts {}", options.host_index,
                     options.host_count);
  }
  if (options.workload.rank_count < options.host_count) {
    return MakeError(EINVAL, "--processes {} counts all hosts and is below --hosts {}",
                     options.workload.rank_count, options.host_count);
  }
  if (options.host_count > 1 && options.coordinator_address.empty()) {
    return MakeError(EINVAL, "--hosts {} requires --coordinator", options.host_count);
  }
  SF_RETURN_IF_ERROR(CheckHostResources(options));
  if (options.name.empty() || options.name.find('/') != std::string::npos) {
    return MakeError(EINVAL, "--name \"{}\" is not a file name", options.name);
  }
  return {};
}

Result<SecretKey> ReadRendezvousKey(const BenchOptions& options) {
  if (options.host_count == 1) return SecretKey{};
  if (!options.client.key_file.empty()) return ReadKeyFile(options.client.key_file);
  SF_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(options.client.config_path));
  return ReadKeyFile(config.key_file);
}

// Completes the readers' workload and checks it against what was written.
Status AdoptCheckpoint(const Workload& writers, BenchOptions& options) {
  Workload& readers = options.workload;
  if (options.inherits_pattern) readers.pattern = writers.pattern;
  readers.skews_files = writers.skews_files;
  if (options.inherits_total_size) readers.total_size = writers.total_size;
  if (readers.total_size != writers.total_size) {
    return MakeError(EINVAL, "--total-size is {}, but the checkpoint was written with {}",
                     FormatExactSize(readers.total_size), FormatExactSize(writers.total_size));
  }
  if ((readers.pattern == Pattern::kFilePerProcess) !=
      (writers.pattern == Pattern::kFilePerProcess)) {
    return MakeError(EINVAL, "--pattern is {}, but the checkpoint was written with {}",
                     GetPatternName(readers.pattern), GetPatternName(writers.pattern));
  }
  return {};
}

}  // namespace

Task<Status> Benchmark::Run() {
  Status status = CreateRendezvous();
  if (status.ok()) {
    status = co_await RunPhases();
    co_await rendezvous_->Leave(status);
    rendezvous_.reset();
  }
  const Status finish_status = is_prepared_ ? FinishCheckpoint(status.ok()) : Status();
  co_return status.ok() ? finish_status : status;
}

void Benchmark::Interrupt() {
  if (rendezvous_) rendezvous_->Fail(MakeError(EINTR, "interrupted by a signal"));
}

Status Benchmark::CreateRendezvous() {
  SF_RETURN_IF_ERROR(CheckOptions(options_));
  SF_ASSIGN_OR_RETURN(const SecretKey key, ReadRendezvousKey(options_));
  if (!is_coordinator()) {
    rendezvous_ = CreateParticipant(loop_, network_, options_, key);
    return {};
  }
  SF_RETURN_IF_ERROR(PrepareCheckpoint());
  SF_ASSIGN_OR_RETURN(rendezvous_, CreateCoordinator(loop_, network_, options_, key, checkpoint_));
  return {};
}

Status Benchmark::PrepareCheckpoint() {
  checkpoint_ = {options_.workload, loop_.GenerateRandom()};
  SF_ASSIGN_OR_RETURN(const auto directory,
                      CheckpointDirectory::Connect(options_, checkpoint_.seed));
  if (options_.phase == Phase::kRead) {
    SF_ASSIGN_OR_RETURN(checkpoint_, directory.ReadManifest());
    return {};
  }
  SF_RETURN_IF_ERROR(directory.Prepare(options_.replacement));
  is_prepared_ = true;
  return {};
}

Status Benchmark::FinishCheckpoint(bool is_complete) const {
  if (options_.phase && !is_complete) return {};
  BenchOptions options = options_;
  if (!is_complete) options.timeout = std::min(options.timeout, kFailedCleanupTimeout);
  SF_ASSIGN_OR_RETURN(const auto directory,
                      CheckpointDirectory::Connect(options, checkpoint_.seed));
  return options.phase ? directory.WriteManifest(checkpoint_) : directory.Remove();
}

Task<Status> Benchmark::RunPhases() {
  SF_CO_ASSIGN_OR_RETURN(checkpoint_, co_await rendezvous_->Join());
  SF_CO_RETURN_IF_ERROR(AdoptCheckpoint(checkpoint_.writers, options_));
  if (options_.phase != Phase::kRead) SF_CO_RETURN_IF_ERROR(co_await RunPhase(Phase::kWrite));
  if (options_.phase == Phase::kWrite) co_return Status();
  SF_CO_RETURN_IF_ERROR(DropCachedPages());
  co_return co_await RunPhase(Phase::kRead);
}

Task<Status> Benchmark::RunPhase(Phase phase) {
  SF_CO_ASSIGN_OR_RETURN(const auto ranks, RankGroup::Spawn(options_, checkpoint_, phase));
  SF_CO_RETURN_IF_ERROR(co_await WaitForRanks(phase, *ranks, &RankGroup::IsReady));
  SF_CO_RETURN_IF_ERROR(co_await rendezvous_->Synchronize(std::nullopt));
  ranks->Start();
  SF_CO_RETURN_IF_ERROR(co_await WaitForRanks(phase, *ranks, &RankGroup::IsFinished));
  HostReport host_report{ranks->GetReport()};
  host_report.age_ns = ranks->GetTimeSinceStart().count();
  Task<Result<PhaseReport>> barrier = rendezvous_->Synchronize(std::move(host_report));
  SF_CO_ASSIGN_OR_RETURN(const PhaseReport report, co_await barrier);
  if (is_coordinator()) observer_.on_report(phase, report);
  co_return Status();
}

Task<Status> Benchmark::WaitForRanks(Phase phase, RankGroup& ranks,
                                     bool (RankGroup::*is_done)() const) {
  std::uint64_t activity_count = 0;
  TimePoint activity_time = loop_.Now();
  while (!(ranks.*is_done)()) {
    co_await SleepFor(loop_, kPollInterval);
    SF_CO_RETURN_IF_ERROR(rendezvous_->GetFailure());
    SF_CO_RETURN_IF_ERROR(ranks.CheckRanks().WithContext(GetPhaseName(phase)));
    const std::uint64_t transferred_size =
        rendezvous_->ExchangeProgress(ranks.GetTransferredSize());
    if (is_coordinator() && ranks.GetTransferredSize() > 0) {
      observer_.on_progress(phase, transferred_size);
    }
    if (ranks.GetActivityCount() != activity_count) {
      activity_count = ranks.GetActivityCount();
      activity_time = loop_.Now();
    } else if (loop_.Now() - activity_time > options_.timeout + kWatchdogSlack) {
      co_return MakeError(ETIMEDOUT, "{}: no rank made progress for {}", GetPhaseName(phase),
                          FormatDuration(loop_.Now() - activity_time));
    }
  }
  co_return Status();
}

// A POSIX file system could otherwise serve the restart from this host's page cache.
Status Benchmark::DropCachedPages() const {
  if (ParseClusterPath(options_.directory)) return {};
  SF_ASSIGN_OR_RETURN(const auto directory,
                      CheckpointDirectory::Connect(options_, checkpoint_.seed));
  const std::uint64_t file_count = checkpoint_.writers.GetFileCount();
  // Only the files that this host wrote can be in its cache.
  const std::uint64_t first_index = file_count * options_.host_index / options_.host_count;
  const std::uint64_t end_index =
      DivideRoundingUp(file_count * (options_.host_index + 1), options_.host_count);
  return RunInParallel(end_index - first_index, kMetadataConcurrency, [&](std::size_t index) {
    const std::string path = directory.GetFilePath(checkpoint_.GetFileName(first_index + index));
    if (const auto file = directory.file_system().Open(path, {}); file.ok()) (*file)->DropCache();
    return Status();
  });
}

}  // namespace stripeflow
