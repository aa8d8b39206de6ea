#include "protocol/rebuild_reserve.h"

#include <map>
#include <numeric>

#include "net/socket_address.h"
#include "protocol/fragment.h"
#include "protocol/lost_domains.h"

namespace stripeflow {
namespace {

constexpr double kMinFreeFractionAfterRebuild = 1.0 / 32;
// Capacities are compared in slices of a disk, so nearly equal ones count as equal.
constexpr std::size_t kSliceCount = 16;

// Some of a cluster's disks.
class DiskSet {
 public:
  explicit DiskSet(std::size_t parity_count) : parity_count_(parity_count) {}

  void AddDisk(DomainId domain) { ++counts_[domain]; }
  // Removes as many as parity covers, but leaves those that a group needs.
  void RemoveLargestDomains() {
    for (std::size_t step = 0; step < parity_count_ && counts_.size() > parity_count_ + 1; ++step) {
      counts_.erase(
          std::ranges::max_element(counts_, {}, [](const auto& entry) { return entry.second; }));
    }
  }

  std::size_t GetDomainCount() const { return counts_.size(); }
  double CountDisks() const {
    return std::accumulate(counts_.begin(), counts_.end(), 0.0,
                           [](double sum, const auto& entry) { return sum + entry.second; });
  }
  // The part of the widest possible group that is not parity. It needs a domain for a member.
  double GetDataFraction() const {
    const double member_count = std::min(kMaxGroupMemberCount, counts_.size() - parity_count_);
    return member_count / (member_count + parity_count_);
  }
  // The same for a group that has spanned `lost_count` more domains. In a small file, the members
  // that leave it have no others to share their new parity with.
  double GetSplitDataFraction(std::size_t lost_count) const {
    const std::size_t width = counts_.size() - parity_count_;
    if (width >= kMaxGroupMemberCount) return GetDataFraction();
    const std::size_t member_count = width + lost_count;
    return 1.0 * member_count /
           (member_count + parity_count_ * DivideRoundingUp(member_count, width));
  }
  // In units of one disk's capacity.
  double GetDataCapacity() const { return CountDisks() * GetDataFraction(); }

 private:
  std::size_t parity_count_;
  std::map<DomainId, std::size_t> counts_;
};

bool IsOnOneHost(const ClusterView& view) {
  const auto get_host = [](const ServerInfo& server) {
    const Result<HostAndPort> address = SplitAddress(server.address);
    return address.ok() ? address->host : server.address;
  };
  return std::ranges::all_of(view.servers, [&](const ServerInfo& server) {
    return get_host(server) == get_host(view.servers.front());
  });
}

bool IsCapacityAtMost(const ServerInfo& server, std::uint64_t offset) {
  return server.capacity_bytes != 0 && server.capacity_bytes <= offset;
}

// As fractions of a server's capacity.
struct ReserveLimits {
  double initial_fraction = 0;  // For clients, before the pending rebuilds.
  double final_fraction = 0;    // After them.
  double max_copied_fraction = 0;
};

// For equal disks in place of those that are larger than `offset`. Nullopt if they keep no reserve.
std::optional<ReserveLimits> ComputeLimits(const ClusterView& view, std::uint64_t offset,
                                           std::size_t min_domain_count) {
  const std::size_t parity_count = GetLossBudget(view);
  DiskSet configured(parity_count);  // All but the drained ones.
  DiskSet used(parity_count);        // Those that have their share of the data.
  DiskSet present(parity_count);  // Those that will have it once the pending rebuilds have ended.
  const bool has_one_domain = view.CountDomains() == 1;  // Then parity protects each disk.
  for (const ServerInfo& server : view.servers) {
    if (IsCapacityAtMost(server, offset)) continue;
    const DomainId domain = has_one_domain ? server.id : server.GetDomain();
    const ShardState& shard = server.shard;
    if (!shard.is_evacuating || !shard.is_rebuilt) configured.AddDisk(domain);
    if (shard.is_rebuilt) continue;
    used.AddDisk(domain);
    if (!server.IsActing()) present.AddDisk(domain);
  }
  if (configured.GetDomainCount() < min_domain_count || present.GetDomainCount() <= parity_count)
    return std::nullopt;
  const std::size_t domain_count = configured.GetDomainCount();
  configured.RemoveLargestDomains();
  const std::size_t removed_count = domain_count - configured.GetDomainCount();
  const double data_capacity = configured.GetDataCapacity() * (1 - kMinFreeFractionAfterRebuild);
  const auto get_fraction = [&](const DiskSet& disks) {
    const std::size_t lost_count =
        disks.GetDomainCount() - std::min(disks.GetDomainCount(), configured.GetDomainCount());
    // After one of two losses, the data from before it must still fit.
    const double split_fraction =
        std::max(configured.GetSplitDataFraction(std::min(lost_count, parity_count)),
                 configured.GetSplitDataFraction(removed_count));
    const double factor = lost_count != 0 ? split_fraction / configured.GetDataFraction() : 1;
    return data_capacity / disks.GetDataCapacity() * factor;
  };
  const double initial_fraction = get_fraction(used);
  const double final_fraction = get_fraction(present);
  // What the rebuild of a full cluster copies to each survivor. Narrower groups add more parity.
  const double max_copied_fraction =
      initial_fraction * used.GetDataFraction() * (used.CountDisks() / present.CountDisks() - 1);
  return ReserveLimits{initial_fraction, final_fraction, max_copied_fraction};
}

}  // namespace

double GetClientFraction(const ClusterView& view, ReservePolicy policy, double copied_fraction,
                         double old_fraction, std::uint64_t capacity_bytes) {
  if (!view.has_failover || policy == ReservePolicy::kOff) return 1;
  const bool is_local = policy == ReservePolicy::kAuto && IsOnOneHost(view);
  const std::size_t min_domain_count = GetLossBudget(view) + 2;  // One can be rebuilt.
  std::optional<ReserveLimits> slice =
      ComputeLimits(view, 0, is_local ? kMinLocalDomainCount : min_domain_count);
  if (!slice) return 1;
  // Once the smaller disks are full, new files leave them out, and so do the rebuilds of those
  // files.
  ReserveLimits limits;
  for (std::size_t index = 0; index < kSliceCount; ++index) {
    const std::uint64_t offset = capacity_bytes / kSliceCount * index;
    const auto is_smaller = [offset](const ServerInfo& server) {
      return IsCapacityAtMost(server, offset);
    };
    if (std::ranges::any_of(view.servers, is_smaller)) {
      slice = ComputeLimits(view, offset, min_domain_count).value_or(*slice);
    }
    limits.initial_fraction += slice->initial_fraction / kSliceCount;
    limits.final_fraction += slice->final_fraction / kSliceCount;
    limits.max_copied_fraction += slice->max_copied_fraction / kSliceCount;
  }
  const auto [initial_fraction, final_fraction, max_copied_fraction] = limits;
  const double unneeded_fraction = std::max(1 - old_fraction / initial_fraction, 0.0);
  const double progress =
      max_copied_fraction > 0
          ? std::min(unneeded_fraction + copied_fraction / max_copied_fraction, 1.0)
          : 0;
  return std::min(initial_fraction + progress * (final_fraction - initial_fraction), 1.0);
}

double GetMaxBorrowedFraction(double client_fraction) {
  return std::max(1 - kMinFreeFractionAfterRebuild - client_fraction, 0.0);
}

double GetBorrowedFraction(const ClusterView& view, double client_fraction,
                           std::span<const double> lags) {
  if (lags.empty()) return 0;
  std::map<DomainId, std::size_t> disk_counts;
  std::size_t max_disk_count = 1;
  for (const ServerInfo& server : view.servers) {
    if (!server.shard.is_retired)
      max_disk_count = std::max(max_disk_count, ++disk_counts[server.GetDomain()]);
  }
  if (disk_counts.size() == 1) max_disk_count = 1;  // Then parity protects each disk.
  // About half of the reserve is for the data, and half for the parity of narrower groups, which
  // one disk causes as much as its whole domain.
  const double domain_lag = std::accumulate(lags.begin(), lags.end(), 0.0) / max_disk_count;
  const double lag = (domain_lag + std::max(domain_lag, std::ranges::max(lags))) / 2;
  const double covered_lag = (1 - kMinFreeFractionAfterRebuild) * GetLossBudget(view);
  return GetMaxBorrowedFraction(client_fraction) * std::min(lag / covered_lag, 1.0);
}

bool HasRoomForRebuild(const SpaceStatus& total, std::uint64_t lost_bytes) {
  const double margin =
      std::min<double>(lost_bytes, total.capacity_bytes * kMinFreeFractionAfterRebuild);
  return lost_bytes + margin <= total.available_bytes + total.reserved_bytes;
}

}  // namespace stripeflow
