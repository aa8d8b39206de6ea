#include "client/write_versions.h"
#include "simulation/scenario.h"

// A write has stored its first unit, and waits for the home of its second while all servers
// restart.
namespace stripeflow::simulation {
namespace {

class AppendRestartTest : public testing::Test {
 protected:
  static constexpr std::size_t kRecordSize = 100;

  AppendRestartTest() {
    scenario_.RunFor(5s);
    scenario_.fabric().Partition(scenario_.clients()[0]->host(),
                                 scenario_.GetHome(file_, kStripeSize).host());
    write_ = scenario_.Start(
        scenario_.client(0).engine().Write(OpenFile(), {{0, written_data_}}, GetDeadline()));
    scenario_.RunFor(100ms);
    scenario_.clients()[0]->SetPaused(true);
  }

  EngineFilePtr OpenFile() { return *ClientEngine::OpenFile(file_.handle); }
  TimePoint GetDeadline() { return scenario_.simulator.Now() + kLongTimeout; }
  template <typename T>
  void RunOnSecondClient(Task<T> call) {
    SF_EXPECT_OK(scenario_.Wait(scenario_.Start(std::move(call), 1)));
  }

  ByteVector ReadRecord() {
    ByteVector bytes(kRecordSize);
    RunOnSecondClient(second_engine_.Read(OpenFile(), {{0, bytes}}, GetDeadline()));
    return bytes;
  }

  void RestartServers() {
    for (const auto& server : scenario_.servers()) server->RequestStop();
    scenario_.RunFor(1s);
    for (const auto& server : scenario_.servers()) server->Start();
    ASSERT_TRUE(scenario_.RunUntilHealthy());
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

  const ByteVector written_data_ = ByteVector(2 * kStripeSize, std::byte{'w'});
  const ByteVector record_ = ByteVector(kRecordSize, std::byte{'r'});
  Scenario scenario_{{.redundancy = Redundancy::kNone, .has_failover = false}};
  TrackedFile& file_ = scenario_.CreateFile();
  ClientEngine& second_engine_ = scenario_.client(1).engine();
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

TEST_F(AppendRestartTest, WithoutAppendsTheWriteIsNotRepeated) {
  RunOnSecondClient(second_engine_.Write(OpenFile(), {{0, record_}}, GetDeadline()));
  RestartServersAndFinishWrite();
  EXPECT_EQ(ReadRecord(), record_);
}

}  // namespace
}  // namespace stripeflow::simulation
