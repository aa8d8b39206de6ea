#include "simulation/cluster/space_usage.h"
#include "simulation/failover_fixture.h"

// Times are virtual. A scenario fails on any wrong byte or size, and on any error of these calls.
namespace stripeflow::simulation {
namespace {

TEST_F(FailoverTest, DeadServerDelaysCallsByOneLease) {
  ExpectOneLeaseOfDelay([&] { GetServer(1).CutPower(); });
}

TEST_F(FailoverTest, IsolatedServerDelaysCallsByOneLease) {
  ExpectOneLeaseOfDelay([&] { scenario_->fabric().SetIsolated(GetServer(1).host(), true); });
}

TEST_F(FailoverTest, PausedOwnerThatWakesAnswersNothingStaleAndTakesItsShardBack) {
  ExpectOneLeaseOfDelay([&] { GetServer(1).SetPaused(true); });
  GetServer(1).SetPaused(false);
  ExpectFileIntact();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  EXPECT_FALSE(IsActing(1));
  ExpectAllCallsSucceed();
}

TEST_F(FailoverTest, ServerWithHungDiskGivesUpItsShardUntilTheDiskAnswers) {
  ExpectOneLeaseOfDelay(
      [&] { GetServer(1).drive().options() = {.min_latency = 1min, .max_latency = 1min}; });
  GetServer(1).drive().options() = {};
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectAllCallsSucceed();
}

TEST_F(FailoverTest, HungDiskDelaysAtMostOneWriteToAnotherServer) {
  config_.lease_duration = 30s;
  Start(kNeverRebuilds);
  scenario_->RunFor(5s);
  GetServer(1).drive().options() = {.min_latency = 1min, .max_latency = 1min};
  int delayed_count = 0;
  for (std::uint64_t offset = 0; offset < kFileSize; offset += kStripeSize) {
    if (scenario_->GetHome(*file_, offset).id() != 0) continue;
    delayed_count += scenario_->MeasureTime([&] {
      scenario_->Write(*file_, {kFileSize * 5 + offset, 100});
    }) > 1s;
  }
  EXPECT_LE(delayed_count, 1);
}

TEST_F(FailoverTest, ServerThatIsRestartedAfterEachDiskFailureFailsOver) {
  config_.lease_duration = 10s;
  Start(kNeverRebuilds);
  GetServer(1).InjectIoErrors(&simulator::DriveOptions::write_error_probability, 1);
  const auto write =
      scenario_->Start(scenario_->client().Write(*file_, {kWholeFile}, kLongTimeout));
  ASSERT_TRUE(
      scenario_->RunUntil([&] { return !GetServer(1).is_running(); }, 1min, "expected an exit"));
  scenario_->RunFor(5s);  // The restart delay of the systemd unit.
  EXPECT_TRUE(write->has_value());
  SF_EXPECT_OK(scenario_->Wait(write));
}

TEST_F(FailoverTest, WriteWhoseFlushFailsIsAcknowledgedOnlyOnceDelegatesHaveIt) {
  Start(kNeverRebuilds);
  GetServer(1).InjectIoErrors(&simulator::DriveOptions::flush_error_probability, 1);
  scenario_->Write(*file_, kWholeFile);
  EXPECT_TRUE(IsActing(1));
  GetServer(1).InjectIoErrors(&simulator::DriveOptions::flush_error_probability, 0);
  for (const auto& server : scenario_->servers()) server->CutPower();
  for (const auto& server : scenario_->servers()) server->Start();
  ExpectFileIntact();
}

TEST_F(FailoverTest, CrawlingServerGivesUpItsShardUntilTheJobHasEnded) {
  config_.drive.bytes_per_second = 512 * kKiB;
  config_.store.capacity = 128 * kMiB;
  Start(kNeverRebuilds);
  std::uint64_t offset = 0;
  const auto write_for = [&](Duration duration) {
    int count = 0;
    const TimePoint end_time = scenario_->simulator.Now() + duration;
    for (; scenario_->simulator.Now() < end_time; ++count) {
      scenario_->Write(*file_, {offset += kFileSize, kFileSize});
    }
    return count;
  };
  const int healthy_count = write_for(10s);
  for (const ServerInfo& server : scenario_->GetView().servers) EXPECT_EQ(server.incarnation, 1);
  GetServer(1).drive().options() = {.min_latency = 400ms, .max_latency = 500ms};
  write_for(8 * config_.lease_duration);
  EXPECT_EQ(GetServer(1).GetStatus().state, ServerState::kWithdrawn);
  // Four of five disks remain, and parity takes a quarter of them instead of a fifth.
  EXPECT_GT(write_for(10s), healthy_count / 2);
  GetServer(1).drive().options() = config_.drive;
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectAllCallsSucceed();
}

TEST_F(FailoverTest, ServerThatIsStarvedOfCpuGivesUpItsShardSoonAfterALease) {
  config_.lease_duration = 10s;
  config_.drive.bytes_per_second = 512 * kKiB;
  config_.store.capacity = 128 * kMiB;
  Start(kNeverRebuilds);
  std::vector<std::shared_ptr<std::optional<Status>>> writes;
  for (std::uint64_t index = 1; index <= 16; ++index) {
    writes.push_back(scenario_->Start(
        scenario_->client().Write(*file_, {{index * kFileSize, kFileSize}}, kLongTimeout)));
  }
  scenario_->RunFor(1s);
  GetServer(1).SetSchedulingDelay(200ms);
  const Duration delay = scenario_->MeasureTime([&] {
    scenario_->RunUntil([&] { return GetServer(1).GetStatus().state == ServerState::kWithdrawn; },
                        1min, "expected a withdrawal");
  });
  EXPECT_LT(delay / 1ms, (config_.lease_duration + 5s) / 1ms);
  for (const auto& write : writes) SF_EXPECT_OK(scenario_->Wait(write));
}

class CrawlingServerTest : public FailoverTest {
 protected:
  // Slows the disk of server 1 down, and writes until `is_done`.
  void WriteToSlowDiskUntil(const Function<bool(const ServerStatus&)>& is_done) {
    config_.drive.bytes_per_second = 512 * kKiB;
    config_.store.capacity = 128 * kMiB;
    Start(kNeverRebuilds);
    GetServer(1).drive().options() = {.min_latency = 400ms, .max_latency = 500ms};
    for (std::uint64_t index = 1; !is_done(GetServer(1).GetStatus()); ++index) {
      ASSERT_LT(index, 100);
      scenario_->Write(*file_, {index * kFileSize, kFileSize});
    }
    GetServer(1).drive().options() = config_.drive;
  }
};

TEST_F(CrawlingServerTest, KeepsItsShardOnceNoCallWaitsForIt) {
  WriteToSlowDiskUntil(
      [](const ServerStatus& status) { return status.handoff.handed_off_bytes > 0; });
  scenario_->RunFor(3 * config_.lease_duration);
  EXPECT_EQ(scenario_->GetView().FindServer(1)->incarnation, 1);
}

TEST_F(CrawlingServerTest, KeepsItsShardUntilTheRepairOfAnotherServerHasEnded) {
  config_.drive.bytes_per_second = 512 * kKiB;
  config_.store.capacity = 128 * kMiB;
  Start(kNeverRebuilds);
  // The partitions hold back the scan of the restarted server: no relay reaches both ends.
  for (const auto& [first, second] : {std::pair(2, 3), {2, 4}, {3, 0}, {3, 1}})
    scenario_->fabric().Partition(GetServer(first).host(), GetServer(second).host());
  GetServer(2).Kill();
  GetServer(2).Start();
  GetServer(1).drive().options() = {.min_latency = 400ms, .max_latency = 500ms};
  std::uint64_t offset = 0;
  const auto write_until_withdrawn = [&] {
    const TimePoint end_time = scenario_->simulator.Now() + 10 * config_.lease_duration;
    while (scenario_->simulator.Now() < end_time && !IsActing(1)) {
      scenario_->Write(*file_, {offset += kFileSize, kFileSize});
    }
  };
  write_until_withdrawn();
  EXPECT_FALSE(IsActing(1));
  scenario_->fabric().HealAll();
  const auto is_repaired = [&] { return GetServer(2).GetStatus().state == ServerState::kHealthy; };
  ASSERT_TRUE(scenario_->RunUntil(is_repaired, 5min, "expected the end of the repair"));
  write_until_withdrawn();
  EXPECT_TRUE(IsActing(1));
}

TEST_F(CrawlingServerTest, KeepsItsShardIfWritesWouldStopWithoutIt) {
  config_.server_count = 2;
  config_.lease_duration = 10s;
  config_.store.capacity = 128 * kMiB;
  Start(kNeverRebuilds);
  GetServer(1).SetSchedulingDelay(200ms);
  for (std::uint64_t index = 1; index <= 16; ++index) {
    scenario_->Start(scenario_->client().Write(*file_, {{index * kFileSize, kFileSize}}, 1min));
  }
  scenario_->RunFor(1min);
  EXPECT_EQ(scenario_->GetView().FindServer(1)->incarnation, 1);
}

TEST_F(CrawlingServerTest, ExitsWhenItIsReplacedWhileItWaitsToReturn) {
  WriteToSlowDiskUntil(
      [](const ServerStatus& status) { return status.state == ServerState::kWithdrawn; });
  scenario_->ReplaceServer(1);
  scenario_->RunFor(2 * config_.lease_duration);
  EXPECT_FALSE(scenario_->replaced_servers()[0]->is_running());
}

TEST_F(FailoverTest, ServerWithoutMetadataServiceLosesItsClients) {
  Start(kNeverRebuilds);
  ExpectFileIntact();
  for (const auto& meta : scenario_->metas()) {
    scenario_->fabric().PartitionOneWay(GetServer(1).host(), meta->host());
  }
  WaitForFailover(1);
  scenario_->Write(*file_, kWholeFile);
  ExpectAllCallsSucceed();
}

TEST_F(FailoverTest, FileThatIsCreatedDuringAnAbsenceSurvivesTheLossOfAnotherOfThreeDomains) {
  for (const auto& [server_count, domain_count] : {std::pair(3, 0), {6, 3}}) {
    config_.server_count = server_count;
    config_.domain_count = domain_count;
    Start(/*rebuild_delay=*/1min);
    for (const ServerId id : scenario_->ListDomain(0)) GetServer(id).CutPower();
    for (const ServerId id : scenario_->ListDomain(0)) WaitForFailover(id);
    scenario_->RunFor(2 * kHeartbeatInterval);
    file_ = &scenario_->CreateFile("/new");
    scenario_->Write(*file_, kWholeFile);
    for (const ServerId id : scenario_->ListDomain(0)) GetServer(id).Start();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    for (const ServerId id : scenario_->ListDomain(2)) GetServer(id).CutPower();
    ExpectAllCallsSucceed();
    ASSERT_NO_FATAL_FAILURE(WaitForRebuild(2));
  }
}

TEST_F(FailoverTest, FileThatIsCreatedBeforeAFailoverSurvivesTheLossOfAnotherOfThreeDomains) {
  config_.server_count = 3;
  config_.lease_duration = 10s;
  Start(/*rebuild_delay=*/1min);
  GetServer(0).Kill();
  scenario_->RunFor(2 * kHeartbeatInterval);
  file_ = &scenario_->CreateFile("/new");
  scenario_->Write(*file_, kWholeFile);
  ExpectFileIntact();
  ASSERT_FALSE(IsActing(0)) << "a write or read of the new file waited for the failover";
  scenario_->RepairDisk(GetServer(0), GetServer(0).drive().contents());
  GetServer(2).CutPower();
  ExpectAllCallsSucceed();
  WaitForRebuild(2);
}

class UnreachableServerTest : public FailoverTest {
 protected:
  void PartitionFromClients(ServerId id) {
    for (const auto& client : scenario_->clients()) {
      scenario_->fabric().PartitionOneWay(client->host(), GetServer(id).host());
    }
  }
  void PartitionFromServers(ServerId id) {
    for (const auto& server : scenario_->servers()) {
      if (server->id() != id) scenario_->fabric().Partition(server->host(), GetServer(id).host());
    }
  }
  // Leaves no relay between `first` and `second`. All other pairs keep a link or a relay, and
  // `neighbor` is the only server that `second` can connect to.
  void PartitionWithoutRelay(ServerId first, ServerId second, ServerId neighbor) {
    PartitionFromServers(second);
    scenario_->fabric().Heal(GetServer(second).host(), GetServer(neighbor).host());
    scenario_->fabric().Partition(GetServer(first).host(), GetServer(neighbor).host());
  }
  Incarnation GetIncarnation(ServerId id) {
    return scenario_->GetView().FindServer(id)->incarnation;
  }
  // Keeps every shard active, so that no server returns because its shard is idle.
  void ReadForLeases(int lease_count) {
    const TimePoint end_time = scenario_->simulator.Now() + lease_count * config_.lease_duration;
    while (scenario_->simulator.Now() < end_time) {
      scenario_->Read(*file_, {0, config_.server_count * kStripeSize}, 1);
      scenario_->RunFor(config_.lease_duration / 2);
    }
  }
  void ExpectReturnAfterShortPartition(int lease_count) {
    PartitionFromClients(1);
    ExpectFileIntact();
    ASSERT_TRUE(IsActing(1));
    scenario_->fabric().HealAll();
    ReadForLeases(lease_count);
    EXPECT_FALSE(IsActing(1));
  }
};

TEST_F(UnreachableServerTest, ReturnsUnderLoadSoonAfterAShortPartition) {
  config_.lease_duration = 5s;
  Start(/*rebuild_delay=*/2s);
  ExpectReturnAfterShortPartition(/*lease_count=*/5);
  ReadForLeases(5);
  ExpectReturnAfterShortPartition(/*lease_count=*/32);
  ExpectAllCallsSucceed();
}

TEST_F(UnreachableServerTest, ReturnsSoonAfterEachOfSeveralDistantPartitions) {
  config_.lease_duration = 5s;
  Start(kNeverRebuilds);
  for (int round = 0; round < 3; ++round) {
    ExpectReturnAfterShortPartition(/*lease_count=*/5);
    scenario_->RunFor(40 * config_.lease_duration);
  }
}

TEST_F(UnreachableServerTest, RebuiltServerStaysAwayWhenAnotherIsLost) {
  config_.lease_duration = 5s;
  Start(/*rebuild_delay=*/90s);
  PartitionFromClients(1);
  while (!GetShard(1).is_rebuilt && !HasFailure()) ReadForLeases(1);
  GetServer(2).CutPower();
  const Duration delay = scenario_->MeasureTime([&] { scenario_->Write(*file_, kWholeFile); });
  EXPECT_LT(delay / 1ms, (config_.lease_duration + 6s) / 1ms);
  scenario_->RunFor(30s);
  EXPECT_TRUE(IsActing(1));
}

TEST_F(UnreachableServerTest, FailsOverIfARestartedPeerCannotReachIt) {
  Start(kNeverRebuilds);
  PartitionFromServers(1);
  GetServer(2).Kill();
  GetServer(2).Start();
  ExpectAllCallsSucceed();
}

TEST_F(UnreachableServerTest, FailsOverIfItRestartsAndCannotReachItsPeers) {
  Start(kNeverRebuilds);
  PartitionFromServers(1);
  GetServer(1).Kill();
  GetServer(1).Start();
  ExpectAllCallsSucceed();
}

// The peer cannot fail over beside the empty disk.
TEST_F(UnreachableServerTest, FailsOverIfItStartsOnAnEmptyDiskAndHasNoRelayToOnePeer) {
  Start(kNeverRebuilds);
  GetServer(0).ReplaceDrive({});
  PartitionWithoutRelay(0, 1, /*neighbor=*/2);
  GetServer(0).Start();
  ExpectFileIntact();
  EXPECT_TRUE(IsActing(0));
  scenario_->fabric().HealAll();
  EXPECT_TRUE(scenario_->RunUntilHealthy());
  ExpectAllCallsSucceed();
}

TEST_F(UnreachableServerTest, AnswersIfItStartsOnAnEmptyDiskAndCannotReachOnePeer) {
  Start(kNeverRebuilds);
  GetServer(0).ReplaceDrive({});
  scenario_->fabric().Partition(GetServer(0).host(), GetServer(1).host());
  GetServer(0).Start();
  ExpectFileIntact();
  scenario_->fabric().HealAll();
  EXPECT_TRUE(scenario_->RunUntilHealthy());
  ExpectAllCallsSucceed();
}

TEST_F(UnreachableServerTest, ShardAnswersIfItsActingOwnerCannotReachOnePeer) {
  for (ServerId peer = 0; peer < 4; ++peer) {
    Start(kNeverRebuilds);
    GetServer(4).CutPower();
    WaitForFailover(4);
    const ServerId owner = GetShard(4).acting_owner;
    if (owner == peer) continue;
    scenario_->fabric().Partition(GetServer(owner).host(), GetServer(peer).host());
    ExpectFileIntact();
  }
}

TEST_F(UnreachableServerTest, ActingOwnerThatHasNoRelayToOnePeerGivesUpTheShard) {
  for (const ServerId distance : {1, 2, 3}) {
    Start(kNeverRebuilds);
    GetServer(4).CutPower();
    WaitForFailover(4);
    const ServerId owner = GetShard(4).acting_owner;
    PartitionWithoutRelay(owner, (owner + distance) % 4, (owner + distance % 3 + 1) % 4);
    ExpectFileIntact();
    EXPECT_NE(GetShard(4).acting_owner, owner);
  }
}

TEST_F(UnreachableServerTest, RebuiltShardAnswersIfItsActingOwnerCannotReachTwoPeers) {
  Start(/*rebuild_delay=*/0s);
  GetServer(4).CutPower();
  WaitForRebuild(4);
  const ServerId owner = GetShard(4).acting_owner;
  for (const ServerId distance : {1, 2}) {
    scenario_->fabric().Partition(GetServer(owner).host(),
                                  GetServer((owner + distance) % 4).host());
  }
  const Extent uncached_range = {100 * kFileSize, kFileSize};
  scenario_->Write(*file_, uncached_range);
  scenario_->Read(*file_, uncached_range);
}

TEST_F(UnreachableServerTest, ActingOwnerOfARebuiltShardThatReachesNoPeerGivesItUp) {
  Start(/*rebuild_delay=*/0s);
  GetServer(4).CutPower();
  WaitForRebuild(4);
  const ServerId owner = GetShard(4).acting_owner;
  PartitionFromServers(owner);
  const Extent uncached_range = {100 * kFileSize, kFileSize};
  scenario_->Write(*file_, uncached_range);
  scenario_->Read(*file_, uncached_range);
  EXPECT_NE(GetShard(4).acting_owner, owner);
}

TEST_F(UnreachableServerTest, ShardMovesOnlyAwayFromAServerThatIsCutOffFromAllPeers) {
  for (ServerId isolated = 0; isolated < 4; ++isolated) {
    Start(kNeverRebuilds);
    GetServer(4).CutPower();
    WaitForFailover(4);
    const Incarnation expected_incarnation =
        GetIncarnation(4) + (GetShard(4).acting_owner == isolated ? 1 : 0);
    for (const ServerId distance : {1, 2, 3}) {
      scenario_->fabric().Partition(GetServer(isolated).host(),
                                    GetServer((isolated + distance) % 4).host());
    }
    ExpectReadToTimeOut();
    EXPECT_NE(GetShard(4).acting_owner, isolated);
    EXPECT_EQ(GetIncarnation(4), expected_incarnation);
    scenario_->fabric().HealAll();
    ExpectFileIntact();
  }
}

TEST_F(UnreachableServerTest, OwnerThatIsCutOffBeforeItServesGivesUpTheShard) {
  for (ServerId isolated = 0; isolated < 4; ++isolated) {
    Start(kNeverRebuilds);
    for (const ServerId distance : {1, 2, 3}) {
      scenario_->fabric().Partition(GetServer(isolated).host(),
                                    GetServer((isolated + distance) % 4).host());
    }
    GetServer(4).CutPower();
    WaitForFailover(4);
    scenario_->RunFor(3 * config_.lease_duration);
    EXPECT_NE(GetShard(4).acting_owner, isolated);
    EXPECT_NE(GetShard(4).acting_owner, kNoServer);
    scenario_->fabric().HealAll();
    ExpectFileIntact();
  }
}

TEST_F(UnreachableServerTest, EarlierLeaseExpiryDoesNotDelayTheReturn) {
  config_.lease_duration = 5s;
  Start(/*rebuild_delay=*/2s);
  GetServer(1).SetPaused(true);
  WaitForFailover(1);
  GetServer(1).SetPaused(false);
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectReturnAfterShortPartition(/*lease_count=*/5);
}

TEST_F(UnreachableServerTest, LastingPartitionUnderLoadDoublesTheAbsence) {
  config_.lease_duration = 5s;
  Start(kNeverRebuilds);
  PartitionFromClients(1);
  // A return and the failover after it take one incarnation each.
  ReadForLeases(30);
  EXPECT_EQ(GetIncarnation(1), 4);
  ReadForLeases(60);
  EXPECT_EQ(GetIncarnation(1), 6);
}

TEST_F(UnreachableServerTest, GivesUpItsShardUntilThePartitionHasEnded) {
  config_.lease_duration = 10s;
  ExpectOneLeaseOfDelay([&] { PartitionFromClients(1); });
  scenario_->fabric().HealAll();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectAllCallsSucceed();
  EXPECT_EQ(GetIncarnation(1), 3);
}

TEST_F(UnreachableServerTest, FailsNoCallOfOneClientThoughItKeepsReturning) {
  Start(kNeverRebuilds);
  scenario_->fabric().Partition(scenario_->clients()[1]->host(), GetServer(1).host());
  for (int round = 0; round < 3; ++round) {
    ExpectAllCallsSucceed();
    EXPECT_TRUE(IsActing(1));
    ASSERT_TRUE(scenario_->RunUntilHealthy());
  }
}

TEST_F(UnreachableServerTest, IsRebuiltIfItReachesOnlyTheMetadataService) {
  Start(/*rebuild_delay=*/3min);
  PartitionFromClients(1);
  PartitionFromServers(1);
  ExpectAllCallsSucceed();
  WaitForRebuild(1);
  scenario_->RunFor(10min);
  EXPECT_EQ(GetIncarnation(1), 2);
}

TEST_F(UnreachableServerTest, HostWithTwoDisksGivesUpBothShards) {
  config_.server_count = 8;
  config_.domain_count = 4;
  Start(kNeverRebuilds);
  ASSERT_TRUE(scenario_->RunUntilDomainsAreProtected());
  for (const ServerId id : {1, 5}) PartitionFromClients(id);
  ExpectAllCallsSucceed();
}

TEST_F(UnreachableServerTest, CallsWithShortTimeoutsAddUp) {
  config_.lease_duration = 10s;
  Start(kNeverRebuilds);
  PartitionFromClients(1);
  for (int attempt = 0;
       !scenario_->Run(scenario_->client().Write(*file_, {kWholeFile}, 4s)).ok();) {
    ASSERT_LT(++attempt, 6);
  }
}

TEST_F(UnreachableServerTest, ClientThatMissesTwoDomainsMovesNoShard) {
  Start(kNeverRebuilds);
  for (const ServerId id : {1, 2}) PartitionFromClients(id);
  ExpectReadToTimeOut();
  for (const ServerId id : {1, 2}) EXPECT_EQ(GetIncarnation(id), 1);
}

TEST_F(UnreachableServerTest, PartitionOfLessThanALeaseMovesNoShard) {
  config_.lease_duration = 10s;
  Start(kNeverRebuilds);
  PartitionFromClients(1);
  const auto write =
      scenario_->Start(scenario_->client().Write(*file_, {kWholeFile}, kLongTimeout));
  scenario_->RunFor(6s);
  scenario_->fabric().HealAll();
  SF_EXPECT_OK(scenario_->Wait(write));
  scenario_->RunFor(1min);
  EXPECT_EQ(GetIncarnation(1), 1);
}

TEST_F(FailoverTest, IdleClientFindsTheActingOwnerBeforeItsProbeInterval) {
  config_.engine.probe_interval = 5s;
  Start(kNeverRebuilds);
  GetServer(1).CutPower();
  WaitForFailover(1);
  EXPECT_LT(scenario_->MeasureTime([&] { scenario_->Write(*file_, kWholeFile); }) / 1ms, 3000);
}

TEST_F(FailoverTest, ClientFollowsAServerThatFailsBetweenAReplyAndItsProbe) {
  config_.lease_duration = 10s;
  config_.engine.avoids_stragglers = false;
  Start(kNeverRebuilds);
  ServerNode& home = scenario_->GetHome(*file_, 0);
  home.drive().options() = {.min_latency = 100ms, .max_latency = 100ms};
  const auto write = scenario_->Start(scenario_->client().Write(*file_, {{0, 100}}, kLongTimeout));
  scenario_->RunFor(50ms);
  // The data has arrived, but the probe never does.
  scenario_->fabric().HoldBytes(scenario_->clients()[0]->host(), home.host());
  home.SetPaused(true);
  scenario_->RunFor(config_.engine.probe_interval + 200ms);
  home.SetPaused(false);
  scenario_->RunFor(500ms);
  home.CutPower();
  const Duration delay = scenario_->MeasureTime([&] { scenario_->Write(*file_, kWholeFile); });
  EXPECT_LT(delay / 1ms, (config_.lease_duration + 6s) / 1ms);
  SF_EXPECT_OK(scenario_->Wait(write));
}

// The acting owner loads the range of the fragment's first extent before the write, and that of its
// second extent afterwards. A reader that cannot reach the delegate fetches the fragment by key.
TEST_F(FailoverTest, FailedWriteThatSpansTwoCachedRangesIsReadable) {
  config_.scan_page_size = 8;
  config_.fabric.min_delay = config_.fabric.max_delay = 1ms;
  Start(kNeverRebuilds);
  std::uint64_t offset = 0;
  while (&scenario_->GetHome(*file_, offset) != &GetServer(1)) offset += kStripeSize;
  const Extent first = {offset, 100};
  std::vector<Extent> later_extents;  // Several, so that the writes have different delegates.
  for (std::uint64_t row = 4; row < 12; ++row)
    later_extents.push_back({offset + row * config_.server_count * kStripeSize, 100});
  GetServer(1).Kill();
  WaitForFailover(1);
  // A load searches back by the span of the widest known fragment.
  SF_EXPECT_OK(scenario_->Run(
      scenario_->client().Write(*file_, {first, later_extents.back()}, kLongTimeout)));
  scenario_->RunFor(1min);
  EXPECT_EQ(scenario_->GetSize(*file_, 1), kFileSize);
  scenario_->Read(*file_, first, 1);
  for (const auto& server : scenario_->servers())
    server->drive().options() = {.min_latency = 20ms, .max_latency = 20ms};
  for (const Extent& later : later_extents) {
    const Status status = scenario_->Run(scenario_->client().Write(*file_, {first, later}, 15ms));
    EXPECT_EQ(status.code(), ETIMEDOUT);
    scenario_->RunFor(100ms);
  }
  for (ServerId id = 0; id < config_.server_count; ++id) {
    if (id == 1 || id == GetShard(1).acting_owner) continue;
    scenario_->fabric().Partition(scenario_->clients()[1]->host(), GetServer(id).host());
  }
  for (const Extent& later : later_extents)
    EXPECT_EQ(scenario_->Read(*file_, later, 1).size(), later.size);
}

TEST_F(FailoverTest, DataMovesHomeAfterTheReturn) {
  ExpectOneLeaseOfDelay([&] { GetServer(1).CutPower(); });
  GetServer(1).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(1min);
  const SpaceUsage usage = MeasureSpaceUsage(*scenario_);
  EXPECT_EQ(usage.delegated_bytes + usage.absent_bytes, 0) << usage.Describe();
  scenario_->RepairDisk(GetServer(2), {});
  ExpectFileIntact();
}

TEST_F(FailoverTest, RebuildSpreadsOverAllSurvivorsAndCoversEveryFurtherLoss) {
  Start(/*rebuild_delay=*/20s);
  std::vector<std::uint64_t> used_bytes;
  for (const auto& server : scenario_->servers())
    used_bytes.push_back(server->GetStatus().space.used_bytes);
  GetServer(0).CutPower();
  WaitForFailover(0);
  EXPECT_GT(scenario_->MeasureTime([&] { WaitForRebuild(0); }) / 1s, 18);
  for (ServerId id = 1; id < config_.server_count; ++id) {
    const std::uint64_t new_used_bytes = GetServer(id).GetStatus().space.used_bytes;
    EXPECT_GT(new_used_bytes, used_bytes[id]) << id;
    EXPECT_LT(new_used_bytes, 2 * used_bytes[id]) << id;
  }
  // The second loss includes the acting owner of the first.
  const ServerId second_id = GetShard(0).acting_owner;
  GetServer(second_id).CutPower();
  ExpectAllCallsSucceed();
  WaitForRebuild(second_id);
  const ServerId third_id = GetShard(0).acting_owner;
  GetServer(third_id).CutPower();
  ExpectFileIntact();
}

TEST_F(FailoverTest, EmptyDiskTakesOverARebuiltShard) {
  Start(/*rebuild_delay=*/0s);
  GetServer(1).CutPower();
  WaitForRebuild(1);
  ExpectAllCallsSucceed();
  // Only the second of these disks has anything that the cluster needs.
  GetServer(1).ReplaceDrive({});
  GetServer(2).ReplaceDrive({});
  GetServer(1).Start();
  GetServer(2).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectAllCallsSucceed();
}

TEST_F(FailoverTest, OverwrittenAndDeletedSpaceComesBackDuringTheAbsence) {
  Start(kNeverRebuilds);
  GetServer(1).CutPower();
  for (int round = 0; round < 8; ++round) scenario_->Write(*file_, kWholeFile);
  scenario_->RunFor(2min);
  EXPECT_LT(GetUsedBytes(), 2 * kFileSize);
  ExpectFileIntact();
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/file", kNoName, kLongTimeout)));
  scenario_->RunFor(10s);
  EXPECT_EQ(GetUsedBytes(), 0);
}

TEST_F(FailoverTest, TwoServersAwayAndBackLoseNothing) {
  Start(kNeverRebuilds);
  GetServer(1).CutPower();
  scenario_->Write(*file_, {0, kFileSize / 2});
  GetServer(2).CutPower();
  ExpectReadToTimeOut();
  EXPECT_FALSE(IsActing(2));
  // Now the other one fails over, although the first has not seen its records.
  GetServer(1).Start();
  ExpectAllCallsSucceed();
  GetServer(2).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectAllCallsSucceed();
}

TEST_F(FailoverTest, DiskLossDuringAnAbsenceWaitsForTheAbsentDisk) {
  Start(kNeverRebuilds);
  GetServer(1).CutPower();
  // These overwrites leave the groups on the absent disk partly dead.
  for (std::uint64_t offset = 0; offset < kFileSize; offset += 3 * kStripeSize) {
    scenario_->Write(*file_, {offset, kStripeSize});
  }
  scenario_->RunFor(3 * config_.version_lifetime);
  GetServer(2).ReplaceDrive({});
  GetServer(2).Start();
  ExpectReadToTimeOut();
  GetServer(1).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  ExpectAllCallsSucceed();
}

// The process finds the loss when it opens its store again, to take its shard back.
TEST_F(FailoverTest, LossThatARunningProcessFindsCanBeAccepted) {
  Start(kNeverRebuilds);
  const simulator::DriveContents snapshot = GetServer(1).drive().contents();
  scenario_->Write(*file_, kWholeFile);
  scenario_->fabric().SetIsolated(GetServer(1).host(), true);
  WaitForFailover(1);
  scenario_->history.allowances().has_lost_data = true;
  GetServer(2).ReplaceDrive({});
  GetServer(2).Start();
  scenario_->RunFor(10s);
  GetServer(1).ReplaceDriveAtReopen(snapshot);
  scenario_->fabric().HealAll();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  const auto bytes = scenario_->Run(scenario_->client().Read(*file_, {kWholeFile}, kLongTimeout));
  EXPECT_EQ(bytes.status().code(), EIO);
}

// Passes before the absence may have left a fragment in two groups, of which the absent disk has
// one.
TEST_F(FailoverTest, RegroupedDataIsFreedOnlyAfterTheAbsenceOrATruncateToZero) {
  Start(kNeverRebuilds);
  TrackedFile& truncated = scenario_->CreateFile("/truncated");
  scenario_->Write(truncated, kWholeFile);
  scenario_->RepairDisk(GetServer(2), {});
  // A whole overwrite frees only a writer's group without a member on a restarted or absent server.
  std::vector<FragmentKey> kept_keys;
  for (const auto& holder : scenario_->servers()) {
    const auto groups = scenario_->Run(holder->store()->ListGroups(file_->id(), 0, /*limit=*/1000));
    for (const StoredGroup& stored : *groups) {
      const auto is_kept = [&](const GroupMember& member) {
        const Fragment& fragment = member.fragment;
        return fragment.holder_hint == 2 || fragment.home == 1 || fragment.home == 2;
      };
      if (std::ranges::none_of(stored.group.members, is_kept)) continue;
      for (const GroupMember& member : stored.group.members) {
        if (member.fragment.home != 1) kept_keys.push_back(member.fragment.GetKey());
      }
    }
  }
  GetServer(1).CutPower();
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Truncate(truncated, 0, kLongTimeout)));
  scenario_->Write(*file_, kWholeFile);
  scenario_->RunFor(2min);
  const auto count_own_fragments = [&](const TrackedFile& file) {
    const auto fragments =
        scenario_->Run(GetServer(0).store()->ListFragments(file.handle.id, {}, /*limit=*/1000));
    return std::ranges::count_if(
        *fragments, [](const StoredFragment& stored) { return stored.entry.fragment.home == 0; });
  };
  const int unit_count = kFileSize / kStripeSize / config_.server_count;
  EXPECT_GT(kept_keys.size(), 3 * unit_count);
  for (const FragmentKey& key : kept_keys) {
    EXPECT_TRUE(*scenario_->Run(GetServer(key.home).store()->GetFragment(file_->id(), key)));
  }
  // Those whose only group is on the absent disk remain.
  EXPECT_LT(count_own_fragments(truncated), unit_count);
  GetServer(1).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(2min);
  EXPECT_LE(count_own_fragments(*file_), unit_count + 1);
  ExpectFileIntact();
}

TEST_F(FailoverTest, SurvivorsAnswerAfterAPowerLossThatOneServerDoesNotSurvive) {
  Start(kNeverRebuilds);
  for (const auto& server : scenario_->servers()) server->CutPower();
  for (ServerId id = 1; id < config_.server_count; ++id) GetServer(id).Start();
  ExpectAllCallsSucceed();
}

TEST_F(FailoverTest, SurvivorsAnswerForTheirOwnBytesWhileTwoServersStayDown) {
  Start(kNeverRebuilds);
  scenario_->Write(*file_, {102 * kStripeSize, 1});
  for (const auto& server : scenario_->servers()) server->CutPower();
  for (std::uint64_t index = 2; index < config_.server_count; ++index) {
    scenario_->GetHome(*file_, index * kStripeSize).Start();
  }
  // Only the two may know that a survivor's disk was rolled back, until an operator gives them up.
  for (std::uint64_t index = 0; index < 2; ++index) {
    const SetDrainingRequest request{scenario_->GetHome(*file_, index * kStripeSize).id()};
    SF_EXPECT_OK(scenario_->Run(scenario_->control_meta().Call(request, TimePoint::max())));
  }
  EXPECT_EQ(scenario_->Read(*file_, {2 * kStripeSize, 3 * kStripeSize}).size(), 3 * kStripeSize);
}

TEST_F(FailoverTest, MassOutageAndMetadataOutageMoveNoShard) {
  Start(/*rebuild_delay=*/0s);
  for (const auto& meta : scenario_->metas()) meta->etcd_options().error_probability = 1;
  scenario_->RunFor(10 * config_.lease_duration);
  for (const auto& meta : scenario_->metas()) meta->etcd_options() = {};
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  for (const ServerId id : {1, 2, 3}) GetServer(id).SetPaused(true);
  scenario_->RunFor(10 * config_.lease_duration);
  for (const ServerId id : {1, 2, 3}) GetServer(id).SetPaused(false);
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  for (const ServerInfo& server : scenario_->GetView().servers) EXPECT_EQ(server.incarnation, 1);
}

TEST_F(FailoverTest, MassOutageMovesNoShardAtAnyPhaseOfTheHeartbeats) {
  config_.lease_duration = 3s;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    scenario_.emplace(config_, seed);
    scenario_->RunFor(3s + seed * 10ms);
    for (const ServerId id : {1, 2}) GetServer(id).SetPaused(true);
    scenario_->RunFor(3 * config_.lease_duration);
    ASSERT_FALSE(IsActing(1) || IsActing(2)) << "seed=" << seed;
  }
}

TEST_F(FailoverTest, LastServerToReturnFromAMassOutageKeepsItsShard) {
  Start(kNeverRebuilds);
  for (const ServerId id : {1, 2}) GetServer(id).SetPaused(true);
  scenario_->RunFor(3 * config_.lease_duration);
  GetServer(1).SetPaused(false);
  scenario_->RunFor(1500ms);
  GetServer(2).SetPaused(false);
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  for (const ServerInfo& server : scenario_->GetView().servers) EXPECT_EQ(server.incarnation, 1);
}

TEST_F(FailoverTest, ServerThatIsRestartedAfterEachFailedStartFailsOver) {
  config_.lease_duration = 10s;
  Start(kNeverRebuilds);
  GetServer(1).RequestStop();
  scenario_->RunFor(1s);
  GetServer(1).options().flows.write_pool_size = 1;
  const auto read = scenario_->Start(scenario_->client().Read(*file_, {kWholeFile}, 20s));
  while (!read->has_value()) {
    GetServer(1).Start();
    scenario_->RunFor(5s);  // The restart delay of the systemd unit.
  }
  SF_EXPECT_OK(**read);
}

TEST_F(FailoverTest, CreateWaitsBrieflyForTheOtherServersOfAStartingCluster) {
  Start(kNeverRebuilds);
  for (const std::uint32_t started_count : {config_.server_count, 3U}) {
    for (const auto& server : scenario_->servers()) server->RequestStop();
    scenario_->RunFor(20s);
    const auto create = scenario_->Start(
        scenario_->client().Create(fmt::format("/{}", started_count), kStripeSize, 0, 20s));
    for (ServerId id = 0; id < started_count; ++id) {
      GetServer(id).Start();
      if (id == 1) scenario_->RunFor(config_.lease_duration * 3 / 4);
    }
    SF_EXPECT_OK(scenario_->Wait(create));
    const LookupRequest lookup{.path = {.path = fmt::format("/{}", started_count)}};
    const Result<FileInfo> file =
        scenario_->Run(scenario_->client().meta().Call(lookup, TimePoint::max()));
    ASSERT_TRUE(file.ok());
    EXPECT_EQ(file->layout.servers.size(), started_count);
  }
}

void FillThreeQuarters(Scenario& scenario) {
  const auto get_space = [&] { return scenario.servers()[0]->GetStatus().space; };
  TrackedFile& filler = scenario.CreateFile("/filler");
  for (std::uint64_t offset = 0; get_space().used_bytes < get_space().capacity_bytes * 3 / 4;
       offset += kFileSize / 4) {
    scenario.Write(filler, {offset, kFileSize / 4});
  }
}

TEST_F(FailoverTest, RebuildWaitsForRoom) {
  config_.server_count = 3;
  config_.store.capacity = 32 * config_.store.segment_size;
  Start(/*rebuild_delay=*/0s);
  FillThreeQuarters(*scenario_);
  GetServer(1).CutPower();
  const std::uint64_t used_bytes = GetUsedBytes();
  scenario_->RunFor(2min);
  EXPECT_EQ(GetUsedBytes(), used_bytes);
  ExpectAllCallsSucceed();
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/filler", kNoName, kLongTimeout)));
  WaitForRebuild(1);
}

TEST_F(FailoverTest, NearlyEmptyServerIsRebuiltInAFullCluster) {
  config_.server_count = 3;
  config_.store.capacity = 32 * config_.store.segment_size;
  Start(/*rebuild_delay=*/0s);
  FillThreeQuarters(*scenario_);
  scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->Write(scenario_->CreateFile("/small"), {0, 4 * kStripeSize});
  GetServer(3).CutPower();
  WaitForRebuild(3);
}

TEST_F(FailoverTest, FirstReadListsOnlyItsRange) {
  config_.scan_page_size = 64;
  config_.store.capacity = 64 * kMiB;
  config_.fabric.min_delay = config_.fabric.max_delay = 20ms;
  Start(kNeverRebuilds);
  for (int index = 0; index < 200; ++index) {
    scenario_->Write(scenario_->CreateFile(fmt::format("/other-{}", index)), {0, 10 * kStripeSize});
  }
  GetServer(1).Kill();
  WaitForFailover(1);
  EXPECT_LT(scenario_->MeasureTime([&] {
    scenario_->Read(*file_, {0, 5 * kStripeSize});
  }) / 1ms,
            3000);
}

TEST_F(FailoverTest, ReadsDoNotWaitForTheScanAfterAReturn) {
  config_.store.capacity = 64 * kMiB;
  config_.scan_page_size = 1;
  config_.fabric.min_delay = config_.fabric.max_delay = 10ms;
  Start(kNeverRebuilds);
  GetServer(1).Kill();
  for (int round = 1; round < 20; ++round) scenario_->Write(*file_, {round * kFileSize, kFileSize});
  GetServer(1).Start();
  const auto is_catching_up = [&] {
    return GetServer(1).GetStatus().state == ServerState::kCatchingUp;
  };
  ASSERT_TRUE(scenario_->RunUntil(is_catching_up, 1min, "expected a return"));
  EXPECT_EQ(scenario_->Read(*file_, {19 * kFileSize, 5 * kStripeSize}, 1).size(), 5 * kStripeSize);
  EXPECT_TRUE(is_catching_up());
}

TEST_F(FailoverTest, HostWithTwoDisksFailsOverAndThenAnotherOne) {
  config_.server_count = 8;
  config_.domain_count = 4;
  Start(/*rebuild_delay=*/20s);
  ASSERT_TRUE(scenario_->RunUntil([&] { return scenario_->GetView().are_domains_protected; }, 1min,
                                  "expected domains"));
  for (const ServerId id : {0, 1}) {
    GetServer(id).CutPower();
    GetServer(id + 4).CutPower();
    EXPECT_LT(scenario_->MeasureTime([&] {
      scenario_->Write(*file_, {0, kFileSize / 2});
    }) / 1ms,
              (config_.lease_duration + 6s) / 1ms);
    ExpectAllCallsSucceed();
    WaitForRebuild(id);
    WaitForRebuild(id + 4);
  }
}

TEST_F(FailoverTest, DrainKeepsOpenFilesWritable) {
  Start(kNeverRebuilds);
  scenario_->Run(scenario_->SetEvacuating(1, true));
  while (!GetShard(1).is_rebuilt && !HasFailure()) ExpectAllCallsSucceed();
  GetServer(1).ReplaceDrive({});
  GetServer(2).CutPower();
  ExpectAllCallsSucceed();
}

TEST_F(FailoverTest, DrainedServerComesBackIfItsDiskIsStillNeeded) {
  Start(kNeverRebuilds);
  scenario_->Run(scenario_->SetEvacuating(1, true));
  WaitForFailover(1);
  GetServer(2).CutPower();
  ExpectAllCallsSucceed();
}

// The paused server keeps the acting owner from loading descriptors, as thousands of files do.
TEST_F(FailoverTest, WriteWithAFencedGroupDoesNotWaitForTheActingOwnersDescriptors) {
  config_.server_count = 8;
  Start(kNeverRebuilds);
  const auto get_home = [&](std::uint64_t index) -> ServerNode& {
    return scenario_->GetHome(*file_, index * kStripeSize);
  };
  const std::string& client_host = scenario_->clients()[0]->host();
  scenario_->fabric().HoldBytes(client_host, get_home(1).host());
  const Extent range = {0, 2 * kStripeSize};
  const auto write = scenario_->Start(scenario_->client().Write(*file_, {range}, 1min));
  scenario_->RunFor(100ms);
  get_home(0).Kill();
  WaitForFailover(get_home(0).id());
  scenario_->RunFor(2 * kHeartbeatInterval);  // The holders raise their fences.
  ServerNode& paused =
      get_home(GetShard(get_home(0).id()).acting_owner == get_home(2).id() ? 3 : 2);
  paused.SetPaused(true);
  scenario_->fabric().ReleaseBytes(client_host, get_home(1).host());
  SF_EXPECT_OK(scenario_->Wait(write));
  paused.SetPaused(false);
  ExpectAllCallsSucceed();
}

}  // namespace
}  // namespace stripeflow::simulation
