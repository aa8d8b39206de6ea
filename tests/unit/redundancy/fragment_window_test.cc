#include "redundancy/reconciler/fragment_window.h"

#include <gmock/gmock.h>

#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr FileId kFile = 9;

class FragmentWindowTest : public StoreTest {
 protected:
  FragmentKey Write(std::vector<Extent> extents) {
    const PutFragment put = MakeFragment(kFile, ++last_version_, std::move(extents));
    EXPECT_OK(Append(put));
    return put.entry.fragment.GetKey();
  }
  LocalWindow List(WindowRange range = {}, std::size_t limit = 100) {
    return *RunTask(ListWindow(*store, kFile, kHome, range, limit));
  }
  static std::vector<Extent> GetLiveExtents(const LocalWindow& window, const FragmentKey& key) {
    for (const WindowFragment& fragment : window.fragments) {
      if (fragment.entry.fragment.GetKey() == key) return fragment.live_extents;
    }
    ADD_FAILURE() << "no fragment at offset=" << key.offset;
    return {};
  }

  Version last_version_ = 0;
};

TEST_F(FragmentWindowTest, InterleavedFragmentsDoNotOverlap) {
  Write({{0, 10}, {20, 10}});
  Write({{10, 10}, {30, 10}});
  EXPECT_THAT(List().fragments, SizeIs(2));
  EXPECT_THAT(List().overlap_offsets, IsEmpty());
  EXPECT_THAT(List({{10}}).overlap_offsets, IsEmpty());
}

TEST_F(FragmentWindowTest, AListingDoesNotLoadEveryOverwriteOfItsRange) {
  std::vector<Extent> extents;
  while (extents.size() < kMaxFragmentExtentCount) extents.push_back({2 * extents.size(), 1});
  const FragmentKey first_key = Write(extents);
  for (int count = 0; count < 600; ++count) Write(extents);
  const FragmentKey last_key = Write(extents);
  const LocalWindow window = List({}, /*limit=*/10);
  EXPECT_THAT(window.fragments, SizeIs(11));
  EXPECT_THAT(GetLiveExtents(window, first_key), IsEmpty());
  EXPECT_EQ(GetLiveExtents(window, last_key), extents);
  // It has an element for each dead fragment that was in memory at the end.
  EXPECT_LT(window.overlap_offsets.size(), 200);
}

TEST_F(FragmentWindowTest, NewerVersionsAndTruncatesHideBytes) {
  const FragmentKey dead = Write({{40, 10}});
  const FragmentKey split = Write({{0, 100}});
  const FragmentKey newest = Write({{20, 10}});
  ASSERT_OK(Append(UpdateFile{kFile, {.truncates = {{1, 90, {{kHome, ++last_version_, 90}}}}}}));
  const LocalWindow window = List();
  EXPECT_THAT(GetLiveExtents(window, dead), IsEmpty());
  EXPECT_THAT(GetLiveExtents(window, split), ElementsAre(Extent{0, 20}, Extent{30, 60}));
  EXPECT_THAT(GetLiveExtents(window, newest), ElementsAre(Extent{20, 10}));
  EXPECT_FALSE(*RunTask(IsFragmentLive(*store, kFile, dead)));
  EXPECT_TRUE(*RunTask(IsFragmentLive(*store, kFile, split)));
}

TEST_F(FragmentWindowTest, FragmentOutsideRangeThatHidesBytesIsWhollyLive) {
  const FragmentKey hidden = Write({{100, 100}});
  const FragmentKey hiding = Write({{0, 150}});
  Write({{0, 10}});
  const LocalWindow window = List({{100}});
  EXPECT_THAT(window.fragments, SizeIs(2));
  EXPECT_THAT(GetLiveExtents(window, hidden), ElementsAre(Extent{150, 50}));
  EXPECT_THAT(GetLiveExtents(window, hiding), ElementsAre(Extent{0, 150}));
}

TEST_F(FragmentWindowTest, ReportsOverlapOfEarlierFragmentOutsideRange) {
  Write({{0, 150}});
  Write({{100, 100}});
  EXPECT_THAT(List({{100}}).overlap_offsets, ElementsAre(0));
}

TEST_F(FragmentWindowTest, PagesThroughManyVersionsOfOneOffset) {
  for (int count = 0; count < 10; ++count) Write({{0, 10}});
  std::size_t dead_count = 0;
  for (WindowRange range; range.start < range.end;) {
    const LocalWindow window = List(range, 3);
    ASSERT_LE(window.fragments.size(), 3 + 1);
    for (const WindowFragment& fragment : window.fragments)
      dead_count += fragment.live_extents.empty();
    range.start = window.end;
  }
  EXPECT_EQ(dead_count, 9);
}

TEST_F(FragmentWindowTest, KeepsFragmentWhoseHidingFragmentsExceedOneMessage) {
  const FragmentKey hidden = Write({{0, kChunkSize}});
  for (std::uint64_t first = 1; first <= 40; ++first) {
    std::vector<Extent> extents;
    while (extents.size() < kMaxFragmentExtentCount)
      extents.push_back({first + 64 * extents.size(), 1});
    Write(extents);
  }
  const LocalWindow window = List({}, 1);
  EXPECT_THAT(window.fragments, SizeIs(1));
  EXPECT_THAT(GetLiveExtents(window, hidden), ElementsAre(Extent{0, kChunkSize}));
}

}  // namespace
}  // namespace stripeflow::store_test
