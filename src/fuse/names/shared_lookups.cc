#include "fuse/names/shared_lookups.h"

#include "base/scope_exit.h"

namespace stripeflow::mount {

Task<Result<FileInfo>> SharedLookups::LookUp(PathReference path, TimePoint deadline) {
  const auto entry = names_.try_emplace({path.base, path.path}, loop_).first;
  Name& name = entry->second;
  ++name.caller_count;
  const ScopeExit end_call([&] {
    if (--name.caller_count == 0) names_.erase(entry);
  });
  const std::uint64_t earlier_count = name.sent_count;
  const TimePoint now = loop_.Now();
  const TimePoint wait_deadline = now + std::min((deadline - now) / 2, kMaxWaitTime);
  while (name.running_count >= kMaxRunningCount && loop_.Now() < wait_deadline) {
    co_await name.lookup_ended.WaitUntil(wait_deadline);
    if (name.result_number > earlier_count) co_return name.result;
  }
  const std::uint64_t number = ++name.sent_count;
  ++name.running_count;
  const ScopeExit end_lookup([&] {
    --name.running_count;
    name.lookup_ended.NotifyAll();
  });
  Result<FileInfo> result = co_await send_(std::move(path), deadline);
  // Another error may be due to this caller's deadline.
  const bool is_answer = result.ok() || result.status().code() == ENOENT;
  if (is_answer && name.caller_count > name.running_count && number > name.result_number) {
    name.result_number = number;
    name.result = result;
  }
  co_return result;
}

}  // namespace stripeflow::mount
