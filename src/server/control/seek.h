#pragma once

#include "protocol/query_messages.h"
#include "store/store.h"

namespace stripeflow {

// Answers `request` from the index. Bytes that may have been on a lost disk count as data, so that
// a copy reads them and fails. Returns EINVAL for a malformed request, ESTALE for a deleted file.
Task<Result<SeekReply>> SeekInIndex(Store& store, SeekRequest request);

}  // namespace stripeflow
