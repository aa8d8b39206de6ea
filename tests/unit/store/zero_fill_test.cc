#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

// Its small commits use up the configured operations.
class ArrayStore : public SimulatedStore {
 public:
  explicit ArrayStore(std::uint64_t seed) : SimulatedStore(seed) {
    options.segment_size = 4 * kMiB;
    options.capacity = 128 * kMiB;
    options.disk_limits = {.byte_rate = 100 * kMiB, .operation_rate = 400};
    drive.options().max_latency = 2ms;
  }

  // Appends about one chunk each millisecond, and some bursts. Returns those that committed.
  std::vector<PutFragment> AppendUntilPowerLoss(FileId file) {
    std::vector<PutFragment> committed;
    std::uint64_t count = 0;
    for (const PutFragment& chunk : MakeChunks(file, 2500)) {
      AppendRequest request = MakeRequest(chunk);
      request.on_commit = [&committed, chunk](const Result<Commit>& commit) {
        if (commit.ok()) committed.push_back(chunk);
      };
      store->Append(std::move(request));
      ++count;
      has_filled |= HasWrittenZeros(committed.size());
      if (!has_filled || count % 500 < 50) simulator.RunFor(1ms);
    }
    simulator.RunFor(3ms);
    LosePower();
    return committed;
  }

  bool has_filled = false;

 private:
  // Headers, padding and chunks in flight are less than the margin.
  bool HasWrittenZeros(std::size_t committed_count) const {
    return store->GetStatistics().written_bytes > committed_count * kChunkSize * 3 / 2 + kMiB;
  }
};

TEST(ZeroFillTest, ZerosNeverReplaceACommittedRecord) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    ArrayStore server(seed);
    std::vector<PutFragment> committed;
    ASSERT_OK(server.Restart());
    for (FileId file = 1; file <= 2; ++file) {
      server.has_filled = false;
      std::ranges::copy(server.AppendUntilPowerLoss(file), std::back_inserter(committed));
      EXPECT_TRUE(server.has_filled);
      ASSERT_OK(server.Restart());
      EXPECT_OK(server.VerifyAll(committed));
    }
  }
}

TEST(ZeroFillTest, ZerosAheadOfTinyCommitsNeverReplaceACommittedRecord) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    SimulatedStore server(seed);
    server.drive.options().has_unwritten_extents = true;
    std::vector<PutFragment> committed;
    ASSERT_OK(server.Restart());
    for (FileId file = 1; file <= 4; ++file) {
      const std::uint64_t initial_size = server.store->GetStatistics().written_bytes;
      for (std::uint64_t index = 0; index < 40 + seed; ++index) {
        const PutFragment chunk = MakeFragment(file, index + 1, {{index * 1000, 1000}});
        AppendRequest request = MakeRequest(chunk);
        request.on_commit = [&committed, chunk](const Result<Commit>& commit) {
          if (commit.ok()) committed.push_back(chunk);
        };
        server.simulator.RunFor(1ms);
        server.store->Append(std::move(request));
      }
      EXPECT_GT(server.store->GetStatistics().written_bytes - initial_size,
                (40 + seed) * kBlockSize * 3 / 2);
      server.simulator.RunFor(seed * 50us);
      server.LosePower();
      ASSERT_OK(server.Restart());
      EXPECT_OK(server.VerifyAll(committed));
    }
  }
}

}  // namespace
}  // namespace stripeflow::store_test
