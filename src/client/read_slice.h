#pragma once

#include <vector>

#include "client/call.h"
#include "client/scattered_bytes.h"
#include "client/share.h"

namespace stripeflow::client {

// Internal: the file was truncated after the read took its size, so the read starts again.
inline constexpr int kTruncatedError = ERESTART;

// The bytes of one slice of a read that have one home. Flow offsets address `buffer`.
struct ReadShare {
  ReadShare(ServerId home, SharePart<MutableByteView> part)
      : home(home), extents(std::move(part.extents)), buffer(std::move(part.buffers)) {}

  ServerId home;
  std::vector<Extent> extents;
  ScatterBuffer buffer;  // Nothing else accesses it during the slice.
  // The caller's memory, if `buffer` is a staging area.
  std::vector<MutableByteView> targets;

  // What the flow has delivered.
  std::vector<ReadPiece> pieces;
  std::vector<ReadReferral> referrals;
  bool is_flow_complete = false;
};

struct ReadSlice {
  Call& call;
  TimePoint start_time;
  // That of the size which the read uses. All data must be from the same revision.
  Revision truncate_revision = 0;
  bool is_sequential = false;  // See ReadRequest.
  std::vector<ReadShare> shares;
  Condition flow_completed;
};

}  // namespace stripeflow::client
