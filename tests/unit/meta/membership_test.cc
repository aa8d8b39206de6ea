#include "support/test_helpers.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class MembershipTest : public MetaFixture {
 protected:
  using MetaFixture::MetaFixture;

  // Stops the heartbeats of `server` after it has published `position`. Returns the registration of
  // a restart at that position.
  RegisterRequest CrashAt(ServerId server, LogPosition position) {
    heartbeats_[server].progress = {position, GetView().revision};
    simulator_.RunFor(kHeartbeatInterval + 100ms);
    heartbeats_.erase(server);
    RegisterRequest request = MakeRegistration(server);
    request.position = position;
    return request;
  }
  ServerInfo GetServer(ServerId server) { return *GetView().FindServer(server); }
};

class NoRedundancyTest : public MembershipTest {
 protected:
  NoRedundancyTest() : MembershipTest(Redundancy::kNone) { StartServers(1); }
};

TEST_F(MembershipTest, NewServerBecomesLiveWithItsFirstHeartbeat) {
  const RegisterReply reply = *Register(MakeRegistration(3));
  EXPECT_EQ(reply.incarnation, 1);
  EXPECT_EQ(reply.disk_state, DiskState::kNew);
  EXPECT_FALSE(reply.repair);
  EXPECT_FALSE(reply.view.FindServer(3)->is_live);
  HeartbeatRequest heartbeat{
      .server = 3, .incarnation = 1, .known_view_revision = reply.view.revision};
  const ClusterView view = *Call(heartbeat)->view;
  EXPECT_TRUE(view.FindServer(3)->is_live);
  heartbeat.known_view_revision = view.revision;
  EXPECT_FALSE(Call(heartbeat)->view);
}

TEST_F(MembershipTest, InvalidRegistrationsAreRefused) {
  RegisterRequest request = MakeRegistration(0);
  request.address = "no-port";
  EXPECT_EQ(Register(request).status().code(), EINVAL);
  request.cluster_id += 2;
  EXPECT_EQ(Register(request).status().code(), EMEDIUMTYPE);
  EXPECT_EQ(Register(MakeRegistration(kNoServer)).status().code(), EINVAL);
  EXPECT_EQ(GetCode(HeartbeatRequest{.server = 0, .incarnation = 1}), kSupersededError);
  EXPECT_THAT(GetView().servers, IsEmpty());
}

TEST_F(MembershipTest, CleanShutdownNeedsNoRepairAndNoWait) {
  StartServers(1);
  RegisterRequest request = CrashAt(0, MakeStamp(1, 5));
  request.position = MakeStamp(1, 6);
  ASSERT_EQ(GetCode(ShutDownRequest{0, 1, {request.position}}), 0);
  EXPECT_EQ(GetCode(HeartbeatRequest{.server = 0, .incarnation = 1}), kSupersededError);
  EXPECT_NE(GetServer(0).expired_revision, 0);
  request.lock_identity = "after a reboot";
  const RegisterReply reply = *Register(request);
  EXPECT_EQ(reply.disk_state, DiskState::kCurrent);
  EXPECT_FALSE(reply.repair);
  EXPECT_EQ(Register(request)->disk_state, DiskState::kUnclean);
}

TEST_F(MembershipTest, UncleanRestartSkipsOnlyPeersThatExpiredBeforeItsPosition) {
  StartServers(4);
  heartbeats_.erase(1);
  simulator_.RunFor(kLeaseExpiryTime);
  const RegisterRequest request = CrashAt(0, MakeStamp(1, 5));
  heartbeats_.erase(2);
  simulator_.RunFor(kLeaseExpiryTime);
  const RegisterReply reply = *Register(request);
  EXPECT_EQ(reply.disk_state, DiskState::kUnclean);
  EXPECT_EQ(reply.repair->position, request.position);
  EXPECT_EQ(reply.repair->stale_incarnation, 0);
  EXPECT_THAT(reply.repair->skipped_peers, ElementsAre(1));
  ASSERT_EQ(GetCode(HeartbeatRequest{.server = 1, .incarnation = 1}), 0);
  EXPECT_THAT(Register(request)->repair->skipped_peers, IsEmpty());
}

TEST_F(MembershipTest, RepairOfAStaleDiskOutlastsRestarts) {
  StartServers(3);
  const FileId old_file = Create("/old")->id;
  RegisterRequest request = CrashAt(0, MakeStamp(1, 5));
  request.position = MakeStamp(1, 4);
  const RegisterReply stale = *Register(request);
  EXPECT_EQ(stale.disk_state, DiskState::kStale);
  EXPECT_LT(old_file, stale.repair->file_id_limit);
  EXPECT_GE(Create("/new")->id, stale.repair->file_id_limit);

  request.position = MakeStamp(2, 9);
  ASSERT_EQ(GetCode(ShutDownRequest{0, 2, {request.position}}), 0);
  EXPECT_EQ(Encode(Register(request)->repair), Encode(stale.repair));
  EXPECT_TRUE(GetServer(0).is_degraded && GetServer(0).needs_repair);
  EXPECT_EQ(GetCode(HeartbeatRequest{.server = 0, .incarnation = 2, .is_recovered = true}),
            kSupersededError);
  EXPECT_EQ(GetCode(HeartbeatRequest{.server = 0, .incarnation = 3, .is_recovered = true}), 0);
  EXPECT_FALSE(GetServer(0).is_degraded || GetServer(0).needs_repair);
}

TEST_F(MembershipTest, ReplacementWaitsUntilTheOldLeaseHasEnded) {
  StartServers(1);
  RegisterRequest copy = MakeRegistration(0);
  copy.lock_identity = "copy of the directory";
  simulator_.RunFor(3 * kLeaseExpiryTime);
  EXPECT_EQ(Register(copy).status().code(), EADDRINUSE);

  const HeartbeatRequest heartbeat = heartbeats_[0];
  heartbeats_.erase(0);
  const TimePoint lease_end = simulator_.Now() + GetView().settings.GetLeaseDuration();
  ASSERT_EQ(GetCode(heartbeat), 0);
  while (Register(copy).status().code() == EADDRINUSE) simulator_.RunFor(100ms);
  EXPECT_GT(simulator_.Now(), lease_end);
  EXPECT_LT(simulator_.Now(), lease_end + 3s);
  EXPECT_EQ(GetCode(heartbeat), kSupersededError);
}

TEST_F(MembershipTest, AReplacedDiskIsRefusedWhileItsReplacementIsDown) {
  RegisterRequest old_disk = MakeRegistration(0);
  old_disk.disk_incarnation = Register(old_disk)->incarnation;
  RegisterRequest replacement = MakeRegistration(1);
  replacement.server = 0;
  simulator_.RunFor(2 * kLeaseExpiryTime);
  ASSERT_EQ(GetCode(HeartbeatRequest{0, Register(replacement)->incarnation}), 0);
  EXPECT_EQ(Register(old_disk).status().code(), kSupersededError);
  simulator_.RunFor(2 * kLeaseExpiryTime);
  EXPECT_EQ(Register(old_disk).status().code(), kSupersededError);
}

TEST_F(MembershipTest, ADiskThatWasMountedLateTakesItsIdBackFromAnEmptyOne) {
  RegisterRequest late_disk = MakeRegistration(0);
  late_disk.disk_incarnation = Register(late_disk)->incarnation;
  RegisterRequest empty_disk = MakeRegistration(0);
  empty_disk.address = "server0:7001";
  ++empty_disk.disk_id;
  ASSERT_TRUE(Register(empty_disk).ok());
  simulator_.RunFor(2 * kLeaseExpiryTime);
  EXPECT_TRUE(Register(late_disk).ok());
}

TEST_F(MembershipTest, ReplacementOfADeadServerOutlastsRestartsOfTheServices) {
  StartServers(1);
  RegisterRequest request = CrashAt(0, MakeStamp(1, 5));
  request.lock_identity = "after a reboot";
  simulator_.RunFor(6s);
  auto registration = client_->meta.Register(request, GetDeadline());
  registration.Start();
  for (std::size_t index = 0; index < kServiceCount; ++index)
    ASSERT_TRUE(StartService(index, {}).ok());
  EXPECT_EQ(RunTask(std::move(registration))->incarnation, 2);
}

TEST_F(MembershipTest, OutageOfTheStoreChangesNoServerState) {
  StartServers(3);
  const Revision revision = GetView().revision;
  faults_.is_unavailable = true;
  simulator_.RunFor(3 * kLeaseExpiryTime);
  faults_.is_unavailable = false;
  simulator_.RunFor(kLeaseExpiryTime);
  EXPECT_EQ(GetView().revision, revision);
}

TEST_F(MembershipTest, NewFilesLeaveOutASilentServerUntilItReturns) {
  StartServers(4);
  const HeartbeatRequest heartbeat = heartbeats_[1];
  heartbeats_.erase(1);
  simulator_.RunFor(4100ms);
  EXPECT_THAT(Create("/a")->layout.servers, UnorderedElementsAre(0, 2, 3));
  EXPECT_EQ(GetServer(1).expired_revision, 0);
  ASSERT_EQ(GetCode(heartbeat), 0);
  EXPECT_THAT(Create("/b")->layout.servers, UnorderedElementsAre(0, 1, 2, 3));
}

TEST_F(MembershipTest, KilledServerStopsBeingLiveAtOnce) {
  ASSERT_TRUE(Register(MakeRegistration(0)).ok());
  auto server = StartClient("server");
  ASSERT_TRUE(RunTask(server->meta.Call(HeartbeatRequest{0, 1}, GetDeadline())).ok());
  server.reset();
  simulator_.RunFor(50ms);
  EXPECT_FALSE(GetServer(0).is_live);
  EXPECT_EQ(GetServer(0).expired_revision, 0);
}

TEST_F(MembershipTest, CreateWithParityWaitsForTwoServers) {
  StartServers(1);
  const Status error = Create("/f").status();
  EXPECT_EQ(error.code(), ETIMEDOUT);
  EXPECT_THAT(error.message(), HasSubstr("needs 2 storage servers"));
}

TEST_F(MembershipTest, DrainedServerCanBeRemovedForGood) {
  StartServers(3);
  ASSERT_TRUE(Create("/old").ok());
  EXPECT_EQ(GetCode(SetDrainingRequest{.server = 9}), ENXIO);
  EXPECT_EQ(GetCode(RemoveServerRequest{1}), ENOTEMPTY);
  ASSERT_EQ(GetCode(SetDrainingRequest{.server = 1}), 0);
  EXPECT_THAT(Create("/new")->layout.servers, UnorderedElementsAre(0, 2));
  EXPECT_EQ(GetCode(RemoveServerRequest{1}), ENOTEMPTY);
  ASSERT_EQ(Remove("/old"), 0);
  EXPECT_EQ(GetCode(RemoveServerRequest{1}), 0);
  EXPECT_EQ(GetView().FindServer(1), nullptr);
  EXPECT_EQ(GetCode(heartbeats_[1]), kSupersededError);
  EXPECT_EQ(Register(MakeRegistration(1)).status().code(), EMEDIUMTYPE);
}

TEST_F(NoRedundancyTest, StaleDiskIsRefusedUnlessTheLossIsAccepted) {
  const RegisterRequest current = CrashAt(0, MakeStamp(1, 5));
  // A delayed heartbeat must not lower the published position.
  ASSERT_EQ(GetCode(HeartbeatRequest{0, 1, {MakeStamp(1, 1)}}), 0);
  std::vector<RegisterRequest> stale(3, current);
  stale[0].position = MakeStamp(1, 4);
  stale[1].disk_id = 1;
  stale[2].has_lost_records = true;
  for (const RegisterRequest& request : stale) {
    const Status error = Register(request).status();
    EXPECT_EQ(error.code(), EMEDIUMTYPE);
    EXPECT_THAT(error.message(), HasSubstr("is stale"));
  }
  const RegisterReply reply = *Register(current);
  EXPECT_EQ(reply.disk_state, DiskState::kUnclean);
  EXPECT_FALSE(reply.repair);
  stale[1].accepts_data_loss = true;
  EXPECT_EQ(Register(stale[1])->repair.value().stale_incarnation, 3);
}

TEST_F(MembershipTest, ServiceRefusesOtherSettingsAndFormats) {
  EXPECT_THAT(StartService(0, {.redundancy = Redundancy::kNone}).message(),
              HasSubstr("created with redundancy=parity"));
  EXPECT_THAT(StartService(0, {.chunk_size = 5000}).message(), HasSubstr("chunk_size=5000"));
  EXPECT_THAT(StartService(0, {.lease_duration_ms = 10}).message(),
              HasSubstr("lease_duration=10ms"));
  ASSERT_TRUE(database_.Apply({.puts = {{kFormatKey, "99"}}}).ok());
  const Status error = StartService(0, {});
  EXPECT_EQ(error.code(), EPROTONOSUPPORT);
  EXPECT_THAT(error.message(), HasSubstr("format_version=99"));
}

TEST_F(MembershipTest, AWrongKeyIsRefused) {
  client_ = StartClient("stranger", {}, {.secret = {std::byte{1}}});
  EXPECT_EQ(GetCode(GetClusterViewRequest()), EACCES);
}

TEST_F(MembershipTest, AServiceWithAWrongKeyCountsAsUnreachable) {
  ASSERT_TRUE(StartService(0, {.cluster_key = {std::byte{1}}}).ok());
  // Each client starts with a random service.
  for (int index = 0; index < 20; ++index) {
    client_ = StartClient(fmt::format("client{}", index));
    EXPECT_EQ(GetCode(GetClusterViewRequest()), 0);
  }
}

TEST_F(MembershipTest, ClientCachesTheViewForItsMaximumAge) {
  const auto get_server_count = [&](Duration max_age) {
    return (*RunTask(client_->meta.GetView(max_age, GetDeadline())))->servers.size();
  };
  EXPECT_EQ(get_server_count(1min), 0);
  ASSERT_TRUE(
      RunTask(StartClient("server")->meta.Register(MakeRegistration(0), GetDeadline())).ok());
  EXPECT_EQ(get_server_count(1min), 0);
  EXPECT_EQ(get_server_count(0s), 1);
}

}  // namespace
}  // namespace stripeflow::meta
