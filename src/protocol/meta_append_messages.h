#pragma once

#include <vector>

#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/meta_types.h"

// A server's restart loses its append announcements. These versions then tell a buffered write
// whether an append may have replaced it. See client/write/append_versions.h.
namespace stripeflow {

struct HomeVersion {
  ServerId home = 0;
  Version version = 0;
  SF_FIELDS(home, version)
};

// Raises the recorded versions of the appends to `file`.
struct RecordAppendVersionsRequest {
  static constexpr MessageType kType = 213;
  using Reply = EmptyReply;
  FileId file = 0;
  std::vector<HomeVersion> versions;
  SF_FIELDS(file, versions)
};

struct FindLaterAppendReply {
  // False only if no append to the file has recorded a higher version of one of the homes.
  bool may_exist = false;
  SF_FIELDS(may_exist)
};

struct FindLaterAppendRequest {
  static constexpr MessageType kType = 214;
  using Reply = FindLaterAppendReply;
  FileId file = 0;
  std::vector<HomeVersion> versions;
  SF_FIELDS(file, versions)
};

}  // namespace stripeflow
