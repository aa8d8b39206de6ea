#include "protocol/cluster_settings.h"

#include <algorithm>

#include "protocol/fragment.h"

namespace stripeflow {

void ClusterSettings::EncodeTo(Encoder& encoder) const {
  const auto write = [&](const auto&... fields) { (encoder.Write(fields), ...); };
  const std::uint8_t row_count = redundancy == Redundancy::kNone ? 0 : parity_count;
  write(cluster_id, row_count, chunk_size, version_lifetime_ms, lease_duration_ms);
}

bool ClusterSettings::DecodeFrom(Decoder& decoder) {
  const auto read = [&](auto&... fields) { return (decoder.Read(fields) && ...); };
  std::uint8_t row_count = 0;
  if (!read(cluster_id, row_count, chunk_size, version_lifetime_ms, lease_duration_ms))
    return false;
  redundancy = row_count == 0 ? Redundancy::kNone : Redundancy::kParity;
  parity_count = std::max<std::uint8_t>(row_count, 1);
  return row_count <= kMaxParityCount;
}

std::string_view ClusterSettings::GetRedundancyName() const {
  if (redundancy == Redundancy::kNone) return "none";
  return parity_count == 2 ? "parity2" : "parity";
}

}  // namespace stripeflow
