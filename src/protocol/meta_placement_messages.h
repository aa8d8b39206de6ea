#pragma once

#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/meta_types.h"

namespace stripeflow {

// Both exclude the rebuild reserve.
struct FreeSpace {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t available_bytes = 0;
  SF_FIELDS(capacity_bytes, available_bytes)
};

// A server reports again when its free space has changed by this fraction of its capacity.
inline constexpr double kFreeSpaceResolution = 1.0 / 32;

// The input of ServerInfo::placement_weight. It does not change the view by itself. ENXIO if there
// is no such server.
struct ReportFreeSpaceRequest {
  static constexpr MessageType kType = 470;
  using Reply = EmptyReply;
  ServerId server = 0;
  FreeSpace space;
  SF_FIELDS(server, space)
};

}  // namespace stripeflow
