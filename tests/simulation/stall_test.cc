#include "simulation/scenario.h"

// Servers whose process or disk stops in bursts. Times are virtual.
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 5;
constexpr std::uint64_t kRowSize = kServerCount * kStripeSize;
constexpr std::uint64_t kRowCount = 256;  // More than the read caches hold.

enum class Component : std::uint8_t { kProcess, kDisk };

struct StallPattern {
  Component component = Component::kProcess;
  Duration period{};
  int stalled_percent = 0;
};

class StallTest : public testing::Test {
 protected:
  void Start() {
    scenario_.emplace(config_);
    file_ = &scenario_->CreateFile();
    scenario_->Write(*file_, {0, kRowCount * kRowSize});
  }
  void TearDown() override {
    is_running_ = false;
    for (const auto& caller : callers_) SF_EXPECT_OK(scenario_->Wait(caller));
  }

  // Each caller accesses the first `call_size` bytes of one row after another.
  void StartCallers(int caller_count, bool is_read = false, std::uint64_t call_size = kRowSize) {
    for (int index = 0; index < caller_count; ++index) {
      callers_.push_back(scenario_->Start(RepeatCalls(is_read, call_size)));
    }
    scenario_->RunFor(3s);
  }

  // Stalls `servers` for `duration`, or until a server gives up its shard.
  void InjectStalls(const std::vector<ServerId>& servers, const StallPattern& pattern,
                    Duration duration) {
    const Duration stall_duration = pattern.period * pattern.stalled_percent / 100;
    const bool is_disk = pattern.component == Component::kDisk;
    for (const ServerId id : is_disk ? servers : std::vector<ServerId>()) {
      GetServer(id).drive().options().stall_period = pattern.period;
      GetServer(id).drive().options().stall_duration = stall_duration;
    }
    for (Duration time{}; time < duration && !HasShardMoved(); time += pattern.period) {
      for (const ServerId id : servers) GetServer(id).SetPaused(!is_disk);
      scenario_->RunFor(stall_duration);
      for (const ServerId id : servers) GetServer(id).SetPaused(false);
      scenario_->RunFor(pattern.period - stall_duration);
    }
  }

  ServerNode& GetServer(ServerId id) { return *scenario_->servers()[id]; }
  bool HasShardMoved() {
    return std::ranges::any_of(scenario_->servers(), [](const auto& server) {
      const ServerStatus status = server->GetStatus();
      return status.incarnation != 1 || status.state == ServerState::kWithdrawn;
    });
  }

  ClusterConfig config_ = {.server_count = kServerCount,
                           .lease_duration = 10s,
                           .drive = {.min_latency = 1ms, .max_latency = 3ms}};
  std::optional<Scenario> scenario_;
  TrackedFile* file_ = nullptr;

 private:
  Task<Status> RepeatCalls(bool is_read, std::uint64_t call_size) {
    while (is_running_) {
      // The stride defeats prefetching.
      row_index_ = (row_index_ + 97) % kRowCount;
      const std::vector<Extent> extents = {{row_index_ * kRowSize, call_size}};
      if (is_read) {
        SF_CO_RETURN_IF_ERROR(co_await scenario_->client().Read(*file_, extents, kLongTimeout));
      } else {
        SF_CO_RETURN_IF_ERROR(co_await scenario_->client().Write(*file_, extents, kLongTimeout));
      }
    }
    co_return Status();
  }

  bool is_running_ = true;
  std::uint64_t row_index_ = 0;
  std::vector<std::shared_ptr<std::optional<Status>>> callers_;
};

// The pattern, whether the calls are reads, and the number of callers.
class StallingServerTest : public StallTest,
                           public testing::WithParamInterface<std::tuple<StallPattern, bool, int>> {
};

TEST_P(StallingServerTest, GivesUpItsShard) {
  const auto [pattern, is_read, caller_count] = GetParam();
  Start();
  StartCallers(caller_count, is_read);
  InjectStalls({1}, pattern, 4 * config_.lease_duration);
  EXPECT_EQ(GetServer(1).GetStatus().state, ServerState::kWithdrawn);
}

std::string FormatTestName(const testing::TestParamInfo<StallingServerTest::ParamType>& test) {
  const auto [pattern, is_read, caller_count] = test.param;
  return fmt::format(
      "{}For{}PercentOf{}MsWith{}{}", pattern.component == Component::kDisk ? "Disk" : "Process",
      pattern.stalled_percent, pattern.period / 1ms, caller_count, is_read ? "Readers" : "Writers");
}

constexpr std::array<StallPattern, 10> kPatterns = {{{Component::kProcess, 100ms, 90},
                                                     {Component::kProcess, 1s, 90},
                                                     {Component::kProcess, 1s, 60},
                                                     {Component::kProcess, 3s, 90},
                                                     {Component::kProcess, 8s, 70},
                                                     {Component::kDisk, 100ms, 90},
                                                     {Component::kDisk, 1s, 90},
                                                     {Component::kDisk, 1s, 60},
                                                     {Component::kDisk, 3s, 90},
                                                     {Component::kDisk, 8s, 70}}};

constexpr std::array<StallPattern, 3> kConcurrentPatterns = {
    {{Component::kProcess, 100ms, 90}, {Component::kDisk, 100ms, 90}, {Component::kDisk, 8s, 70}}};

INSTANTIATE_TEST_SUITE_P(Serial, StallingServerTest,
                         testing::Combine(testing::ValuesIn(kPatterns), testing::Bool(),
                                          testing::Values(1)),
                         FormatTestName);
INSTANTIATE_TEST_SUITE_P(Concurrent, StallingServerTest,
                         testing::Combine(testing::ValuesIn(kConcurrentPatterns), testing::Bool(),
                                          testing::Values(32)),
                         FormatTestName);

TEST_F(StallTest, StallsOfAllServersMoveNoShard) {
  Start();
  // Most servers get no flow, and must measure their stalls all the same.
  StartCallers(1, /*is_read=*/true, kStripeSize);
  for (const Duration period : {100ms, 1000ms, 3000ms}) {
    InjectStalls({0, 1, 2, 3, 4}, {Component::kProcess, period, 90}, 30s);
  }
  EXPECT_FALSE(HasShardMoved());
}

TEST_F(StallTest, StallsOfAllDisksMoveNoShard) {
  Start();
  StartCallers(1);
  for (const Duration period : {100ms, 1000ms, 3000ms}) {
    InjectStalls({0, 1, 2, 3, 4}, {Component::kDisk, period, 90}, 40s);
  }
  EXPECT_FALSE(HasShardMoved());
}

TEST_F(StallTest, OneLongPauseAndRareShortOnesMoveNoShard) {
  config_.drive.min_latency = 15ms;
  Start();
  StartCallers(1);
  InjectStalls({1}, {Component::kProcess, 16s, 50}, 16s);
  InjectStalls({1}, {Component::kProcess, 4s, 25}, 40s);
  EXPECT_FALSE(HasShardMoved());
}

// A quota stops a saturated disk for the rest of each time slice.
TEST_F(StallTest, OnlyBusyDiskUnderAQuotaKeepsItsShard) {
  config_.drive = {.stall_period = 100ms, .stall_duration = 90ms};
  Start();
  StartCallers(1, /*is_read=*/true, kStripeSize);
  scenario_->RunFor(40s);
  EXPECT_FALSE(HasShardMoved());
}

TEST_F(StallTest, DiskThatStallsOnlyUnderBackgroundWorkKeepsItsShard) {
  Start();
  const auto scrub_repeatedly = [this]() -> Task<> {
    while (true) {
      std::ignore = co_await scenario_->Scrub(TimePoint::max());
      co_await SleepFor(scenario_->control_loop(), 10ms);
    }
  };
  GetServer(1).drive().options().min_latency = GetServer(1).drive().options().max_latency = 800ms;
  TaskScope scrubs;
  scrubs.Spawn(scrub_repeatedly());
  scenario_->RunFor(1min);
  EXPECT_FALSE(HasShardMoved());
}

TEST_F(StallTest, ServerThatCannotFailOverIsSlowUntilItsStallsEnd) {
  config_.has_failover = false;
  Start();
  StartCallers(1);
  InjectStalls({1}, {Component::kProcess, 1s, 90}, 20s);
  EXPECT_TRUE(GetServer(1).GetStatus().writes.load.IsSlow());
  scenario_->RunFor(8s);
  EXPECT_FALSE(GetServer(1).GetStatus().writes.load.IsSlow());
}

TEST_F(StallTest, SlowEtcdMakesNoServerSlow) {
  Start();
  // The servers that use the other metadata service keep their rate.
  EtcdOptions& etcd = scenario_->metas()[0]->etcd_options();
  etcd = {.min_latency = 100ms, .max_latency = 200ms};
  StartCallers(16);
  for (Duration time{}; time < 40s; time += 100ms) {
    scenario_->RunFor(100ms);
    for (const auto& server : scenario_->servers()) {
      ASSERT_FALSE(server->GetStatus().writes.load.IsSlow()) << "server=" << server->id();
    }
  }
  EXPECT_FALSE(HasShardMoved());
}

}  // namespace
}  // namespace stripeflow::simulation
