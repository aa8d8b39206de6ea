#include "bench/rank_group.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>

#include "bench/rank.h"

namespace stripeflow {
namespace {

// A process in an uninterruptible call on a dead mount cannot be reaped.
constexpr Duration kExitTimeout = 30s;
// Smaller transfers take less time to generate than a thread takes to start.
constexpr std::uint64_t kMinSecondThreadTransferSize = 1 * kMiB;

bool HasSpareCpus(std::uint32_t rank_count) {
  cpu_set_t cpus;
  return ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 &&
         2 * rank_count <= static_cast<std::uint32_t>(CPU_COUNT(&cpus));
}

void BindLifetimeToParent(pid_t parent_pid) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) ::_exit(1);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  // The parent handles Ctrl-C, which the terminal sends to the whole process group.
  std::signal(SIGINT, SIG_IGN);
}

}  // namespace

Result<std::unique_ptr<RankGroup>> RankGroup::Spawn(const BenchOptions& options,
                                                    const Checkpoint& checkpoint, Phase phase) {
  const std::uint32_t first_rank = options.GetFirstRank(options.host_index);
  const std::uint32_t rank_count = options.GetFirstRank(options.host_index + 1) - first_rank;
  void* memory = ::mmap(nullptr, GetMemorySize(rank_count), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return MakeSystemError("allocating the ranks' shared memory");
  std::unique_ptr<RankGroup> group(new RankGroup(memory, rank_count));
  group->shared_->sample_interval = options.sample_interval;
  const bool uses_second_thread =
      options.workload.transfer_size >= kMinSecondThreadTransferSize && HasSpareCpus(rank_count);

  const pid_t parent_pid = ::getpid();
  for (std::uint32_t index = 0; index < rank_count; ++index) {
    const pid_t pid = ::fork();
    if (pid < 0) {
      return MakeSystemError(fmt::format("cannot start process {} of {}", index + 1, rank_count));
    }
    if (pid == 0) {
      BindLifetimeToParent(parent_pid);
      RunRank({options, checkpoint, phase, first_rank + index, uses_second_thread}, *group->shared_,
              group->times_[index]);
    }
    group->rank_by_pid_[pid] = first_rank + index;
  }
  return group;
}

RankGroup::RankGroup(void* memory, std::uint32_t rank_count)
    : rank_count_(rank_count),
      shared_(new (memory) SharedState),
      times_(new (shared_ + 1) RankTimes[rank_count]) {}

RankGroup::~RankGroup() {
  for (const auto& entry : rank_by_pid_) ::kill(entry.first, SIGKILL);
  const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
  for (const auto& entry : rank_by_pid_) {
    while (::waitpid(entry.first, nullptr, WNOHANG) == 0 &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
  }
  ::munmap(shared_, GetMemorySize(rank_count_));
}

std::size_t RankGroup::GetMemorySize(std::uint32_t rank_count) {
  return sizeof(SharedState) + rank_count * sizeof(RankTimes);
}

Status RankGroup::CheckRanks() {
  SF_RETURN_IF_ERROR(shared_->GetFailure());
  int wait_status = 0;
  const auto entry = rank_by_pid_.extract(::waitpid(-1, &wait_status, WNOHANG));
  if (!entry) return {};
  const std::string cause = WIFSIGNALED(wait_status)
                                ? fmt::format("was ended by signal {} ({})", WTERMSIG(wait_status),
                                              ::strsignal(WTERMSIG(wait_status)))
                                : fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  return MakeError(ECHILD, "rank {} (pid {}) {}", entry.mapped(), entry.key(), cause);
}

void RankGroup::Start() { shared_->Start(std::chrono::steady_clock::now()); }

std::uint64_t RankGroup::GetActivityCount() const {
  return shared_->ready_count + shared_->transferred_size + shared_->finished_count;
}

Duration RankGroup::GetTimeSinceStart() const {
  return std::chrono::steady_clock::now() - shared_->start_time;
}

PhaseReport RankGroup::GetReport() const {
  PhaseReport report{.totals = shared_->totals,
                     .call_latencies = shared_->call_latencies,
                     .open_latencies = shared_->open_latencies,
                     .timeline = {shared_->timeline.begin(), shared_->timeline.end()}};
  for (const RankTimes& times : std::span(times_, rank_count_)) {
    report.first_open_ns = std::min<std::uint64_t>(report.first_open_ns, times.begin.count());
    report.rank_finish_ns.push_back(times.end.count());
  }
  while (!report.timeline.empty() && report.timeline.back() == 0) report.timeline.pop_back();
  return report;
}

}  // namespace stripeflow
