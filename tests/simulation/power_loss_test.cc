#include "simulation/scenario.h"

// The cost of a restart that follows a power loss on every server.
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 40;
constexpr std::uint32_t kFileCount = 160;
constexpr Extent kCall = {0, kServerCount* kStripeSize};

class PowerLossTest : public testing::Test {
 protected:
  PowerLossTest() {
    for (std::uint32_t index = 0; index < kFileCount; ++index) {
      files_.push_back(&scenario_.CreateFile(fmt::format("/file{}", index)));
      scenario_.Write(*files_.back(), kCall);
    }
    for (const auto& server : scenario_.servers()) {
      server->Kill();
      server->drive().LosePower();
    }
    for (const auto& server : scenario_.servers()) server->Start();
  }

  void StartReads(std::size_t client_index) {
    for (TrackedFile* file : files_) {
      auto read = scenario_.client(client_index).Read(*file, {kCall}, kLongTimeout);
      reads_.push_back(scenario_.Start(std::move(read), client_index));
    }
  }
  void WaitForReads() {
    for (const auto& read : reads_) SF_EXPECT_OK(scenario_.Wait(read));
  }

  Scenario scenario_{{.server_count = kServerCount,
                      .meta_count = 1,

                      .scan_page_size = 512}};
  std::vector<TrackedFile*> files_;
  std::vector<std::shared_ptr<std::optional<Status>>> reads_;
};

TEST_F(PowerLossTest, LayoutsAreNotLookedUpByEveryServer) {
  const MetaNode& meta = *scenario_.metas()[0];
  const std::uint64_t initial_count = meta.file_read_count();
  StartReads(/*client_index=*/1);
  WaitForReads();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  EXPECT_LT(meta.file_read_count() - initial_count, kServerCount * kFileCount / 4);
}

// Counts the flushes of one server from the end of its scan to the end of its repair.
struct RepairFlushCounter {
  void Update(const ServerNode& server) {
    const bool was_repairing =
        std::exchange(is_repairing, server.GetStatus().state == ServerState::kRebuilding);
    if (!was_repairing && !is_repairing) return;
    const std::uint64_t previous_count =
        std::exchange(last_count, server.store()->GetStatistics().flush_count);
    // The server logs these for each change of the view, and on a timer, whatever the repair does.
    const auto previous_variables =
        std::exchange(variables, {server.store()->GetVariable(Variable::kEtcdLeaseRevision),
                                  server.store()->GetVariable(Variable::kConfirmedVersion)});
    if (!was_repairing) return;
    flush_count += last_count - previous_count;
    if (variables != previous_variables) ++unrelated_count;
    has_ended = !is_repairing;
  }

  bool is_repairing = false;
  bool has_ended = false;
  std::uint64_t last_count = 0;
  std::pair<std::uint64_t, std::uint64_t> variables;
  std::uint64_t flush_count = 0;
  std::uint64_t unrelated_count = 0;
};

// The count of one server depends on the order of its peers' replies, so the limits are for the
// mean.
TEST_F(PowerLossTest, ProtectedFilesShareTheirCommits) {
  std::vector<RepairFlushCounter> counters(kServerCount);
  const auto have_repairs_ended = [&] {
    for (ServerId id = 0; id < kServerCount; ++id) counters[id].Update(*scenario_.servers()[id]);
    return std::ranges::all_of(counters, &RepairFlushCounter::has_ended);
  };
  ASSERT_TRUE(
      scenario_.RunUntil(have_repairs_ended, kLongTimeout, "expected the end of the repairs"));
  std::uint64_t flush_count = 0;
  std::uint64_t unrelated_count = 0;
  for (const RepairFlushCounter& counter : counters) {
    flush_count += counter.flush_count;
    unrelated_count += counter.unrelated_count;
    EXPECT_LT(counter.flush_count - counter.unrelated_count, kFileCount / 16);
  }
  // A commit for each file, 16 files at a time, would exceed both limits.
  EXPECT_LT(flush_count - unrelated_count, kServerCount * 8U);
  EXPECT_LT(flush_count, kServerCount * kFileCount / 16);
  EXPECT_TRUE(scenario_.RunUntilHealthy());
}

}  // namespace
}  // namespace stripeflow::simulation
