#include "client/write/write_versions.h"
#include "server/control/append_table.h"
#include "simulation/scenario.h"
#include "support/test_helpers.h"

namespace stripeflow::simulation {
namespace {

class RestartFixture : public testing::Test {
 protected:
  static constexpr std::size_t kRecordSize = 100;

  RestartFixture() { scenario_.RunFor(5s); }

  EngineFilePtr OpenFile() { return *ClientEngine::OpenFile(file_.handle); }
  TimePoint GetDeadline() { return scenario_.simulator.Now() + kLongTimeout; }
  template <typename T>
  void RunOnSecondClient(Task<T> call) {
    SF_EXPECT_OK(scenario_.Wait(scenario_.Start(std::move(call), 1)));
  }

  ByteVector ReadRecord(std::uint64_t offset = 0) {
    ByteVector bytes(kRecordSize);
    RunOnSecondClient(second_engine_.Read(OpenFile(), {{offset, bytes}}, GetDeadline()));
    return bytes;
  }

  void RestartServers() {
    for (const auto& server : scenario_.servers()) server->RequestStop();
    scenario_.RunFor(1s);
    for (const auto& server : scenario_.servers()) server->Start();
    ASSERT_TRUE(scenario_.RunUntilHealthy());
  }

  const ByteVector written_data_ = ByteVector(2 * kStripeSize, std::byte{'w'});
  const ByteVector record_ = ByteVector(kRecordSize, std::byte{'r'});
  Scenario scenario_{{.redundancy = Redundancy::kNone, .has_failover = false}};
  TrackedFile& file_ = scenario_.CreateFile();
  ClientEngine& second_engine_ = scenario_.client(1).engine();
};

// A write has stored its first unit, and waits for the home of its second while all servers
// restart.
class AppendRestartTest : public RestartFixture {
 protected:
  AppendRestartTest() {
    scenario_.fabric().Partition(scenario_.clients()[0]->host(),
                                 scenario_.GetHome(file_, kStripeSize).host());
    write_ = scenario_.Start(
        scenario_.client(0).engine().Write(OpenFile(), {{0, written_data_}}, GetDeadline()));
    scenario_.RunFor(100ms);
    scenario_.clients()[0]->SetPaused(true);
  }

  void AppendRecord() {
    RunOnSecondClient(second_engine_.TryAppend(
        OpenFile(), {}, record_, [] { return Status(); }, GetDeadline()));
  }

  void RestartServersAndFinishWrite() {
    ASSERT_EQ(ReadRecord(), record_);
    ASSERT_FALSE(write_->has_value());
    RestartServers();
    scenario_.fabric().HealAll();
    scenario_.clients()[0]->SetPaused(false);
    SF_EXPECT_OK(scenario_.Wait(write_));
  }

  std::shared_ptr<std::optional<Status>> write_;
};

TEST_F(AppendRestartTest, AnAppendDoesNotReplaceTheWrite) {
  AppendRecord();
  RestartServersAndFinishWrite();
  EXPECT_EQ(ReadRecord(), ByteVector(kRecordSize, written_data_[0]));
}

TEST_F(AppendRestartTest, ABufferedWriteThatAnAppendHasReplacedFails) {
  scenario_.clients()[0]->Kill();
  const Result<WriteVersions> versions = scenario_.Run(
      second_engine_.FetchWriteVersions(OpenFile(), {0, written_data_.size()}, GetDeadline()));
  ASSERT_TRUE(versions.ok());
  RestartServers();
  AppendRecord();
  ASSERT_EQ(ReadRecord(), record_);
  RestartServers();
  const auto write = scenario_.Start(
      second_engine_.WriteBack(OpenFile(), {{0, written_data_}}, &*versions, GetDeadline()), 1);
  EXPECT_EQ(scenario_.Wait(write).code(), EIO);
}

class BufferedWriteRestartTest : public RestartFixture {
 protected:
  // All calls use one EngineFile, as a mount does.
  void AppendAt(std::uint64_t offset) {
    RunOnSecondClient(second_engine_.TryAppend(
        appended_file_, {offset}, record_, [] { return Status(); }, GetDeadline()));
    ASSERT_EQ(ReadRecord(offset), record_);
  }

  void BufferWrite(std::uint64_t offset) {
    const Result<WriteVersions> versions =
        scenario_.Run(scenario_.client(0).engine().FetchWriteVersions(
            OpenFile(), {offset, kRecordSize}, GetDeadline()));
    ASSERT_TRUE(versions.ok()) << versions.status().message();
    versions_ = *versions;
    offset_ = offset;
  }

  Status WriteBack() {
    const ByteView data = ByteView(written_data_).first(kRecordSize);
    return scenario_.Run(scenario_.client(0).engine().WriteBack(OpenFile(), {{offset_, data}},
                                                                &versions_, GetDeadline()));
  }

  EngineFilePtr appended_file_ = OpenFile();
  WriteVersions versions_;
  std::uint64_t offset_ = 0;
};

TEST_F(BufferedWriteRestartTest, AnEarlierAppendDoesNotFailTheWrite) {
  AppendAt(0);
  BufferWrite(0);
  RestartServers();
  SF_EXPECT_OK(WriteBack());
  EXPECT_EQ(ReadRecord(), ByteVector(kRecordSize, written_data_[0]));
}

TEST_F(BufferedWriteRestartTest, TheWriteFailsIfASecondAppendOvertookItBeforeTheRestart) {
  AppendAt(0);
  BufferWrite(kRecordSize);
  scenario_.RunFor(kBufferedWriteLifetime);
  AppendAt(kRecordSize);
  RestartServers();
  EXPECT_EQ(WriteBack().code(), EIO);
}

TEST_F(BufferedWriteRestartTest, TheWriteFailsIfASecondAppendOvertookItBetweenTwoRestarts) {
  AppendAt(0);
  BufferWrite(kRecordSize);
  RestartServers();
  AppendAt(kRecordSize);
  RestartServers();
  EXPECT_EQ(WriteBack().code(), EIO);
}

TEST_F(AppendRestartTest, WithoutAppendsTheWriteIsNotRepeated) {
  RunOnSecondClient(second_engine_.Write(OpenFile(), {{0, record_}}, GetDeadline()));
  RestartServersAndFinishWrite();
  EXPECT_EQ(ReadRecord(), record_);
}

class ReplacementTest : public RestartFixture {
 protected:
  // Each replacement keeps the bytes that it has read, like the write-back of a mapped page.
  Task<Status> ReplaceBytes(std::size_t size, int replacement_count = 1) {
    const EngineFilePtr file = OpenFile();
    ByteVector bytes(size);
    for (int index = 0; index < replacement_count; ++index) {
      auto read = second_engine_.Read(file, {{0, bytes}}, GetDeadline());
      SF_CO_RETURN_IF_ERROR(co_await read);
      auto replacement = second_engine_.TryAppend(
          file, {.replaced_data = bytes}, bytes, [] { return Status(); }, GetDeadline());
      SF_CO_RETURN_IF_ERROR(co_await replacement);
    }
    co_return Status();
  }

  std::shared_ptr<std::optional<Status>> StartWrite(std::size_t size, Duration timeout) {
    const ByteView data = ByteView(written_data_).first(size);
    const TimePoint deadline = scenario_.simulator.Now() + timeout;
    return scenario_.Start(scenario_.client(0).engine().Write(OpenFile(), {{0, data}}, deadline));
  }
};

TEST_F(ReplacementTest, ConsecutiveReplacementsDoNotUndoAWrite) {
  RunOnSecondClient(second_engine_.Write(OpenFile(), {{0, record_}}, GetDeadline()));
  for (int round = 1; round <= 100; ++round) {
    // Each bandwidth gives the attempts of the write another timing.
    scenario_.fabric().SetBandwidth(scenario_.clients()[0]->host(), round * 50 * kKiB);
    const ByteVector expected(kRecordSize, static_cast<std::byte>(round));
    const auto replacements = scenario_.Start(ReplaceBytes(kRecordSize, 6), 1);
    SF_EXPECT_OK(scenario_.Run(
        scenario_.client(0).engine().Write(OpenFile(), {{0, expected}}, GetDeadline())));
    SF_EXPECT_OK(scenario_.Wait(replacements));
    ASSERT_TRUE(ReadRecord() == expected) << "round=" << round;
  }
}

TEST_F(ReplacementTest, AppendsDoNotHideAReplacement) {
  constexpr FileId kFile = 1;
  constexpr Extent kPage{0, 4096};
  AppendTable table(scenario_.client(0).loop());
  table.RecordAppend(kFile, {.extent = kPage, .is_replacement = true});
  table.RecordAppend(kFile, {});  // A change of mode.
  for (std::uint64_t index = 0; index < 40; ++index)
    table.RecordAppend(kFile, {.extent = {kPage.end() + index, 1}});
  const auto entries = table.ListAppends(kFile).entries;
  ASSERT_EQ(entries.size(), 16);
  EXPECT_TRUE(entries[0].append.is_replacement);
  EXPECT_EQ(entries[0].append.extent, kPage);
  EXPECT_EQ(entries[1].append.extent.size, 0);
  EXPECT_EQ(entries[2].append.extent, (Extent{kPage.end(), 27}));
}

TEST_F(ReplacementTest, AWriteRepeatsTheBytesOfACancelledLaterWrite) {
  SF_EXPECT_OK(scenario_.Wait(StartWrite(kRecordSize, kLongTimeout)));  // Opens the connection.
  RunOnSecondClient(second_engine_.Write(OpenFile(), {{0, record_}}, GetDeadline()));
  // The write takes its version before the replacement, and sends its data after it.
  scenario_.fabric().HoldBytes(scenario_.GetHome(file_, 0).host(), scenario_.clients()[0]->host());
  const auto write = StartWrite(kRecordSize, kLongTimeout);
  scenario_.RunFor(10ms);
  ASSERT_EQ(scenario_.Wait(StartWrite(kRecordSize, 50ms)).code(), ETIMEDOUT);
  RunOnSecondClient(ReplaceBytes(kRecordSize));
  scenario_.fabric().HealAll();
  SF_EXPECT_OK(scenario_.Wait(write));
  EXPECT_EQ(ReadRecord(), ByteVector(kRecordSize, written_data_[0]));
}

TEST_F(ReplacementTest, AWriteDoesNotRelyOnALaterWriteThatCanStillFail) {
  SF_EXPECT_OK(scenario_.Wait(StartWrite(kRecordSize, kLongTimeout)));  // Opens the connection.
  RunOnSecondClient(second_engine_.Write(OpenFile(), {{0, record_}}, GetDeadline()));
  const std::string client_host = scenario_.clients()[0]->host();
  scenario_.fabric().HoldBytes(scenario_.GetHome(file_, 0).host(), client_host);
  const auto write = StartWrite(kRecordSize, kLongTimeout);
  scenario_.RunFor(10ms);
  RunOnSecondClient(ReplaceBytes(kRecordSize));
  scenario_.fabric().HealAll();
  // At this bandwidth, the later write's data is in transit for 200 ms.
  scenario_.fabric().SetBandwidth(client_host, 20 * kKiB);
  const auto later_write = StartWrite(kStripeSize, kLongTimeout);
  SF_EXPECT_OK(scenario_.Wait(write));
  ASSERT_FALSE(later_write->has_value());
  scenario_.fabric().DropConnections(scenario_.GetHome(file_, 0).host(), client_host);
  scenario_.clients()[0]->Kill();
  EXPECT_EQ(ReadRecord(), ByteVector(kRecordSize, written_data_[0]));
}

// A known bug: see journal/bugs/write-back-undoes-acknowledged-write.md.
TEST_F(ReplacementTest, ASlowWriteFinishesDuringContinuousReplacements) {
  scenario_.fabric().SetBandwidth(scenario_.clients()[0]->host(), 20 * kKiB);
  SF_EXPECT_OK(scenario_.Wait(StartWrite(kStripeSize, 1s)));
  const auto replacements = scenario_.Start(ReplaceBytes(kStripeSize, 1'000'000), 1);
  const Status status = scenario_.Wait(StartWrite(kStripeSize, 2s));
  EXPECT_FALSE(replacements->has_value());
  scenario_.clients()[1]->Kill();
  test::ExpectKnownFailure(status.code(), /*failure=*/ETIMEDOUT, /*success=*/0);
}

}  // namespace
}  // namespace stripeflow::simulation
