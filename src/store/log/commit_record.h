#pragma once

#include "base/async.h"
#include "store/store.h"

namespace stripeflow {

// Appends a record as soon as the task starts, and waits until it is durable.
inline Task<Result<Commit>> CommitRecord(EventLoop& loop, Store& store, Record record,
                                         SharedBytes data = {},
                                         IoPriority priority = IoPriority::kForeground,
                                         bool replaces_data = false) {
  const Promise<Result<Commit>> outcome(loop);
  store.Append({.record = std::move(record),
                .data = std::move(data),
                .priority = priority,
                .replaces_data = replaces_data,
                .on_commit = [outcome](Result<Commit> commit) { outcome.Set(std::move(commit)); }});
  co_return co_await outcome.Wait();
}

// Appends without waiting, for a value whose loss only repeats work.
inline void AppendVariable(Store& store, Variable variable, std::uint64_t value) {
  store.Append({.record = SetVariable{variable, value},
                .on_commit = [](const Result<Commit>& /*commit*/) {}});
}

}  // namespace stripeflow
