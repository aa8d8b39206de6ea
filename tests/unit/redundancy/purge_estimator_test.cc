#include "redundancy/reclamation/purge_estimator.h"

#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

constexpr FileId kFile = 9;
constexpr std::size_t kPageSize = 8;
constexpr std::uint64_t kFragmentCount = 50;

using PurgeEstimatorTest = StoreTest;

TEST_F(PurgeEstimatorTest, SharedListingGivesTheResultOfASeparateOne) {
  ServerId home = 0;
  for (std::uint64_t index = 0; index < kFragmentCount; ++index) {
    const PutFragment put = MakeFragment(kFile, 1 + index * 37 % kFragmentCount, {{index, 1}});
    home = put.entry.fragment.home;
    EXPECT_OK(Append(put));
  }
  PurgeEstimator shared(*store, kFile, home, kPageSize);
  std::set<bool> results;
  for (Version version = 1; version <= kFragmentCount; ++version) {
    for (std::uint64_t size = 0; size <= kFragmentCount; size += 1 + version % 20) {
      const Truncate truncate{.revision = 1, .size = size, .boundaries = {{home, version, size}}};
      PurgeEstimator separate(*store, kFile, home, kPageSize);
      const bool expected = *RunTask(separate.IsWorthPurging(truncate));
      results.insert(expected);
      ASSERT_EQ(*RunTask(shared.IsWorthPurging(truncate)), expected)
          << "version=" << version << " size=" << size;
    }
  }
  EXPECT_EQ(results.size(), 2);
}

}  // namespace
}  // namespace stripeflow::store_test
