#pragma once

#include "base/scope_exit.h"
#include "fuse/shard.h"

namespace stripeflow::mount {

// Runs the task that `start` returns on `target`, and returns its result on `shard`. `start` must
// own its arguments. Cancellation follows shortly on `target`. If that stops, this never returns.
template <typename T>
Task<T> RunOnShard(Shard& shard, Shard& target, Function<Task<T>()> start) {
  const Promise<T> result(shard.loop());
  const Promise<bool> has_ended(target.loop());
  constexpr auto kRun = [](Shard& caller, Function<Task<T>()> start_task, Promise<T> reply,
                           Promise<bool> is_done) -> Task<> {
    TaskScope task;
    task.Spawn(start_task(), [&](T value) {
      caller.Post([reply, value = std::move(value)]() mutable { reply.Set(std::move(value)); });
      is_done.Set(true);
    });
    co_await is_done.Wait();
  };
  target.Post([&shard, &target, kRun, start = std::move(start), result, has_ended]() mutable {
    target.RunUntilShutdown(kRun(shard, std::move(start), result, has_ended));
  });
  const ScopeExit cancel([&] {
    if (!result.is_set()) target.Post([has_ended] { has_ended.Set(true); });
  });
  co_return co_await result.Wait();
}

}  // namespace stripeflow::mount
