#include "store/index/query_runner.h"

namespace stripeflow {
namespace {

// Bounds how long a query waits for the others of its job.
constexpr std::size_t kMaxQueriesPerJob = 64;
// More queries at once mean that the loop is busy, and make the wake-ups cheap for each.
constexpr std::size_t kMaxQueriesOnLoop = 16;

}  // namespace

QueryRunner::QueryRunner(EventLoop& loop, Executor& executor, Index& index,
                         std::size_t max_job_count, Function<void(const Status&)> on_failure)
    : loop_(loop),
      executor_(executor),
      index_(index),
      idle_job_count_(max_job_count),
      on_failure_(std::move(on_failure)) {}

void QueryRunner::Enqueue(std::unique_ptr<PendingQuery> query) {
  if (queue_.empty()) loop_.Defer(guard_.Bind([this] { StartJobs(); }));
  queue_.push_back(std::move(query));
}

void QueryRunner::RunCachedQueries() {
  if (queue_.empty() || queue_.size() > kMaxQueriesOnLoop) return;
  const std::unique_ptr<IndexSnapshot> snapshot = index_.TakeNonBlockingSnapshot();
  for (; snapshot && !queue_.empty(); queue_.pop_front()) {
    PendingQuery& query = *queue_.front();
    query.Execute(*snapshot);
    if (!query.GetStatus().ok()) return;
    query.Deliver();
  }
}

void QueryRunner::StartJobs() {
  RunCachedQueries();
  for (; idle_job_count_ > 0 && !queue_.empty(); --idle_job_count_) {
    const auto job = std::make_shared<std::vector<std::unique_ptr<PendingQuery>>>();
    for (; !queue_.empty() && job->size() < kMaxQueriesPerJob; queue_.pop_front()) {
      job->push_back(std::move(queue_.front()));
    }
    executor_.Run(
        [job, &index = index_] {
          const std::unique_ptr<IndexSnapshot> snapshot = index.TakeSnapshot();
          for (const auto& query : *job) query->Execute(*snapshot);
        },
        [this, job] {
          for (const auto& query : *job) {
            if (!query->GetStatus().ok()) on_failure_(query->GetStatus());
            query->Deliver();
          }
          ++idle_job_count_;
          StartJobs();
        });
  }
}

}  // namespace stripeflow
