#include "server/control/seek.h"

#include <algorithm>

#include "redundancy/reconciler/live_fragments.h"

namespace stripeflow {
namespace {

Status ValidateRequest(const SeekRequest& request) {
  const Extent& range = request.range;
  if (range.size != 0 && range.offset < kMaxFileSize && range.size <= kMaxFileSize - range.offset &&
      request.block_size != 0 && request.block_size <= kMaxSeekBlockSize &&
      request.fragment_count != 0 && request.fragment_count <= kMaxSeekFragmentCount) {
    return {};
  }
  return MakeError(EINVAL, "seek with offset={}, size={}, block_size={} and fragment_count={}",
                   range.offset, range.size, request.block_size, request.fragment_count);
}

Extent AlignOutward(std::uint64_t offset, std::uint64_t end, std::uint64_t block_size) {
  offset -= offset % block_size;
  return {offset, std::min(DivideRoundingUp(end, block_size) * block_size, kMaxFileSize) - offset};
}

// Returns the blocks with visible data, by offset. They may overlap.
std::vector<Extent> ListDataBlocks(const RangeSnapshot& snapshot, const SeekRequest& request) {
  const FileState& state = snapshot.state;
  std::vector<Extent> blocks;
  const auto add_visible_part = [&](Extent extent, Version version) {
    const std::uint64_t end = std::min(extent.end(), state.GetVisibleEnd(request.home, version));
    if (end > extent.offset) blocks.push_back(AlignOutward(extent.offset, end, request.block_size));
  };
  if (const Version version = state.GetDamageVersion(request.home); version != 0) {
    add_visible_part({0, kMaxFileSize}, version);
  }
  for (const StoredFragment& stored : snapshot.fragments) {
    const Fragment& fragment = stored.entry.fragment;
    for (const Extent& extent : fragment.extents) add_visible_part(extent, fragment.version);
  }
  std::ranges::sort(blocks, {}, &Extent::offset);
  return blocks;
}

// Returns the first offset from `offset` on that is in `blocks`, or that is not.
std::uint64_t FindOffset(const std::vector<Extent>& blocks, std::uint64_t offset, bool finds_data) {
  for (const Extent& block : blocks) {
    if (block.end() <= offset) continue;
    if (finds_data) return std::max(offset, block.offset);
    if (block.offset > offset) break;
    offset = block.end();
  }
  return finds_data ? kMaxFileSize : offset;
}

}  // namespace

Task<Result<SeekReply>> SeekInIndex(Store& store, SeekRequest request) {
  SF_CO_RETURN_IF_ERROR(ValidateRequest(request));
  const std::uint64_t offset = request.range.offset;
  const FragmentKey first_key{.home = request.home, .offset = offset};
  SF_CO_ASSIGN_OR_RETURN(
      const std::vector<StoredFragment> page,
      co_await store.ListFragments(request.file, first_key, request.fragment_count));
  std::uint64_t end = request.range.end();
  if (page.size() == request.fragment_count && page.back().entry.fragment.home == request.home) {
    end = std::min(end, page.back().entry.fragment.GetKey().offset + 1);
  }
  std::vector<Extent> ranges = {AlignOutward(offset, end, request.block_size)};
  auto search = FindLiveFragments(store, request.file, request.home, std::move(ranges));
  SF_CO_ASSIGN_OR_RETURN(const LiveSnapshot found, co_await search);
  const RangeSnapshot& snapshot = found.snapshot;
  if (snapshot.state.is_deleted) co_return MakeError(ESTALE, "file={} is deleted", request.file);
  const std::uint64_t found_offset =
      FindOffset(ListDataBlocks(snapshot, request), offset, request.finds_data);
  co_return SeekReply{std::min(found_offset, end), found_offset < end};
}

}  // namespace stripeflow
