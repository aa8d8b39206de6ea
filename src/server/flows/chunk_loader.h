#pragma once

#include <vector>

#include "protocol/data_messages.h"
#include "redundancy/weighted_semaphore.h"
#include "server/server_context.h"

namespace stripeflow {

// Consecutive chunks of one read flow.
struct ReadWindow {
  FileId file = 0;
  std::vector<Extent> ranges;
  std::uint32_t flow_offset = 0;  // Of the first byte; a multiple of the chunk size.
  std::uint32_t chunk_count = 0;
  bool prefers_referrals = false;
  std::uint64_t call_end = 0;  // See ReadRequest.
};

struct LoadedChunk {
  ReadData message;
  Payload payload;
};

// Loads the windows of all read flows. Resolving an extent takes far more memory than a small
// extent's data, so windows with many extents share a budget of their own.
class ChunkLoader {
 public:
  explicit ChunkLoader(const ServerContext& context);

  // Resolves each chunk of `window` against one snapshot of the index and reads its data,
  // reconstructing what is damaged or missing. The result pins at most one cache slot for each
  // chunk, and holds at most one copy of the window. The disk must be known to be current for the
  // file.
  Task<Result<std::vector<LoadedChunk>>> LoadChunks(ReadWindow window);

 private:
  Task<Result<std::vector<LoadedChunk>>> LoadChunksSeparately(ReadWindow window);

  const ServerContext& context_;
  WeightedSemaphore extent_budget_;
};

// Removes up to `size` bytes from `extents`, from `next_index` on, and advances `next_index`.
std::vector<Extent> TakeExtents(std::vector<Extent>& extents, std::size_t& next_index,
                                std::uint64_t size);

}  // namespace stripeflow
