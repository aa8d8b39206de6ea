#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/bytes.h"
#include "base/crc32c.h"

// Operations on the concatenation of several buffers.
namespace stripeflow::client {

template <typename View>
std::uint32_t ComputeScatteredCrc(const std::vector<View>& buffers) {
  std::uint32_t crc = 0;
  for (const View& buffer : buffers) crc = ComputeCrc32c(buffer, crc);
  return crc;
}

// Calls `visit(source, target)` for consecutive parts of equal size. `targets` must be at least as
// long as `sources` together.
template <typename View, typename Visit>
void ZipScattered(const std::vector<View>& sources, const std::vector<MutableByteView>& targets,
                  Visit visit) {
  auto next_target = targets.begin();
  MutableByteView target;
  for (ByteView source : sources) {
    while (!source.empty()) {
      if (target.empty()) target = *next_target++;
      const std::size_t size = std::min(source.size(), target.size());
      visit(source.first(size), target.first(size));
      source = source.subspan(size);
      target = target.subspan(size);
    }
  }
}

template <typename View>
void CopyScattered(const std::vector<View>& sources, const std::vector<MutableByteView>& targets) {
  ZipScattered(sources, targets, [](ByteView source, MutableByteView target) {
    std::memcpy(target.data(), source.data(), source.size());
  });
}

// Addresses several buffers by offsets into their concatenation.
class ScatterBuffer {
 public:
  explicit ScatterBuffer(std::vector<MutableByteView> buffers) : buffers_(std::move(buffers)) {
    ends_.reserve(buffers_.size());
    for (const MutableByteView buffer : buffers_) ends_.push_back(size() + buffer.size());
  }

  std::size_t size() const { return ends_.empty() ? 0 : ends_.back(); }

  const std::vector<MutableByteView>& buffers() const { return buffers_; }

  // The range must lie within `size()`.
  std::vector<MutableByteView> GetRange(std::size_t offset, std::size_t size) const {
    std::vector<MutableByteView> range;
    const std::size_t end = offset + size;
    for (auto index = std::ranges::upper_bound(ends_, offset) - ends_.begin(); offset < end;
         ++index) {
      const MutableByteView rest = buffers_[index].last(ends_[index] - offset);
      range.push_back(rest.first(std::min(rest.size(), end - offset)));
      offset += range.back().size();
    }
    return range;
  }

 private:
  std::vector<MutableByteView> buffers_;
  std::vector<std::size_t> ends_;
};

}  // namespace stripeflow::client
