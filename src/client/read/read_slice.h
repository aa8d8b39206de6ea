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

  bool is_staged() const { return !targets.empty(); }

  ServerId home;
  std::vector<Extent> extents;
  ScatterBuffer buffer;
  // The caller's memory, if `buffer` is a staging area.
  std::vector<MutableByteView> targets;

  // What the flow has delivered.
  std::vector<ReadPiece> pieces;  // Empty if others can access `buffer`.
  std::vector<ReadReferral> referrals;
  bool is_flow_complete = false;
};

struct ReadSlice {
  // Call it before a flow stores its first byte. A reconstruction takes group members from the
  // slice, so shared buffers are staged while that is likely, and are otherwise never read (I22).
  void StageIfNeeded(ReadShare& share);
  bool IsPrivate(const ReadShare& share) const { return !has_shared_buffers || share.is_staged(); }
  void ExpectReconstructions() const;

  Call& call;
  TimePoint start_time;
  // That of the size which the read uses. All data must be from that revision, or from a later one
  // without a truncate to less than `call_end`.
  Revision truncate_revision = 0;
  std::uint64_t call_end = 0;
  bool is_sequential = false;  // See ReadRequest.
  bool has_shared_buffers = false;
  bool has_overlaps = false;  // Some bytes belong in several buffers.
  StagingArea staging{call.engine().blocks};
  std::vector<ReadShare> shares;
  Condition flow_completed{call.loop()};
};

}  // namespace stripeflow::client
