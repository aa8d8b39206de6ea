#pragma once

#include "protocol/meta_membership_messages.h"
#include "protocol/space_status.h"

// The space that servers withhold from clients, so that a lost failure domain can be rebuilt.
namespace stripeflow {

enum class ReservePolicy : std::uint8_t {
  kAuto,  // Like kOn, except in a cluster on one host with fewer than kMinLocalDomainCount domains.
  kOn,
  kOff,
};

// From this many domains on, the reserve is less than a tenth.
inline constexpr std::size_t kMinLocalDomainCount = 16;

// The fraction of a server's capacity that clients may fill. The data that the cluster can hold is
// the same before, during and after a rebuild, so the fraction rises as the rebuild uses the
// reserve. `copied_fraction` is the part of the capacity that the copies of an unfinished rebuild
// have taken on this server.
// At most `old_fraction` of it holds records from before the absence, and the rebuild needs less
// room in proportion. With `capacity_bytes`, the reserve allows for disks that are smaller.
double GetClientFraction(const ClusterView& view, ReservePolicy policy, double copied_fraction = 0,
                         double old_fraction = 1, std::uint64_t capacity_bytes = 0);

// What clients may add to `client_fraction` on one server, because others have not taken their
// share of the data. `lags` has how much less each of those holds, as a part of this server's
// capacity. A domain that holds nothing frees its whole part of the reserve, like a rebuilt one.
double GetBorrowedFraction(const ClusterView& view, double client_fraction,
                           std::span<const double> lags);
// The most that GetBorrowedFraction returns.
double GetMaxBorrowedFraction(double client_fraction);

// Whether disks with the `total` space can take `lost_bytes` more, and still have some left.
bool HasRoomForRebuild(const SpaceStatus& total, std::uint64_t lost_bytes);

}  // namespace stripeflow
