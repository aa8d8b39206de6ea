#pragma once

#include <array>
#include <cstdint>

#include "base/event_loop.h"
#include "protocol/layout.h"

namespace stripeflow::client {

// Whether a read spends little of its time on the round trip.
inline bool IsLargeRead(std::uint64_t size, std::uint64_t block_size) {
  return size > 4 * block_size;
}

// A run of reads of one handle, each of which starts near the end of the previous one.
struct ReadStream {
  // Whether its reader is likely to continue past `call`.
  bool SpansSeveralCalls() const {
    return call.size != 0 && end - start > call.size && read_count >= kMinReadCount;
  }

  // A program that reads a header and then writes should take no lease.
  static constexpr std::uint64_t kMinReadCount = 3;

  std::uint64_t start = 0;
  std::uint64_t end = 0;  // Of the latest read.
  std::uint64_t read_count = 0;
  std::uint64_t last_read_number = 0;
  // How far ahead of `end` to fetch. 0 until the run is long enough.
  std::uint64_t window_size = 0;
  std::uint64_t fetch_end = 0;  // Of the blocks that were requested for it.
  std::uint64_t drop_end = 0;   // Of the blocks that it has left behind and dropped.
  Extent call;                  // The latest announced one. Empty for a run of small reads.
};

// Tells the sequential readers of one handle apart. A program may read several arrays in turn.
class ReadStreamTable {
 public:
  // Returns the stream that `extent` continues, or else starts one in place of the oldest.
  ReadStream& RecordRead(Extent extent, std::uint64_t block_size);

  // The kernel splits a large call into serial reads. They are read ahead only if the call's extent
  // is announced: otherwise a strided reader would look sequential. This returns whether to
  // announce the call of `read`, and then false for some time unless that is done.
  bool BeginAnnouncement(Extent read, std::uint64_t block_size, TimePoint now);
  void AnnounceCall(Extent call);
  // For a reader whose large reads cannot be read ahead now.
  void DelayAnnouncements(TimePoint now);

 private:
  ReadStream* FindStream(Extent extent, std::uint64_t block_size);

  std::array<ReadStream, 8> streams_{};
  std::uint64_t read_count_ = 0;
  Extent call_;
  TimePoint next_announcement_time_ = TimePoint::min();
};

}  // namespace stripeflow::client
