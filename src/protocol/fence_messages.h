#pragma once

#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/version.h"

namespace stripeflow {

// The failed changes of a file that can still take effect at a home.
struct FenceChangesReply {
  // The highest version of a truncate that may not have been applied, or 0.
  Version truncate_version = 0;
  // With each of these, a delegate or the home's own disk may have a fragment that reads do not
  // return yet. The last two hold for `version_lifetime`.
  bool is_disk_absent = false;
  bool has_handed_off = false;
  bool has_restarted = false;
  SF_FIELDS(truncate_version, is_disk_absent, has_handed_off, has_restarted)
};

// Returns once the data that failed writes have sent to this server is visible, or never will be.
struct FenceChangesRequest {
  static constexpr MessageType kType = 37;
  using Reply = FenceChangesReply;
  FileId file = 0;
  SF_FIELDS(file)
};

}  // namespace stripeflow
