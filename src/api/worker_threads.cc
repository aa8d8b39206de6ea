#include "api/worker_threads.h"

#include <ctime>

#include "base/scope_exit.h"
#include "client/call.h"

namespace stripeflow::internal {
namespace {

constexpr Duration kSampleInterval = 20ms;
// Fractions of one CPU that the first thread uses when the others are added and dropped. With
// workers it waits for them most of the time, so the second is far lower.
constexpr double kStartUtilization = 0.4;
constexpr double kStopUtilization = 0.05;

Duration GetThreadCpuTime() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Task<Result<std::uint64_t>> AddStatistics(const ClientStatistics& part, ClientStatistics& total) {
  for (const auto field :
       {&ClientStatistics::written_byte_count, &ClientStatistics::parity_byte_count,
        &ClientStatistics::handoff_byte_count, &ClientStatistics::read_byte_count,
        &ClientStatistics::reconstructed_byte_count, &ClientStatistics::busy_count,
        &ClientStatistics::retry_count}) {
    total.*field += part.*field;
  }
  co_return std::uint64_t{0};
}

}  // namespace

WorkerThreads::WorkerThreads(IoThread& owner, const IoThreadOptions& options)
    : owner_(owner), options_(options) {}

std::size_t WorkerThreads::GetActiveCount() {
  const Duration elapsed = owner_.loop().Now() - sample_time_;
  if (options_.max_thread_count == 1 || elapsed < kSampleInterval) return active_count_;
  sample_time_ += elapsed;
  const Duration cpu_time = GetThreadCpuTime();
  const Duration used_time = cpu_time - std::exchange(sample_cpu_time_, cpu_time);
  const double min_utilization = active_count_ == 1 ? kStartUtilization : kStopUtilization;
  if (used_time < elapsed * min_utilization) return active_count_ = 1;
  StartThreads();
  return active_count_ = threads_.size() + 1;
}

void WorkerThreads::StartThreads() {
  IoThreadOptions options = options_;
  options.max_thread_count = 1;
  options.view = owner_.meta().cached_view();
  while (threads_.size() + 1 < options_.max_thread_count) {
    Result<std::unique_ptr<IoThread>> thread = IoThread::Create(options);
    if (!thread.ok()) return;  // Fewer threads only cost speed.
    threads_.push_back(std::move(*thread));
  }
}

Task<Result<std::uint64_t>> WorkerThreads::Run(std::size_t worker_index, Job job) {
  EpollLoop& loop = owner_.loop();
  const Promise<Result<std::uint64_t>> outcome(loop);
  const Operation operation = threads_[worker_index - 1]->Start(
      [job = std::move(job)](IoThread& thread) { return job(thread.engine().context()); },
      [&loop, outcome](const Result<std::uint64_t>& result) {
        loop.Post([outcome, result] { outcome.Set(result); });
      });
  // The wait is short: a worker handles a cancellation in its next loop iteration.
  const ScopeExit end_job([&operation] {
    operation.Cancel();
    while (!operation.WaitFor(1min)) {
    }
  });
  co_return co_await outcome.Wait();
}

Task<Result<ClientStatistics>> WorkerThreads::CollectStatistics() {
  ClientStatistics total = owner_.engine().statistics();
  for (std::size_t worker_index = 1; worker_index <= threads_.size(); ++worker_index) {
    auto task = Run(worker_index, [&total](client::EngineContext& engine) {
      return AddStatistics(engine.statistics, total);
    });
    SF_CO_RETURN_IF_ERROR(co_await task);
  }
  co_return total;
}

}  // namespace stripeflow::internal
