#include "redundancy/reclamation/overwrite_search.h"

#include <gmock/gmock.h>

#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr FileId kFile = 9;
constexpr ServerId kHolder = 5;
constexpr std::uint64_t kSearchedSize = 100;

class OverwriteSearchTest : public StoreTest {
 protected:
  FragmentKey Write(std::vector<Extent> extents, ServerId holder = kHolder) {
    PutFragment put = MakeFragment(kFile, ++last_version_, std::move(extents));
    put.entry.fragment.holder_hint = holder;
    EXPECT_OK(Append(put));
    return put.entry.fragment.GetKey();
  }
  Overwrites Search(const std::vector<FragmentKey>& keys) {
    return *RunTask(FindOverwrites(*store, kFile, keys, kSearchedSize));
  }
  void ExpectUnresolved(const FragmentKey& key) {
    const Overwrites overwrites = Search({key});
    EXPECT_THAT(overwrites.fragments, IsEmpty());
    EXPECT_THAT(overwrites.unresolved_keys, ElementsAre(key));
  }

  Version last_version_ = 0;
};

TEST_F(OverwriteSearchTest, InterleavedFragmentsOverwriteNothing) {
  const Overwrites overwrites = Search({Write({{0, 10}, {500, 10}}), Write({{10, 10}, {510, 10}})});
  EXPECT_THAT(overwrites.fragments, IsEmpty());
  EXPECT_THAT(overwrites.unresolved_keys, IsEmpty());
}

TEST_F(OverwriteSearchTest, ReplacementsIncludeThoseOfEarlierSearches) {
  const FragmentKey hidden = Write({{0, 10}, {500, 10}});
  const FragmentKey first = Write({{0, 10}});
  ExpectUnresolved(first);
  const FragmentKey second = Write({{490, 30}});
  const Overwrites overwrites = Search({second});
  ASSERT_THAT(overwrites.fragments, SizeIs(1));
  EXPECT_EQ(overwrites.fragments[0].hidden.key, hidden);
  EXPECT_EQ(overwrites.fragments[0].size, 20);
  EXPECT_THAT(overwrites.fragments[0].replacements,
              ElementsAre(Field(&HintedKey::key, first), Field(&HintedKey::key, second)));
  EXPECT_THAT(overwrites.unresolved_keys, IsEmpty());
}

TEST_F(OverwriteSearchTest, FragmentWithOneLiveByteIsNotOverwritten) {
  Write({{0, 301}});
  ExpectUnresolved(Write({{0, 300}}));
}

TEST_F(OverwriteSearchTest, FragmentThatArrivesAfterItsReplacementIsOverwritten) {
  last_version_ = 10;
  Write({{0, 10}});
  last_version_ = 0;
  const FragmentKey late = Write({{0, 10}});
  const Overwrites overwrites = Search({late});
  ASSERT_THAT(overwrites.fragments, SizeIs(1));
  EXPECT_EQ(overwrites.fragments[0].hidden.key, late);
}

TEST_F(OverwriteSearchTest, FragmentsWithoutAHolderAreLeftToAPass) {
  Write({{0, 10}}, kNoServer);
  ExpectUnresolved(Write({{0, 10}}));
  Write({{500, 10}});
  ExpectUnresolved(Write({{500, 10}}, kNoServer));
}

TEST_F(OverwriteSearchTest, TruncatedFragmentIsLeftToThePurge) {
  Write({{0, 10}});
  ASSERT_OK(Append(UpdateFile{kFile, {.truncates = {{1, 0, {{kHome, ++last_version_, 0}}}}}}));
  ExpectUnresolved(Write({{0, 10}}));
}

}  // namespace
}  // namespace stripeflow::store_test
