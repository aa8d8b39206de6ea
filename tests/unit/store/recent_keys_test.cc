#include "store/index/recent_keys.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace stripeflow {
namespace {

TEST(RecentKeysTest, NeverMissesAStoredKey) {
  RecentKeys recent;
  std::map<FileId, RecentKeys::FileVersions> versions;
  std::vector<std::pair<FileId, FragmentKey>> stored;
  std::mt19937_64 random(1);
  for (Version version = 1; version < 100'000; ++version) {
    // File n gets about one key in 2^n, so some files stay idle for many generations.
    const FileId file = std::countr_zero(random());
    const FragmentKey key{.offset = random(), .version = version + random() % 1000};
    auto& file_versions = versions.try_emplace(file, RecentKeys::FileVersions{0}).first->second;
    recent.TestAndAdd(file, file_versions, key);
    stored.emplace_back(file, key);
    const std::size_t age = random() % std::min<std::size_t>(stored.size(), 20'000);
    const auto& [old_file, old_key] = stored.rbegin()[age];
    ASSERT_TRUE(recent.TestAndAdd(old_file, versions.at(old_file), old_key)) << version;
  }
}

TEST(RecentKeysTest, RecognizesMostNewKeysOfASharedFile) {
  RecentKeys recent;
  RecentKeys::FileVersions versions{.max_forgotten = 0};
  std::mt19937_64 random(1);
  int lookup_count = 0;
  for (Version version = 1; version < 100'000; ++version) {
    const FragmentKey key{.offset = random(), .version = version + random() % 1000};
    lookup_count += recent.TestAndAdd(1, versions, key) ? 1 : 0;
  }
  EXPECT_LT(lookup_count, 10'000);
}

TEST(RecentKeysTest, KnowsNothingAboutAFileThatTheIndexHad) {
  RecentKeys recent;
  RecentKeys::FileVersions versions;
  EXPECT_TRUE(recent.TestAndAdd(1, versions, {.version = 100}));
}

}  // namespace
}  // namespace stripeflow
