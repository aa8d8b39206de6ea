#pragma once

#include <vector>

#include "protocol/data_messages.h"
#include "server/server_context.h"

namespace stripeflow {

// Consecutive chunks of one read flow.
struct ReadWindow {
  FileId file = 0;
  std::vector<Extent> ranges;
  std::uint32_t flow_offset = 0;  // Of the first byte; a multiple of the chunk size.
  std::uint32_t chunk_count = 0;
  bool prefers_referrals = false;
};

struct LoadedChunk {
  ReadData message;
  Payload payload;
};

// Resolves `window` against one snapshot of the index and reads its data, reconstructing what is
// damaged or missing. The result pins at most one cache slot for each chunk, and holds at most one
// copy of the window. The disk must be known to be current for the file.
Task<Result<std::vector<LoadedChunk>>> LoadChunks(const ServerContext& context, ReadWindow window);

}  // namespace stripeflow
