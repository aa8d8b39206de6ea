#include "protocol/peer_messages.h"
#include "protocol/pin_messages.h"
#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/scenario.h"
#include "store/log/commit_record.h"

namespace stripeflow::simulation {
namespace {

constexpr Extent kUnit = {0, kStripeSize};
constexpr Extent kRange = {0, 96 * kKiB};

// The version floor does not advance during a test.
class ReclamationTest : public testing::Test {
 protected:
  template <typename Request>
  Result<typename Request::Reply> CallHome(Request request) {
    return scenario_.Run(scenario_.CallServer(home_, request, scenario_.simulator.Now() + 1min));
  }
  void RestartHome() {
    home_.Kill();
    home_.Start();
    ASSERT_TRUE(scenario_.RunUntilHealthy());
  }
  std::vector<StoredFragment> ListHomeFragments() {
    return *scenario_.Run(home_.store()->ListFragments(file_.id(), {home_.id()}, 1000));
  }

  Scenario scenario_{{.version_lifetime = 600min, .engine = {.avoids_stragglers = false}}};
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode& home_ = scenario_.GetHome(file_, 0);  // Also the coordinator.
};

// Each lost disk takes writers' groups with it, so their members look like those of failed writes.
TEST_F(ReclamationTest, SpaceStaysBoundedWhileServersKeepRestarting) {
  ServerNode& holder = scenario_.GetHome(file_, kStripeSize);
  for (int round = 0; round < 10; ++round) {
    scenario_.Write(file_, kRange);
    scenario_.RepairDisk(holder, {});
    for (const auto& server : scenario_.servers()) server->Kill();
    for (const auto& server : scenario_.servers()) server->Start();
    ASSERT_TRUE(scenario_.RunUntilHealthy());
  }
  scenario_.RunFor(10s);
  EXPECT_EQ(MeasureSpaceUsage(scenario_).fragment_bytes, kRange.size);
}

TEST_F(ReclamationTest, DataWhoseParityWasLostIsFreedAtAHomeThatNeverRestarts) {
  ServerNode& holder = scenario_.GetHome(file_, 3 * kStripeSize);
  for (int round = 0; round < 5; ++round) {
    scenario_.Write(file_, kRange);
    scenario_.RepairDisk(holder, {});
  }
  scenario_.RunFor(30s);
  EXPECT_EQ(MeasureSpaceUsage(scenario_).fragment_bytes, kRange.size);
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

// Their groups would be on the other servers, since the absent disk accepts none.
TEST_F(ReclamationTest, FailedWritesAreFreedWhileADiskIsAbsent) {
  constexpr Extent kTwoUnits = {0, 2 * kStripeSize};
  ServerNode& absent = scenario_.GetHome(file_, 3 * kStripeSize);
  absent.CutPower();
  scenario_.RunFor(20s);
  ASSERT_TRUE(scenario_.GetView().FindServer(absent.id())->HasAbsentDisk());
  scenario_.fabric().Partition("client0", scenario_.GetHome(file_, kStripeSize).host());
  for (int round = 0; round < 40; ++round) {
    EXPECT_FALSE(scenario_.Run(scenario_.client().Write(file_, {kTwoUnits}, 2s)).ok());
    scenario_.Write(file_, kTwoUnits, 1);
  }
  scenario_.RunFor(1min);
  // Those from before the first pass stay.
  EXPECT_LE(ListHomeFragments().size(), 8);
  scenario_.fabric().HealAll();
  absent.Start();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  SF_EXPECT_OK(AuditProtection(scenario_));
}

// Without the fence, the late group would list the freed fragment, and so not protect its mate.
TEST_F(ReclamationTest, WriterWhoseFragmentWasFreedSendsItAgainBeforeItsGroup) {
  constexpr Extent kTwoUnits = {0, 2 * kStripeSize};
  ServerNode& mate_home = scenario_.GetHome(file_, kStripeSize);
  scenario_.fabric().Partition(scenario_.clients()[0]->host(), mate_home.host());
  const auto write = scenario_.Start(scenario_.client().Write(file_, {kTwoUnits}, 10min));
  scenario_.RunFor(1s);
  scenario_.Write(file_, kUnit, 1);
  scenario_.RunFor(30s);
  ASSERT_EQ(ListHomeFragments().size(), 1);

  scenario_.fabric().HealAll();
  SF_EXPECT_OK(scenario_.Wait(write));
  SF_EXPECT_OK(AuditProtection(scenario_));
  scenario_.RepairDisk(mate_home, {});
  EXPECT_EQ(scenario_.Read(file_, kTwoUnits, 1).size(), kTwoUnits.size);
}

// The test acts as the coordinator, whose FreeRequest arrives after the writer has sent the
// fragment again.
TEST_F(ReclamationTest, FragmentThatIsResentAfterARestartIsNoLongerFenced) {
  const std::string client_host = scenario_.clients()[0]->host();
  for (const auto& server : scenario_.servers()) {
    if (server.get() != &home_) scenario_.fabric().Partition(client_host, server->host());
  }
  const auto write = scenario_.Start(scenario_.client().Write(file_, {kUnit}, 10min));
  scenario_.RunFor(1s);
  RestartHome();
  scenario_.RunFor(5s);
  PassToken token = {file_.id(), MakeStamp(100, 0)};
  const WindowFragment listed = CallHome(OpenWindowRequest{token})->fragments.at(0);
  EXPECT_TRUE(listed.is_fenced);

  scenario_.fabric().HealAll();
  SF_EXPECT_OK(scenario_.Wait(write));
  const FreeRequest freeing = {token, {}, {listed.entry.fragment.GetKey()}, kUnit};
  EXPECT_EQ(CallHome(freeing).status().code(), kFencedError);
  token.id += 2;
  EXPECT_FALSE(CallHome(OpenWindowRequest{token})->fragments.at(0).is_fenced);
}

// The test acts as the worker. Each slow writer of a shared file pins its own version.
TEST_F(ReclamationTest, PinKeepsOnlyItsOwnVersionFromAnOpenPass) {
  for (int round = 0; round < 4; ++round) scenario_.Write(file_, kUnit);
  const PassToken token = {file_.id(), MakeStamp(100, 0)};
  std::vector<FragmentKey> keys;
  const Window window = *CallHome(OpenWindowRequest{token, {}, 16, 16});
  for (const WindowFragment& listed : window.fragments)
    keys.push_back(listed.entry.fragment.GetKey());
  ASSERT_EQ(keys.size(), 4);
  ASSERT_TRUE(CallHome(PinRequest{file_.id(), keys[2]})->is_present);
  SF_EXPECT_OK(CallHome(FreeRequest{token, {}, {keys[0]}, kUnit}));
  EXPECT_EQ(CallHome(FreeRequest{token, {}, {keys[1], keys[2]}, kUnit}).status().code(),
            kFencedError);
  const std::vector<StoredFragment> remaining = ListHomeFragments();
  ASSERT_EQ(remaining.size(), 2);
  EXPECT_EQ(remaining[0].entry.fragment.GetKey(), keys[2]);
}

// The pass holds the file's lock, which the repair needs.
TEST_F(ReclamationTest, PassStopsWaitingForAServerThatHasRestarted) {
  scenario_.Write(file_, {kStripeSize, kStripeSize});
  scenario_.Write(file_, {kStripeSize, kStripeSize / 2});
  ServerNode& server = scenario_.GetHome(file_, kStripeSize);
  const std::uint64_t read_bytes = server.GetStatus().disk.read_bytes;
  const auto is_trimming = [&] { return server.GetStatus().disk.read_bytes > read_bytes; };
  ASSERT_TRUE(scenario_.simulator.RunUntil(is_trimming, 10s));
  server.CutPower();
  server.Start();
  scenario_.RunFor(20s);
  EXPECT_TRUE(scenario_.IsHealthy());
}

TEST_F(ReclamationTest, OnePassFreesMoreThanAPageOfDeadFragments) {
  scenario_.RunFor(5s);  // The sweep after the start is over.
  const std::size_t count = 8 * scenario_.config.scan_page_size;
  for (std::size_t index = 0; index < count; ++index) scenario_.Write(file_, kUnit);
  ASSERT_EQ(ListHomeFragments().size(), count);
  EXPECT_EQ(CallHome(ReconcileRequest{.file = file_.id(), .is_repair = true})->next, kEndOfFile);
  EXPECT_EQ(ListHomeFragments().size(), 1);
}

// Each write has the last unit of one row and the first of the next, and a window has few rows.
TEST(WindowBoundTest, DeadGroupAcrossABoundIsFreedWithoutReadingData) {
  constexpr std::uint64_t kRowSize = 4 * kStripeSize;
  constexpr std::uint64_t kRowCount = 12;
  Scenario scenario({.scan_page_size = 1, .engine = {.avoids_stragglers = false}});
  TrackedFile& file = scenario.CreateFile();
  for (int round = 0; round < 2; ++round) {
    for (std::uint64_t row = 1; row <= kRowCount; ++row) {
      scenario.Write(file, {row * kRowSize - kStripeSize, 2 * kStripeSize});
    }
  }
  scenario.RunFor(1min);
  EXPECT_EQ(MeasureSpaceUsage(scenario).fragment_bytes, 2 * kRowCount * kStripeSize);
  for (const auto& server : scenario.servers()) {
    EXPECT_EQ(server->GetStatus().disk.read_bytes, 0);
  }
}

// A pull can commit after the last pass over its range. Here the location record is put back by the
// test, and a peer's fetch pulls it.
TEST_F(ReclamationTest, FragmentThatReturnsAfterItWasFreedIsFreedAgain) {
  scenario_.RunFor(5s);
  scenario_.Write(file_, kUnit);
  const StoredFragment original = ListHomeFragments().at(0);
  const Fragment& fragment = original.entry.fragment;
  const SharedBytes data =
      *scenario_.Run(home_.store()->ReadData(original.address, IoPriority::kBackground));
  scenario_.Write(file_, kUnit);
  RestartHome();
  scenario_.RunFor(10s);
  ASSERT_EQ(ListHomeFragments().size(), 1);

  ServerNode& delegate = scenario_.GetHome(file_, kStripeSize);
  const Record copy = PutFragment{file_.id(), {fragment}};
  const Record location =
      PutFragment{file_.id(), {fragment, FragmentState::kRemote, delegate.id()}};
  SF_EXPECT_OK(
      scenario_.Run(CommitRecord(scenario_.control_loop(), *delegate.store(), copy, data)));
  SF_EXPECT_OK(scenario_.Run(CommitRecord(scenario_.control_loop(), *home_.store(), location)));
  SF_EXPECT_OK(CallHome(FetchFragmentRequest{.file = file_.id(),
                                             .key = fragment.GetKey(),
                                             .allows_recovery = true,
                                             .is_background = true}));
  ASSERT_EQ(home_.GetStatus().handoff.returned_bytes, kUnit.size);
  scenario_.RunFor(1min);
  EXPECT_EQ(ListHomeFragments().size(), 1);
}

TEST(PinnedWriteTest, TruncateFreesTheFragmentsOfAWriteThatPinnedThem) {
  Scenario scenario(
      {.version_lifetime = 600min, .has_failover = false, .engine = {.avoids_stragglers = false}});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  ServerNode& mate_home = scenario.GetHome(file, kStripeSize);
  scenario.fabric().Partition("client0", mate_home.host());
  const auto write = scenario.Start(scenario.client().Write(file, {{0, 2 * kStripeSize}}, 10min));
  scenario.RunFor(1s);
  // Freeing the slow write's first unit raises the fence that refuses its group.
  scenario.Write(file, kUnit, 1);
  scenario.RunFor(30s);
  scenario.fabric().HealAll();
  SF_EXPECT_OK(scenario.Wait(write));
  SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, 0, kLongTimeout)));
  scenario.RunFor(1min);
  EXPECT_EQ(MeasureSpaceUsage(scenario), SpaceUsage());
}

// Only the holder's memory says that a pass is due for a resent group.
TEST(PinnedWriteTest, TruncatedResentGroupIsFreedAlthoughItsHolderRestarts) {
  Scenario scenario({.version_lifetime = 600min, .engine = {.avoids_stragglers = false}});
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, 0);
  scenario.Write(file, kRange);
  for (const auto& server : scenario.servers()) {
    if (server.get() != &home) server->drive().options() = {.min_latency = 1s, .max_latency = 1s};
  }
  const Extent unit = {kRange.size, kStripeSize};
  const auto write = scenario.Start(scenario.client().Write(file, {unit}, 10min));
  scenario.RunFor(500ms);
  for (const auto& server : scenario.servers()) {
    scenario.fabric().DropConnections("client0", server->host());
    server->drive().options() = {};
  }
  SF_EXPECT_OK(scenario.Wait(write));
  SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, 0, kLongTimeout)));
  scenario.RunFor(20s);
  for (const auto& server : scenario.servers()) server->RequestStop();
  scenario.RunFor(2s);
  for (const auto& server : scenario.servers()) server->Start();
  scenario.RunFor(1min);
  EXPECT_EQ(MeasureSpaceUsage(scenario), SpaceUsage());
}

TEST(RetriedJobTest, PartlyDeadDataIsTrimmedOnceTheFileSystemHasRoom) {
  Scenario scenario({.redundancy = Redundancy::kNone});
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, 0);
  scenario.Write(file, kUnit);
  scenario.Write(file, {0, kStripeSize / 2});
  home.Kill();
  home.drive().options().is_index_read_only = true;
  home.Start();
  scenario.RunFor(20s);
  ASSERT_GT(MeasureSpaceUsage(scenario).fragment_bytes, kStripeSize);
  home.drive().options().is_index_read_only = false;
  scenario.RunFor(1min);
  EXPECT_EQ(MeasureSpaceUsage(scenario).fragment_bytes, kStripeSize);
}

TEST(RetriedJobTest, HandedOffDataReturnsAfterATransientReadError) {
  Scenario scenario({.redundancy = Redundancy::kNone});
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, 0);
  ServerNode& delegate = scenario.GetHome(file, kStripeSize);
  scenario.Write(file, kUnit);
  // Moves the fragment to the delegate, as a handoff would have stored it.
  const StoredFragment stored = scenario.Run(home.store()->ListFragments(file.id(), {}, 1))->at(0);
  const Fragment& fragment = stored.entry.fragment;
  const auto commit = [&](ServerNode& server, Record record, SharedBytes data) {
    SF_EXPECT_OK(scenario.Run(CommitRecord(scenario.control_loop(), *server.store(),
                                           std::move(record), std::move(data))));
  };
  commit(delegate, PutFragment{file.id(), stored.entry},
         *scenario.Run(home.store()->ReadData(stored.address, IoPriority::kBackground)));
  commit(home, FreeFragment{file.id(), fragment.GetKey()}, {});
  commit(home, PutFragment{file.id(), {fragment, FragmentState::kRemote, delegate.id()}}, {});
  delegate.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 1);
  scenario.RunFor(20s);
  ASSERT_EQ(MeasureSpaceUsage(scenario).absent_bytes, kStripeSize);
  delegate.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 0);
  scenario.RunFor(1min);
  EXPECT_EQ(MeasureSpaceUsage(scenario).absent_bytes, 0);
  EXPECT_EQ(scenario.Read(file, kUnit, 1).size(), kStripeSize);
}

}  // namespace
}  // namespace stripeflow::simulation
