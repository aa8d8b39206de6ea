#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/random_run/random_run.h"
#include "simulation/scenario.h"
#include "store/log/commit_record.h"

// Disks on which repairs have used up the reserve too, so that a pass can store nothing.
namespace stripeflow::simulation {
namespace {

class ExhaustedReserveScenario : public Scenario {
 public:
  explicit ExhaustedReserveScenario(ClusterConfig config) : Scenario(UseSmallDisks(config)) {
    history.allowances().is_disk_full = true;
    RunFor(5s);  // The sweep after the start is over.
  }

  std::vector<StoredFragment> ListFragments(ServerNode& home, const TrackedFile& file) {
    return *Run(home.store()->ListFragments(file.id(), {home.id()}, 1000));
  }
  SharedBytes ReadData(ServerNode& server, const StoredFragment& stored) {
    return *Run(server.store()->ReadData(stored.address, IoPriority::kBackground));
  }
  Status CommitInBackground(ServerNode& server, Record record, SharedBytes data = {}) {
    return Run(CommitRecord(control_loop(), *server.store(), std::move(record), std::move(data),
                            IoPriority::kBackground))
        .status();
  }

  // Stores copies of the first fragment of `file`, without groups, until the reserve is used up.
  void FillWithCopies(ServerNode& home, const TrackedFile& file,
                      const Function<void(Fragment&)>& advance) {
    const StoredFragment original = ListFragments(home, file).at(0);
    const SharedBytes data = ReadData(home, original);
    PutFragment record{file.id(), original.entry};
    do {
      advance(record.entry.fragment);
    } while (CommitInBackground(home, record, data).ok());
  }

 private:
  static ClusterConfig UseSmallDisks(ClusterConfig config) {
    config.version_lifetime = 600min;
    config.store.capacity = 16 * config.store.segment_size;
    config.engine.avoids_stragglers = false;
    return config;
  }
};

// As after failed writes, or after the loss of their parity.
TEST(ExhaustedReserveTest, OverwrittenDataWithoutGroupsIsFreed) {
  constexpr Extent kRange = {0, 2 * kStripeSize};
  ExhaustedReserveScenario scenario({.server_count = 2});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  scenario.RunFor(5s);
  for (const auto& server : scenario.servers()) {
    scenario.FillWithCopies(*server, file, [](Fragment& fragment) { ++fragment.version; });
  }
  for (const auto& server : scenario.servers()) server->Kill();
  for (const auto& server : scenario.servers()) server->Start();
  scenario.RunFor(2min);
  EXPECT_TRUE(scenario.IsHealthy());
  EXPECT_EQ(MeasureSpaceUsage(scenario).fragment_bytes, kRange.size);
  SF_EXPECT_OK(AuditProtection(scenario));
  EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
}

TEST(ExhaustedReserveTest, FailedWriteWithoutRoomForAMirrorKeepsTheOldBytes) {
  constexpr Extent kFirstUnit = {0, kStripeSize};
  ExhaustedReserveScenario scenario({.server_count = 2});
  TrackedFile& filler = scenario.CreateFile("/filler");
  scenario.Write(filler, {0, 2 * kStripeSize});
  TrackedFile& file = scenario.CreateFile();
  SF_EXPECT_OK(scenario.Run(scenario.client().Extend(file, 2 * kStripeSize, kLongTimeout)));
  ServerNode& holder = scenario.GetHome(file, kStripeSize);
  scenario.FillWithCopies(holder, filler,
                          [](Fragment& fragment) { fragment.extents[0].offset += kStripeSize; });
  ASSERT_EQ(scenario.Run(scenario.client().Write(file, {kFirstUnit}, 10s)).code(), ENOSPC);
  const bool has_old_bytes = scenario.Read(file, kFirstUnit) == ByteVector(kStripeSize);
  EXPECT_TRUE(has_old_bytes);
}

TEST(ExhaustedReserveTest, ScrubReplacesDamagedDataAndParity) {
  constexpr Extent kRange = {0, 8 * kStripeSize};
  ExhaustedReserveScenario scenario({.server_count = 2});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, kRange);
  ServerNode& server = scenario.GetHome(file, 0);
  scenario.FlipBitOfEachRecord(server);
  TrackedFile& filler = scenario.CreateFile("/filler");
  scenario.Write(filler, {0, 2 * kStripeSize});
  scenario.FillWithCopies(server, filler,
                          [](Fragment& fragment) { fragment.extents[0].offset += kStripeSize; });
  const auto count_errors_of_scrub = [&] {
    const std::uint64_t initial_count = server.GetStatus().disk.checksum_error_count;
    SF_EXPECT_OK(scenario.Run(scenario.Scrub(scenario.simulator.Now() + kLongTimeout)));
    return server.GetStatus().disk.checksum_error_count - initial_count;
  };
  EXPECT_GT(count_errors_of_scrub(), 0);
  EXPECT_EQ(count_errors_of_scrub(), 0);
  EXPECT_EQ(scenario.Read(file, kRange, 1).size(), kRange.size);
}

// A pass frees the first failed write, which has no group, in favor of the second.
TEST(ExhaustedReserveTest, FailedWriteOverOneThatWasReadWithoutAMirrorIsNotRevoked) {
  constexpr Extent kFirstUnit = {0, kStripeSize};
  ExhaustedReserveScenario scenario({.server_count = 2});
  TrackedFile& filler = scenario.CreateFile("/filler");
  scenario.Write(filler, {0, 2 * kStripeSize});
  TrackedFile& file = scenario.CreateFile();
  SF_EXPECT_OK(scenario.Run(scenario.client().Extend(file, 2 * kStripeSize, kLongTimeout)));
  scenario.FillWithCopies(scenario.GetHome(file, kStripeSize), filler,
                          [](Fragment& fragment) { fragment.extents[0].offset += kStripeSize; });
  ASSERT_EQ(scenario.Run(scenario.client().Write(file, {kFirstUnit}, 10s)).code(), ENOSPC);
  ServerNode& home = scenario.GetHome(file, 0);
  home.Kill();
  home.store_options().capacity *= 4;  // The repair stores the parity of the filler here.
  home.Start();
  const ByteVector zeros(kStripeSize);
  ASSERT_TRUE(scenario.Read(file, kFirstUnit) != zeros);
  scenario.RunFor(5s);
  ASSERT_EQ(scenario.Run(scenario.client().Write(file, {kFirstUnit}, 10s)).code(), ENOSPC);
  scenario.RunFor(1min);
  ASSERT_EQ(scenario.ListFragments(home, file).size(), 1);
  EXPECT_TRUE(scenario.Read(file, kFirstUnit) != zeros);
}

// Each write has the last unit of one row and the first of the next, so with small pages the
// members of its group are in different windows.
TEST(ExhaustedReserveTest, HomeWithoutRoomForItsHandedOffDataFreesWhatThatHides) {
  constexpr std::uint64_t kRowSize = 4 * kStripeSize;
  constexpr std::uint64_t kRowCount = 6;
  ExhaustedReserveScenario scenario({.server_count = 4, .scan_page_size = 1});
  TrackedFile& filler = scenario.CreateFile("/filler");
  scenario.Write(filler, {0, kRowSize});
  scenario.RunFor(5s);
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, 0);
  for (const auto& server : scenario.servers()) {
    if (server.get() != &home) scenario.fabric().Partition(home.host(), server->host());
  }
  for (int round = 0; round < 2; ++round) {
    for (std::uint64_t row = 1; row <= kRowCount; ++row) {
      scenario.Write(file, {2 * row * kRowSize - kStripeSize, 2 * kStripeSize});
    }
  }
  const std::vector<StoredFragment> fragments = scenario.ListFragments(home, file);
  ASSERT_EQ(fragments.size(), 2 * kRowCount);
  for (std::size_t index = 1; index < fragments.size(); index += 2) {
    const Fragment& fragment = fragments[index].entry.fragment;
    ServerNode* delegate = &scenario.GetHome(file, kStripeSize);
    if (delegate->id() == fragment.holder_hint) delegate = &scenario.GetHome(file, 2 * kStripeSize);
    SF_EXPECT_OK(scenario.CommitInBackground(*delegate, PutFragment{file.id(), {fragment}},
                                             scenario.ReadData(home, fragments[index])));
    SF_EXPECT_OK(scenario.CommitInBackground(home, FreeFragment{file.id(), fragment.GetKey()}));
    SF_EXPECT_OK(scenario.CommitInBackground(
        home, PutFragment{file.id(), {fragment, FragmentState::kRemote, delegate->id()}}));
  }
  for (const auto& server : scenario.servers()) {
    scenario.FillWithCopies(*server, filler,
                            [](Fragment& fragment) { fragment.extents[0].offset += kStripeSize; });
  }
  scenario.fabric().HealAll();
  scenario.RunFor(5min);
  const std::vector<StoredFragment> remaining = scenario.ListFragments(home, file);
  EXPECT_EQ(remaining.size(), kRowCount);
  for (const StoredFragment& stored : remaining) {
    EXPECT_EQ(stored.entry.state, FragmentState::kStored);
  }
  const Extent range = {0, 2 * kRowCount * kRowSize + kStripeSize};
  EXPECT_EQ(scenario.Read(file, range, 1).size(), range.size);
}

// Their plans have small disks that are lost in turn. They once ended with the reserves used up.
TEST(ExhaustedReserveTest, SeedsThatOnceFailedPass) {
  for (const std::uint64_t seed : {9057402, 9062153, 9079425, 9084732}) {
    EXPECT_EQ(RunSeed(seed).violation.value_or(""), "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace stripeflow::simulation
