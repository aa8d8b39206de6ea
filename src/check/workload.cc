#include "check/workload.h"

#include <atomic>
#include <csignal>

#include "config/units.h"

namespace stripeflow::check {
namespace {

constexpr WriteId kWriteIdsPerWorker = 100'000'000;
constexpr WriteId kWriteIdsPerRun = 10'000 * kWriteIdsPerWorker;

// Concurrent checks with equal seeds must not write equal data, so this is not seeded.
WriteId DrawFirstWriteId() { return (std::random_device{}() % 1'000'000 + 1) * kWriteIdsPerRun; }

std::unique_ptr<WorkerProcess> CreateProcess(const CheckOptions& options, std::size_t index) {
  std::vector<std::string> arguments = {options.executable, "check", "worker",
                                        fmt::format("--threads={}", options.workers_per_process),
                                        "--timeout=" + FormatExactDuration(options.call_timeout)};
  if (options.uses_mounts()) {
    arguments.push_back("--mount=" + options.mount_paths[index % options.mount_paths.size()]);
  } else {
    arguments.push_back("--config=" + options.config_path);
  }
  return std::make_unique<WorkerProcess>(std::move(arguments), options.workers_per_process,
                                         options.recovery_timeout);
}

// The options of the calls before the faults start and after they have stopped.
CheckOptions GetRecoveryOptions(CheckOptions options) {
  options.call_timeout = options.recovery_timeout;
  options.workers_per_process = 1;
  return options;
}

}  // namespace

Workload::Worker::Worker(const CheckOptions& options, std::size_t worker_index,
                         WriteId first_write_id, Executor& executor, Recorder& recorder)
    : index(worker_index),
      caller(index, executor, recorder),
      generator(options, Random(options.seed, index), first_write_id),
      namespace_cycle(fmt::format("{}/worker-{}", options.directory, index), generator, caller,
                      options.uses_mounts()) {
  caller.set_may_fill_disks(options.MayFillDisks());
}

Workload::Workload(CheckOptions options, Recorder& recorder)
    : options_(std::move(options)), recorder_(recorder), next_write_id_(DrawFirstWriteId()) {
  const std::size_t worker_count = options_.GetWorkerCount();
  for (std::size_t index = 0; index < options_.shared_file_count + worker_count; ++index) {
    const char* name = index < options_.shared_file_count ? "shared" : "private";
    files_.emplace_back(fmt::format("{}/{}-{}", options_.directory, name, index), index, options_);
  }
  for (std::size_t index = 0; index < options_.process_count; ++index) {
    processes_.push_back(CreateProcess(options_, index));
  }
  for (std::size_t index = 0; index < worker_count; ++index) {
    workers_.emplace_back(options_, index, next_write_id_ += kWriteIdsPerWorker,
                          *processes_[index / options_.workers_per_process], recorder_);
  }
}

Status Workload::CreateFiles() {
  const Outcome outcome =
      CreateProcess(GetRecoveryOptions(options_), 0)
          ->Execute({.kind = CallKind::kMakeDirectory,
                     .path = options_.directory,
                     .timeout_ms = static_cast<std::uint64_t>(options_.recovery_timeout / 1ms)});
  if (!outcome.ok()) {
    return MakeError(outcome.error_code, "cannot create the directory {}: {}", options_.directory,
                     outcome.error_message);
  }
  RunWithoutFaults(files_.size(), [&](Worker& worker, std::size_t index) {
    Call call = worker.generator.CreateCall(CallKind::kCreate, files_[index].path);
    call.stripe_size = files_[index].stripe_size;
    call.stripe_count = files_[index].stripe_count;
    worker.caller.MakeCall(call);
  });
  return {};
}

void Workload::StartCalls() {
  for (Worker& worker : workers_) {
    threads_.emplace_back(
        [this, &worker](const std::stop_token& stop) { MakeRandomCalls(worker, stop); });
  }
}

void Workload::SignalProcess(std::size_t process_index, int signal) {
  processes_.at(process_index)->SendSignal(signal);
}

Status Workload::CheckMigration(const std::string& path, const std::function<Status()>& migrate) {
  const auto file = std::ranges::find(files_, path, &CheckedFile::path);
  if (file == files_.end() || file->regions.size() > 1 || file->gets_truncates) return {};
  const auto make_call = [&](Worker& worker, CallKind kind) {
    const Range range{0, std::min(file->regions[0].size, kMiB)};
    worker.caller.MakeFileCall(worker.generator.CreateCall(kind, path, {range}), file->history);
  };
  Status status;
  RunWithoutFaults(1, [&](Worker& reader, std::size_t) {
    make_call(reader, CallKind::kRead);
    reader.caller.set_requires_success(false);
    file->history.NoteMigration();
    status = migrate();
    if (!status.ok()) return;
    RunWithoutFaults(1, [&](Worker& writer, std::size_t) { make_call(writer, CallKind::kWrite); });
    make_call(reader, CallKind::kRead);
  });
  return status;
}

Status Workload::CheckNewNameSurvives(const std::function<Status()>& inject_fault) {
  Status status;
  RunWithoutFaults(1, [&](Worker& worker, std::size_t) {
    const auto make_call = [&](CallKind kind) {
      Call call = worker.generator.CreateCall(kind, options_.directory + "/new-name");
      call.reopens = true;
      return worker.caller.MakeCall(call).ok();
    };
    make_call(CallKind::kCreate);
    status = inject_fault();
    if (status.ok() && make_call(CallKind::kGetSize)) make_call(CallKind::kUnlink);
  });
  return status;
}

PatternMatcher Workload::CreateAcknowledgedDataMatcher() const {
  std::vector<WriteId> ids;
  for (const CheckedFile& file : files_) {
    std::ranges::copy(file.history.ListAcknowledgedWrites(), std::back_inserter(ids));
  }
  return {ids, options_.file_size};
}

void Workload::StopCalls() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
}

void Workload::AbortCalls() {
  for (std::jthread& thread : threads_) thread.request_stop();
  for (const auto& process : processes_) process->SendSignal(SIGKILL);
  threads_.clear();
}

void Workload::CheckRecovery() {
  CheckQueries(ListExpectedQueries());
  RunWithoutFaults(files_.size(), [&](Worker& worker, std::size_t index) {
    CheckedFile& file = files_[index];
    const Range range{1, file.regions[0].size / 8};
    for (const CallKind kind : {CallKind::kWrite, CallKind::kRead}) {
      worker.caller.MakeFileCall(worker.generator.CreateCall(kind, file.path, {range}),
                                 file.history);
    }
  });
}

std::vector<ExpectedQuery> Workload::ListExpectedQueries() {
  std::vector<ExpectedQuery> queries;
  for (CheckedFile& file : files_) {
    const auto add_query = [&](CallKind kind, const std::vector<Range>& ranges) {
      queries.push_back({{.kind = kind, .path = file.path, .ranges = ranges},
                         file.history.EndQuery(file.history.BeginQuery(), ranges)});
    };
    add_query(CallKind::kGetSize, {});
    for (const Range& range : file.ListReadRanges()) add_query(CallKind::kRead, {range});
  }
  return queries;
}

void Workload::CheckQueries(std::vector<ExpectedQuery> queries) {
  RunWithoutFaults(queries.size(), [&](Worker& worker, std::size_t index) {
    auto& [call, expectation] = queries[index];
    call.timeout_ms = options_.recovery_timeout / 1ms;
    worker.caller.CheckQuery(call, worker.caller.MakeCall(call), expectation);
  });
}

void Workload::RemoveFiles() {
  std::vector<std::string> paths;
  for (Worker& worker : workers_) {
    std::ranges::move(worker.namespace_cycle.ListPaths(), std::back_inserter(paths));
  }
  for (const CheckedFile& file : files_) paths.push_back(file.path);
  workers_.clear();
  processes_.clear();
  RunWithoutFaults(paths.size(), [&](Worker& worker, std::size_t index) {
    worker.caller.MakeCall(worker.generator.CreateCall(CallKind::kUnlink, paths[index]), ENOENT);
  });
  // A create that timed out may have been applied since.
  RunWithoutFaults(1, [&](Worker& worker, std::size_t) {
    worker.caller.MakeCall(
        worker.generator.CreateCall(CallKind::kRemoveDirectory, options_.directory), ENOTEMPTY);
  });
}

void Workload::MakeRandomCalls(Worker& worker, const std::stop_token& stop) {
  Random& random = worker.generator.random();
  while (!stop.stop_requested()) {
    if (random.DrawPercent(4)) {
      worker.namespace_cycle.RunStep();
      std::this_thread::sleep_for(options_.call_interval);
    } else {
      CheckedFile& file = random.DrawPercent(20)
                              ? files_[options_.shared_file_count + worker.index]
                              : files_[random.DrawLogUniform(1, options_.shared_file_count) - 1];
      const Call drawn_call = worker.generator.DrawFileCall(file);
      for (const Call& call : worker.generator.DrawSequence(drawn_call)) {
        if (stop.stop_requested()) return;
        worker.caller.MakeFileCall(call, file.history);
        // A truncate follows its size query at once.
        if (call.kind == drawn_call.kind) std::this_thread::sleep_for(options_.call_interval);
      }
    }
  }
}

void Workload::RunWithoutFaults(std::size_t count,
                                const std::function<void(Worker&, std::size_t)>& visit) {
  const CheckOptions options = GetRecoveryOptions(options_);
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < std::min<std::size_t>(count, options.process_count);
       ++index) {
    threads.emplace_back([&, index, first_write_id = next_write_id_ += kWriteIdsPerWorker] {
      const std::unique_ptr<WorkerProcess> process = CreateProcess(options, index);
      Worker worker(options, index, first_write_id, *process, recorder_);
      worker.caller.set_requires_success(true);
      for (std::size_t item = next_index++; item < count; item = next_index++) visit(worker, item);
    });
  }
}

}  // namespace stripeflow::check
