#include "server/health/disk_watch.h"

namespace stripeflow {
namespace {

constexpr Duration kRateWindow = 1s;

void UpdateStall(DiskWatch::Direction& direction, bool is_stalled, Duration elapsed) {
  direction.ended_stall_time = is_stalled ? Duration() : direction.stall_time;
  direction.stall_time = is_stalled ? direction.stall_time + elapsed : Duration();
}

}  // namespace

DiskWatch::DiskWatch(const Clock& clock, Store& store)
    : clock_(clock),
      store_(store),
      statistics_(store.GetStatistics()),
      window_statistics_(statistics_),
      window_start_time_(clock.Now()) {}

void DiskWatch::TakeSample(Duration elapsed) {
  const StoreStatistics earlier = std::exchange(statistics_, store_.GetStatistics());
  const bool has_committed = std::exchange(position_, store_.GetPosition()) != store_.GetPosition();
  const bool has_written = has_committed || statistics_.written_bytes != earlier.written_bytes ||
                           statistics_.index_step_count != earlier.index_step_count;
  const bool has_pending_appends = pending_appends_.size() != 0;
  UpdateStall(writes_, has_pending_appends && !has_written, elapsed);
  UpdateStall(reads_,
              statistics_.read_busy_time != earlier.read_busy_time &&
                  statistics_.read_bytes == earlier.read_bytes,
              elapsed);
  if (!has_pending_appends) pending_appends_.Spawn(store_.WaitForPendingAppends());
  if (clock_.Now() >= window_start_time_ + kRateWindow) UpdateRates();
}

void DiskWatch::UpdateRates() {
  const double seconds = ToSeconds(clock_.Now() - std::exchange(window_start_time_, clock_.Now()));
  const StoreStatistics earlier = std::exchange(window_statistics_, statistics_);
  rate_ = {};
  const auto add_direction = [&](DiskRate& peak, std::uint64_t size, std::uint64_t count) {
    const auto kib_per_s = static_cast<std::uint32_t>(size / seconds / kKiB);
    const auto requests_per_s = static_cast<std::uint32_t>(count / seconds);
    peak = {std::max(peak.kib_per_s, kib_per_s), std::max(peak.requests_per_s, requests_per_s)};
    rate_ = {rate_.kib_per_s + kib_per_s, rate_.requests_per_s + requests_per_s};
  };
  add_direction(writes_.peak_rate, statistics_.written_bytes - earlier.written_bytes,
                statistics_.flush_count - earlier.flush_count);
  add_direction(reads_.peak_rate, statistics_.read_bytes - earlier.read_bytes,
                statistics_.cache_miss_count - earlier.cache_miss_count);
}

}  // namespace stripeflow
