#include "client/read/read_slice.h"

namespace stripeflow::client {
namespace {

// Spans the gaps between the reads of a restart.
constexpr Duration kStagingDuration = 1min;

}  // namespace

void ReadSlice::StageIfNeeded(ReadShare& share) {
  if (IsPrivate(share)) return;
  if (!has_overlaps && call.loop().Now() >= call.engine().read_staging_end_time) return;
  share.targets = share.buffer.buffers();
  share.buffer = ScatterBuffer(staging.Allocate(share.buffer.size()));
}

void ReadSlice::ExpectReconstructions() const {
  if (call.has_parity()) call.engine().read_staging_end_time = call.loop().Now() + kStagingDuration;
}

}  // namespace stripeflow::client
