#include <gmock/gmock.h>

#include "server/membership/registration.h"
#include "unit/server/server_fixture.h"

namespace stripeflow {
namespace {

using testing::HasSubstr;

class MembershipTest : public ServerFixture {
 protected:
  void SetUp() override { StartCluster(); }
};

TEST_F(MembershipTest, CleanStopAndCrashBothRestartWithoutWaitingForLease) {
  Write(0, "data");
  const TimePoint start_time = simulator_.Now();
  ASSERT_TRUE(StopServer().ok());
  ASSERT_TRUE(StartServer().ok());
  CutServerPower();
  ASSERT_TRUE(StartServer().ok());
  EXPECT_LT(simulator_.Now() - start_time, kTestLeaseDuration);
  EXPECT_EQ(GetStatus().incarnation, 3U);
  EXPECT_EQ(Read(0, 4), "data");
}

TEST_F(MembershipTest, EmptyDiskIsRefusedWithoutParity) {
  Write(0, "data");
  ASSERT_TRUE(StopServer().ok());
  drive_.contents() = {};
  EXPECT_EQ(StartServer().code(), EMEDIUMTYPE);
  EXPECT_EQ(StartServer().code(), EMEDIUMTYPE);
}

TEST_F(MembershipTest, RolledBackDiskIsRefusedWithoutParity) {
  Write(0, "old");
  const simulator::DriveContents snapshot = drive_.contents();
  Write(0, "new");
  simulator_.RunFor(10s);
  CutServerPower();
  drive_.contents() = snapshot;
  EXPECT_EQ(StartServer().code(), EMEDIUMTYPE);
}

TEST_F(MembershipTest, AcceptedDataLossReadsAsErrorUntilOverwritten) {
  Write(0, "data");
  ASSERT_TRUE(StopServer().ok());
  drive_.contents() = {};
  options_.is_replacement = options_.accepts_data_loss = true;
  ASSERT_TRUE(StartServer().ok());
  EXPECT_EQ(Run(client_.Read({file_}, {{0, 4}})).status().code(), EIO);
  EXPECT_TRUE(Run(client_.Call(SizeRequest{file_}))->is_damaged);
  Write(0, "new");
  EXPECT_EQ(Read(0, 3), "new");
}

TEST_F(MembershipTest, DiskOfAnotherServerIsRefused) {
  ASSERT_TRUE(StopServer().ok());
  options_.server_id = 1;
  EXPECT_THAT(StartServer().message(), HasSubstr("belongs to server=0, not to server=1"));
}

TEST_F(MembershipTest, ReplacementNeedsExistingServerId) {
  options_.server_id = 9;
  options_.is_replacement = true;
  simulator::Drive drive(simulator_);
  ServerProcess replacement(simulator_, "other", drive, options_, store_options_);
  EXPECT_EQ(WaitUntilStarted(replacement).code(), ENXIO);
}

TEST_F(MembershipTest, CopyOfRunningServersDiskIsRefused) {
  simulator::Drive copy(simulator_);
  copy.contents() = drive_.contents();
  ServerProcess duplicate(simulator_, "other", copy, options_, store_options_);
  EXPECT_EQ(WaitUntilStarted(duplicate).code(), EADDRINUSE);
  Write(0, "data");
}

TEST_F(MembershipTest, AnswersNothingWithoutLeaseAndResumesWithIt) {
  Write(0, "data");
  RawStream stream(client_.channel());
  const Ready ready = OpenWrite(stream, MakeWriteRequest(file_, 1));
  simulator_.fabric().Partition("server", "meta");
  simulator_.RunFor(kTestLeaseDuration);
  stream.SendFragment(ready.grant.version, 9, "x");
  EXPECT_EQ(Run(stream.Receive<WriteAck>()).status().code(), kRetryError);
  EXPECT_EQ(Run(client_.Read({file_}, {{0, 4}})).status().code(), kRetryError);
  EXPECT_EQ(Run(client_.Call(SizeRequest{file_})).status().code(), kRetryError);
  EXPECT_EQ(Run(client_.Call(VersionRequest{file_})).status().code(), kRetryError);
  EXPECT_EQ(Run(client_.Call(StatusRequest{}))->state, ServerState::kNoLease);
  EXPECT_TRUE(Run(client_.Call(PingRequest{})).ok());

  simulator_.fabric().HealAll();
  ASSERT_TRUE(WaitUntilStarted(*server_).ok());
  EXPECT_EQ(Read(0, 4), "data");
}

TEST_F(MembershipTest, PausedServerNeverAnswersBesideItsReplacement) {
  Write(0, "old");
  ASSERT_TRUE(StopServer().ok());
  ASSERT_TRUE(StartServer().ok());
  // The read is admitted under the lease, and the pause comes while it waits for the disk.
  drive_.options().min_latency = drive_.options().max_latency = 100ms;
  RawStream read(client_.channel());
  read.Send(MakeReadRequest(file_, {0, 3}, 1));
  ASSERT_TRUE(simulator_.RunUntil([&] { return GetStatus().reads.buffer_used_bytes > 0; }));
  server_->process.Pause();

  simulator::Drive copy(simulator_);
  copy.contents() = drive_.contents();
  ServerProcess replacement(simulator_, "other", copy, options_, store_options_);
  ASSERT_TRUE(WaitUntilStarted(replacement).ok());
  RawClient writer(simulator_, "writer", credentials_, "other:7000");
  ASSERT_TRUE(Run(writer.Write(MakeWriteRequest(file_, 3), 0, "new")).ok());

  server_->process.Resume();
  EXPECT_FALSE(Run(read.Receive<ReadData>()).ok());
  ASSERT_TRUE(simulator_.RunUntil([&] { return server_->outcome.has_value(); }));
  EXPECT_EQ(server_->outcome->code(), kSupersededError);
}

TEST_F(MembershipTest, FlushErrorEndsServerWithoutAcknowledgement) {
  drive_.options().flush_error_probability = 1;
  EXPECT_FALSE(Run(client_.Write(MakeWriteRequest(file_, 1), 0, "x")).ok());
  ASSERT_TRUE(simulator_.RunUntil([&] { return server_->outcome.has_value(); }));
  EXPECT_THAT(server_->outcome->message(), HasSubstr("the disk failed"));
  EXPECT_EQ(GetStatus().state, ServerState::kFailed);
}

TEST_F(MembershipTest, StopsWhileMetadataServiceIsUnreachable) {
  simulator_.fabric().Partition("server", "meta");
  ASSERT_TRUE(StopServer().ok());
  server_ = std::make_unique<ServerProcess>(simulator_, "server", drive_, options_, store_options_);
  simulator_.RunFor(1min);
  EXPECT_EQ(GetStatus().state, ServerState::kStarting);
  EXPECT_TRUE(StopServer().ok());
}

TEST(AdvertisedAddressTest, FillsInBoundPortAndRefusesWildcard) {
  EXPECT_EQ(*GetAdvertisedAddress("", "10.0.0.1:7400"), "10.0.0.1:7400");
  EXPECT_EQ(*GetAdvertisedAddress("storage-1:0", "0.0.0.0:7400"), "storage-1:7400");
  EXPECT_EQ(*GetAdvertisedAddress("[::1]:9", "[::]:7400"), "[::1]:9");
  EXPECT_THAT(GetAdvertisedAddress("", "0.0.0.0:7400").status().message(),
              HasSubstr("--advertise"));
}

}  // namespace
}  // namespace stripeflow
