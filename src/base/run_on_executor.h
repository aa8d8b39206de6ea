#pragma once

#include <memory>
#include <optional>

#include "base/async.h"
#include "base/executor.h"

namespace stripeflow {

// Starts `work` at once and returns a task for its result. Cancelling the task does not stop
// `work`, so it must own its arguments.
template <typename Work, typename T = std::invoke_result_t<Work&>>
Task<T> RunOnExecutor(EventLoop& loop, Executor& executor, Work work) {
  const auto result = std::make_shared<std::optional<T>>();
  const Promise<T> done(loop);
  executor.Run([result, work = std::move(work)]() mutable { result->emplace(work()); },
               [result, done] { done.Set(std::move(**result)); });
  return done.Wait();
}

}  // namespace stripeflow
