#include "etcd/leader_selector.h"

#include <algorithm>
#include <map>

namespace stripeflow {
namespace {

// The leader must be slow, and the others fast, in this many consecutive intervals.
constexpr std::size_t kIntervalCount = 2;
constexpr double kMinSlowFlushSeconds = 0.01;
constexpr double kMinSlowdownFactor = 4;

}  // namespace

void LeaderSelector::AddSample(std::size_t index, std::optional<FlushTotals> totals) {
  std::vector<double>& means = members_[index].mean_flush_seconds;
  const std::optional<FlushTotals> previous = std::exchange(members_[index].totals, totals);
  // The member is down, has restarted, or has not finished a flush.
  if (!totals || !previous || totals->count <= previous->count ||
      totals->seconds < previous->seconds) {
    return means.clear();
  }
  if (means.size() == kIntervalCount) means.erase(means.begin());
  means.push_back((totals->seconds - previous->seconds) / (totals->count - previous->count));
}

std::optional<std::size_t> LeaderSelector::SelectSuccessor(std::size_t leader_index,
                                                           TimePoint now) {
  const std::vector<double>& leader_means = members_[leader_index].mean_flush_seconds;
  if (now < next_transfer_time_ || leader_means.size() < kIntervalCount) return std::nullopt;
  const double leader_seconds = std::ranges::min(leader_means);
  if (leader_seconds < kMinSlowFlushSeconds) return std::nullopt;
  std::multimap<double, std::size_t> fast_members;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    const std::vector<double>& means = members_[index].mean_flush_seconds;
    if (means.size() < kIntervalCount) continue;
    const double seconds = std::ranges::max(means);
    if (kMinSlowdownFactor * seconds <= leader_seconds) fast_members.emplace(seconds, index);
  }
  if (2 * fast_members.size() <= members_.size()) return std::nullopt;
  next_transfer_time_ = now + kMinTransferInterval;
  return fast_members.begin()->second;
}

}  // namespace stripeflow
