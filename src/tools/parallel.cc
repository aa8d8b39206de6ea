#include "tools/parallel.h"

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace stripeflow {

Status RunInParallel(std::size_t count, std::size_t thread_count,
                     const std::function<Status(std::size_t index)>& run) {
  std::atomic<std::size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  Status first_error;
  const auto run_worker = [&] {
    for (std::size_t index = next_index++; index < count && !has_failed; index = next_index++) {
      Status status = run(index);
      if (!status.ok() && !has_failed.exchange(true)) first_error = std::move(status);
    }
  };
  {
    std::vector<std::jthread> workers;
    try {
      while (workers.size() + 1 < std::min(count, thread_count)) workers.emplace_back(run_worker);
    } catch (const std::system_error& error) {
      if (!has_failed.exchange(true)) {
        first_error = MakeSystemError(
            "cannot start a thread; check the limits of processes and address space",
            error.code().value());
      }
    }
    run_worker();
  }
  return first_error;
}

Status RunInStages(std::size_t count, std::size_t thread_count,
                   const std::function<std::size_t(std::size_t index)>& get_stage,
                   const std::function<Status(std::size_t index)>& run) {
  for (std::size_t begin = 0, end = 0; begin < count; begin = end) {
    while (end < count && get_stage(end) == get_stage(begin)) ++end;
    SF_RETURN_IF_ERROR(RunInParallel(end - begin, thread_count,
                                     [&](std::size_t index) { return run(begin + index); }));
  }
  return {};
}

}  // namespace stripeflow
