#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/async.h"
#include "base/executor.h"
#include "store/index/index.h"

namespace stripeflow {

// Runs index queries off the loop. Queries that arrive together share one job and one snapshot,
// which is taken after they arrived. A few queries that need only cached entries run on the loop,
// because they take less time than the two wake-ups of a job.
class QueryRunner {
 public:
  // `on_failure` receives the error of any query, before its waiter does.
  QueryRunner(EventLoop& loop, Executor& executor, Index& index, std::size_t max_job_count,
              Function<void(const Status&)> on_failure);

  // `query` maps an IndexSnapshot to a Result, and must own its arguments. It may be called twice.
  template <typename Query, typename T = std::invoke_result_t<Query&, IndexSnapshot&>>
  Task<T> Run(Query query) {
    const Promise<T> done(loop_);
    Enqueue(std::make_unique<TypedQuery<Query, T>>(std::move(query), done));
    return done.Wait();
  }

 private:
  struct PendingQuery {
    virtual ~PendingQuery() = default;
    virtual void Execute(IndexSnapshot& snapshot) = 0;
    virtual const Status& GetStatus() const = 0;
    // Passes the result to the waiter.
    virtual void Deliver() = 0;
  };
  template <typename Query, typename T>
  struct TypedQuery final : PendingQuery {
    TypedQuery(Query source, Promise<T> promise)
        : query(std::move(source)), done(std::move(promise)) {}
    void Execute(IndexSnapshot& snapshot) override { result.emplace(query(snapshot)); }
    const Status& GetStatus() const override { return result->status(); }
    void Deliver() override { done.Set(std::move(*result)); }
    Query query;
    Promise<T> done;
    std::optional<T> result;
  };

  void Enqueue(std::unique_ptr<PendingQuery> query);
  void RunCachedQueries();
  void StartJobs();

  EventLoop& loop_;
  Executor& executor_;
  Index& index_;
  std::size_t idle_job_count_;
  Function<void(const Status&)> on_failure_;
  std::deque<std::unique_ptr<PendingQuery>> queue_;
  LifetimeGuard guard_;
};

}  // namespace stripeflow
