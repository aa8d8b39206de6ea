#include "meta/key_value/range_pager.h"

#include <random>

#include "unit/meta/counting_store.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class RangePagerTest : public MetaFixture {
 protected:
  static constexpr std::size_t kNameCount = 20'000;
  static constexpr std::uint32_t kPageSize = 32;

  // Lists a new directory, and returns how often etcd has visited each name. Without an end for
  // each page, that is 312.
  std::size_t CountVisitsPerName(const Function<std::string(std::size_t)>& make_name) {
    ++directory_;
    std::set<std::string> expected_keys;
    for (std::size_t index = 0; index < kNameCount; ++index)
      expected_keys.insert(kEntries.GetKey(directory_, make_name(index)));
    for (const std::string& key : expected_keys)
      EXPECT_TRUE(database_.Apply({.puts = {{key}}}).ok());
    CountingStore store(*services_[0].store);
    std::vector<std::string> keys;
    for (KeyRange range = kEntries.GetChildRange(directory_, kPageSize);;) {
      const RangeResult page = RunTask(pager_.ReadPage(store, range))->ranges[0];
      for (const KeyValue& entry : page.entries) keys.push_back(entry.key);
      EXPECT_EQ(page.has_more, keys.size() < expected_keys.size());
      if (!page.has_more) break;
      EXPECT_EQ(page.entries.size(), kPageSize);
      range.key = GetNextKey(keys.back());
    }
    EXPECT_TRUE(std::ranges::equal(keys, expected_keys));
    return store.visited_count / expected_keys.size();
  }

  RangePager pager_;
  FileId directory_ = 1000;
};

TEST_F(RangePagerTest, AListingVisitsEachNameAFewTimes) {
  std::mt19937_64 random(1);
  EXPECT_LE(CountVisitsPerName([](std::size_t index) { return fmt::format("rank-{:08}", index); }),
            16);
  EXPECT_LE(CountVisitsPerName([](std::size_t index) { return std::to_string(index); }), 16);
  EXPECT_LE(CountVisitsPerName([&](std::size_t) { return fmt::format("{:016x}", random()); }), 16);
}

TEST_F(RangePagerTest, NamesMayEndWithTheHighestByte) {
  const auto make_name = [](std::size_t index) {
    std::string name;
    for (; index != 0; index /= 4) name += static_cast<char>(0xfc + index % 4);
    return name + '\xff';
  };
  EXPECT_LE(CountVisitsPerName(make_name), 16);
}

}  // namespace
}  // namespace stripeflow::meta
