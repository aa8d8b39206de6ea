#pragma once

#include <utility>

namespace stripeflow {

// Runs `callable` on destruction, which includes the cancellation of a coroutine.
template <typename Callable>
class ScopeExit {
 public:
  explicit ScopeExit(Callable callable) : callable_(std::move(callable)) {}
  ScopeExit(const ScopeExit&) = delete;
  ScopeExit& operator=(const ScopeExit&) = delete;
  ~ScopeExit() { callable_(); }

 private:
  Callable callable_;
};

}  // namespace stripeflow
