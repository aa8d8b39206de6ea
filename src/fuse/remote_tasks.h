#pragma once

#include <atomic>
#include <map>

#include "base/async.h"
#include "base/scope_exit.h"

namespace stripeflow::mount {

// The tasks that one event loop runs for coroutines of other loops. All those loops must exist for
// as long as any of them runs.
class RemoteTasks {
 public:
  explicit RemoteTasks(EventLoop& loop) : loop_(loop) {}

  // Runs the task that `make_task` returns on this object's loop, and awaits it on `caller_loop`.
  // After a cancellation it may run a little longer, so `make_task` must own what it uses.
  template <typename T>
  Task<T> Run(EventLoop& caller_loop, Function<Task<T>()> make_task) {
    if (&caller_loop == &loop_) co_return co_await make_task();
    const Promise<T> done(caller_loop);
    const std::uint64_t id = ++last_id_;
    loop_.Post([this, id, done, &caller_loop, make_task = std::move(make_task)]() mutable {
      tasks_[id].Spawn(Invoke(std::move(make_task)), [this, id, done, &caller_loop](T result) {
        caller_loop.Post([done, result = std::move(result)] { done.Set(result); });
        loop_.Defer([this, id] { tasks_.erase(id); });
      });
    });
    const ScopeExit cancel_if_unfinished([&] {
      if (!done.is_set()) loop_.Post([this, id] { tasks_.erase(id); });
    });
    co_return co_await done.Wait();
  }

  void CancelAll() { tasks_.clear(); }

 private:
  template <typename T>
  static Task<T> Invoke(Function<Task<T>()> make_task) {
    co_return co_await make_task();
  }

  EventLoop& loop_;
  std::atomic<std::uint64_t> last_id_ = 0;
  std::map<std::uint64_t, TaskScope> tasks_;
};

}  // namespace stripeflow::mount
