#pragma once

#include <algorithm>
#include <cstdint>

#include "net/frame.h"
#include "protocol/version.h"

namespace stripeflow {

// The size of etcd's database.
struct MetadataSpace {
  std::uint64_t quota_bytes = 0;
  std::uint64_t used_bytes = 0;
  // etcd has reached its quota, and refuses all writes until its alarm is cleared.
  bool has_alarm = false;
  // The addresses of the members that did not answer their last poll.
  std::vector<std::string> unreachable_members;
  SF_FIELDS(quota_bytes, used_bytes, has_alarm, unreachable_members)

  // The use at which creates get ENOSPC. The rest is for leases, deletions and other changes.
  std::uint64_t GetCreateLimit() const { return quota_bytes / 2; }
  // Estimates, for short names and 64 servers in each layout.
  std::uint64_t GetFileCapacity() const { return GetCreateLimit() / kBytesPerFile; }
  std::uint64_t GetFreeFileCount() const {
    if (has_alarm) return 0;
    return (GetCreateLimit() - std::min(used_bytes, GetCreateLimit())) / kBytesPerFile;
  }

  static constexpr std::uint64_t kBytesPerFile = 1024;
};

struct GetMetadataSpaceRequest {
  static constexpr MessageType kType = 200;
  using Reply = MetadataSpace;
  SF_FIELDS()
};

struct RequestEpochReply {
  Revision epoch = 0;
  SF_FIELDS(epoch)
};

// See RequestId::epoch.
struct GetRequestEpochRequest {
  static constexpr MessageType kType = 210;
  using Reply = RequestEpochReply;
  SF_FIELDS()
};

}  // namespace stripeflow
