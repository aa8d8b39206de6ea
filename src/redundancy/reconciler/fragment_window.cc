#include "redundancy/reconciler/fragment_window.h"

#include <algorithm>

#include "redundancy/extents.h"
#include "redundancy/reconciler/live_fragments.h"
#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

// For the fragments in the range, and again for those that hide them.
constexpr std::size_t kMaxExtentCount = 4096;
// For those that hide a window's only fragment. Their descriptors must fit into one message.
constexpr std::size_t kMaxPrefixExtentCount = 2 * kMaxExtentCount;
constexpr std::size_t kMinPageSize = 64;
// Overlaps are negligible up to this size in each fragment, and this fraction of all their bytes.
constexpr std::uint64_t kMaxNegligibleOverlapSize = 512;
constexpr double kMaxNegligibleOverlapFraction = 0.01;
// About the descriptor of the write that causes an overlap.
constexpr std::uint64_t kOverlapCharge = 128;

FragmentKey GetKey(const StoredFragment& stored) { return stored.entry.fragment.GetKey(); }

std::vector<Extent> GetUnion(const std::vector<StoredFragment>& fragments) {
  std::vector<Extent> extents;
  for (const StoredFragment& stored : fragments) {
    const std::vector<Extent>& added = stored.entry.fragment.extents;
    extents.insert(extents.end(), added.begin(), added.end());
  }
  return CoverExtents(std::move(extents));
}

// Drops the fragments that do not belong in the window, and returns the end of the window. Sets
// `next_offset` to that of the first one dropped.
WindowBound CutWindow(std::vector<StoredFragment>& fragments, ServerId home, WindowBound end,
                      std::size_t limit, std::uint64_t& next_offset) {
  std::size_t count = 0;
  for (std::size_t extent_count = 0; count < fragments.size(); ++count) {
    const Fragment& fragment = fragments[count].entry.fragment;
    if (fragment.GetKey() >= end.ToKey(home)) break;
    extent_count += fragment.extents.size();
    if (count == limit || extent_count > kMaxExtentCount) {
      end = WindowBound::FromKey(fragment.GetKey());
      break;
    }
  }
  if (count < fragments.size() && fragments[count].entry.fragment.home == home) {
    next_offset = fragments[count].entry.fragment.GetKey().offset;
  }
  fragments.resize(count);
  return end;
}

// Returns the number of extents of the fragments outside `listed` that hide its bytes.
std::size_t CountHidingExtents(const std::vector<StoredFragment>& listed,
                               const RangeSnapshot& snapshot,
                               const std::vector<std::vector<Extent>>& live_extents) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < snapshot.fragments.size(); ++index) {
    const Fragment& fragment = snapshot.fragments[index].entry.fragment;
    if (!live_extents[index].empty() &&
        !std::ranges::binary_search(listed, fragment.GetKey(), {}, GetKey)) {
      count += fragment.extents.size();
    }
  }
  return count;
}

// `live_extents` are the parts of `ranges` that each fragment of `snapshot` provides.
bool AreOverlapsNegligible(const RangeSnapshot& snapshot, const std::vector<Extent>& ranges,
                           const std::vector<std::vector<Extent>>& live_extents) {
  std::uint64_t total_size = 0;
  std::uint64_t total_charge = 0;
  for (std::size_t index = 0; index < snapshot.fragments.size(); ++index) {
    const FragmentEntry& entry = snapshot.fragments[index].entry;
    const std::uint64_t size = entry.fragment.GetSize();
    total_size += size;
    const std::uint64_t live_size = SumSizes(live_extents[index]);
    if (live_size == size) continue;
    const std::uint64_t dead_size =
        size - live_size - SumSizes(SubtractExtents(entry.fragment.extents, ranges));
    if (dead_size > kMaxNegligibleOverlapSize || entry.state != FragmentState::kStored) {
      return false;
    }
    total_charge += dead_size + kOverlapCharge;
  }
  return total_charge < kMaxNegligibleOverlapFraction * total_size;
}

void DescribeFragments(const std::vector<StoredFragment>& listed, RangeSnapshot snapshot,
                       std::vector<std::vector<Extent>> live_extents, LocalWindow& window) {
  for (std::size_t index = 0; index < snapshot.fragments.size(); ++index) {
    FragmentEntry& entry = snapshot.fragments[index].entry;
    std::vector<Extent>& live = live_extents[index];
    const FragmentKey key = entry.fragment.GetKey();
    const bool is_listed = std::ranges::binary_search(listed, key, {}, GetKey);
    if (SumSizes(live) != entry.fragment.GetSize()) window.overlap_offsets.push_back(key.offset);
    if (!is_listed && live.empty()) continue;
    if (!is_listed || live.size() > kMaxFragmentExtentCount) live = entry.fragment.extents;
    if (is_listed && !live.empty()) ++window.live_count;
    window.dead_bytes += entry.fragment.GetSize() - SumSizes(live);
    const bool is_truncated = IsTruncated(snapshot.state, key);
    window.fragments.push_back(
        {.entry = std::move(entry), .live_extents = std::move(live), .is_truncated = is_truncated});
  }
}

// For a fragment that thousands of tiny extents hide: describes only those that hide a prefix, and
// counts the remainder as live. Successive passes then trim the fragment.
LocalWindow DescribePrefix(const StoredFragment& listed, const RangeSnapshot& snapshot,
                           LocalWindow empty_window) {
  const Fragment& fragment = listed.entry.fragment;
  for (Extent prefix = GetHull(fragment.extents.front(), fragment.extents.back()); prefix.size > 0;
       prefix.size = prefix.size / 4 * 3) {
    const std::vector<Extent> remainder = SubtractExtents(fragment.extents, {prefix});
    auto live_extents =
        FindLiveExtents(snapshot, fragment.home, SubtractExtents(fragment.extents, remainder));
    for (std::size_t index = 0; index < live_extents.size(); ++index) {
      if (GetKey(snapshot.fragments[index]) != fragment.GetKey()) continue;
      for (const Extent& extent : remainder) AppendExtent(live_extents[index], extent);
    }
    if (CountHidingExtents({listed}, snapshot, live_extents) > kMaxPrefixExtentCount) continue;
    LocalWindow window = empty_window;
    DescribeFragments({listed}, snapshot, std::move(live_extents), window);
    if (window.dead_bytes == 0) break;
    for (WindowFragment& described : window.fragments) {
      described.needs_trim = described.entry.fragment.GetKey() == fragment.GetKey();
    }
    return window;
  }
  empty_window.fragments = {{listed.entry, fragment.extents}};
  empty_window.live_count = 1;
  return empty_window;
}

// Lists `limit` fragments from `range.start`, or fewer once one is past the range. The pages grow,
// because a listing has no end key and many ranges are short.
Task<Result<std::vector<StoredFragment>>> ListPastEnd(Store& store, FileId file, ServerId home,
                                                      WindowRange range, std::size_t limit) {
  std::vector<StoredFragment> listed;
  FragmentKey cursor = range.start.ToKey(home);
  while (listed.size() < limit) {
    const std::size_t count = std::min(limit - listed.size(), kMinPageSize + listed.size());
    SF_CO_ASSIGN_OR_RETURN(auto page, co_await store.ListFragments(file, cursor, count));
    std::ranges::move(page, std::back_inserter(listed));
    if (page.size() < count) break;
    const FragmentKey last_key = listed.back().entry.fragment.GetKey();
    if (last_key >= range.end.ToKey(home)) break;
    cursor = GetNextKey(last_key);
  }
  co_return listed;
}

Task<Result<LocalWindow>> ListKey(Store& store, FileId file, const FragmentKey& key) {
  const WindowRange range{WindowBound::FromKey(key), WindowBound::FromKey(GetNextKey(key))};
  return ListWindow(store, file, key.home, range, 1);
}

}  // namespace

Task<Result<LocalWindow>> ListWindow(Store& store, FileId file, ServerId home, WindowRange range,
                                     std::size_t limit) {
  SF_CO_ASSIGN_OR_RETURN(std::vector<StoredFragment> listed,
                         co_await ListPastEnd(store, file, home, range, limit + 1));
  std::uint64_t next_offset = kEndOfFile.offset;
  while (true) {
    range.end = CutWindow(listed, home, range.end, limit, next_offset);
    LocalWindow window{range.end, next_offset};
    if (listed.empty()) co_return window;
    const std::vector<Extent> ranges = GetUnion(listed);
    std::vector<FragmentKey> keys(listed.size());
    std::ranges::transform(listed, keys.begin(), GetKey);
    SF_CO_ASSIGN_OR_RETURN(LiveSnapshot found,
                           co_await FindLiveFragments(store, file, home, ranges, keys));
    RangeSnapshot& snapshot = found.snapshot;
    window.overlap_offsets.assign(found.omitted_offsets.begin(), found.omitted_offsets.end());
    if (snapshot.state.is_deleted) co_return MakeError(ESTALE, "file={} is deleted", file);
    auto live_extents = FindLiveExtents(snapshot, home, ranges);
    if (CountHidingExtents(listed, snapshot, live_extents) <= kMaxExtentCount) {
      window.has_negligible_overlaps =
          found.omitted_offsets.empty() && AreOverlapsNegligible(snapshot, ranges, live_extents);
      DescribeFragments(listed, std::move(snapshot), std::move(live_extents), window);
      co_return window;
    }
    if (listed.size() == 1) co_return DescribePrefix(listed.front(), snapshot, std::move(window));
    limit = listed.size() / 2;
  }
}

Task<Result<LocalWindow>> ListExtendedWindow(Store& store, FileId file, ServerId home,
                                             WindowRange range, std::size_t max_live_count,
                                             std::size_t max_fragment_count) {
  std::size_t limit = max_live_count;
  SF_CO_ASSIGN_OR_RETURN(LocalWindow window, co_await ListWindow(store, file, home, range, limit));
  while (window.end < range.end && limit < max_fragment_count &&
         2 * window.live_count <= max_live_count) {
    limit = std::min(2 * limit, max_fragment_count);
    SF_CO_ASSIGN_OR_RETURN(LocalWindow longer,
                           co_await ListWindow(store, file, home, range, limit));
    if (longer.live_count > max_live_count) break;
    window = std::move(longer);
  }
  co_return window;
}

Task<Result<LocalWindow>> ListKeys(Store& store, FileId file, std::span<const FragmentKey> keys) {
  LocalWindow total;
  std::size_t extent_count = 0;
  for (const FragmentKey& key : keys) {
    SF_CO_ASSIGN_OR_RETURN(LocalWindow window, co_await ListKey(store, file, key));
    for (WindowFragment& fragment : window.fragments) {
      extent_count += fragment.entry.fragment.extents.size();
      total.fragments.push_back(std::move(fragment));
    }
    if (extent_count > kMaxExtentCount / 2) break;
  }
  co_return total;
}

Task<Result<bool>> IsFragmentLive(Store& store, FileId file, FragmentKey key) {
  SF_CO_ASSIGN_OR_RETURN(const LocalWindow window, co_await ListKey(store, file, key));
  co_return std::ranges::any_of(window.fragments, [&](const WindowFragment& fragment) {
    return fragment.entry.fragment.GetKey() == key && !fragment.live_extents.empty();
  });
}

}  // namespace stripeflow
