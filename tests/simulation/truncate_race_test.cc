#include "client/write/write_versions.h"
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

class TruncateRaceTest : public RedundancyTest {
 protected:
  // Writes to one stripe unit after another until `is_stopped`.
  static Task<Status> WriteUntilStopped(CheckedClient& client, TrackedFile& file,
                                        const bool& is_stopped) {
    for (std::uint64_t index = 0; !is_stopped; ++index) {
      std::vector<Extent> extents = {{index % 16 * kStripeSize, 100}};
      SF_CO_RETURN_IF_ERROR(co_await client.Write(file, std::move(extents), kLongTimeout));
    }
    co_return Status();
  }

  static void ExpectExtensionToAddZeros(Scenario& scenario, TrackedFile& file) {
    const std::uint64_t size = scenario.GetSize(file, 1);
    SF_EXPECT_OK(scenario.Run(scenario.client(1).Extend(file, 3 * kStripeSize, kLongTimeout)));
    const ByteVector bytes = scenario.Read(file, {size, 3 * kStripeSize}, 1);
    EXPECT_EQ(std::ranges::count(bytes, std::byte{0}), 3 * kStripeSize - size);
  }

  static constexpr Extent kTwoUnits = {0, 2 * kStripeSize};
  static constexpr Extent kFirstWrite = {0, 100};
  static constexpr Extent kSecondWrite = {kStripeSize, 100};
};
SF_INSTANTIATE_REDUNDANCY_TEST(TruncateRaceTest);

TEST_P(TruncateRaceTest, TruncateNeverSparesOneWriteAndCutsALaterOne) {
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  const std::string& late_host = scenario.GetHome(file, kSecondWrite.offset).host();
  scenario.fabric().Partition("client0", late_host);
  const auto truncate = scenario.Start(scenario.client().Truncate(file, 0, kLongTimeout));
  scenario.RunFor(100ms);
  scenario.Write(file, kFirstWrite, 1);
  scenario.Write(file, kSecondWrite, 1);
  scenario.fabric().Heal("client0", late_host);
  SF_EXPECT_OK(scenario.Wait(truncate));
  const std::uint64_t size = scenario.GetSize(file, 1);
  EXPECT_TRUE(size == 0 || size == kSecondWrite.offset + kSecondWrite.size) << size;
}

TEST_P(TruncateRaceTest, ExtensionRevealsNoByteOfAWriteThatWasCutOnOneServer) {
  for (const std::uint64_t late_offset : {0U, kStripeSize}) {
    for (const bool has_earlier_write : {false, true}) {
      SCOPED_TRACE(
          fmt::format("late_offset={} has_earlier_write={}", late_offset, has_earlier_write));
      Scenario scenario(config_);
      TrackedFile& file = scenario.CreateFile();
      if (has_earlier_write) scenario.Write(file, kTwoUnits);
      const std::string& late_host = scenario.GetHome(file, late_offset).host();
      scenario.fabric().Partition("client0", late_host);
      const auto write = scenario.Start(scenario.client().Write(file, {kTwoUnits}, kLongTimeout));
      scenario.RunFor(100ms);
      SF_EXPECT_OK(scenario.Run(scenario.client(1).Truncate(file, 0, kLongTimeout)));
      scenario.fabric().Heal("client0", late_host);
      SF_EXPECT_OK(scenario.Wait(write));
      ExpectExtensionToAddZeros(scenario, file);
    }
  }
}

TEST_P(TruncateRaceTest, ExtensionRevealsNoByteOfAWriteWhoseHomeRestartedAfterTheTruncate) {
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  ServerNode& late_server = scenario.GetHome(file, 0);
  scenario.fabric().Partition("client0", late_server.host());
  const auto write = scenario.Start(scenario.client().Write(file, {kTwoUnits}, kLongTimeout));
  scenario.RunFor(100ms);
  SF_EXPECT_OK(scenario.Run(scenario.client(1).Truncate(file, 0, kLongTimeout)));
  late_server.Kill();
  late_server.Start();
  scenario.fabric().HealAll();
  SF_EXPECT_OK(scenario.Wait(write));
  ExpectExtensionToAddZeros(scenario, file);
}

TEST_P(TruncateRaceTest, SizeCoversTheBytesOfABufferedWriteThatWasCutOnOneServer) {
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  ClientEngine& engine = scenario.client().engine();
  const EngineFilePtr open_file = *engine.OpenFile(file.handle);
  const ByteVector data(kTwoUnits.size, std::byte{1});
  const TimePoint deadline = scenario.simulator.Now() + kLongTimeout;
  const auto write_back = [&]() -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(const WriteVersions versions,
                           co_await engine.FetchWriteVersions(open_file, kTwoUnits, deadline));
    const std::vector<WriteExtent> extents = {{0, data}};
    co_return co_await engine.WriteBack(open_file, extents, &versions, deadline);
  };
  const std::string& late_host = scenario.GetHome(file, 0).host();
  scenario.fabric().Partition("client0", late_host);
  const auto write = scenario.Start(write_back());
  scenario.RunFor(100ms);
  SF_EXPECT_OK(scenario.Run(scenario.client(1).Truncate(file, 0, kLongTimeout)));
  scenario.fabric().Heal("client0", late_host);
  SF_EXPECT_OK(scenario.Wait(write));
  EXPECT_EQ(*scenario.Run(engine.GetSize(open_file, deadline)), kTwoUnits.size);
}

TEST_P(TruncateRaceTest, WriteBackOfPagesNeitherUndoesATruncateNorLeavesBytesPastIt) {
  constexpr std::uint64_t kTruncatedSize = 100;
  Scenario scenario(config_);
  ClientEngine& engine = scenario.client().engine();
  ClientEngine& other_engine = scenario.client(1).engine();
  const ByteVector data(kTwoUnits.size, std::byte{1});
  const TimePoint deadline = scenario.simulator.Now() + kLongTimeout;
  const auto truncate_and_write_back = [&](const FileHandle& handle, Duration delay) {
    const EngineFilePtr file = *engine.OpenFile(handle);
    const EngineFilePtr other_file = *engine.OpenFile(handle);
    SF_EXPECT_OK(scenario.Run(engine.Extend(file, kTwoUnits.size, deadline)));
    SF_EXPECT_OK(scenario.Run(engine.WriteBack(file, {{kStripeSize - 1, std::span(data).first(2)}},
                                               /*versions=*/nullptr, deadline)));
    const auto truncate =
        scenario.Start(other_engine.Truncate(other_file, kTruncatedSize, deadline), 1);
    scenario.RunFor(delay);
    SF_EXPECT_OK(scenario.Run(engine.WriteBack(file, {{0, data}}, /*versions=*/nullptr, deadline)));
    SF_EXPECT_OK(scenario.Wait(truncate));
    EXPECT_EQ(*scenario.Run(engine.GetSize(file, deadline)), kTruncatedSize);
    SF_EXPECT_OK(scenario.Run(engine.Extend(file, kTwoUnits.size, deadline)));
    ByteVector bytes(kTwoUnits.size);
    SF_EXPECT_OK(scenario.Run(engine.Read(file, {{0, bytes}}, deadline)));
    EXPECT_EQ(std::ranges::count(bytes, std::byte{1}), kTruncatedSize);
  };
  for (Duration delay = 10us; delay < 100ms; delay = delay * 3 / 2) {
    SCOPED_TRACE(fmt::format("delay_us={}", delay / 1us));
    truncate_and_write_back(scenario.CreateFile(fmt::format("/{}", delay / 1us)).handle, delay);
  }
}

TEST_P(TruncateRaceTest, TruncateFinishesWhileTheFileIsWrittenContinuously) {
  bool is_stopped = false;
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  std::vector<std::shared_ptr<std::optional<Status>>> writers(16);
  for (auto& writer : writers) {
    writer = scenario.Start(WriteUntilStopped(scenario.client(1), file, is_stopped), 1);
  }
  // Without a hold, some write falls between the two rounds of every attempt.
  scenario.clients()[0]->SetSchedulingDelay(20ms);
  scenario.RunFor(100ms);
  SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, 0, 10s)));
  is_stopped = true;
  for (const auto& writer : writers) SF_EXPECT_OK(scenario.Wait(writer));
  EXPECT_GT(scenario.client(1).statistics().busy_count, 0);
}

TEST_P(TruncateRaceTest, TruncateThatWaitsForAServerDelaysNoWriteToTheOthers) {
  for (const bool has_failover : {false, true}) {
    SCOPED_TRACE(fmt::format("has_failover={}", has_failover));
    config_.has_failover = has_failover;
    Scenario scenario(config_);
    TrackedFile& file = scenario.CreateFile();
    const ServerNode& server = scenario.GetHome(file, kSecondWrite.offset);
    scenario.fabric().Partition("client0", server.host());
    const auto truncate = scenario.Start(scenario.client().Truncate(file, 0, 15s));
    while (!truncate->has_value()) {
      const Duration time = scenario.MeasureTime([&] { scenario.Write(file, kFirstWrite, 1); });
      ASSERT_LT(time / 1ms, 100);
      // After a failover the truncate no longer waits, and may hold writes for its second round.
      if (!scenario.GetView().IsActing(server.id())) {
        ASSERT_EQ(scenario.client(1).statistics().busy_count, 0);
      }
      scenario.RunFor(20ms);
    }
    EXPECT_EQ(scenario.Wait(truncate).code(),
              has_failover && GetParam() == Redundancy::kParity ? 0 : ETIMEDOUT);
  }
}

}  // namespace
}  // namespace stripeflow::simulation
