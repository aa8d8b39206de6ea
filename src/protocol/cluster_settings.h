#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>

#include "base/event_loop.h"
#include "protocol/layout.h"

namespace stripeflow {

// Fixed when the first metadata service starts.
struct ClusterSettings {
  std::uint64_t cluster_id = 0;  // Random and never 0.
  Redundancy redundancy = Redundancy::kParity;
  std::uint32_t chunk_size = 64 * kKiB;
  std::uint32_t version_lifetime_ms = 15 * 60 * 1000;
  std::uint32_t lease_duration_ms = 10 * 1000;
  // The rows of each parity group, and so the domains that may be lost. 1 with Redundancy::kNone.
  std::uint8_t parity_count = 1;
  SF_FIELDS(cluster_id, redundancy, chunk_size, version_lifetime_ms, lease_duration_ms,
            parity_count)

  // One byte holds `redundancy` and `parity_count`, so older records decode unchanged.
  void EncodeTo(Encoder& encoder) const;
  bool DecodeFrom(Decoder& decoder);

  // A commit record goes to this many failure domains. One of them may be rolled back while
  // `parity_count` others are absent, and the last still has the record.
  std::size_t GetCommitDomainCount() const { return parity_count + 2U; }
  // The value of `--redundancy`.
  std::string_view GetRedundancyName() const;
  Duration GetVersionLifetime() const { return std::chrono::milliseconds(version_lifetime_ms); }
  // A holder may rely on a lease for this long after it *sent* a request that succeeded. The
  // service waits longer before it expires the lease, to allow for clock rate errors.
  Duration GetLeaseDuration() const { return std::chrono::milliseconds(lease_duration_ms); }
};

}  // namespace stripeflow
