#include <random>

#include "simulation/scenario.h"
#include "support/known_failure.h"

// Rotating checkpoints that nearly fill hosts of several disks. ENOSPC is a violation.
namespace stripeflow::simulation {
namespace {

constexpr std::size_t kRankCount = 8;
constexpr std::uint64_t kCallSize = 16 * kStripeSize;
constexpr std::uint64_t kDiskRate = 256 * kKiB;
constexpr ServerId kFaultyServer = 1;

enum class Fault : std::uint8_t {
  kLostDisk,
  kLostHost,
  kEmptiedDisk,
  kSlowDisk,
  kReturningDisk,
  kReturningHost,
  kAddedHost,
  kNone,
};
constexpr std::array kFaultNames = {"LostDisk",      "LostHost",      "EmptiedDisk", "SlowDisk",
                                    "ReturningDisk", "ReturningHost", "AddedHost",   "Healthy"};

struct Plan {
  std::uint32_t host_count = 0;
  std::uint32_t disk_count = 0;  // Of each host.
  Fault fault = Fault::kLostDisk;
  double fill_fraction = 0.95;  // Of the healthy cluster's capacity, for a checkpoint with parity.
  double fault_fraction = 0.5;  // Of the first checkpoint, which is written before the fault.
  std::uint8_t parity_count = 1;
  std::uint64_t seed = 1;
  ReservePolicy reserve_policy = ReservePolicy::kOn;
  bool has_failover = true;
};

std::string DescribePlan(const Plan& plan) {
  return fmt::format("{}_{}x{}_Parity{}_Fill{:.0f}_At{:.0f}_Seed{}",
                     kFaultNames.at(static_cast<std::size_t>(plan.fault)), plan.host_count,
                     plan.disk_count, plan.parity_count, 100 * plan.fill_fraction,
                     100 * plan.fault_fraction, plan.seed);
}

void PrintTo(const Plan& plan, std::ostream* output) { *output << DescribePlan(plan); }

ClusterConfig MakeConfig(const Plan& plan) {
  ClusterConfig config = {.server_count = plan.host_count * plan.disk_count,
                          .domain_count = plan.host_count,
                          .parity_count = plan.parity_count,
                          .rebuild_delay = plan.fault <= Fault::kLostHost ? 5s : 10min,
                          .reserve_policy = plan.reserve_policy,
                          .scan_page_size = 128};
  config.has_failover = plan.has_failover;
  config.store.capacity = 4 * kMiB;
  config.drive.bytes_per_second = kDiskRate;
  return config;
}

class Rotation {
 public:
  explicit Rotation(const Plan& plan) : plan_(plan), scenario_(MakeConfig(plan), plan.seed) {}

  void Run() {
    scenario_.RunFor(3s);  // The servers compute their reserves.
    call_count_ = MeasureCallCount();
    const auto early_count = static_cast<std::size_t>(call_count_ * plan_.fault_fraction);
    if (plan_.fault == Fault::kReturningDisk || plan_.fault == Fault::kReturningHost)
      StopFaultyServers();
    ReplaceFiles();
    WriteCalls(0, early_count);
    InjectFault();
    WriteCalls(early_count, call_count_);
    WaitUntilProtected();
    ReadFiles();
    scenario_.RunFor(8s);  // A shortage takes 4 s to be reported.
    ReplaceFiles();
    WriteCalls(0, call_count_);
  }

  // One host misses the first part of the checkpoint, and another one restarts after its return.
  // Returns the first error of the later writes.
  Status RunWithRestart(bool empties_disks) {
    scenario_.RunFor(3s);
    call_count_ = MeasureCallCount();
    const auto early_count = static_cast<std::size_t>(call_count_ * plan_.fault_fraction);
    StopFaultyServers();
    ReplaceFiles();
    WriteCalls(0, early_count);
    InjectFault();
    for (const ServerId id : scenario_.ListDomain(kFaultyServer + 1)) {
      GetServer(id).Kill();
      if (empties_disks) GetServer(id).ReplaceDrive({});
      GetServer(id).Start();
    }
    if (empties_disks) WaitUntilProtected();
    scenario_.history.allowances().is_disk_full = true;
    SF_RETURN_IF_ERROR(TryWriteCalls(early_count, call_count_));
    WaitUntilProtected();
    ReadFiles();
    return {};
  }

  // The first `slow_count` disks are slow during the first part of the checkpoint.
  void RunWithSlowDisks(ServerId slow_count) {
    scenario_.RunFor(3s);
    call_count_ = MeasureCallCount();
    const auto early_count = static_cast<std::size_t>(call_count_ * plan_.fault_fraction);
    ReplaceFiles();
    const auto set_rates = [&](std::uint64_t rate) {
      for (ServerId id = 0; id < slow_count; ++id)
        GetServer(id).drive().options().bytes_per_second = rate;
    };
    set_rates(kDiskRate / 4);
    WriteCalls(0, early_count);
    set_rates(kDiskRate);
    WriteCalls(early_count, call_count_);
    ReadFiles();
  }

 private:
  void StopFaultyServers() {
    for (const ServerId id : ListFaultyServers()) GetServer(id).CutPower();
    scenario_.RunFor(15s);
  }

  ServerNode& GetServer(ServerId id) { return *scenario_.servers()[id]; }

  std::vector<ServerId> ListFaultyServers() const {
    if (plan_.fault == Fault::kLostHost || plan_.fault == Fault::kReturningHost)
      return scenario_.ListDomain(kFaultyServer);
    return {kFaultyServer};
  }

  SpaceStatus GetTotalSpace() const {
    std::vector<SpaceStatus> spaces;
    for (const auto& server : scenario_.servers()) spaces.push_back(server->GetStatus().space);
    return SumSpace(spaces);
  }

  // Extrapolates from the space that a few calls of each rank use.
  std::size_t MeasureCallCount() {
    constexpr std::size_t kSampleCount = 4;
    ReplaceFiles();
    WriteCalls(0, kSampleCount);
    const SpaceStatus space = GetTotalSpace();
    return plan_.fill_fraction * space.capacity_bytes / space.used_bytes * kSampleCount;
  }

  void ReplaceFiles() {
    const auto get_name = [](std::size_t rank) { return fmt::format("/rank-{}", rank); };
    for (std::size_t rank = 0; rank < files_.size(); ++rank)
      SF_EXPECT_OK(scenario_.Run(scenario_.client().Move(get_name(rank), kNoName, kLongTimeout)));
    files_.clear();
    for (std::size_t rank = 0; rank < kRankCount; ++rank)
      files_.push_back(&scenario_.CreateFile(get_name(rank)));
  }

  Task<Status> WriteRank(std::size_t rank, std::size_t first_index, std::size_t end_index) {
    for (std::size_t index = first_index; index < end_index; ++index) {
      const std::vector<Extent> extents(1, {index * kCallSize, kCallSize});
      SF_CO_RETURN_IF_ERROR(
          co_await scenario_.client(rank % 2).Write(*files_[rank], extents, kLongTimeout));
    }
    co_return Status();
  }

  Status TryWriteCalls(std::size_t first_index, std::size_t end_index) {
    std::vector<std::shared_ptr<std::optional<Status>>> ranks;
    for (std::size_t rank = 0; rank < kRankCount; ++rank)
      ranks.push_back(scenario_.Start(WriteRank(rank, first_index, end_index), rank % 2));
    for (const auto& rank : ranks) SF_RETURN_IF_ERROR(scenario_.Wait(rank));
    return {};
  }

  void WriteCalls(std::size_t first_index, std::size_t end_index) {
    if (testing::Test::HasFailure()) return;
    ASSERT_EQ(TryWriteCalls(first_index, end_index).message(), "") << DescribeSpace();
  }

  std::string DescribeSpace() const {
    std::string text = "used/capacity KiB:";
    for (const auto& server : scenario_.servers()) {
      const SpaceStatus space = server->GetStatus().space;
      text += fmt::format(" {}/{}", space.used_bytes / kKiB, space.capacity_bytes / kKiB);
    }
    return text;
  }

  void ReadFiles() {
    if (testing::Test::HasFailure()) return;
    const std::uint64_t size = call_count_ * kCallSize;
    for (TrackedFile* file : files_) EXPECT_EQ(scenario_.Read(*file, {0, size}).size(), size);
  }

  void InjectFault() {
    for (const ServerId id : ListFaultyServers()) {
      ServerNode& server = GetServer(id);
      switch (plan_.fault) {
        case Fault::kLostDisk:
        case Fault::kLostHost:
          server.CutPower();
          break;
        case Fault::kEmptiedDisk:
          server.ReplaceDrive({});
          server.Start();
          break;
        case Fault::kSlowDisk:
          server.drive().options().bytes_per_second = kDiskRate / 5;
          break;
        case Fault::kReturningDisk:
        case Fault::kReturningHost:
          server.Start();
          break;
        case Fault::kAddedHost:
          AddHost();
          break;
        case Fault::kNone:
          break;
      }
    }
    if (plan_.fault >= Fault::kReturningDisk) WaitUntilProtected();
  }

  void AddHost() {
    for (std::uint32_t count = 0; count < plan_.disk_count; ++count) {
      scenario_.AddServer();
      ServerNode& server = *scenario_.servers().back();
      server.Kill();
      server.options().failure_domain = "added";
      server.Start();
    }
  }

  void WaitUntilProtected() {
    // A disk that stays slow may give its shard up.
    if (testing::Test::HasFailure() || plan_.fault == Fault::kSlowDisk) return;
    if (plan_.fault > Fault::kLostHost) {
      EXPECT_TRUE(scenario_.RunUntilHealthy());
      return;
    }
    for (const ServerId id : ListFaultyServers()) {
      const auto is_rebuilt = [&] { return scenario_.GetView().FindServer(id)->shard.is_rebuilt; };
      EXPECT_TRUE(scenario_.RunUntil(is_rebuilt, 5min, "expected a rebuild"));
    }
  }

  const Plan plan_;
  Scenario scenario_;
  std::size_t call_count_ = 0;  // Of each rank.
  std::vector<TrackedFile*> files_;
};

// STRIPEFLOW_SPACE_SEEDS=N adds N random plans, and N seeds of each fixed plan as Repeated/*.
std::uint64_t GetEndSeed() {
  const char* seed_count = std::getenv("STRIPEFLOW_SPACE_SEEDS");
  return 2 + (seed_count != nullptr ? std::stoull(seed_count) : 0);
}

std::vector<Plan> ListFixedPlans() {
  std::vector<Plan> plans;
  for (std::size_t index = 0; index < kFaultNames.size(); ++index) {
    const auto fault = static_cast<Fault>(index);
    plans.push_back({.host_count = 8, .disk_count = 2, .fault = fault, .fault_fraction = 0.2});
    plans.push_back({.host_count = 4, .disk_count = 4, .fault = fault, .fault_fraction = 0.7});
  }
  plans.push_back(
      {.host_count = 16, .disk_count = 1, .fault = Fault::kNone, .fill_fraction = 0.99});
  return plans;
}

std::vector<Plan> ListRepeatedPlans() {
  std::vector<Plan> plans;
  for (Plan plan : ListFixedPlans()) {
    for (plan.seed = 2; plan.seed < GetEndSeed(); ++plan.seed) plans.push_back(plan);
  }
  return plans;
}

std::vector<Plan> ListPlans() {
  std::vector<Plan> plans = ListFixedPlans();
  for (std::uint64_t seed = 2; seed < GetEndSeed(); ++seed) {
    std::mt19937_64 random(seed);
    Plan& plan = plans.emplace_back(Plan{.seed = seed});
    plan.host_count = 3 + random() % 8;
    plan.disk_count = 1 + random() % std::min(8U, 32 / plan.host_count);
    plan.fault = static_cast<Fault>(random() % kFaultNames.size());
    plan.fill_fraction = (80 + 5 * (random() % 4)) / 100.0;
    plan.fault_fraction = (random() % 11) / 10.0;
    plan.parity_count = plan.host_count >= 6 && random() % 4 == 0 ? 2 : 1;
  }
  return plans;
}

class CheckpointSpaceTest : public testing::TestWithParam<Plan> {};
INSTANTIATE_TEST_SUITE_P(, CheckpointSpaceTest, testing::ValuesIn(ListPlans()),
                         [](const auto& test) { return DescribePlan(test.param); });
INSTANTIATE_TEST_SUITE_P(Repeated, CheckpointSpaceTest, testing::ValuesIn(ListRepeatedPlans()),
                         [](const auto& test) { return DescribePlan(test.param); });

TEST_P(CheckpointSpaceTest, CheckpointsFit) { Rotation(GetParam()).Run(); }

// Without a reserve, the delegates have nothing to borrow.
TEST(DisplacedStripeTest, FullDelegatesHandOffTheirOwnStripes) {
  for (std::uint64_t seed = 1; seed < GetEndSeed(); ++seed) {
    Rotation({.host_count = 16,
              .disk_count = 1,
              .fill_fraction = 0.9,
              .fault_fraction = 0.45,
              .seed = seed,
              .reserve_policy = ReservePolicy::kOff,
              .has_failover = false})
        .RunWithSlowDisks(4);
  }
}

constexpr Plan kEarlierLagPlan = {
    .host_count = 8, .disk_count = 2, .fault = Fault::kReturningHost, .fault_fraction = 0.7};

// An expected failure: a server knows only the lags that have arisen since its start.
TEST(KnownEarlierLagIssueTest, RestartedHostBorrowsForAHostThatHasReturnedBefore) {
  const Status status = Rotation(kEarlierLagPlan).RunWithRestart(/*empties_disks=*/false);
  test::ExpectKnownFailure(status.code(), /*failure=*/ENOSPC, /*success=*/0);
}

TEST(EarlierLagTest, EmptiedHostBorrowsForAHostThatHasReturnedBefore) {
  SF_EXPECT_OK(Rotation(kEarlierLagPlan).RunWithRestart(/*empties_disks=*/true));
}

// The added host holds less too, but the rebuild of the older file cannot use its room.
void ExpectNoBorrowingForAnAddedHost(bool has_small_files) {
  Scenario scenario(MakeConfig({.host_count = 8, .disk_count = 1, .fault = Fault::kNone}));
  scenario.RunFor(3s);
  ServerNode& server = *scenario.servers()[0];
  const std::uint64_t capacity = server.GetStatus().space.capacity_bytes;
  TrackedFile& file = scenario.CreateFile();
  std::uint64_t size = 0;
  for (int small_count = 0; server.GetStatus().space.used_bytes < capacity * 3 / 4;) {
    if (has_small_files) {
      scenario.Write(scenario.CreateFile(fmt::format("/small{}", small_count++)), {0, kStripeSize});
    } else {
      scenario.Write(file, {std::exchange(size, size + kCallSize), kCallSize});
    }
  }
  scenario.AddServer();
  scenario.servers().back()->Kill();
  scenario.servers().back()->options().failure_domain = "added";
  scenario.servers().back()->Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  for (const auto& node : scenario.servers()) node->Kill();
  for (const auto& node : scenario.servers()) node->Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  scenario.RunFor(3s);
  const std::uint64_t limit = server.GetStatus().space.capacity_bytes;
  scenario.history.allowances().is_disk_full = true;
  while (scenario.Run(scenario.client().Write(file, {{size, kCallSize}}, 10s)).ok())
    size += kCallSize;
  EXPECT_NEAR(server.GetStatus().space.used_bytes, limit, limit / 20);
}

TEST(EarlierLagTest, RestartedServerBorrowsNothingForAnAddedHost) {
  ExpectNoBorrowingForAnAddedHost(/*has_small_files=*/false);
}

TEST(EarlierLagTest, AddedHostsFillAfterARestartOfTheFullOnes) {
  constexpr std::size_t kOldCount = 5;
  Scenario scenario(MakeConfig({.host_count = kOldCount, .disk_count = 1, .fault = Fault::kNone}));
  scenario.RunFor(3s);
  scenario.history.allowances().is_disk_full = true;
  int file_count = 0;
  const auto fill_cluster = [&] {
    for (bool has_room = true; has_room;) {
      TrackedFile& file = scenario.CreateFile(fmt::format("/{}", file_count++));
      has_room = scenario.Run(scenario.client().Write(file, {{0, kCallSize}}, 10s)).ok();
    }
    scenario.RunFor(3s);
  };
  fill_cluster();
  for (int index = 0; index < 3; ++index) {
    scenario.AddServer();
    scenario.servers().back()->Kill();
    scenario.servers().back()->options().failure_domain = fmt::format("added{}", index);
    scenario.servers().back()->Start();
  }
  ASSERT_TRUE(scenario.RunUntilHealthy());
  for (const auto& node : scenario.servers()) node->Kill();
  for (const auto& node : scenario.servers()) node->Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  scenario.RunFor(3s);
  for (int round = 0; round < 5; ++round) fill_cluster();
  const SpaceStatus added = scenario.servers().back()->GetStatus().space;
  EXPECT_GT(added.used_bytes, added.capacity_bytes * 3 / 4);
}

// Each has as much parity as data.
TEST(EarlierLagTest, RestartedServerWithSmallFilesBorrowsNothingForAnAddedHost) {
  ExpectNoBorrowingForAnAddedHost(/*has_small_files=*/true);
}

}  // namespace
}  // namespace stripeflow::simulation
