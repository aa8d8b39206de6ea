#include "simulation/runner/seed_pool.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <map>

#include "base/codec.h"
#include "base/file_descriptor.h"

namespace stripeflow::simulation {
namespace {

// Far above the slowest seed under the sanitizers. It counts CPU time, so load does not matter.
constexpr rlim_t kMaxCpuSeconds = 120;

struct EncodedResult {
  std::optional<std::string> violation;
  std::uint64_t trace_hash = 0;
  std::vector<std::string> counter_names;
  std::vector<std::uint64_t> counter_values;
  SF_FIELDS(violation, trace_hash, counter_names, counter_values)
};

struct Child {
  std::uint64_t seed = 0;
  FileDescriptor result_file;
};

[[noreturn]] void RunChild(const Child& child, Focus focus) {
  const rlimit cpu_limit = {kMaxCpuSeconds, kMaxCpuSeconds + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  {
    const RunResult result = RunSeed(child.seed, focus);
    EncodedResult encoded = {result.violation, result.trace_hash};
    for (const auto& [name, count] : result.coverage.counts()) {
      encoded.counter_names.push_back(name);
      encoded.counter_values.push_back(count);
    }
    const ByteVector bytes = Encode(encoded);
    SF_CHECK(write(child.result_file.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
  }
  std::exit(EXIT_SUCCESS);  // Not _exit, which would skip the leak check.
}

RunResult CollectResult(const Child& child, int wait_status) {
  if (WIFSIGNALED(wait_status)) return {fmt::format("crash: {}", strsignal(WTERMSIG(wait_status)))};
  if (WEXITSTATUS(wait_status) != 0) {
    return {fmt::format("crash: exit status {}", WEXITSTATUS(wait_status))};
  }
  ByteVector bytes(lseek(child.result_file.get(), 0, SEEK_END));
  SF_CHECK(pread(child.result_file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  const EncodedResult encoded = *Decode<EncodedResult>(bytes);
  RunResult result = {encoded.violation, encoded.trace_hash};
  for (std::size_t index = 0; index < encoded.counter_names.size(); ++index) {
    result.coverage.Add(encoded.counter_names[index], encoded.counter_values[index]);
  }
  return result;
}

}  // namespace

void RunSeeds(std::uint64_t first_seed, std::uint64_t seed_count, Focus focus, unsigned job_count,
              const Function<bool(std::uint64_t, const RunResult&)>& on_result) {
  std::map<pid_t, Child> children;
  std::uint64_t started_count = 0;
  while (started_count < seed_count || !children.empty()) {
    if (started_count < seed_count && children.size() < job_count) {
      Child child = {first_seed + started_count++, FileDescriptor(memfd_create("result", 0))};
      std::fflush(stdout);
      const pid_t pid = fork();
      SF_CHECK(pid >= 0);
      if (pid == 0) RunChild(child, focus);
      children.emplace(pid, std::move(child));
      continue;
    }
    int wait_status = 0;
    const auto node = children.extract(wait(&wait_status));
    if (node.empty()) continue;
    if (!on_result(node.mapped().seed, CollectResult(node.mapped(), wait_status))) seed_count = 0;
  }
}

}  // namespace stripeflow::simulation
