#pragma once

#include <array>
#include <cstdint>

#include "protocol/layout.h"

namespace stripeflow::client {

// A run of reads of one handle, each of which starts near the end of the previous one.
struct ReadStream {
  std::uint64_t start = 0;
  std::uint64_t end = 0;  // Of the latest read.
  std::uint64_t read_count = 0;
  std::uint64_t last_read_number = 0;
  std::uint64_t window_size =
      0;                        // How far ahead of `end` to fetch. 0 until the run is long enough.
  std::uint64_t fetch_end = 0;  // Of the blocks that were requested for it.
  std::uint64_t drop_end = 0;   // Of the blocks that it has left behind and dropped.
};

// Tells the sequential readers of one handle apart. A program may read several arrays in turn.
class ReadStreamTable {
 public:
  // Returns the stream that `extent` continues, or else starts one in place of the oldest.
  ReadStream& RecordRead(Extent extent, std::uint64_t block_size);

 private:
  std::array<ReadStream, 8> streams_{};
  std::uint64_t read_count_ = 0;
};

}  // namespace stripeflow::client
