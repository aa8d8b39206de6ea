#include "meta/restore/witness_set.h"
#include "protocol/meta_create_messages.h"
#include "protocol/meta_path_messages.h"
#include "protocol/meta_witness_messages.h"
#include "support/test_helpers.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class WitnessQuorumTest : public MetaFixture {
 protected:
  WitnessQuorumTest() { RestartServices(); }

  void RestartServices() {
    for (std::size_t index = 0; index < kServiceCount; ++index) {
      EXPECT_TRUE(StartService(index, {.expects_progress_keepers = true}).ok());
    }
  }

  // Starts one server for each entry, which is the time that its disk needs to save the progress.
  void StartWitnesses(const std::vector<Duration>& save_times) {
    StartServers(save_times.size());
    ConnectWitnesses(save_times);
    simulator_.RunFor(2s);
  }

  void ConnectWitnesses(const std::vector<Duration>& save_times) {
    saved_changes_.resize(save_times.size());
    for (ServerId server = 0; server < save_times.size(); ++server) {
      witnesses_.push_back(StartClient(fmt::format("witness{}", server), 0));
      tasks_.Spawn(ExchangeProgress(server, save_times[server]));
    }
  }

  Task<> ExchangeProgress(ServerId server, Duration save_time) {
    MetaClient& meta = witnesses_[server]->meta;
    for (EtcdProgress progress;;) {
      const ExchangeEtcdProgressRequest request{progress, server, saved_changes_[server]};
      const auto reply = co_await meta.Call(request, GetDeadline());
      if (!reply.ok()) continue;
      progress = reply->progress;
      ++reply_count_;
      if (network_delay_ != Duration::zero()) co_await SleepFor(meta.loop(), network_delay_);
      if (!reply->requires_save) continue;
      saved_database_ = database_;
      ++save_count_;
      co_await SleepFor(meta.loop(), save_time);
      if (saves_without_heartbeats_ || heartbeats_.contains(server))
        saved_changes_[server] = progress.last_change;
    }
  }

  int CreateDirectory() {
    const CreateRequest request{.path = {.path = "/new"}, .type = FileType::kDirectory};
    return RunTask(creator_->meta.Call(request, GetDeadline())).status().code();
  }

  // Stops the servers below `end_id`, and waits until their leases have expired.
  void StopServers(ServerId end_id) {
    std::erase_if(heartbeats_, [&](const auto& entry) { return entry.first < end_id; });
    simulator_.RunFor(kLeaseExpiryTime);
  }

  Duration MeasureCreate() {
    const TimePoint start_time = simulator_.Now();
    EXPECT_EQ(CreateDirectory(), 0);
    return simulator_.Now() - start_time;
  }

  std::size_t CountWitnessesOfCreate() {
    const Revision revision =
        database_.Apply({.reads = {kEntries.GetRange()}})->ranges[0].entries.at(0).revision;
    return std::ranges::count_if(
        saved_changes_, [&](const EtcdChange& change) { return change.revision >= revision; });
  }

  const std::unique_ptr<ClientProcess> creator_ = StartClient("creator", 0);
  std::vector<std::unique_ptr<ClientProcess>> witnesses_;
  std::vector<EtcdChange> saved_changes_;
  MemoryDatabase saved_database_;  // Includes all the progress that a server has saved.
  std::size_t save_count_ = 0;
  std::size_t reply_count_ = 0;
  Duration network_delay_{};
  bool saves_without_heartbeats_ = false;
  TaskScope tasks_;
};

TEST_F(WitnessQuorumTest, AChangeWaitsForAMajorityButNotForTheSlowestDisk) {
  StartWitnesses({60min, 100ms, 200ms, 300ms});
  EXPECT_LT(MeasureCreate(), 500ms);
  EXPECT_EQ(CountWitnessesOfCreate(), 3);
}

TEST_F(WitnessQuorumTest, AChangeWaitsForAMajorityOfSlowDisks) {
  StartWitnesses({60min, 5s, 12s});
  EXPECT_EQ(CreateDirectory(), 0);
  EXPECT_EQ(CountWitnessesOfCreate(), 2);
}

TEST_F(WitnessQuorumTest, AClientDoesNotReturnToAServiceThatReachesNoWitness) {
  StartWitnesses({10ms, 10ms, 10ms});  // They call only service 0.
  client_->meta.SelectService(1);
  const auto create_directory = [this](int index) {
    EXPECT_TRUE(Create(fmt::format("/{}", index), FileType::kDirectory).ok());
  };
  create_directory(0);
  for (int index = 1; index < 300; ++index) {
    const TimePoint start_time = simulator_.Now();
    create_directory(index);
    ASSERT_LT((simulator_.Now() - start_time) / 1ms, 500) << "index=" << index;
    simulator_.RunFor(200ms);
  }
}

// A known issue. See journal/bugs/mount-returns-to-cut-off-service.md.
TEST_F(WitnessQuorumTest, TheFirstChangeDoesNotWaitForAServiceThatReachesNoWitness) {
  StartWitnesses({10ms, 10ms, 10ms});  // They call only service 0.
  client_->meta.SelectService(1);
  const TimePoint start_time = simulator_.Now();
  EXPECT_TRUE(Create("/new", FileType::kDirectory).ok());
  test::ExpectKnownFailure(simulator_.Now() - start_time > 4s, /*failure=*/true, /*success=*/false);
}

TEST_F(WitnessQuorumTest, AChangeIsNotAcknowledgedByAMinority) {
  StartWitnesses({60min, 10ms, 60min});
  EXPECT_EQ(CreateDirectory(), ETIMEDOUT);
}

TEST_F(WitnessQuorumTest, WithoutALiveMajorityOnlyReadsAreServed) {
  StartWitnesses({10ms, 10ms});
  const auto heartbeats = heartbeats_;
  StopServers(1);
  RestartServices();
  EXPECT_EQ(CreateDirectory(), ETIMEDOUT);
  EXPECT_EQ(LookUp("/new").status().code(), ENOENT);
  heartbeats_ = heartbeats;
  EXPECT_EQ(CreateDirectory(), 0);
}

TEST_F(WitnessQuorumTest, WitnessesThatFailInTurnAreReplaced) {
  StartWitnesses(std::vector<Duration>(10, 10ms));
  for (const ServerId end_id : {3, 6, 7, 8}) StopServers(end_id);
  database_.ElectLeader();
  EXPECT_EQ(CreateDirectory(), 0);
  EXPECT_EQ(CountWitnessesOfCreate(), 2);
}

TEST_F(WitnessQuorumTest, OneOfTwoWitnessesCanBeRemoved) {
  StartWitnesses({10ms, 10ms});
  ASSERT_EQ(GetCode(SetDrainingRequest{.server = 0}), 0);
  ASSERT_EQ(GetCode(RemoveServerRequest{0}), 0);
  StopServers(1);
  EXPECT_EQ(CreateDirectory(), 0);
}

TEST_F(WitnessQuorumTest, AChangeWaitsForLiveServersThatHaveNotConnectedYet) {
  StartServers(3);
  simulator_.ScheduleAfter(500ms, [this] { ConnectWitnesses({10ms, 20ms, 30ms}); });
  EXPECT_LT(MeasureCreate(), 1s);
  EXPECT_GE(CountWitnessesOfCreate(), 2);
}

TEST_F(WitnessQuorumTest, TheFlushesForAChangeDoNotGrowWithTheCluster) {
  StartWitnesses(std::vector<Duration>(32, 10ms));
  EXPECT_LT(MeasureCreate(), 100ms);
  EXPECT_GE(CountWitnessesOfCreate(), 4);
  simulator_.RunFor(2s);
  EXPECT_LE(CountWitnessesOfCreate(), 5);
}

TEST_F(WitnessQuorumTest, ConcurrentChangesShareTheirFlushes) {
  constexpr int kChangeCount = 200;
  StartWitnesses(std::vector<Duration>(7, 20ms));
  const auto create_after = [&](int delay_ms) -> Task<Status> {
    co_await SleepFor(creator_->meta.loop(), delay_ms * 1ms);
    const CreateRequest request{.path = {.path = fmt::format("/{}", delay_ms)}};
    co_return (co_await creator_->meta.Call(request, GetDeadline())).status();
  };
  std::vector<Task<Status>> calls;
  calls.reserve(kChangeCount);
  for (int index = 0; index < kChangeCount; ++index) calls.push_back(create_after(index));
  save_count_ = 0;
  for (const Status& status : RunTask(WhenAll(std::move(calls)))) EXPECT_TRUE(status.ok());
  // The changes span ten times the duration of a save.
  EXPECT_LE(save_count_, 13 * 5);
}

TEST_F(WitnessQuorumTest, OtherServersDoNotCallForEachChange) {
  constexpr std::size_t kServerCount = 64;
  network_delay_ = 10ms;
  StartWitnesses(std::vector<Duration>(kServerCount, 1ms));
  const auto create_directories = [&](int index) -> Task<> {
    for (int count = 0;; ++count) {
      co_await SleepFor(creator_->meta.loop(), index * 1ms);
      const CreateRequest request{.path = {.path = fmt::format("/{}-{}", index, count)},
                                  .type = FileType::kDirectory};
      EXPECT_TRUE((co_await creator_->meta.Call(request, GetDeadline())).ok());
    }
  };
  TaskScope creators;
  for (int index = 0; index < 32; ++index) creators.Spawn(create_directories(index));
  save_count_ = reply_count_ = 0;
  simulator_.RunFor(2s);
  // Each server gets a reply every second, and one server every 5 ms.
  EXPECT_LE(reply_count_ - save_count_, 3 * kServerCount + 400);
}

// The witnesses take much longer to save a change than a lookup takes.
class LookupWitnessTest : public WitnessQuorumTest {
 protected:
  LookupWitnessTest() {
    StartWitnesses({500ms, 500ms, 500ms});
    for (const char* path : {"/quiet", "/busy", "/busy/old", "/empty"})
      directories_[path] = test::GetValue(CallService(MakeDirectoryRequest(path))).file;
    simulator_.RunFor(2s);
  }

  static CreateRequest MakeDirectoryRequest(const std::string& path) {
    return {.path = {.path = path}, .type = FileType::kDirectory};
  }
  template <typename Request>
  Result<typename Request::Reply> CallService(const Request& request) {
    return RunTask(creator_->meta.Call(request, GetDeadline()));
  }
  int GetLookupCode(PathReference path) {
    return CallService(LookupRequest{.path = std::move(path)}).status().code();
  }
  // Returns once etcd has the change.
  template <typename Request>
  void StartChange(const Request& request) {
    tasks_.Spawn(creator_->meta.Call(request, GetDeadline()), [](const auto& /*reply*/) {});
    simulator_.RunFor(50ms);
  }
  void StartRemoval(const std::string& path) {
    StartChange(RemoveRequest{.path = {.path = path},
                              .is_directory = true,
                              .expected = GetEntryVersion(directories_.at(path))});
  }
  bool HasMajoritySaved(const std::string& key = kLastMutationKey) {
    const Revision revision = database_.Apply({.reads = {{key}}})->ranges[0].entries.at(0).revision;
    return std::ranges::count_if(saved_changes_, [&](const EtcdChange& change) {
             return change.revision >= revision;
           }) >= 2;
  }

  std::map<std::string, FileInfo> directories_;
};

TEST_F(LookupWitnessTest, ALookupDoesNotWaitForAChangeOfOtherKeys) {
  const PrepareCreateRequest preparation{directories_["/quiet"].id, "missing"};
  ASSERT_TRUE(CallService(preparation).ok());
  StartChange(MakeDirectoryRequest("/busy/new"));
  EXPECT_EQ(GetLookupCode({.path = "/quiet"}), 0);
  EXPECT_EQ(GetLookupCode({.path = "/quiet/missing"}), ENOENT);
  EXPECT_EQ(GetLookupCode({.path = "/busy/old"}), 0);
  const LookupPathRequest with_sibling{
      .base = directories_["/quiet"].id, .names = {"missing"}, .sibling_name = "other"};
  EXPECT_TRUE(CallService(with_sibling).ok());
  EXPECT_TRUE(test::GetValue(CallService(preparation)).reservation);
  EXPECT_FALSE(HasMajoritySaved());
}

TEST_F(LookupWitnessTest, ALookupWaitsForTheCreateThatItShows) {
  StartChange(MakeDirectoryRequest("/busy/new"));
  EXPECT_EQ(GetLookupCode({.path = "/busy/new"}), 0);
  EXPECT_TRUE(HasMajoritySaved());
}

TEST_F(LookupWitnessTest, ALookupWaitsForTheRemovalThatItShows) {
  StartRemoval("/busy/old");
  EXPECT_EQ(GetLookupCode({.path = "/busy/old"}), ENOENT);
  EXPECT_TRUE(HasMajoritySaved());
}

TEST_F(LookupWitnessTest, ALookupWaitsForTheRemovalOfItsDirectory) {
  StartRemoval("/empty");
  EXPECT_EQ(GetLookupCode({directories_["/empty"].id, "missing"}), ENOENT);
  EXPECT_TRUE(HasMajoritySaved());
}

TEST_F(LookupWitnessTest, AReservationWaitsForItsBlockOfIds) {
  // The new process has no block.
  RestartServices();
  simulator_.RunFor(3s);
  const PrepareCreateRequest preparation{directories_["/quiet"].id, "missing"};
  EXPECT_TRUE(test::GetValue(CallService(preparation)).reservation);
  EXPECT_TRUE(HasMajoritySaved(kNextFileIdKey));
}

TEST_F(LookupWitnessTest, OnlyALookupThatShowsACreateNeedsItsProgress) {
  faults_.is_status_unavailable = true;
  StartChange(MakeDirectoryRequest("/busy/new"));
  EXPECT_EQ(GetLookupCode({.path = "/quiet"}), 0);
  EXPECT_EQ(GetLookupCode({.path = "/busy/new"}), ETIMEDOUT);
}

TEST_F(LookupWitnessTest, OnlyALookupThatShowsARemovalNeedsItsProgress) {
  faults_.is_status_unavailable = true;
  StartRemoval("/busy/old");
  EXPECT_EQ(GetLookupCode({.path = "/quiet/missing"}), ENOENT);
  EXPECT_EQ(GetLookupCode({.path = "/busy/old"}), ETIMEDOUT);
}

// A known issue. After a power loss of all hosts, etcd's members need to reach only the saved
// progress, but a server has stored the revision of a later heartbeat.
TEST_F(WitnessQuorumTest, TheLossOfEntriesPastTheSavedProgressIsNoRollback) {
  StartWitnesses({10ms, 10ms, 10ms});
  saves_without_heartbeats_ = true;
  auto heartbeats = std::exchange(heartbeats_, {});
  MeasureCreate();
  const Result<HeartbeatReply> reply = Call(heartbeats[0]);
  ASSERT_TRUE(reply.ok() && reply->AdvancesWitness(heartbeats[0].witness));
  heartbeats[0].witness = {reply->generation, reply->lease_revision};
  tasks_.CancelAll();
  database_ = saved_database_;
  database_.ElectLeader();
  for (std::size_t index = 0; index < kServiceCount; ++index)
    ASSERT_TRUE(StartService(index, {}).ok());
  heartbeats_ = heartbeats;
  simulator_.RunFor(2 * kHeartbeatInterval);
  test::ExpectKnownFailure(LookUp("/new").status().code(), /*failure=*/ETIMEDOUT, /*success=*/0);
}

// Two known issues. See journal/rollback-limits.md.
class HiddenEtcdRollbackTest : public WitnessQuorumTest {
 protected:
  // Server 2 never saves a change. Afterwards, server 0 is absent, and server 1 is rolled back.
  int LookUpAfterRollback(Duration save_time_of_server_1, const Callback& show_change) {
    StartWitnesses({10ms, save_time_of_server_1, 60min});
    const MemoryDatabase backup = database_;
    const auto heartbeats = std::exchange(heartbeats_, {});
    saves_without_heartbeats_ = true;
    show_change();
    tasks_.CancelAll();
    database_ = backup;
    database_.ElectLeader();
    RestartServices();
    heartbeats_ = heartbeats;
    heartbeats_.erase(0);
    return LookUp("/new").status().code();
  }
};

TEST_F(HiddenEtcdRollbackTest, AnAcknowledgedChangeDoesNotVanish) {
  const int code = LookUpAfterRollback(10ms, [this] { EXPECT_EQ(CreateDirectory(), 0); });
  test::ExpectKnownFailure(code, /*failure=*/ENOENT, /*success=*/ETIMEDOUT);
}

TEST_F(HiddenEtcdRollbackTest, AChangeThatALookupHasShownDoesNotVanish) {
  const int code = LookUpAfterRollback(60min, [this] {
    const CreateRequest request{.path = {.path = "/new"}, .type = FileType::kDirectory};
    EXPECT_FALSE(RunTask(creator_->meta.Call(request, simulator_.Now() + 500ms)).ok());
    EXPECT_TRUE(RunTask(creator_->meta.Call(LookupRequest{{.path = "/new"}}, GetDeadline())).ok());
  });
  test::ExpectKnownFailure(code, /*failure=*/ENOENT, /*success=*/ETIMEDOUT);
}

// The witness takes over the service's later change before it registers, so only its first exchange
// has the evidence.
TEST_F(HiddenEtcdRollbackTest, AReturningWitnessRevealsTheLossAfterLaterChanges) {
  ASSERT_EQ(LookUpAfterRollback(10ms, [this] { EXPECT_EQ(CreateDirectory(), 0); }), ENOENT);
  const EtcdChange lost_change = saved_changes_[0];
  saved_changes_.assign(3, {});
  for (const ServerId server : {1, 2}) tasks_.Spawn(ExchangeProgress(server, 10ms));
  for (int index = 0; saved_changes_[1] <= lost_change; ++index)
    ASSERT_TRUE(Create(fmt::format("/{}", index), FileType::kDirectory).ok());
  const ExchangeEtcdProgressRequest request{
      {.cluster_id = GetView().settings.cluster_id, .last_change = lost_change}, 0};
  ASSERT_GT(test::GetValue(Call(request)).progress.last_change, lost_change);
  simulator_.RunFor(1s);
  const Status status = LookUp("/new").status();
  EXPECT_EQ(status.code(), ETIMEDOUT);
  EXPECT_NE(status.message().find("etcd was rolled back"), std::string::npos) << status.message();
}

TEST_F(WitnessQuorumTest, AnOldChangeOfAReturningWitnessIsNoRollback) {
  StartWitnesses({10ms, 10ms, 10ms});
  ASSERT_EQ(CreateDirectory(), 0);
  const EtcdChange change = std::ranges::max(saved_changes_);
  RestartServices();
  ASSERT_TRUE(Create("/later", FileType::kDirectory).ok());
  const std::uint64_t cluster_id = GetView().settings.cluster_id;
  const EtcdChange foreign_change = {change.generation, change.revision, change.writer_id + 1};
  for (const EtcdProgress& progress :
       {EtcdProgress{.cluster_id = cluster_id, .last_change = change},
        EtcdProgress{.cluster_id = cluster_id + 1, .last_change = foreign_change}}) {
    EXPECT_TRUE(Call(ExchangeEtcdProgressRequest{progress, 3}).ok());
  }
  simulator_.RunFor(1s);
  EXPECT_TRUE(LookUp("/new").ok());
}

// The silent servers could be the four that have saved the last change.
TEST_F(WitnessQuorumTest, ExpiredWitnessesCountAsSilent) {
  StartWitnesses(std::vector<Duration>(10, 10ms));
  const HeartbeatRequest heartbeat = heartbeats_[0];
  StopServers(4);
  database_.ElectLeader();
  EXPECT_EQ(LookUp("/").status().code(), ETIMEDOUT);
  heartbeats_[0] = heartbeat;
  EXPECT_TRUE(LookUp("/").ok());
}

TEST_F(WitnessQuorumTest, AnEmptyDiskDoesNotConfirmBesideASilentWitness) {
  StartWitnesses({10ms, 10ms, 10ms});
  const HeartbeatRequest heartbeat = heartbeats_[0];
  StopServers(2);
  RestartServices();
  RegisterRequest replacement = MakeRegistration(1);
  replacement.disk_id = 999;
  replacement.accepts_data_loss = true;
  heartbeats_[1] = {1, test::GetValue(Register(replacement)).incarnation};
  EXPECT_EQ(LookUp("/").status().code(), ETIMEDOUT);
  heartbeats_[0] = heartbeat;
  EXPECT_TRUE(LookUp("/").ok());
}

TEST_F(WitnessQuorumTest, TheServiceNamesTheWitnessesThatItWaitsFor) {
  StartWitnesses({10ms, 10ms, 10ms});
  const auto heartbeats = heartbeats_;
  StopServers(2);
  Status status = Call(UpdateWitnessesRequest()).status();
  EXPECT_EQ(status.code(), kWitnessesDownError);
  EXPECT_THAT(status.message(), testing::HasSubstr("locks wait for [server 0, server 1]"));
  RestartServices();
  status = Call(UpdateWitnessesRequest()).status();
  EXPECT_THAT(status.message(), testing::HasSubstr("wait for [server 0, server 1] to confirm"));
  heartbeats_ = heartbeats;
  simulator_.RunFor(2 * kHeartbeatInterval);
  EXPECT_EQ(GetCode(UpdateWitnessesRequest()), 0);
}

TEST(WitnessSetTest, TwoDomainsBesideARebuiltOneTolerateTheLossOfAnyServer) {
  for (const auto& [first_count, second_count] :
       {std::pair(1, 1), {1, 2}, {2, 2}, {8, 1}, {3, 8}}) {
    SCOPED_TRACE(fmt::format("first_count={} second_count={}", first_count, second_count));
    ClusterView view{.servers = {{.id = 0, .is_live = true, .domain_id = 0}}};
    view.servers[0].shard = {.acting_owner = 1, .is_rebuilt = true};
    for (const int server_count : {first_count, second_count}) {
      const auto domain = static_cast<DomainId>(view.servers.size());
      for (ServerId id = domain; id < domain + server_count; ++id)
        view.servers.push_back({.id = id, .is_live = true, .domain_id = domain});
    }
    const WitnessSet members = SelectWitnesses(view);
    for (ServerId lost = 1; lost < view.servers.size(); ++lost) {
      const auto is_in_lost_domain = [&](ServerId id) {
        return view.GetDomain(id) == view.GetDomain(lost);
      };
      // The domain starts on empty disks, or the rebuilt one returns.
      WitnessStates states{.silent_ids = {0}, .rebuilt_ids = {0}};
      std::ranges::copy_if(members, std::inserter(states.stale_ids, states.stale_ids.end()),
                           is_in_lost_domain);
      EXPECT_FALSE(MayHideChange(members, states)) << "lost=" << lost;
      EXPECT_TRUE(HoldsForMajority(members, std::not_fn(is_in_lost_domain))) << "lost=" << lost;
      if ((view.GetDomain(lost) == 1 ? first_count : second_count) == 1) continue;
      EXPECT_TRUE(HoldsForMajority(members, [&](ServerId id) { return id != 0 && id != lost; }))
          << "lost=" << lost;
    }
  }
}

TEST(WitnessSetTest, NoFailureDomainDecidesAlone) {
  const std::vector<std::vector<std::size_t>> topologies = {
      {1, 1},    {8, 8},       {8, 1},
      {1, 1, 1}, {8, 8, 8},    {8, 1, 1},
      {1, 8, 8}, {8, 2, 1, 1}, std::vector<std::size_t>(64, 8)};
  for (const std::vector<std::size_t>& server_counts : topologies) {
    SCOPED_TRACE(testing::PrintToString(server_counts));
    ClusterView view;
    for (const std::size_t server_count : server_counts) {
      const auto domain = static_cast<DomainId>(view.servers.size());
      for (ServerId id = domain; id < domain + server_count; ++id) {
        view.servers.push_back({.id = id, .is_live = true, .domain_id = domain});
      }
    }
    const WitnessSet members = SelectWitnesses(view);
    EXPECT_THAT(members.size(), testing::AllOf(testing::Ge(2), testing::Le(kMaxWitnessCount)));
    for (const ServerId member : members) {
      const auto is_lost = [&](ServerId id) {
        return view.GetDomain(id) == view.GetDomain(member);
      };
      EXPECT_FALSE(HoldsForMajority(members, is_lost));
      EXPECT_EQ(HoldsForMajority(members, std::not_fn(is_lost)), server_counts.size() >= 3);
    }
  }
}

TEST(WitnessSetTest, ASilentMajorityMayHideAChangeEvenIfItIsRebuilt) {
  EXPECT_TRUE(MayHideChange({0, 1, 2}, {.silent_ids = {0, 1}, .rebuilt_ids = {0, 1}}));
}

// A known issue. Witnesses 0 and 1 are a majority, so they may be the only ones that saved a
// change.
TEST(WitnessSetTest, ARebuiltWitnessAndAnEmptiedOneOfThreeMayHideAChange) {
  WitnessStates states{.silent_ids = {0}, .rebuilt_ids = {0}};
  states.stale_ids = {1};
  test::ExpectKnownFailure(MayHideChange({0, 1, 2}, states), /*failure=*/false, /*success=*/true);
}

TEST(WitnessSetTest, WithTwoParitiesNoTwoOfFourDomainsAreAMajority) {
  for (const ServerId server_count : {4, 5, 7, 8, 16}) {
    ClusterView view{.settings = {.parity_count = 2}};
    for (ServerId id = 0; id < server_count; ++id)
      view.servers.push_back({.id = id, .is_live = true, .domain_id = id % 4});
    const WitnessSet members = SelectWitnesses(view);
    for (DomainId first = 0; first < 4; ++first) {
      EXPECT_TRUE(HoldsForMajority(members, [&](ServerId id) { return id % 4 != first; }));
      for (DomainId second = 0; second < first; ++second) {
        const auto is_lost = [&](ServerId id) { return id % 4 == first || id % 4 == second; };
        EXPECT_FALSE(HoldsForMajority(members, is_lost)) << "server_count=" << server_count;
      }
    }
  }
}

TEST(WitnessSetTest, WithTwoParitiesAMajorityOutlivesAnyTwoOfFiveOrMoreDomains) {
  for (const DomainId domain_count : {5, 6, 7, 20}) {
    ClusterView view{.settings = {.parity_count = 2}};
    for (ServerId id = 0; id < 4 * domain_count; ++id)
      view.servers.push_back({.id = id, .is_live = true, .domain_id = id % domain_count});
    const WitnessSet members = SelectWitnesses(view);
    for (DomainId first = 0; first < domain_count; ++first) {
      for (DomainId second = 0; second < first; ++second) {
        EXPECT_TRUE(HoldsForMajority(members, [&](ServerId id) {
          return view.GetDomain(id) != first && view.GetDomain(id) != second;
        })) << domain_count;
      }
    }
  }
}

}  // namespace
}  // namespace stripeflow::meta
