#include "protocol/commit_messages.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/scenario.h"

// A write fails after one server has stored its size mark. A size query may skip that server.
namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kWriteEnd = 100;

class UnreplicatedMarkTest : public testing::Test {
 protected:
  // Extends the file like a client that dies after sending the first copy of the mark.
  explicit UnreplicatedMarkTest(const ClusterConfig& config = {}) : scenario_(config) {
    scenario_.RunFor(5s);
    const VersionRequest version_request{file_.id()};
    const VersionGrant grant = *CallHome(version_request);
    const CommitRequest request{.file = file_.id(),
                                .marks = {{home_.id(), grant.mark_version, kWriteEnd}},
                                .dependencies = {{home_.id(), 1}, {mirror_.id(), 1}},
                                .domain_revision = scenario_.GetView().domain_revision};
    file_.oracle.AddMutation({.type = Mutation::Type::kExtend, .size = kWriteEnd});
    SF_EXPECT_OK(CallHome(request));
  }

  template <typename Request>
  Result<typename Request::Reply> CallHome(Request request) {
    return scenario_.Run(scenario_.CallServer(home_, request, scenario_.simulator.Now() + 1s));
  }

  // The query without the home runs first, because one that sees the mark copies it.
  void ExpectSameSizeWithoutTheHome() {
    scenario_.fabric().Partition(scenario_.clients()[1]->host(), home_.host());
    EXPECT_EQ(scenario_.GetSize(file_, 1), kWriteEnd);
    EXPECT_EQ(scenario_.GetSize(file_, 0), kWriteEnd);
  }

  Scenario scenario_;
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode& home_ = scenario_.GetHome(file_, 0);
  ServerNode& mirror_ = scenario_.GetHome(file_, kStripeSize);
};

TEST_F(UnreplicatedMarkTest, IsCopiedByTheQueryThatSeesIt) {
  EXPECT_EQ(scenario_.GetSize(file_, 0), kWriteEnd);
  ExpectSameSizeWithoutTheHome();
}

TEST_F(UnreplicatedMarkTest, IsCopiedByTheReadThatSeesIt) {
  EXPECT_EQ(scenario_.Read(file_, {0, kWriteEnd}).size(), kWriteEnd);
  home_.CutPower();
  EXPECT_EQ(scenario_.GetSize(file_, 1), kWriteEnd);
}

TEST_F(UnreplicatedMarkTest, IsNotReturnedWhileNoOtherDomainCanTakeACopy) {
  for (const auto& server : scenario_.servers()) server->SetPaused(server.get() != &home_);
  const auto read = scenario_.Start(scenario_.client().Read(file_, {{0, kWriteEnd}}, kLongTimeout));
  scenario_.RunFor(2s);
  EXPECT_FALSE(read->has_value());
  for (const auto& server : scenario_.servers()) server->SetPaused(false);
  SF_EXPECT_OK(scenario_.Wait(read));
  home_.CutPower();
  EXPECT_EQ(scenario_.GetSize(file_, 1), kWriteEnd);
}

TEST_F(UnreplicatedMarkTest, IsCopiedByItsServer) {
  scenario_.RunFor(3s);
  ExpectSameSizeWithoutTheHome();
}

TEST_F(UnreplicatedMarkTest, IsCopiedToAnotherServerIfTheMirrorIsUnreachable) {
  for (const auto& server : scenario_.servers()) {
    if (server.get() != &mirror_) scenario_.fabric().Partition(server->host(), mirror_.host());
  }
  scenario_.RunFor(2min);
  ExpectSameSizeWithoutTheHome();
}

TEST_F(UnreplicatedMarkTest, IsCopiedAfterACrash) {
  home_.CutPower();
  home_.Start();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  scenario_.RunFor(3s);
  ExpectSameSizeWithoutTheHome();
}

TEST_F(UnreplicatedMarkTest, IsCopiedAfterAFailover) {
  home_.CutPower();
  scenario_.RunFor(30s);
  home_.Start();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  scenario_.RunFor(3s);
  ExpectSameSizeWithoutTheHome();
}

TEST_F(UnreplicatedMarkTest, IsCopiedAfterALongPartitionAndACrash) {
  for (const auto& server : scenario_.servers()) {
    if (server.get() != &home_) scenario_.fabric().Partition(home_.host(), server->host());
  }
  scenario_.RunFor(10 * scenario_.config.version_lifetime);
  home_.CutPower();
  scenario_.fabric().HealAll();
  home_.Start();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  scenario_.RunFor(3s);
  ExpectSameSizeWithoutTheHome();
}

class TwoServerMarkTest : public UnreplicatedMarkTest {
 protected:
  TwoServerMarkTest() : UnreplicatedMarkTest({.server_count = 2}) {}
};

// The home would be in the same state after an acknowledged write, whose size must be available.
TEST_F(TwoServerMarkTest, QueryDoesNotWaitForTheOnlyOtherDomain) {
  mirror_.SetPaused(true);
  EXPECT_EQ(scenario_.GetSize(file_, 0), kWriteEnd);
  mirror_.SetPaused(false);
  scenario_.RunFor(3s);
  ExpectSameSizeWithoutTheHome();
}

// Each server has other marks of the file than its neighbors, which they do not need.
TEST(MarkReplicationTest, AcknowledgedMarksCostNoFurtherRecord) {
  Scenario scenario({});
  scenario.RunFor(5s);
  TrackedFile& file = scenario.CreateFile();
  for (std::uint64_t index = 0; index < 4; ++index) scenario.Write(file, {index * kStripeSize, 1});
  const auto list_states = [&] {
    std::vector<FileState> states;
    for (const FileRecords& records : ListAllRecords(scenario)) states.push_back(records.state);
    return states;
  };
  const std::vector<FileState> expected_states = list_states();
  scenario.RunFor(5s);
  EXPECT_EQ(list_states(), expected_states);
}

}  // namespace
}  // namespace stripeflow::simulation
