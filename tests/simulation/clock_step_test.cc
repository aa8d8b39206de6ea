#include "client/call.h"
#include "protocol/write_time.h"
#include "simulation/scenario.h"
#include "support/test_helpers.h"

namespace stripeflow::simulation {
namespace {

constexpr Extent kWholeFile = {0, 40 * kStripeSize};

class FileTimeTest : public RedundancyTest {
 protected:
  explicit FileTimeTest(std::uint32_t server_count = 4)
      : scenario_({.server_count = server_count, .redundancy = GetParam()}) {
    config_.server_count = server_count;
  }

  void SetClockOffsets(Duration offset) {
    for (Node* node : scenario_.ListNodes()) node->SetClockOffset(offset);
  }
  void SampleClock(std::size_t client_index) {
    SF_EXPECT_OK(scenario_.Run(scenario_.client(client_index).meta().GetView(0s, GetDeadline())));
  }
  TimePoint GetDeadline() { return scenario_.control_loop().Now() + kLongTimeout; }
  FileInfo LookUpFile() {
    const LookupRequest request{.path = {.path = "/file"}};
    return *scenario_.Run(scenario_.control_meta().Call(request, GetDeadline()));
  }
  // Like Directory::Open.
  EngineFilePtr OpenFile(std::size_t client_index) {
    EngineFilePtr file = *ClientEngine::OpenFile(file_.handle);
    file->clock->ObserveRecord(LookUpFile());
    scenario_.Run(scenario_.client(client_index).engine().LoadWriteTime(file));
    return file;
  }
  void WriteByte(std::size_t client_index, const EngineFilePtr& file, std::uint64_t offset) {
    SF_EXPECT_OK(scenario_.Run(scenario_.client(client_index)
                                   .engine()
                                   .Write(file, {{offset, AsBytes("x")}}, GetDeadline())));
  }
  void Truncate(std::size_t client_index, const EngineFilePtr& file) {
    SF_EXPECT_OK(
        scenario_.Run(scenario_.client(client_index).engine().Truncate(file, 0, GetDeadline())));
  }
  // A write there uses no server that WriteWithFastClocks does.
  std::uint64_t FindDistantOffset() {
    const ServerId home = scenario_.GetHome(file_, kWholeFile.size).id();
    std::uint64_t offset = 0;
    while (scenario_.GetHome(file_, offset).id() != (home + 2) % config_.server_count)
      offset += kStripeSize;
    return offset;
  }
  void RestartServers() {
    for (const auto& server : scenario_.servers()) {
      server->Kill();
      server->Start();
      scenario_.RunFor(3s);
    }
  }
  // Returns the modification time and the change time, in whole seconds.
  std::pair<std::int64_t, std::int64_t> GetTimes() {
    const EngineFilePtr file = *ClientEngine::OpenFile(file_.handle);
    SF_EXPECT_OK(scenario_.Run(scenario_.client().engine().GetSize(file, GetDeadline())));
    FileInfo info = LookUpFile();
    ApplyLoggedWriteTime(file->write_time_ns, info);
    return {Duration(info.modification_time_ns) / 1s, Duration(info.change_time_ns) / 1s};
  }
  void ExpectLaterTimes(const Callback& change) {
    const auto before = GetTimes();
    scenario_.RunFor(1s);
    change();
    const auto after = GetTimes();
    EXPECT_TRUE(after.first > before.first && after.second > before.second)
        << "the times did not advance from mtime=" << before.first << " ctime=" << before.second;
  }
  void WriteWithFastClocks() {
    SetClockOffsets(60min);
    SampleClock(0);
    WriteByte(0, OpenFile(0), kWholeFile.size);
    SetClockOffsets(0s);
  }

  Scenario scenario_;
  TrackedFile& file_ = scenario_.CreateFile();
};

// With parity, two writes to a file with four servers always have a server in common.
class WideFileTimeTest : public FileTimeTest {
 protected:
  WideFileTimeTest() : FileTimeTest(8) {}
};

TEST_P(FileTimeTest, AWriteToEachServerAdvancesTheTimesAfterABackwardStep) {
  WriteWithFastClocks();
  for (std::uint64_t index = 0; index < config_.server_count; ++index)
    ExpectLaterTimes([&] { WriteByte(1, OpenFile(1), index * kStripeSize); });
}

TEST_P(FileTimeTest, ATruncateAdvancesTheTimesAfterABackwardStep) {
  WriteWithFastClocks();
  ExpectLaterTimes([&] { Truncate(1, OpenFile(1)); });
}

TEST_P(FileTimeTest, WritesToAnOpenFileAdvanceTheTimesAcrossSteps) {
  const EngineFilePtr file = OpenFile(0);
  for (const Duration offset : {0min, -60min, 60min, 0min, -120min, 120min}) {
    SetClockOffsets(offset);
    SampleClock(0);
    for (int count = 0; count < 2; ++count) ExpectLaterTimes([&] { WriteByte(0, file, 0); });
  }
}

TEST_P(FileTimeTest, TheClocksOfClientsAndStorageServersHaveNoEffect) {
  for (const Duration offset : {60min, -60min}) {
    scenario_.clients()[0]->SetClockOffset(offset);
    for (const auto& server : scenario_.servers()) server->SetClockOffset(offset);
    ExpectLaterTimes([&] { WriteByte(0, OpenFile(0), 0); });
    EXPECT_LE(GetTimes().first, Duration(scenario_.control_loop().GetUnixTimeNs()) / 1s);
  }
}

TEST_P(FileTimeTest, AnOverwriteAdvancesATimeThatWasLoggedAfterItsOpen) {
  const EngineFilePtr file = OpenFile(1);
  WriteWithFastClocks();
  ExpectLaterTimes([&] { WriteByte(1, file, kWholeFile.size); });
}

TEST_P(FileTimeTest, AWriteAdvancesATimeThatOnlyOtherServersLoggedAfterItsOpen) {
  const EngineFilePtr file = OpenFile(1);
  WriteWithFastClocks();
  ExpectLaterTimes([&] { WriteByte(1, file, FindDistantOffset()); });
}

TEST_P(FileTimeTest, AWriteAdvancesATimeThatWasReportedBeforeTheStep) {
  const EngineFilePtr file = OpenFile(1);
  SetClockOffsets(60min);
  SampleClock(0);
  WriteByte(0, OpenFile(0), kWholeFile.size);
  const auto before = GetTimes();
  SetClockOffsets(0s);
  SampleClock(0);
  WriteByte(1, file, FindDistantOffset());
  EXPECT_GT(GetTimes(), before);
}

TEST_P(WideFileTimeTest, AWriteAdvancesATimeThatIsSlightlyAhead) {
  const auto get_write_time = [&] { return OpenFile(0)->write_time_ns; };
  const EngineFilePtr file = OpenFile(1);
  // A write misses the later time only if it uses none of the servers that have logged it.
  bool has_advanced = true;
  for (std::uint64_t index = 0; index < 4 * config_.server_count && has_advanced; ++index) {
    scenario_.RunFor(1s);
    SetClockOffsets(150ms);
    SampleClock(0);
    WriteByte(0, OpenFile(0), kWholeFile.size);
    const std::int64_t time_ns = get_write_time();
    SetClockOffsets(0s);
    WriteByte(1, file, index * kStripeSize);
    has_advanced = get_write_time() > time_ns;
  }
  test::ExpectKnownFailure(has_advanced, /*failure=*/false, /*success=*/true);
}

TEST_P(FileTimeTest, AWriteAdvancesATimeThatWasReportedBeforeItsServersRestarted) {
  const EngineFilePtr file = OpenFile(1);
  WriteWithFastClocks();
  ExpectLaterTimes([&] {
    RestartServers();
    WriteByte(1, file, FindDistantOffset());
  });
}

TEST_P(FileTimeTest, AWriteAdvancesAReportedTimeWhileItsServersArePaused) {
  const EngineFilePtr file = OpenFile(1);
  WriteWithFastClocks();
  ExpectLaterTimes([&] {
    Node& home = scenario_.GetHome(file_, kWholeFile.size);
    home.SetPaused(true);
    WriteByte(1, file, FindDistantOffset());
    home.SetPaused(false);
  });
}

TEST_P(FileTimeTest, AWriteAdvancesTheTimeOfATruncateAfterItsOpen) {
  const EngineFilePtr file = OpenFile(1);
  SetClockOffsets(60min);
  SampleClock(0);
  Truncate(0, OpenFile(0));
  SetClockOffsets(0s);
  ExpectLaterTimes([&] { WriteByte(1, file, 0); });
}

TEST_P(FileTimeTest, ATruncateAndAnExtensionAdvanceATimeThatWasLoggedAfterTheirOpen) {
  const EngineFilePtr truncated = OpenFile(1);
  const EngineFilePtr extended = OpenFile(1);
  WriteWithFastClocks();
  ExpectLaterTimes([&] { Truncate(1, truncated); });
  ExpectLaterTimes([&] {
    SF_EXPECT_OK(scenario_.Run(
        scenario_.client(1).engine().Extend(extended, FindDistantOffset() + 1, GetDeadline())));
  });
}

TEST_P(FileTimeTest, AFastQueryAloneLeavesLaterWritesInThePresent) {
  const EngineFilePtr file = OpenFile(1);
  SetClockOffsets(60min);
  SampleClock(0);
  GetTimes();
  SetClockOffsets(0s);
  SampleClock(0);
  ExpectLaterTimes([&] { WriteByte(1, file, 0); });
  EXPECT_LE(GetTimes().first, Duration(scenario_.control_loop().GetUnixTimeNs()) / 1s);
}

SF_INSTANTIATE_REDUNDANCY_TEST(FileTimeTest);
SF_INSTANTIATE_REDUNDANCY_TEST(WideFileTimeTest);

}  // namespace
}  // namespace stripeflow::simulation
