#include "cluster/space_balance.h"

#include <algorithm>
#include <cmath>

namespace stripeflow {
namespace {

SpaceShares SubtractShares(SpaceShares minuend, const SpaceShares& subtrahend) {
  for (const auto& [id, size] : subtrahend) minuend[id] -= size;
  return minuend;
}

}  // namespace

SpaceShares EstimateShares(const Layout& layout, FileSizes sizes, double parity_fraction) {
  SpaceShares shares;
  if (sizes.data_size == 0) return shares;
  const std::uint64_t unit_size = layout.stripe_size;
  const std::uint64_t row_size = unit_size * layout.stripe_count;
  const std::uint64_t rest_size = sizes.size % row_size;
  const auto data_size = static_cast<double>(sizes.data_size);
  for (std::size_t index = 0; index < layout.servers.size(); ++index) {
    double& share = shares[layout.servers[index]];
    share = data_size * parity_fraction / static_cast<double>(layout.servers.size());
    if (index >= layout.stripe_count) continue;
    const std::uint64_t size =
        sizes.size / row_size * unit_size +
        std::min(unit_size, rest_size - std::min(rest_size, index * unit_size));
    share += data_size * static_cast<double>(size) / static_cast<double>(sizes.size);
  }
  return shares;
}

void SpaceBalance::AddServer(ServerId id, std::uint64_t used_size, std::uint64_t capacity) {
  if (capacity == 0) return;
  const Server& server =
      servers_[id] = {static_cast<double>(used_size), static_cast<double>(capacity)};
  used_size_ += server.used_size;
  capacity_ += server.capacity;
}

double SpaceBalance::GetExcess(ServerId id) const {
  const auto found = servers_.find(id);
  if (found == servers_.end()) return 0;
  return found->second.used_size / found->second.capacity - GetMeanFullness();
}

double SpaceBalance::GetMaxDeviation() const {
  double deviation = 0;
  for (const auto& entry : servers_)
    deviation = std::max(deviation, std::abs(GetExcess(entry.first)));
  return deviation;
}

double SpaceBalance::GetImbalance(double deviation) const {
  double size = 0;
  for (const auto& [id, server] : servers_)
    size += std::max(std::abs(GetExcess(id)) - deviation, 0.0) * server.capacity;
  return size;
}

std::vector<ServerId> SpaceBalance::ListEmptiestServers(std::size_t count) const {
  std::vector<ServerId> ids;
  ids.reserve(servers_.size());
  for (const auto& entry : servers_) ids.push_back(entry.first);
  std::ranges::sort(ids, {}, [this](ServerId id) { return GetExcess(id); });
  ids.resize(std::min(count, ids.size()));
  return ids;
}

double SpaceBalance::GetMeanExcess(const SpaceShares& shares) const {
  double weighted_sum = 0;
  double total_size = 0;
  for (const auto& [id, size] : shares) {
    weighted_sum += size * GetExcess(id);
    total_size += size;
  }
  return total_size == 0 ? 0 : weighted_sum / total_size;
}

bool SpaceBalance::IsImprovement(const SpaceShares& source, const SpaceShares& target) const {
  // Otherwise a file could move many times, each for a small gain.
  const double source_excess = GetMeanExcess(source);
  if (source_excess <= 0 || GetMeanExcess(target) > source_excess / 2) return false;
  // Of the sum of the squared deviations, weighted by capacity. A large file can overshoot.
  double change = 0;
  for (const auto& [id, size] : SubtractShares(target, source)) {
    const auto found = servers_.find(id);
    if (found != servers_.end())
      change += size * (2 * GetExcess(id) + size / found->second.capacity);
  }
  return change < 0;
}

void SpaceBalance::ApplyMove(const SpaceShares& source, const SpaceShares& target) {
  for (const auto& [id, size] : SubtractShares(target, source)) {
    const auto found = servers_.find(id);
    if (found == servers_.end()) continue;
    found->second.used_size += size;
    used_size_ += size;
  }
}

}  // namespace stripeflow
