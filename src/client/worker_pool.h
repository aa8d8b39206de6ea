#pragma once

#include <cstddef>
#include <cstdint>

#include "base/function.h"
#include "base/result.h"
#include "base/task.h"

namespace stripeflow::client {

struct EngineContext;

// Other engines, on other threads, to which an engine passes slices of large calls. The engine's
// own thread is worker 0.
class WorkerPool {
 public:
  // Runs on the worker's thread.
  using Job = Function<Task<Result<std::uint64_t>>(EngineContext&)>;

  virtual ~WorkerPool() = default;

  // How many workers to use now. It is 1 while one thread suffices, because each worker has its own
  // connections.
  virtual std::size_t GetActiveCount() = 0;
  // `worker_index` is not 0. Destroying the task returns only when the job has ended.
  virtual Task<Result<std::uint64_t>> Run(std::size_t worker_index, Job job) = 0;
};

}  // namespace stripeflow::client
