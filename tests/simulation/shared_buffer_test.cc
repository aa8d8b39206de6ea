#include <gmock/gmock.h>

#include "client/call.h"
#include "simulation/scenario.h"

// Calls whose buffers change or alias each other (I22). They bypass the history.
namespace stripeflow::simulation {
namespace {

ByteVector MakeBytes(std::size_t size) {
  ByteVector bytes(size);
  for (std::size_t index = 0; index < size; ++index) bytes[index] = std::byte(1 + index % 251);
  return bytes;
}

class BufferScenario : public Scenario {
 public:
  explicit BufferScenario(const ClusterConfig& cluster_config)
      : Scenario(cluster_config),
        file(CreateFile()),
        opened_(*ClientEngine::OpenFile(file.handle)) {}

  auto StartWrite(std::uint64_t offset, ByteView data) {
    return Start(client().engine().Write(opened_, {{offset, data}}, GetDeadline()));
  }
  auto StartRead(std::vector<ReadExtent> extents) {
    return Start(client().engine().Read(opened_, std::move(extents), GetDeadline()));
  }
  auto StartTruncate(std::uint64_t size) {
    return Start(client().engine().Truncate(opened_, size, GetDeadline()));
  }
  ByteVector ReadBytes(std::size_t size) {
    ByteVector bytes(size);
    SF_EXPECT_OK(Wait(StartRead({{0, bytes}})));
    return bytes;
  }
  // Changes `byte` after every event of the simulator, until the call has returned.
  Status WaitWhileChanging(const std::shared_ptr<std::optional<Status>>& status, std::byte& byte) {
    EXPECT_TRUE(simulator.RunUntil([&] {
      byte = std::byte(static_cast<int>(byte) + 1);
      return status->has_value();
    }));
    return Wait(status);
  }

  const TrackedFile& file;

 private:
  TimePoint GetDeadline() { return simulator.Now() + kLongTimeout; }

  EngineFilePtr opened_;
};

TEST(StagingTest, WritesThatWaitForAPausedHomeBlockNoWriteThatChoosesItAsHolder) {
  BufferScenario scenario({.lease_duration = 30s});
  const ByteVector data = MakeBytes(kStripeSize);
  const std::uint64_t row_size = scenario.config.server_count * kStripeSize;
  SF_EXPECT_OK(scenario.Wait(scenario.StartWrite(0, MakeBytes(row_size))));
  scenario.GetHome(scenario.file, 0).SetPaused(true);
  for (std::uint64_t row = 0; row < 64; ++row) scenario.StartWrite(row * row_size, data);
  // The only possible holder of the other units of a row is the paused server.
  const ByteVector other_data = MakeBytes(row_size - kStripeSize);
  for (std::uint64_t row = 0; row < 4; ++row) {
    const auto write = scenario.StartWrite(row * row_size + kStripeSize, other_data);
    EXPECT_LT(scenario.MeasureTime([&] { SF_EXPECT_OK(scenario.Wait(write)); }) / 1ms, 1000);
  }
  scenario.clients()[0]->Kill();  // Its writes refer to `data`.
}

class SharedBufferTest : public RedundancyTest {};
SF_INSTANTIATE_REDUNDANCY_TEST(SharedBufferTest);

TEST_P(SharedBufferTest, ChangingBuffersFailNeitherWritesNorReads) {
  BufferScenario scenario(config_);
  ByteVector data = MakeBytes(9 * kStripeSize);
  SF_EXPECT_OK(scenario.WaitWhileChanging(scenario.StartWrite(0, data), data[0]));
  ByteVector actual(data.size());
  SF_EXPECT_OK(scenario.WaitWhileChanging(scenario.StartRead({{0, actual}}), actual[0]));
  actual[0] = data[0];
  EXPECT_EQ(actual, data);
}

TEST_P(SharedBufferTest, LaterOfTwoAliasedReadBuffersWins) {
  config_.engine.slice_size_per_server = kStripeSize;
  BufferScenario scenario(config_);
  const ByteVector data = MakeBytes(40 * kStripeSize);
  SF_EXPECT_OK(scenario.Wait(scenario.StartWrite(0, data)));
  simulator::Random& random = scenario.simulator.random();
  for (int round = 0; round < 50; ++round) {
    ByteVector actual(12 * kStripeSize);
    ByteVector expected(actual.size());
    std::vector<ReadExtent> extents;
    for (int index = 0; index < 6; ++index) {
      const std::size_t size = random.GenerateBetween(0, 6 * kStripeSize);
      const std::size_t start = random.GenerateBetween(0, actual.size() - size);
      const std::size_t offset = random.GenerateBetween(0, data.size() - size);
      extents.push_back({offset, std::span(actual).subspan(start, size)});
      std::copy_n(&data[offset], size, &expected[start]);
    }
    SF_EXPECT_OK(scenario.Wait(scenario.StartRead(extents)));
    ASSERT_EQ(actual, expected) << "round=" << round;
  }
}

TEST_P(SharedBufferTest, ChangeToOneReadBufferDoesNotReachAnotherOfTheSameRange) {
  BufferScenario scenario(config_);
  const ByteVector data = MakeBytes(4 * kStripeSize);
  SF_EXPECT_OK(scenario.Wait(scenario.StartWrite(0, data)));
  ByteVector changing(data.size());
  ByteVector actual(data.size());
  SF_EXPECT_OK(
      scenario.WaitWhileChanging(scenario.StartRead({{0, changing}, {0, actual}}), changing[0]));
  EXPECT_EQ(actual, data);
}

TEST_P(SharedBufferTest, PausedServerBoundsTheCopiesAndDelaysNoOtherCall) {
  BufferScenario scenario(config_);
  ByteVector data = MakeBytes(2 * kStripeSize);
  ServerNode& paused = scenario.GetHome(scenario.file, kStripeSize);
  paused.SetPaused(true);
  const std::uint64_t row_size = std::uint64_t{config_.server_count} * kStripeSize;
  std::vector<std::shared_ptr<std::optional<Status>>> writes;
  for (int row = 1; row <= 300; ++row) writes.push_back(scenario.StartWrite(row * row_size, data));
  scenario.RunFor(1s);
  EXPECT_LE(scenario.client().engine().GetStagedSize(), 64 * 64 * kKiB);
  SF_EXPECT_OK(scenario.Wait(scenario.StartWrite(0, std::span(data).first(kStripeSize))));
  paused.SetPaused(false);
  for (const auto& write : writes) SF_EXPECT_OK(scenario.Wait(write));
  EXPECT_EQ(scenario.client().engine().GetStagedSize(), 0U);
}

TEST_P(SharedBufferTest, ManyLongOverlappingWritesFinishInOrder) {
  config_.engine = {.slice_size_per_server = kStripeSize, .max_slice_count = 1};
  BufferScenario scenario(config_);
  std::vector<ByteVector> buffers;
  for (int index = 0; index < 100; ++index)
    buffers.emplace_back(12 * kStripeSize, std::byte(index));
  std::vector<std::shared_ptr<std::optional<Status>>> writes;
  for (const ByteVector& buffer : buffers) writes.push_back(scenario.StartWrite(0, buffer));
  for (const auto& write : writes) SF_EXPECT_OK(scenario.Wait(write));
  EXPECT_EQ(scenario.ReadBytes(buffers[0].size()), buffers.back());
}

TEST_P(SharedBufferTest, HealthyReadsKeepNoCopy) {
  BufferScenario scenario(config_);
  const ByteVector data = MakeBytes(40 * kStripeSize);
  SF_EXPECT_OK(scenario.Wait(scenario.StartWrite(0, data)));
  ByteVector actual(data.size());
  const auto read = scenario.StartRead({{0, actual}});
  EXPECT_TRUE(scenario.simulator.RunUntil([&] {
    EXPECT_EQ(scenario.client().engine().GetStagedSize(), 0U);
    return read->has_value();
  }));
  EXPECT_EQ(actual, data);
}

TEST_P(SharedBufferTest, OnlyATruncateWithinItsRangeRestartsARead) {
  config_.engine = {.slice_size_per_server = kStripeSize, .max_slice_count = 1};
  BufferScenario scenario(config_);
  const ByteVector data = MakeBytes(1000 * kStripeSize);
  SF_EXPECT_OK(scenario.Wait(scenario.StartWrite(0, data)));
  ByteVector actual(data.size());
  const auto read = scenario.StartRead({{0, actual}});
  for (std::size_t growth = 0; growth < 2000 && !read->has_value(); ++growth) {
    SF_EXPECT_OK(scenario.Wait(scenario.StartTruncate(data.size() + growth)));
  }
  EXPECT_TRUE(read->has_value());
  SF_EXPECT_OK(scenario.Wait(read));
  EXPECT_EQ(actual, data);

  actual.back() = std::byte{1};
  const auto truncated_read = scenario.StartRead({{0, actual}});
  SF_EXPECT_OK(scenario.Wait(scenario.StartTruncate(data.size() - 1)));
  SF_EXPECT_OK(scenario.Wait(truncated_read));
  EXPECT_EQ(actual.back(), std::byte{1});
}

// The paused holder makes the client compute new parity, or send its mirror later.
TEST(SharedBufferParityTest, WriteFromAChangingBufferSurvivesTheLossOfEachDisk) {
  for (const std::uint32_t unit_count : {1, 2, 3}) {
    BufferScenario scenario({.server_count = unit_count + 1});
    ServerNode& holder = scenario.GetHome(scenario.file, unit_count * kStripeSize);
    holder.SetPaused(true);
    ByteVector data = MakeBytes(unit_count * kStripeSize);
    const ByteVector old_data = data;
    const auto write = scenario.StartWrite(0, data);
    scenario.RunFor(20ms);
    std::ranges::fill(data, std::byte{0});
    scenario.RunFor(1s);
    holder.SetPaused(false);
    SF_EXPECT_OK(scenario.Wait(write));
    for (const auto& server : scenario.servers()) {
      scenario.RepairDisk(*server, {});
      EXPECT_EQ(scenario.ReadBytes(data.size()), old_data);
    }
  }
}

}  // namespace
}  // namespace stripeflow::simulation
