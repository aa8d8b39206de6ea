#include "client/cache/read_stream.h"

#include <algorithm>
#include <utility>

namespace stripeflow::client {
namespace {

constexpr Duration kAnnouncementDelay = 500ms;

// Strided readers must not count as sequential: the gaps are other ranks' data.
bool Continues(const ReadStream& stream, Extent extent, std::uint64_t block_size) {
  if (stream.read_count == 0) return false;
  if (stream.window_size != 0) {
    // The mount reports blocks as read before its program has reached them.
    return extent.offset + 4 * block_size >= stream.end &&
           extent.offset <= stream.end + 2 * block_size;
  }
  return extent.end() > stream.end &&
         extent.offset <= stream.end + std::min(4 * extent.size, block_size / 2);
}

}  // namespace

ReadStream* ReadStreamTable::FindStream(Extent extent, std::uint64_t block_size) {
  ReadStream* found = nullptr;
  for (ReadStream& stream : streams_) {
    if (!Continues(stream, extent, block_size)) continue;
    if (found == nullptr || stream.last_read_number > found->last_read_number) found = &stream;
  }
  return found;
}

ReadStream& ReadStreamTable::RecordRead(Extent extent, std::uint64_t block_size) {
  ReadStream* found = FindStream(extent, block_size);
  if (found == nullptr) {
    found = &*std::ranges::min_element(streams_, {}, &ReadStream::last_read_number);
    *found = {.start = extent.offset, .drop_end = extent.offset};
  }
  found->start = std::min(found->start, extent.offset);
  found->end = extent.end();
  ++found->read_count;
  found->last_read_number = ++read_count_;
  if (extent.offset - call_.offset < call_.size) found->call = std::exchange(call_, {});
  return *found;
}

bool ReadStreamTable::BeginAnnouncement(Extent read, std::uint64_t block_size, TimePoint now) {
  if (!IsLargeRead(read.size, block_size) || now < next_announcement_time_) return false;
  const ReadStream* const stream = FindStream(read, block_size);
  if (stream != nullptr && (read.offset < stream->call.end() || stream->SpansSeveralCalls()))
    return false;
  DelayAnnouncements(now);
  return true;
}

void ReadStreamTable::AnnounceCall(Extent call) {
  call_ = call;
  next_announcement_time_ = TimePoint::min();
}

void ReadStreamTable::DelayAnnouncements(TimePoint now) {
  next_announcement_time_ = now + kAnnouncementDelay;
}

}  // namespace stripeflow::client
