#include "meta/namespace/request_expiry.h"
#include "meta/restore/membership_snapshot.h"
#include "meta/restore/rollback_guard.h"
#include "meta_client/meta_session.h"
#include "protocol/meta_restore_messages.h"
#include "support/test_helpers.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using ::testing::HasSubstr;

class RollbackTest : public MetaFixture {
 protected:
  RollbackTest() {
    StartServers(4);
    EXPECT_TRUE(Create("/current").ok());
    backup_ = database_;
    snapshot_ = Call(GetMembershipSnapshotRequest())->snapshot;
    EXPECT_EQ(Rename("/current", "/previous"), 0);
    simulator_.RunFor(2 * kHeartbeatInterval);
  }

  void RestartServices() {
    for (std::size_t index = 0; index < kServiceCount; ++index) {
      ASSERT_TRUE(StartService(index, {}).ok());
    }
  }

  void ExpectRefusal(const std::string& cause) {
    const Status status = LookUp("/current").status();
    EXPECT_EQ(status.code(), ETIMEDOUT);
    EXPECT_THAT(status.message(), HasSubstr(cause));
  }

  // Has the servers in `heartbeats_` report, and register again.
  void AcceptRestore() {
    const auto heartbeats = std::exchange(heartbeats_, {});
    ASSERT_EQ(GetCode(AcceptRestoreRequest()), 0);
    for (const auto& [server, heartbeat] : heartbeats) {
      ReportMembershipRequest report{GetView().settings.cluster_id, server, heartbeat.witness};
      report.snapshot = snapshot_;
      ASSERT_EQ(GetCode(report), 0);
    }
    for (const auto& [server, heartbeat] : heartbeats)
      heartbeats_[server] = RegisterAgain(heartbeat);
  }

  HeartbeatRequest RegisterAgain(HeartbeatRequest heartbeat) {
    RegisterRequest request = MakeRegistration(heartbeat.server);
    request.witness = heartbeat.witness;
    heartbeat.incarnation = test::GetValue(Register(request)).incarnation;
    return heartbeat;
  }

  // Afterwards, each new client must fetch the request epoch for its first mutation.
  void ExpireOutcomes() {
    simulator_.RunFor(RequestExpiry::kMinRetentionTime + 1min);
    ASSERT_EQ(CountKeys(kRequests), 0);
  }

  MemoryDatabase backup_;
  std::string snapshot_;  // Of the membership in `backup_`.
};

TEST(MembershipSnapshotTest, ASnapshotOfFormat4IsDecoded) {
  const MembershipSnapshot snapshot{.format_version = 4, .entries = {{.id = 7}}};
  std::string encoded = EncodeValue(snapshot);
  encoded.resize(encoded.size() - EncodeValue(snapshot.skipped_files).size() -
                 EncodeValue(snapshot.recovered_copies).size());
  const auto decoded = DecodeValue<MembershipSnapshot>({.value = encoded});
  ASSERT_TRUE(decoded.ok());
  EXPECT_EQ(decoded->entries.at(0).id, 7);
}

TEST(MembershipSnapshotTest, SkippedFilesOfFormat5AreDecoded) {
  const std::size_t count_size = sizeof(std::uint32_t);
  const SkippedFiles expected{3, 9, {{4, 6}}, {{10, 20}}, {30, 40}};
  std::string record = EncodeValue(expected);
  record.resize(record.size() - count_size);
  const auto decoded_record = DecodeValue<SkippedFiles>({.value = record});
  ASSERT_TRUE(decoded_record.ok());
  EXPECT_EQ(EncodeValue(*decoded_record), EncodeValue(expected));

  MembershipSnapshot snapshot{.format_version = 5, .generation = 2, .entries = {{.id = 7}}};
  std::string encoded = EncodeValue(snapshot);
  encoded.resize(encoded.size() - 2 * count_size);
  encoded += EncodeValue(std::uint32_t{2}) + record + record;
  snapshot.skipped_files = {expected, expected};
  const auto decoded = DecodeValue<MembershipSnapshot>({.value = encoded});
  ASSERT_TRUE(decoded.ok());
  EXPECT_EQ(EncodeValue(*decoded), EncodeValue(snapshot));
}

TEST_F(RollbackTest, AServerWhoseRegistrationWasLostIsToldToRegisterAgain) {
  const Incarnation incarnation = GetView().FindServer(0)->incarnation + 1;
  EXPECT_EQ(GetCode(HeartbeatRequest{.server = 0, .incarnation = incarnation}), kShardMovedError);
}

TEST_F(RollbackTest, RunningServicesRefuseUntilTheCurrentContentsAreBack) {
  const auto heartbeats = std::exchange(heartbeats_, {});
  simulator_.RunFor(100ms);
  const MemoryDatabase current = std::exchange(database_, backup_);
  ExpectRefusal("which a metadata service has seen");
  EXPECT_EQ(services_[0].service->CollectMetrics().state(), "etcd-rolled-back");
  database_ = current;
  heartbeats_ = heartbeats;
  EXPECT_EQ(LookUp("/current").status().code(), ENOENT);
}

// Writes to the old etcd have raised its revision, and only service 0 has seen the create.
TEST_F(RollbackTest, AServiceThatMissedTheLostChangeDoesNotAnswerAfterAnElection) {
  backup_ = database_;
  simulator_.RunFor(1s);
  const auto informed_client = StartClient("informed", 0);
  const auto other_client = StartClient("other", 1);
  const CreateRequest create{.path = {.path = "/new"}};
  ASSERT_TRUE(RunTask(informed_client->meta.Call(create, GetDeadline())).ok());
  database_ = backup_;
  database_.ElectLeader();
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(database_.Apply({.puts = {{"key"}}}).ok());
  const LookupRequest lookup{create.path};
  EXPECT_THAT(RunTask(other_client->meta.Call(lookup, GetDeadline())).status().message(),
              HasSubstr("etcd was rolled back"));
}

TEST_F(RollbackTest, NewServicesLearnItFromTheServersWhateverTheRevision) {
  for (std::size_t index = 0; index < kServiceCount; ++index) StopService(index);
  database_ = backup_;
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(database_.Apply({.puts = {{"key"}}}).ok());
  RestartServices();
  ExpectRefusal("but server=");

  heartbeats_.clear();
  RestartServices();
  ExpectRefusal("but server=");
}

TEST_F(RollbackTest, NewServicesWaitForAWitness) {
  heartbeats_.clear();
  simulator_.RunFor(100ms);
  RestartServices();
  ExpectRefusal("waiting for storage servers");
}

TEST_F(RollbackTest, NewServerProcessesConfirmAnEtcdWhoseOutcomesHaveExpired) {
  ExpireOutcomes();
  const auto heartbeats = std::exchange(heartbeats_, {});
  simulator_.RunFor(kLeaseExpiryTime);
  RestartServices();
  client_ = StartClient("restarted");
  for (const auto& [server, heartbeat] : heartbeats) {
    RegisterRequest request = MakeRegistration(server);
    request.witness = heartbeat.witness;
    const Result<RegisterReply> reply = Register(request);
    ASSERT_TRUE(reply.ok()) << reply.status().message();
    heartbeats_[server] = heartbeat;
    heartbeats_[server].incarnation = reply->incarnation;
  }
  EXPECT_TRUE(LookUp("/previous").ok());
}

TEST_F(RollbackTest, AFindingIsNotPublishedInTheCurrentEtcd) {
  for (Duration delay = 0ms; delay <= RollbackGuard::kPollInterval + 10ms; delay += 2ms) {
    MemoryDatabase current_database = std::exchange(database_, backup_);
    simulator_.RunFor(delay);
    database_ = std::move(current_database);
    simulator_.RunFor(2 * RollbackGuard::kPollInterval);
    ASSERT_TRUE(LookUp("/previous").ok()) << "delay_ns=" << delay.count();
  }
}

TEST_F(RollbackTest, OneOfFourServersNeverConfirms) {
  const HeartbeatRequest heartbeat = heartbeats_[1];
  std::erase_if(heartbeats_, [](const auto& entry) { return entry.first != 0; });
  simulator_.RunFor(100ms);
  RestartServices();
  EXPECT_EQ(LookUp("/previous").status().code(), ETIMEDOUT);
  heartbeats_[1] = heartbeat;
  EXPECT_TRUE(LookUp("/previous").ok());
}

TEST_F(RollbackTest, EachRestoreOfTheSameBackupMustBeAccepted) {
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    const Revision view_revision = GetView().revision;
    database_ = backup_;
    if (restore_count == 1) RestartServices();
    ExpectRefusal("etcd was rolled back");
    AcceptRestore();
    EXPECT_EQ(Rename("/current", "/previous"), 0);
    EXPECT_GT(GetView().revision, view_revision);
    simulator_.RunFor(2 * kHeartbeatInterval);
  }
}

// The servers' witnesses advance only with mutations, but each write of data adds revisions too.
TEST_F(RollbackTest, RevisionsRiseAboveThoseThatNoServerHasWitnessed) {
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    for (int count = 0; count < 20'000; ++count)
      ASSERT_TRUE(database_.Apply({.puts = {{"key"}}}).ok());
    ASSERT_EQ(GetCode(ReportSpaceRequest{.server = 0}), 0);
    const Revision view_revision = GetView().revision;
    for (std::size_t index = 0; index < kServiceCount; ++index) StopService(index);
    simulator_.RunFor(100ms);
    database_ = backup_;
    RestartServices();
    AcceptRestore();
    EXPECT_GT(GetView().revision, view_revision);
    simulator_.RunFor(2 * kHeartbeatInterval);  // The servers learn the generation.
  }
}

TEST_F(RollbackTest, ARestorePassesAWitnessThatIsAheadOfTheClockInFewTransactions) {
  constexpr Revision kWitnessedRevision = Revision{1} << 55;
  heartbeats_[0].witness.event_revision = kWitnessedRevision;
  database_ = backup_;
  ASSERT_NO_FATAL_FAILURE(AcceptRestore());
  EXPECT_GT(GetView().revision, kWitnessedRevision);
  EXPECT_LT(database_.GetStatus().revision, backup_.GetStatus().revision + 200);
  EXPECT_EQ(Rename("/current", "/previous"), 0);
  EXPECT_GT(LookUp("/previous")->entry_revision, kWitnessedRevision);
}

TEST_F(RollbackTest, AServerThatWasAbsentAtTheRestoreIsAdmittedAndMissesNoEvent) {
  FileId last_file = 0;
  for (int index = 0; index < 500; ++index) {
    last_file = Create("/file")->id;
    ASSERT_EQ(Remove("/file"), 0);
  }
  HeartbeatRequest late_heartbeat = heartbeats_.extract(0).mapped();
  const Revision applied_revision = ReadEvents(0).back().revision;
  late_heartbeat.events_after_revision = late_heartbeat.witness.event_revision = applied_revision;
  for (auto& [server, heartbeat] : heartbeats_) heartbeat.witness = {};
  for (std::size_t index = 0; index < kServiceCount; ++index) StopService(index);
  simulator_.RunFor(100ms);
  database_ = backup_;
  RestartServices();
  AcceptRestore();
  simulator_.RunFor(1s);

  EXPECT_EQ(GetCode(late_heartbeat), kShardMovedError);
  EXPECT_EQ(GetCode(RegisterAgain(late_heartbeat)), 0);
  EXPECT_TRUE(ReadEvents(0, applied_revision).empty());
  EXPECT_GT(Create("/file")->id, last_file);
  ASSERT_EQ(Remove("/file"), 0);
  EXPECT_EQ(ReadEvents(0, applied_revision).size(), 1);
}

TEST_F(RollbackTest, TheHolderOfALockThatTheBackupLacksLosesItsSessionFirst) {
  const auto holder_client = StartClient("holder");
  MetaSession holder(holder_client->meta);
  MetaSession other(client_->meta);
  const SessionId session = *RunTask(holder.Open(GetDeadline()));
  const FileId file = LookUp("/previous")->id;
  backup_ = database_;
  const FileLock lock{.mode = LockMode::kExclusive};
  ASSERT_TRUE(RunTask(holder.SetLock(file, lock, GetDeadline())).ok());
  database_ = backup_;
  AcceptRestore();
  ASSERT_TRUE(RunTask(other.SetLock(file, lock, GetDeadline())).ok());
  EXPECT_LT(holder.GetExpiry(session), simulator_.Now());
}

// A mount keeps the permissions with the highest version that it has seen.
TEST_F(RollbackTest, AChangeOfModeSupersedesThoseThatTheBackupLacks) {
  const auto set_mode = [&](std::uint32_t mode) {
    const SetAttributesRequest request{.file = kRootDirectoryId, .mode = mode};
    return RunTask(client_->meta.SetAttributes(request, GetDeadline()))->permission_version;
  };
  set_mode(0755);
  const std::uint64_t lost_version = set_mode(0777);
  database_ = backup_;
  AcceptRestore();
  const std::uint64_t restored_version = LookUp("/")->permission_version;
  EXPECT_GT(restored_version, lost_version);
  EXPECT_GT(set_mode(0700), restored_version);
}

// Otherwise a snapshot and a lagging member would both reach the announced progress, and vote.
TEST_F(RollbackTest, NeitherAChangeNorItsRetrySucceedsBeforeItsProgressIsKnown) {
  const auto client = StartClient("creator", 0);
  const CreateRequest request{.path = {.path = "/new"}};
  // The service needs a block of ids and the progress of earlier changes, or the create would not
  // even commit.
  ASSERT_TRUE(
      RunTask(client->meta.Call(CreateRequest{.path = {.path = "/earlier"}}, GetDeadline())).ok());
  faults_.is_status_unavailable = true;
  const Status status = RunTask(client->meta.Call(request, GetDeadline())).status();
  EXPECT_EQ(status.code(), ETIMEDOUT);
  EXPECT_THAT(status.message(), HasSubstr("has not reported the progress"));

  faults_.is_status_unavailable = false;
  const Revision revision = database_.GetStatus().revision;
  ASSERT_TRUE(RunTask(client->meta.Remove({{.path = "/new"}}, GetDeadline())).ok());
  const auto progress = RunTask(client->meta.Call(ExchangeEtcdProgressRequest(), GetDeadline()));
  ASSERT_TRUE(progress.ok());
  EXPECT_GT(progress->progress.revision, revision);
}

// A snapshot and a lagging member may elect a leader whose log ends at the announced progress.
TEST_F(RollbackTest, TheLossOfEntriesPastTheAnnouncedProgressIsNoRollback) {
  simulator_.RunFor(5s);
  backup_ = database_;
  faults_.is_status_unavailable = true;
  const CreateRequest request{.path = {.path = "/new"}};
  ASSERT_EQ(RunTask(client_->meta.Call(request, simulator_.Now() + 2s)).status().code(), ETIMEDOUT);
  database_ = backup_;
  database_.ElectLeader();
  faults_.is_status_unavailable = false;
  EXPECT_EQ(LookUp("/previous").status().message(), "");
}

// The progress is sampled for the create, but not for the heartbeats that follow it.
TEST_F(RollbackTest, NoServerWitnessesAHeartbeatPastTheAnnouncedProgress) {
  ASSERT_TRUE(Create("/new").ok());
  for (std::size_t index = 0; index < kServiceCount; ++index) {
    const auto client = StartClient("reader", index);
    ASSERT_TRUE(RunTask(client->meta.Call(LookupRequest{{.path = "/new"}}, GetDeadline())).ok());
  }
  backup_ = database_;
  faults_.is_status_unavailable = true;
  simulator_.RunFor(2 * kHeartbeatInterval);
  database_ = backup_;
  database_.ElectLeader();
  faults_.is_status_unavailable = false;
  EXPECT_EQ(LookUp("/new").status().message(), "");
}

// The second create would get the revision of the first.
TEST_F(RollbackTest, AWriteToTheOldEtcdDoesNotHideALostChange) {
  const auto client = StartClient("writer", 0);
  const auto create = [&](const std::string& path) {
    const CreateRequest request{.path = {.path = path}, .type = FileType::kDirectory};
    return client->meta.Call(request, GetDeadline());
  };
  ASSERT_TRUE(RunTask(create("/first")).ok());
  simulator_.RunFor(2 * kHeartbeatInterval);
  for (Duration delay = 0us; delay < 6ms; delay += 500us) {
    backup_ = database_;
    ASSERT_TRUE(RunTask(create(fmt::format("/lost-{}", delay.count()))).ok());
    TaskScope pending;
    pending.Spawn(create(fmt::format("/late-{}", delay.count())),
                  [](const Result<CreateReply>&) {});
    simulator_.RunFor(delay);
    const auto heartbeats = std::exchange(heartbeats_, {});
    const MemoryDatabase current = std::exchange(database_, backup_);
    simulator_.RunFor(1s);
    ASSERT_EQ(services_[0].service->CollectMetrics().state(), "etcd-rolled-back");
    database_ = current;
    heartbeats_ = heartbeats;
    simulator_.RunFor(5s);
  }
}

// Both histories have held one election, and service 0 has not seen the lost change.
TEST_F(RollbackTest, AnOldEtcdInTheSameTermIsNotServed) {
  const auto reader = StartClient("reader", 0);
  const auto writer = StartClient("writer", 1);
  backup_ = database_;
  backup_.ElectLeader();
  database_.ElectLeader();
  simulator_.RunFor(3 * kHeartbeatInterval);
  heartbeats_.clear();
  const CreateRequest request{.path = {.path = "/new"}, .type = FileType::kDirectory};
  ASSERT_TRUE(RunTask(writer->meta.Call(request, GetDeadline())).ok());
  ASSERT_TRUE(StartService(1, {}).ok());
  database_ = backup_;
  const auto reply = RunTask(reader->meta.Call(LookupRequest{{.path = "/new"}}, GetDeadline()));
  EXPECT_EQ(reply.status().code(), ETIMEDOUT);
}

TEST_F(RollbackTest, StaleReadsGiveNoWrongAnswer) {
  const FileId file = Create("/new")->id;
  faults_.stale_database = backup_;
  EXPECT_EQ(LookUp("/current").status().code(), ENOENT);
  EXPECT_EQ(Call(GetLayoutsRequest{{file}})->files.size(), 1);
  EXPECT_EQ(GetCode(DeleteUnknownFileRequest{file, {0}}), EEXIST);
  EXPECT_THAT(Call(ListFilesRequest()).status().message(), HasSubstr("stale read"));
  faults_.stale_database.reset();
  EXPECT_EQ(Call(ListFilesRequest())->files.size(), 2);
}

}  // namespace
}  // namespace stripeflow::meta
