#include "meta/key_value/recording_store.h"

#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class RecordingStoreTest : public testing::Test {
 protected:
  void ReadKey(const std::string& key) {
    ASSERT_TRUE(simulator_.RunTask(ReadValue<Marker>(store_, key)).ok());
  }
  bool CanSpeculate(const std::vector<std::string>& keys) {
    Operation operation(store_, /*is_retry=*/false);
    return store_.Speculate(operation, keys);
  }

  simulator::Simulator simulator_{1};
  simulator::Process process_{simulator_, "meta"};
  MemoryDatabase database_;
  MemoryStore memory_store_{process_.loop(), database_};
  RecordingStore store_{memory_store_};
};

TEST_F(RecordingStoreTest, AValueOutlastsTheReadsOfThousandsOfOtherRanks) {
  constexpr FileId kRankCount = 12'000;
  for (FileId id = 0; id < 10 * kRankCount; ++id) {
    ReadKey(kFiles.GetKey(id));
    if (id < kRankCount) continue;
    ASSERT_TRUE(CanSpeculate({kFiles.GetKey(id - kRankCount)})) << id;
    ASSERT_FALSE(CanSpeculate({kFiles.GetKey(id - kRankCount)})) << id;
  }
}

TEST_F(RecordingStoreTest, OldValuesAreForgotten) {
  for (FileId id = 0; id < 100'000; ++id) ReadKey(kFiles.GetKey(id));
  EXPECT_FALSE(CanSpeculate({kFiles.GetKey(0)}));
}

}  // namespace
}  // namespace stripeflow::meta
