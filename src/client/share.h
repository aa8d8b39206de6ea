#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "client/extent_list.h"
#include "protocol/layout.h"

namespace stripeflow::client {

// Consecutive bytes of a share: their local extents, and the same bytes in the caller's memory.
template <typename View>
struct SharePart {
  std::vector<Extent> extents;
  std::vector<View> buffers;
  std::size_t size = 0;
};

// The bytes of one call that have one home, as a cursor in the order of their local offsets. Its
// memory depends on the number of the call's extents, not on their sizes.
template <typename ExtentType>
class Share {
 public:
  using View = decltype(ExtentType::data);

  // Returns the shares of normalized `extents`. Both arguments must outlive the result.
  static std::vector<Share> Split(const Layout& layout, std::span<const ExtentType> extents) {
    std::vector<Share> shares;
    std::vector<std::uint32_t> share_numbers(layout.stripe_count);  // Index plus 1.
    for (const ExtentType& extent : extents) {
      const std::uint64_t first_unit = extent.offset / layout.stripe_size;
      const std::uint64_t last_unit =
          std::min((GetEnd(extent) - 1) / layout.stripe_size, first_unit + layout.stripe_count - 1);
      for (std::uint64_t unit = first_unit; unit <= last_unit; ++unit) {
        const auto stripe_index = static_cast<std::uint32_t>(unit % layout.stripe_count);
        if (share_numbers[stripe_index] == 0) {
          shares.push_back(Share(layout, stripe_index));
          share_numbers[stripe_index] = shares.size();
        }
        shares[share_numbers[stripe_index] - 1].Append(extent);
      }
    }
    return shares;
  }

  std::uint32_t stripe_index() const { return stripe_index_; }
  ServerId home() const { return layout_->servers[stripe_index_]; }
  std::uint64_t remaining_size() const { return remaining_size_; }

  // Removes and returns as many bytes as fit both limits. Adjacent extents are merged.
  SharePart<View> Take(std::size_t max_size, std::size_t max_extent_count) {
    SharePart<View> part;
    while (part.size < max_size && remaining_size_ > 0) {
      const std::uint64_t local_offset = runs_[run_index_].local.offset;
      if (part.extents.empty() || part.extents.back().end() != local_offset) {
        if (part.extents.size() == max_extent_count) break;
        part.extents.push_back({local_offset, 0});
      }
      const View buffer = TakeNext(max_size - part.size);
      part.buffers.push_back(buffer);
      part.extents.back().size += buffer.size();
      part.size += buffer.size();
    }
    return part;
  }

 private:
  // What remains of this home's bytes in one extent of the call. They are locally contiguous.
  struct Run {
    Extent local;
    const ExtentType* source = nullptr;
  };

  Share(const Layout& layout, std::uint32_t stripe_index)
      : layout_(&layout), stripe_index_(stripe_index) {}

  void Append(const ExtentType& extent) {
    const std::uint64_t start = layout_->GetLocalSize(stripe_index_, extent.offset);
    const std::uint64_t size = layout_->GetLocalSize(stripe_index_, GetEnd(extent)) - start;
    runs_.push_back({{start, size}, &extent});
    remaining_size_ += size;
  }

  // Removes the next bytes, up to the end of their run or stripe unit.
  View TakeNext(std::uint64_t max_size) {
    Run& run = runs_[run_index_];
    const std::uint64_t unit_rest = layout_->stripe_size - run.local.offset % layout_->stripe_size;
    const std::uint64_t size = std::min({run.local.size, unit_rest, max_size});
    const std::uint64_t file_offset = layout_->ToFileOffset(stripe_index_, run.local.offset);
    run.local = {run.local.offset + size, run.local.size - size};
    if (run.local.size == 0) ++run_index_;
    remaining_size_ -= size;
    return run.source->data.subspan(file_offset - run.source->offset, size);
  }

  const Layout* layout_;
  std::uint32_t stripe_index_;
  std::vector<Run> runs_;
  std::size_t run_index_ = 0;
  std::uint64_t remaining_size_ = 0;
};

}  // namespace stripeflow::client
