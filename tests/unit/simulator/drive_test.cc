#include "simulator/drive.h"

#include <gtest/gtest.h>

#include <set>

#include "simulator/sequential_disk.h"
#include "simulator/simulator.h"

namespace stripeflow::simulator {
namespace {

struct alignas(kBlockSize) Block : std::array<std::byte, kBlockSize> {};

class DriveTest : public testing::Test {
 protected:
  SequentialDisk& disk() const { return dynamic_cast<SequentialDisk&>(*devices_.disk); }
  // `start` starts one operation with the given completion.
  template <typename Start>
  Status RunOperation(Start start) {
    std::optional<Status> result;
    start([&](Status status) { result = std::move(status); });
    EXPECT_TRUE(simulator_.RunUntil([&] { return result.has_value(); }));
    return *result;
  }
  Status WriteBlock(std::byte value) {
    Block block;
    block.fill(value);
    return RunOperation([&](auto on_done) { disk().Write(0, {block}, on_done); });
  }
  Status Flush() {
    return RunOperation([&](auto on_done) { disk().Flush(on_done); });
  }
  std::set<std::byte> ReadDistinctBytes() {
    Block block;
    EXPECT_TRUE(RunOperation([&](auto on_done) {
                  disk().Read(
                      0, {block}, [] {}, on_done);
                }).ok());
    return {block.begin(), block.end()};
  }
  void CyclePower() {
    devices_ = {};
    drive_.LosePower();
    devices_ = drive_.OpenDevices(process_.loop());
  }

  static constexpr std::byte kOld{1};
  static constexpr std::byte kNew{2};
  Simulator simulator_{1};
  Process process_{simulator_, "server"};
  Drive drive_{simulator_};
  StoreDevices devices_ = drive_.OpenDevices(process_.loop());
};

TEST_F(DriveTest, PowerLossKeepsLosesOrTearsOnlyUnflushedWrites) {
  std::set<std::set<std::byte>> outcomes;
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(WriteBlock(kOld).ok());
    ASSERT_TRUE(Flush().ok());
    ASSERT_TRUE(WriteBlock(kNew).ok());
    CyclePower();
    outcomes.insert(ReadDistinctBytes());
  }
  EXPECT_EQ(outcomes, (std::set<std::set<std::byte>>{{kOld}, {kNew}, {kOld, kNew}}));
}

TEST_F(DriveTest, SnapshotIsIndependentOfLaterWritesAndFlippedBits) {
  ASSERT_TRUE(WriteBlock(kOld).ok());
  ASSERT_TRUE(Flush().ok());
  const DriveContents snapshot = drive_.contents();
  drive_.FlipRandomBit();
  EXPECT_EQ(ReadDistinctBytes().size(), 2);
  ASSERT_TRUE(WriteBlock(kNew).ok());
  drive_.contents() = snapshot;
  EXPECT_EQ(ReadDistinctBytes(), std::set{kOld});
}

TEST_F(DriveTest, IndexKeepsAPrefixThatIncludesTheFlushedBatches) {
  std::set<std::string> outcomes;
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(devices_.index->Write({{"key", "flushed"}}).ok());
    ASSERT_TRUE(devices_.index->Flush().ok());
    ASSERT_TRUE(devices_.index->Write({{"key", "unflushed"}}).ok());
    ASSERT_TRUE(devices_.index->Write({{"key", std::nullopt}}).ok());
    CyclePower();
    outcomes.insert(devices_.index->TakeSnapshot()->Get("key")->value_or("deleted"));
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"flushed", "unflushed", "deleted"}));
}

}  // namespace
}  // namespace stripeflow::simulator
