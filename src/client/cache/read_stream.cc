#include "client/cache/read_stream.h"

#include <algorithm>

namespace stripeflow::client {
namespace {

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

ReadStream& ReadStreamTable::RecordRead(Extent extent, std::uint64_t block_size) {
  ReadStream* found = nullptr;
  for (ReadStream& stream : streams_) {
    if (!Continues(stream, extent, block_size)) continue;
    if (found == nullptr || stream.last_read_number > found->last_read_number) found = &stream;
  }
  if (found == nullptr) {
    found = &*std::ranges::min_element(streams_, {}, &ReadStream::last_read_number);
    *found = {.start = extent.offset, .drop_end = extent.offset};
  }
  found->start = std::min(found->start, extent.offset);
  found->end = extent.end();
  ++found->read_count;
  found->last_read_number = ++read_count_;
  return *found;
}

}  // namespace stripeflow::client
