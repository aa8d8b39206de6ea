#pragma once

#include <memory>
#include <vector>

#include "api/io_thread.h"
#include "client/worker_pool.h"

namespace stripeflow::internal {

// The additional I/O threads of a client. They start, and are used, only while the first thread is
// short of CPU time. Only that thread may call this object.
class WorkerThreads final : public client::WorkerPool {
 public:
  WorkerThreads(IoThread& owner, const IoThreadOptions& options);

  std::size_t GetActiveCount() override;
  Task<Result<std::uint64_t>> Run(std::size_t worker_index, Job job) override;

  // The sum over all threads, including the first.
  Task<Result<ClientStatistics>> CollectStatistics();

 private:
  void StartThreads();

  IoThread& owner_;
  IoThreadOptions options_;
  std::vector<std::unique_ptr<IoThread>> threads_;
  std::size_t active_count_ = 1;
  TimePoint sample_time_;
  Duration sample_cpu_time_{};
};

}  // namespace stripeflow::internal
