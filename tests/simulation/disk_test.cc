#include <algorithm>

#include "protocol/peer_messages.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/scenario.h"
#include "store/io/log_device.h"
#include "store/log/commit_record.h"

namespace stripeflow::simulation {
namespace {

constexpr Extent kRange = {0, 256 * kKiB};

class DiskTest : public RedundancyTest {};
SF_INSTANTIATE_REDUNDANCY_TEST(DiskTest);

TEST_P(DiskTest, FailedFlushIsNeverAcknowledged) {
  config_.has_failover = false;  // Otherwise delegates would take the write.
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  ServerNode& server = scenario.GetHome(file, 0);
  server.InjectIoErrors(&simulator::DriveOptions::flush_error_probability, 1);
  EXPECT_FALSE(scenario.Run(scenario.client().Write(file, {kRange}, 5s)).ok());
  server.InjectIoErrors(&simulator::DriveOptions::flush_error_probability, 0);
  server.CutPower();
  server.Start();
  EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
}

TEST_P(DiskTest, OverwrittenSpaceSettlesNearTheLiveSize) {
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  const SpaceUsage initial = MeasureSpaceUsage(scenario);
  simulator::Random& random = scenario.simulator.random();
  for (std::uint64_t written_size = 0; written_size < 20 * kRange.size;) {
    const std::uint64_t size = random.GenerateBetween(1, 8 * kStripeSize);
    scenario.Write(file, {random.GenerateBelow(kRange.size - size), size});
    written_size += size;
  }
  scenario.RunFor(4 * config_.version_lifetime);
  const SpaceUsage usage = MeasureSpaceUsage(scenario);
  EXPECT_LE(usage.fragment_bytes + usage.parity_bytes,
            (initial.fragment_bytes + initial.parity_bytes) * 13 / 10)
      << usage.Describe();
  EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
}

// The fragment of the failed write keeps a job waiting for the version floor. An overwrite makes
// that job due early, and no earlier pass may satisfy it.
TEST(ReconcilerTest, OverwriteIsReclaimedWhileAJobWaitsForTheFloor) {
  Scenario scenario({.version_lifetime = 10min});
  TrackedFile& file = scenario.CreateFile();
  const Extent unit = {0, kStripeSize};
  ServerNode& home = scenario.GetHome(file, 0);
  scenario.Write(file, unit);
  StoredFragment orphan =
      scenario.Run(home.store()->ListFragments(file.id(), {home.id()}, 1))->front();
  const SharedBytes data =
      *scenario.Run(home.store()->ReadData(orphan.address, IoPriority::kBackground));
  --orphan.entry.fragment.version;
  SF_EXPECT_OK(scenario.Run(CommitRecord(scenario.control_loop(), *home.store(),
                                         PutFragment{file.id(), orphan.entry}, data)));
  for (int count = 0; count < 2; ++count) scenario.Write(file, unit);
  scenario.RunFor(40s);
  const Record freeing = FreeFragment{file.id(), orphan.entry.fragment.GetKey()};
  SF_EXPECT_OK(scenario.Run(CommitRecord(scenario.control_loop(), *home.store(), freeing)));
  SF_EXPECT_OK(scenario.Run(
      scenario.CallServer(home, ReconcileRequest{file.id()}, scenario.simulator.Now() + 1s)));
  const SpaceUsage usage = MeasureSpaceUsage(scenario);
  scenario.Write(file, unit);
  scenario.RunFor(3s);
  EXPECT_EQ(MeasureSpaceUsage(scenario), usage);
}

TEST(DuplicateParityTest, GroupThatWasResentAroundAPausedHolderIsFreed) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.RunFor(5s);  // The sweep after the start is over.
  const auto write =
      scenario.Start(scenario.client().Write(file, {{0, kStripeSize}}, kLongTimeout));
  const auto find_holder = [&] {
    return std::ranges::find_if(scenario.servers(), [&](const auto& server) {
      return server.get() != &scenario.GetHome(file, 0) &&
             server->GetStatus().writes.active_count > 0;
    });
  };
  ASSERT_TRUE(
      scenario.simulator.RunUntil([&] { return find_holder() != scenario.servers().end(); }));
  ServerNode& holder = **find_holder();
  scenario.RunFor(50us);  // The credit is on its way.
  holder.SetPaused(true);
  SF_EXPECT_OK(scenario.Wait(write));
  holder.SetPaused(false);
  scenario.RunFor(1s);
  ASSERT_EQ(MeasureSpaceUsage(scenario).parity_bytes, 2 * kStripeSize);
  scenario.RunFor(2 * scenario.config.version_lifetime);
  EXPECT_EQ(MeasureSpaceUsage(scenario).parity_bytes, kStripeSize);
}

using ReadOnlyIndexTest = RedundancyTest;
SF_INSTANTIATE_REDUNDANCY_TEST(ReadOnlyIndexTest);

TEST_P(ReadOnlyIndexTest, TruncatesAndRestartsWorkAfterTheLogHasRunOutOfSegments) {
  Scenario scenario(config_);
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  ServerNode& server = scenario.GetHome(file, 0);
  simulator::DriveOptions& options = server.drive().options();
  std::uint64_t size = kRange.size;
  const auto restart_and_read = [&] {
    server.CutPower();
    server.Start();
    EXPECT_EQ(scenario.Read(file, kRange, 1).size(), size);
  };
  options.is_index_read_only = true;
  options.capacity = 0;
  restart_and_read();
  for (int round = 0; round < 3; ++round) {
    for (int count = 0; count < 150 && !HasFailure(); ++count) {
      SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, --size, kLongTimeout)));
    }
    restart_and_read();
  }
  options = config_.drive;
  scenario.RunFor(10s);
  scenario.Write(file, {kRange.size - 1, 1});
  size = kRange.size;
  restart_and_read();
  EXPECT_TRUE(scenario.RunUntilHealthy());
}

TEST(ExhaustedLogTest, AServerStartsBehindTheHorizonOfTheEventLog) {
  Scenario scenario({.redundancy = Redundancy::kNone});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  ServerNode& server = scenario.GetHome(file, 0);
  server.drive().options().is_index_read_only = true;
  server.drive().options().capacity = 0;
  const auto restart_server = [&] {
    server.CutPower();
    scenario.RunFor(3 * scenario.config.lease_duration);
    // Their caches still have the dropped events.
    for (const auto& meta : scenario.metas()) {
      meta->Kill();
      meta->Start();
    }
    server.Start();
    ASSERT_TRUE(scenario.RunUntilHealthy());
  };
  // The server has no entry for either file.
  TrackedFile& empty_file = scenario.CreateFile("/empty");
  const SizeRequest deleted_request{scenario.CreateFile("/deleted").id()};
  const Record record = UpdateFile{file.id()};
  restart_server();
  while (scenario.Run(CommitRecord(scenario.control_loop(), *server.store(), record)).ok())
    continue;
  std::uint64_t size = kRange.size;
  for (int count = 0; count < 50; ++count) {
    SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, --size, kLongTimeout)));
  }
  SF_EXPECT_OK(scenario.Run(scenario.client().Move("/deleted", kNoName, kLongTimeout)));
  for (int round = 0; round < 2; ++round) {
    restart_server();
    EXPECT_EQ(scenario.Read(file, kRange, 1).size(), size);
    EXPECT_EQ(scenario.GetSize(empty_file, 1), 0);
    const auto reply =
        scenario.Run(scenario.CallServer(server, deleted_request, scenario.simulator.Now() + 10s));
    EXPECT_EQ(reply.status().code(), ESTALE);
    server.drive().options() = scenario.config.drive;
    scenario.RunFor(10s);
  }
}

TEST(PurgeTest, AnAppendThatWaitsForALongPurgeIsNoHungDisk) {
  ClusterConfig config{.server_count = 1, .redundancy = Redundancy::kNone};
  config.store.capacity = 2 * kMiB;
  Scenario scenario(config);
  ServerNode& server = *scenario.servers()[0];
  Store& store = *server.store();
  const FileId deleted_file = scenario.CreateFile("/deleted").id();
  const FileId new_file = scenario.CreateFile("/new").id();
  const SharedBytes data = ShareBytes(ByteVector(kStripeSize));
  const auto make_record = [](FileId file, std::uint64_t index, FragmentState state) -> Record {
    return PutFragment{file,
                       {{.version = 1, .extents = {{index * kStripeSize, kStripeSize}}}, state}};
  };
  // The purge frees no space until it has removed the entries without data.
  for (std::uint64_t index = 0; index < 20'000; ++index) {
    const bool has_data = index > 19'000;
    store.Append(
        {.record = make_record(deleted_file, index,
                               has_data ? FragmentState::kStored : FragmentState::kMissing),
         .data = has_data ? data : SharedBytes()});
  }
  scenario.RunFor(1s);
  server.drive().options().index_latency = 200ms;
  const Record deletion = UpdateFile{deleted_file, {.is_deleted = true}};
  SF_EXPECT_OK(scenario.Run(CommitRecord(scenario.control_loop(), store, deletion)));
  std::optional<Status> status;
  store.Append({.record = make_record(new_file, 0, FragmentState::kStored),
                .data = data,
                .on_commit = [&](const Result<Commit>& commit) { status = commit.status(); }});
  const Duration wait_time = scenario.MeasureTime([&] {
    for (; !status; scenario.RunFor(100ms))
      EXPECT_EQ(server.GetStatus().state, ServerState::kHealthy);
  });
  SF_EXPECT_OK(*status);
  EXPECT_GT(wait_time, config.lease_duration);
}

TEST(LostDiskTest, EmptyOrOldDiskIsRefusedWithoutParity) {
  for (const bool is_empty : {false, true}) {
    Scenario scenario({.redundancy = Redundancy::kNone});
    TrackedFile& file = scenario.CreateFile();
    ServerNode& server = scenario.GetHome(file, 0);
    const simulator::DriveContents snapshot = server.drive().contents();
    scenario.Write(file, kRange);
    scenario.RunFor(2 * kHeartbeatInterval);
    server.ReplaceDrive(is_empty ? simulator::DriveContents() : snapshot);
    server.Start();
    EXPECT_EQ(scenario.Run(scenario.client().Read(file, {kRange}, 20s)).status().code(), ETIMEDOUT);
    ASSERT_TRUE(server.exit_status());
    EXPECT_EQ(server.exit_status()->code(), EMEDIUMTYPE);
  }
}

TEST(LostDiskTest, EveryDiskCanBeLostInTurnAndItsRebuildInterrupted) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 2 * kRange.size});
  SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, kRange.size - 5, kLongTimeout)));
  scenario.Write(file, {kRange.size - 1, 1});
  for (const auto& server : scenario.servers()) {
    server->ReplaceDrive({});
    server->Start();
    ASSERT_TRUE(
        scenario.simulator.RunUntil([&] { return server->GetStatus().rebuild.rebuilt_bytes > 0; }));
    server->CutPower();
    server->Start();
    EXPECT_EQ(scenario.Read(file, {0, 2 * kRange.size}, 1).size(), kRange.size);
    ASSERT_TRUE(scenario.RunUntilHealthy());
  }
}

TEST(LostDiskTest, RepairThatRestoresNothingIsNotRepeatedAtTheNextStart) {
  Scenario scenario({});
  ServerNode& server = *scenario.servers()[0];
  SF_EXPECT_OK(scenario.Run(CommitRecord(scenario.control_loop(), *server.store(),
                                         SetVariable{Variable::kStablePosition, 0})));
  scenario.RunFor(2 * kHeartbeatInterval);
  scenario.RepairDisk(server, {});
  TrackedFile& file = scenario.CreateFile();
  server.Kill();
  scenario.servers()[1]->ReplaceDrive({});
  scenario.servers()[1]->Start();
  server.Start();
  EXPECT_EQ(scenario.GetSize(file), 0);
}

TEST(LostDiskTest, TransientReadErrorsDuringARepairLeaveNothingUnprotected) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  ServerNode& failing_server = *scenario.servers()[1];
  failing_server.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 1);
  scenario.servers()[0]->ReplaceDrive({});
  scenario.servers()[0]->Start();
  scenario.RunFor(3s);
  failing_server.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 0);
  ASSERT_TRUE(scenario.RunUntilHealthy());
  failing_server.ReplaceDrive({});
  failing_server.Start();
  EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
}

TEST(LostDiskTest, AZeroedSegmentIsRestoredBeforeItsServerIsHealthy) {
  Scenario scenario({});
  const std::uint64_t segment_size = scenario.config.store.segment_size;
  const Extent range{0, 8 * segment_size * scenario.servers().size()};
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, range);
  scenario.RunFor(1min);
  ServerNode& server = *scenario.servers()[0];
  server.CutPower();
  server.Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  server.CutPower();
  const std::uint64_t offset = kFirstSegmentOffset + 3 * segment_size;
  server.drive().contents().log.CopyRange({}, offset, offset + segment_size);
  server.Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  scenario.RepairDisk(*scenario.servers()[1], {});
  EXPECT_EQ(scenario.Read(file, range, 1).size(), range.size);
}

TEST(LostDiskTest, WithoutParityDamageRightAfterAnAcknowledgementGivesEio) {
  Scenario scenario({.redundancy = Redundancy::kNone});
  TrackedFile& file = scenario.CreateFile();
  const Extent unit{0, kStripeSize};
  ServerNode& server = scenario.GetHome(file, 0);
  scenario.Write(file, kRange);
  scenario.RunFor(1s);
  scenario.Write(file, unit);
  const auto found =
      scenario.Run(server.store()->FindFragments(file.id(), server.GetStatus().server_id, {unit}));
  const DataAddress address = found->fragments.back().address;
  server.CutPower();
  server.drive().contents().index = {};
  const LogGeometry geometry{.segment_size = scenario.config.store.segment_size};
  server.drive().contents().log.FlipBit(geometry.GetDiskOffset(address.segment, address.offset), 0);
  server.Start();
  scenario.history.allowances().has_lost_data = true;
  EXPECT_EQ(scenario.Run(scenario.client(1).Read(file, {unit}, kLongTimeout)).status().code(), EIO);
}

TEST(LostDiskTest, TwoLostDisksGiveEioOnlyForTheirFiles) {
  Scenario scenario({.server_count = 6});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  scenario.history.allowances().has_lost_data = true;
  for (const std::uint64_t offset : {0U, kStripeSize})
    scenario.GetHome(file, offset).ReplaceDrive({});
  for (const auto& server : scenario.servers()) server->Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  EXPECT_EQ(scenario.Run(scenario.client(1).Read(file, {kRange}, kLongTimeout)).status().code(),
            EIO);
  EXPECT_EQ(scenario.Read(file, {2 * kStripeSize, kStripeSize}, 1).size(), kStripeSize);

  TrackedFile& new_file = scenario.CreateFile("/new");
  scenario.Write(new_file, kRange);
  EXPECT_EQ(scenario.Read(new_file, kRange, 1).size(), kRange.size);
  SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, 0, kLongTimeout)));
  scenario.Write(file, kRange);
  EXPECT_EQ(scenario.GetSize(file, 1), kRange.size);
  EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
}

}  // namespace
}  // namespace stripeflow::simulation
