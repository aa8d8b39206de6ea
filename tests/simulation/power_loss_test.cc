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

TEST_F(PowerLossTest, ProtectedFilesShareTheirCommits) {
  const ServerNode& server = *scenario_.servers()[0];
  const auto is_caught_up = [&] { return server.GetStatus().state == ServerState::kRebuilding; };
  ASSERT_TRUE(scenario_.RunUntil(is_caught_up, kLongTimeout, "expected the end of the scan"));
  const std::uint64_t initial_count = server.store()->GetStatistics().flush_count;
  // The server logs these for each change of the view, and on a timer, whatever the repair does.
  const auto read_variables = [&] {
    return std::pair(server.store()->GetVariable(Variable::kEtcdLeaseRevision),
                     server.store()->GetVariable(Variable::kConfirmedVersion));
  };
  auto variables = read_variables();
  std::uint64_t unrelated_count = 0;
  const auto has_repair_ended = [&] {
    if (std::exchange(variables, read_variables()) != read_variables()) ++unrelated_count;
    return !is_caught_up();
  };
  ASSERT_TRUE(scenario_.RunUntil(has_repair_ended, kLongTimeout, "expected the end of the repair"));
  // A commit for each file, 16 files at a time, would exceed both limits.
  const std::uint64_t flush_count = server.store()->GetStatistics().flush_count - initial_count;
  EXPECT_LT(flush_count - unrelated_count, 8U);
  EXPECT_LT(flush_count, kFileCount / 16);
  EXPECT_TRUE(scenario_.RunUntilHealthy());
}

}  // namespace
}  // namespace stripeflow::simulation
