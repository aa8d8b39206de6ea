#include <gtest/gtest-spi.h>

#include "simulation/cluster/store_contents.h"
#include "simulation/failover_fixture.h"
#include "support/known_failure.h"

// A write stores its data on one server and fails before it sends parity.
namespace stripeflow::simulation {
namespace {

constexpr Extent kFirstUnit = {0, kStripeSize};

class FailedWriteTest : public FailoverTest {
 protected:
  void StartCluster(Duration rebuild_delay = kNeverRebuilds) { Start(rebuild_delay); }
  // No overlap then causes a pass, which would add parity.
  void StartWithSparseFile() {
    StartCluster();
    file_ = &scenario_->CreateFile("/sparse");
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Extend(*file_, kFileSize, kLongTimeout)));
  }
  void StartWithRebuiltHome() {
    StartCluster(/*rebuild_delay=*/0s);
    GetHome().CutPower();
    WaitForRebuild(GetHome().id());
  }

  ServerNode& GetHome() { return scenario_->GetHome(*file_, 0); }
  ByteVector ReadFirstUnit() { return scenario_->Read(*file_, kFirstUnit, 1); }

  // The write also has a unit of a server that its client cannot reach.
  void FailWrite() {
    std::uint64_t offset = kStripeSize;
    if (GetShard(GetHome().id()).acting_owner == scenario_->GetHome(*file_, offset).id())
      offset += kStripeSize;
    old_bytes_ = scenario_->Read(*file_, kFirstUnit);
    scenario_->fabric().Partition(scenario_->clients()[0]->host(),
                                  scenario_->GetHome(*file_, offset).host());
    const Status status =
        scenario_->Run(scenario_->client().Write(*file_, {kFirstUnit, {offset, kStripeSize}}, 1s));
    EXPECT_EQ(status.code(), ETIMEDOUT);
    scenario_->fabric().HealAll();
  }

  // Returns the server that stores the latest fragment of the first unit, and its address.
  std::pair<ServerNode*, DataAddress> FindFailedData() {
    std::pair<ServerNode*, DataAddress> location;
    Version version = 0;
    for (const auto& server : scenario_->servers()) {
      if (server->store() == nullptr) continue;
      const auto snapshot =
          scenario_->Run(server->store()->FindFragments(file_->id(), GetHome().id(), {kFirstUnit}));
      for (const StoredFragment& stored : snapshot->fragments) {
        if (stored.entry.fragment.version < version) continue;
        version = stored.entry.fragment.version;
        location = {server.get(), stored.address};
      }
    }
    return location;
  }
  void CorruptFailedData() {
    const auto [server, address] = FindFailedData();
    scenario_->FlipBit(*server, address);
  }
  ByteVector ReadNewBytes() {
    ByteVector bytes = ReadFirstUnit();
    EXPECT_NE(bytes, old_bytes_);
    return bytes;
  }
  void ExpectReadToSurviveFailover() {
    const ByteVector new_bytes = ReadNewBytes();
    GetHome().CutPower();
    EXPECT_EQ(ReadFirstUnit(), new_bytes);
  }
  void RestartHome() {
    GetHome().RequestStop();
    ASSERT_TRUE(scenario_->RunUntil([&] { return GetHome().exit_status().has_value(); }, 1min,
                                    "expected the home to exit"));
    GetHome().Start();
  }

  ByteVector old_bytes_;
};

TEST_F(FailedWriteTest, BytesThatWereReadSurviveAFailover) {
  StartCluster();
  FailWrite();
  ExpectReadToSurviveFailover();
}

TEST_F(FailedWriteTest, BytesThatWereReadAfterARestartSurviveAFailover) {
  StartCluster();
  FailWrite();
  scenario_->RunFor(5s);
  RestartHome();
  ExpectReadToSurviveFailover();
}

TEST_F(FailedWriteTest, BytesThatAreFirstReadLongAfterARestartSurviveAFailover) {
  StartWithSparseFile();
  FailWrite();
  RestartHome();
  scenario_->RunFor(5min);
  ExpectReadToSurviveFailover();
}

TEST_F(FailedWriteTest, BytesThatAreFirstReadMuchLaterSurviveALostDisk) {
  StartWithSparseFile();
  FailWrite();
  scenario_->RunFor(5min);
  const ByteVector new_bytes = ReadNewBytes();
  scenario_->RepairDisk(GetHome(), {});
  EXPECT_EQ(ReadFirstUnit(), new_bytes);
}

TEST_F(FailedWriteTest, BytesThatWereReadFromARebuiltShardSurviveTheLossOfTheirDelegate) {
  StartWithRebuiltHome();
  FailWrite();
  const ByteVector new_bytes = ReadNewBytes();
  FindFailedData().first->CutPower();
  scenario_->RunFor(1min);
  EXPECT_EQ(ReadFirstUnit(), new_bytes);
}

TEST_F(FailedWriteTest, OverlappingReadsEndWhenTheOnlyMirrorHolderFailsOver) {
  config_.server_count = 2;
  StartCluster();
  ReadFirstUnit();
  FailWrite();
  scenario_->GetHome(*file_, kStripeSize).CutPower();
  const auto first = scenario_->Start(scenario_->client().Read(*file_, {kFirstUnit}, 1min));
  scenario_->RunFor(300ms);
  const auto second = scenario_->Start(scenario_->client(1).Read(*file_, {kFirstUnit}, 1min), 1);
  SF_EXPECT_OK(scenario_->Wait(first));
  SF_EXPECT_OK(scenario_->Wait(second));
}

TEST_F(FailedWriteTest, SizeIsRaisedOnlyIfTheBytesSurviveAFailover) {
  config_.server_count = 3;
  config_.fabric.min_delay = config_.fabric.max_delay = 2ms;
  Status status(ETIMEDOUT, "no write has started");
  for (Duration timeout = 1ms; !status.ok(); timeout += 2ms) {
    StartCluster();
    status = scenario_->Run(scenario_->client().Write(*file_, {{kFileSize, kFileSize}}, timeout));
    scenario_->RunFor(100ms);
    scenario_->GetHome(*file_, kFileSize).CutPower();
    const ByteVector bytes = scenario_->Read(*file_, {kFileSize, kFileSize}, 1);
    ASSERT_EQ(std::ranges::count(bytes, std::byte{0}), 0) << "timeout_ms=" << timeout / 1ms;
  }
}

// The home would be in the same state after an acknowledged write whose confirmation was lost.
TEST_F(FailedWriteTest, BytesAreReadWithoutTheOnlyOtherDomainAndProtectedAtItsReturn) {
  config_.server_count = 2;
  StartWithSparseFile();
  FailWrite();
  ServerNode& other_server = scenario_->GetHome(*file_, kStripeSize);
  other_server.CutPower();
  WaitForFailover(other_server.id());
  scenario_->RunFor(2 * kHeartbeatInterval);
  const ByteVector new_bytes = ReadNewBytes();
  other_server.Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  GetHome().CutPower();
  EXPECT_EQ(ReadFirstUnit(), new_bytes);
}

// A known issue. See journal/bugs/failed-write-changes-back.md.
TEST_F(FailedWriteTest, BytesThatWereReadSurviveAFailoverAtTheReturnOfTheOnlyOtherDomain) {
  config_.server_count = 2;
  StartWithSparseFile();
  FailWrite();
  ServerNode& other_server = scenario_->GetHome(*file_, kStripeSize);
  other_server.CutPower();
  WaitForFailover(other_server.id());
  scenario_->RunFor(2 * kHeartbeatInterval);
  const ByteVector new_bytes = ReadNewBytes();
  other_server.Start();
  GetHome().CutPower();
  const bool has_reverted = ReadFirstUnit() != new_bytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_reverted), "has_reverted");
}

TEST_F(FailedWriteTest, ReadDoesNotWaitForTheWriterOfAnOldFragment) {
  StartWithSparseFile();
  FailWrite();
  scenario_->RunFor(6s);
  EXPECT_LT(scenario_->MeasureTime([&] { ReadNewBytes(); }) / 1ms, 200);
}

TEST_F(FailedWriteTest, ReadWaitsForNoSinglePausedServer) {
  config_.has_failover = false;
  for (std::uint64_t index = 1; index < config_.server_count; ++index) {
    StartCluster();
    FailWrite();
    scenario_->GetHome(*file_, index * kStripeSize).SetPaused(true);
    EXPECT_LT(scenario_->MeasureTime([&] { ReadNewBytes(); }) / 1ms, 1000);
  }
}

TEST_F(FailedWriteTest, ReadOfAnAcknowledgedWriteNeedsOnlyItsHome) {
  StartCluster();
  old_bytes_ = ReadFirstUnit();
  scenario_->Write(*file_, kFirstUnit);
  for (const auto& server : scenario_->servers()) server->SetPaused(server.get() != &GetHome());
  EXPECT_LT(scenario_->MeasureTime([&] { ReadNewBytes(); }) / 1ms, 100);
}

TEST_F(FailedWriteTest, CorruptBytesKeepTheOldValue) {
  StartCluster();
  FailWrite();
  CorruptFailedData();
  EXPECT_EQ(ReadFirstUnit(), old_bytes_);
}

TEST_F(FailedWriteTest, CorruptBytesKeepTheOldValueAfterARestart) {
  StartCluster();
  FailWrite();
  RestartHome();
  ASSERT_TRUE(scenario_->RunUntil([&] { return GetHome().store() != nullptr; }, 1min,
                                  "expected the store to recover"));
  CorruptFailedData();
  EXPECT_EQ(ReadFirstUnit(), old_bytes_);
}

TEST_F(FailedWriteTest, CorruptBytesKeepTheOldValueIfAllServersHaveRestartedBeforeTheWrite) {
  StartCluster();
  for (const auto& server : scenario_->servers())
    scenario_->RepairDisk(*server, server->drive().contents());
  scenario_->RunFor(2 * kHeartbeatInterval);
  FailWrite();
  CorruptFailedData();
  EXPECT_EQ(ReadFirstUnit(), old_bytes_);
}

// A known issue: that server cannot prove that it has never had their group, so they may have been
// acknowledged.
TEST_F(FailedWriteTest, CorruptBytesGiveEioUntilARetryIfAnotherServerRestartsAfterTheWrite) {
  StartWithSparseFile();
  FailWrite();
  CorruptFailedData();
  scenario_->history.allowances().has_flipped_bits = true;
  ServerNode& other_server = scenario_->GetHome(*file_, kStripeSize);
  scenario_->RepairDisk(other_server, other_server.drive().contents());
  const int error_code =
      scenario_->Run(scenario_->client().Read(*file_, {kFirstUnit}, kLongTimeout)).status().code();
  test::ExpectKnownFailure(error_code, /*failure=*/EIO, /*success=*/0);
  scenario_->Write(*file_, kFirstUnit);
  ReadNewBytes();
}

TEST_F(FailedWriteTest, CorruptBytesOfARebuiltShardKeepTheOldValue) {
  StartWithRebuiltHome();
  FailWrite();
  CorruptFailedData();
  EXPECT_EQ(ReadFirstUnit(), old_bytes_);
}

TEST_F(FailedWriteTest, CorruptBytesThatWereReadKeepTheNewValue) {
  StartCluster();
  FailWrite();
  const ByteVector new_bytes = ReadNewBytes();
  CorruptFailedData();
  RestartHome();  // Empties the read cache.
  EXPECT_EQ(ReadFirstUnit(), new_bytes);
}

TEST_F(FailedWriteTest, CorruptBytesWhoseParityArrivesDuringTheReadAreRepaired) {
  config_.server_count = 2;
  config_.fabric.min_delay = config_.fabric.max_delay = 2ms;
  for (Duration pause = 180ms; pause < 260ms && !HasFailure(); pause += 2ms) {
    StartWithSparseFile();
    ReadFirstUnit();
    const LogPosition position = GetHome().store()->GetPosition();
    const auto write =
        scenario_->Start(scenario_->client().Write(*file_, {kFirstUnit}, kLongTimeout));
    ASSERT_TRUE(
        scenario_->simulator.RunUntil([&] { return GetHome().store()->GetPosition() > position; }));
    scenario_->clients()[0]->SetPaused(true);
    CorruptFailedData();
    const auto read =
        scenario_->Start(scenario_->client(1).Read(*file_, {kFirstUnit}, kLongTimeout), 1);
    scenario_->simulator.RunFor(pause);
    scenario_->clients()[0]->SetPaused(false);
    SF_EXPECT_OK(scenario_->Wait(read));
    SF_EXPECT_OK(scenario_->Wait(write));
  }
}

TEST_F(FailedWriteTest, ReadOfARebuiltShardDoesNotWaitForGroupsOnAnAbsentDisk) {
  config_.server_count = 3;
  StartWithRebuiltHome();
  ServerNode& absent_server = scenario_->GetHome(*file_, kStripeSize);
  absent_server.CutPower();
  scenario_->RunFor(30s);
  ExpectFileIntact();
  EXPECT_LT(scenario_->MeasureTime([&] { ExpectFileIntact(); }) / 1ms, 200);
}

// Without a placeholder, the lost fragment would look like a failed write, or like a hole.
TEST_F(FailedWriteTest, KnownLossOutlastsTheRebuildOfTheServerWithItsParity) {
  config_.server_count = 4;
  StartCluster(/*rebuild_delay=*/0s);
  file_ = &scenario_->CreateFile("/lost");
  scenario_->Write(*file_, kFirstUnit);
  ServerId holder = kNoServer;
  for (const FileRecords& records : ListAllRecords(*scenario_)) {
    if (records.file != file_->id() || records.groups.empty()) continue;
    holder = records.server;
    scenario_->FlipBit(GetServer(holder), records.groups[0].address);
  }
  CorruptFailedData();
  scenario_->history.allowances().has_lost_data = true;
  ASSERT_EQ(scenario_->Run(scenario_->client().Read(*file_, {kFirstUnit}, 20s)).status().code(),
            EIO);
  GetServer(holder).CutPower();
  WaitForRebuild(holder);
  GetHome().CutPower();
  EXPECT_FALSE(scenario_->Run(scenario_->client().Read(*file_, {kFirstUnit}, 20s)).ok());
}

// The home's crash makes the fragment unconfirmed, and the lost disk had its only group.
TEST_F(FailedWriteTest, CorruptAcknowledgedBytesWhoseParityIsLostGiveEio) {
  config_.has_failover = false;
  config_.server_count = 2;
  StartCluster();
  FailWrite();  // Keeps the logged bound below the next write.
  scenario_->Write(*file_, kFirstUnit);
  scenario_->RunFor(3s);
  GetHome().CutPower();
  GetHome().Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  CorruptFailedData();
  scenario_->history.allowances().has_lost_data = true;
  ServerNode& holder = scenario_->GetHome(*file_, kStripeSize);
  holder.ReplaceDrive({});
  holder.Start();
  for (int read_count = 0; read_count < 60; ++read_count) {
    const auto bytes = scenario_->Run(scenario_->client(1).Read(*file_, {kFirstUnit}, 1min));
    ASSERT_EQ(bytes.status().code(), EIO);
    scenario_->RunFor(1s);
  }
}

// A write to a failed-over shard fails before it sends its location. Its data reaches the delegate
// later, and the home finds it only in a listing.
class LateCopyTest : public FailedWriteTest {
 protected:
  static constexpr std::size_t kCachingClient = 2;
  static constexpr Duration kNetworkDelay = 2ms;

  LateCopyTest() {
    config_.client_count = 3;
    config_.fabric.min_delay = config_.fabric.max_delay = kNetworkDelay;
    config_.stall_timeout = 1min;
  }

  // A catch-up lists `earlier_size` bytes of another file first.
  void FailWriteWithDataInFlight(std::uint64_t file_size = kFileSize,
                                 std::uint64_t earlier_size = kFileSize) {
    StartCluster();
    TrackedFile& earlier_file = *std::exchange(file_, &scenario_->CreateFile("/later"));
    GetHome().CutPower();
    WaitForFailover(GetHome().id());
    scenario_->Write(earlier_file, {0, earlier_size});
    scenario_->Write(*file_, {0, file_size});
    scenario_->RunFor(2 * config_.version_lifetime);
    old_bytes_ = scenario_->Read(*file_, kFirstUnit);
    scenario_->Start(scenario_->client().Write(*file_, {kFirstUnit}, kLongTimeout));
    // The data follows the round trips for the version and the credit.
    scenario_->RunFor(4 * kNetworkDelay - 1ms);
    for (const auto& server : scenario_->servers()) {
      scenario_->fabric().HoldBytes(scenario_->clients()[0]->host(), server->host());
    }
    scenario_->RunFor(2 * kNetworkDelay);
    scenario_->clients()[0]->Kill();
  }
  // Alternates reads that bypass the read-ahead cache with sequential ones that use it. The history
  // fails the test if one of those returns an old byte after a new one.
  bool CheckNewBytesAppear(int read_count) {
    bool has_new_bytes = false;
    for (; read_count > 0; --read_count) {
      const ByteVector bytes = scenario_->Read(*file_, {0, 5 * kStripeSize}, 1);
      has_new_bytes |= !std::equal(old_bytes_.begin(), old_bytes_.end(), bytes.begin());
      scenario_->Read(*file_, {std::exchange(offset_, offset_ + 4), 4}, kCachingClient);
      scenario_->RunFor(10ms);
    }
    return has_new_bytes;
  }
  // Reads the first unit again after each notice, as a mount does for a mapping.
  void MapFirstUnit() {
    ClientEngine& engine = scenario_->client(kCachingClient).engine();
    const EngineFilePtr file = *engine.OpenFile(file_->handle);
    mapped_bytes_ = old_bytes_;
    engine.SetSizeChangeHandler(
        [this, file](FileId, ServerId, std::optional<Extent>, WriteState state, Callback) {
          has_late_notice_ |= state == WriteState::kLate;
          return ReadPages(file);
        });
    scenario_->Start(WatchPages(file), kCachingClient);
  }
  Task<> ReadPages(EngineFilePtr file) {
    std::vector<ReadExtent> extents = {{0, mapped_bytes_}};
    SF_EXPECT_OK(co_await scenario_->client(kCachingClient)
                     .engine()
                     .Read(file, std::move(extents), TimePoint::max()));
  }
  Task<Status> WatchPages(EngineFilePtr file) {
    CheckedClient& client = scenario_->client(kCachingClient);
    while (true) {
      SF_CO_RETURN_IF_ERROR(co_await client.engine().WatchPages(
          file, file_->handle.layout.servers, Duration::zero(), TimePoint::max()));
      co_await SleepFor(client.loop(), 200ms);
    }
  }

  std::uint64_t offset_ = 0;
  ByteVector mapped_bytes_;
  bool has_late_notice_ = false;
};

TEST_F(LateCopyTest, CachedBytesExpireBeforeAListingShowsTheCopy) {
  FailWriteWithDataInFlight();
  scenario_->fabric().HealAll();
  scenario_->RunFor(200ms);  // The delegate grants no read lease just after it has stored the copy.
  ASSERT_FALSE(CheckNewBytesAppear(30));
  // A seek lists the shard as a pass does.
  ClientEngine& engine = scenario_->client(1).engine();
  scenario_->Start(
      engine.Seek(*engine.OpenFile(file_->handle), {kWholeFile}, scenario_->simulator.Now() + 1s),
      1);
  EXPECT_TRUE(CheckNewBytesAppear(200));
}

TEST_F(LateCopyTest, AMappingShowsTheCopyAfterAListing) {
  FailWriteWithDataInFlight();
  scenario_->fabric().HealAll();
  scenario_->RunFor(200ms);
  MapFirstUnit();
  scenario_->RunFor(200ms);
  ASSERT_EQ(ReadFirstUnit(), old_bytes_);
  ClientEngine& engine = scenario_->client(1).engine();
  SF_EXPECT_OK(scenario_->Wait(scenario_->Start(
      engine.Seek(*engine.OpenFile(file_->handle), {kWholeFile}, TimePoint::max()), 1)));
  // The write could still be in progress, and its own notice would then come first.
  scenario_->RunFor(1s);
  EXPECT_FALSE(has_late_notice_);
  scenario_->RunFor(4s);
  EXPECT_TRUE(mapped_bytes_ == ReadNewBytes());
  EXPECT_TRUE(has_late_notice_);
}

TEST_F(LateCopyTest, CachedBytesExpireBeforeAReloadShowsTheCopy) {
  FailWriteWithDataInFlight();
  scenario_->fabric().HealAll();
  scenario_->RunFor(200ms);  // The delegate grants no read lease just after it has stored the copy.
  ASSERT_FALSE(CheckNewBytesAppear(30));
  // A restart of one of the file's servers makes the acting owner drop its cache.
  const ServerId owner = scenario_->GetView().FindServer(GetHome().id())->shard.acting_owner;
  const std::vector<ServerId>& servers = file_->handle.layout.servers;
  ServerNode& peer = GetServer(*std::ranges::find_if(
      servers, [&](ServerId id) { return id != owner && id != GetHome().id(); }));
  peer.Kill();
  peer.Start();
  EXPECT_TRUE(CheckNewBytesAppear(200));
}

TEST_F(LateCopyTest, CachedBytesExpireBeforeTheScanOfAReturnShowsTheCopy) {
  config_.scan_page_size = 2;
  // With one unit, the delegate grants no read lease, under which it would refuse the data.
  FailWriteWithDataInFlight(/*file_size=*/kStripeSize, /*earlier_size=*/32 * kFileSize);
  GetHome().Start();
  ASSERT_TRUE(
      scenario_->RunUntil([&] { return GetHome().GetStatus().state == ServerState::kCatchingUp; },
                          1min, "expected a catch-up"));
  ASSERT_FALSE(CheckNewBytesAppear(10));
  scenario_->fabric().HealAll();
  EXPECT_TRUE(CheckNewBytesAppear(300));
}

}  // namespace
}  // namespace stripeflow::simulation
