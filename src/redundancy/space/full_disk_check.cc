#include "redundancy/space/full_disk_check.h"

namespace stripeflow {
namespace {

// Writes wait for a server or the version floor only if that would free this fraction of the
// capacity. It exceeds the waste that passes tolerate.
constexpr double kMinDeadFraction = 0.125;
// In quiet periods. On overloaded servers, an overwrite frees its data with such gaps.
constexpr int kMaxExchangeStallCount = 8;
// A mount deletes a file only after its unlink or last close has returned. So a write gets ENOSPC
// only from a search that began this long after the write.
constexpr Duration kMaxReleaseTime = 250ms;

}  // namespace

Status FullDiskCheck::CheckDiskStaysFull(TimePoint start_time, TimePoint deadline) {
  const TimePoint now = context_.loop.Now();
  deadline = std::min(deadline, start_time + context_.settings.GetVersionLifetime());
  if (now < blocked_space_.blocked_end_time()) {
    return MakeError(kRetryError,
                     "the disk is full, and overwritten data waits for unavailable server={}",
                     blocked_space_.blocking_server());
  }
  start_time = std::max(start_time, blocked_space_.blocked_end_time());
  // ENOSPC tells the caller more than a timeout would. The second half of the write's time is for
  // the client's last backoff, and for its parity.
  if (start_time + kMaxReleaseTime <= full_time_ || now - start_time >= deadline - now) return {};
  if (search_.size() == 0) {
    search_.Spawn(FindReclaimableSpace(), [this, now](const Result<bool>& is_found) {
      if (is_found.ok() && !*is_found) full_time_ = now;
    });
  }
  return MakeError(kRetryError, "the disk is full, but deleted or overwritten data may be freed");
}

Task<Result<bool>> FullDiskCheck::FindReclaimableSpace() {
  Store& store = context_.store;
  co_await store.WaitForPendingAppends();
  const StoreStatistics initial = store.GetStatistics();
  const std::uint64_t initial_count = context_.statistics.freed_record_count;
  // Other writes may have used the space again, and made more data dead.
  const auto has_freed_space = [&] {
    return store.GetStatistics().used_bytes < initial.used_bytes ||
           context_.statistics.freed_record_count != initial_count;
  };
  SF_CO_RETURN_IF_ERROR(co_await context_.host.SyncFileEvents());
  // The end of a rebuild can raise the limit, and the write's next attempt then succeeds.
  if (std::ranges::any_of(context_.peers.view().servers, &ServerInfo::HasAbsentDisk))
    SF_CO_RETURN_IF_ERROR(co_await context_.host.RefreshView());
  const auto has_exchanged_within = [&](int quiet_period_count) {
    return context_.loop.Now() <
           tracker_.exchange().progress_time() + quiet_period_count * context_.options.quiet_period;
  };
  // Passes would only compete with it.
  if (has_exchanged_within(1)) co_return true;
  co_await tracker_.RunAllJobs();
  if (has_freed_space() || has_exchanged_within(kMaxExchangeStallCount)) co_return true;
  const auto ranges = tracker_.ListPendingRanges();
  if (!ranges) co_return true;
  const auto limit = static_cast<std::uint64_t>(kMinDeadFraction * initial.capacity_bytes);
  std::uint64_t dead_bytes = 0;
  for (const auto& [file, range] : *ranges) {
    SF_CO_ASSIGN_OR_RETURN(const std::uint64_t size,
                           co_await CountDeadBytes(context_, file, range, limit - dead_bytes));
    dead_bytes += size;
    if (dead_bytes >= limit) co_return true;
  }
  co_return has_freed_space();
}

}  // namespace stripeflow
