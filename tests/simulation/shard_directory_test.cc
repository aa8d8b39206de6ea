#include "redundancy/failover/shard_directory.h"

#include "simulation/failover_fixture.h"

// An acting owner's work for one call depends neither on the number of files nor on their history.
namespace stripeflow::simulation {
namespace {

using ShardDirectoryTest = FailoverTest;

TEST_F(ShardDirectoryTest, FileIsLookedUpOnceAlthoughItsDescriptorsAreEvicted) {
  // The cache has room for 576 entries, and each bucket counts as more than 8.
  constexpr std::size_t kFileCount = 128;
  Start(kNeverRebuilds);
  const Extent row = {0, config_.server_count * kStripeSize};
  std::vector<TrackedFile*> files;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    files.push_back(&scenario_->CreateFile(fmt::format("/rank-{}", index)));
    scenario_->Write(*files.back(), row);
  }
  GetServer(1).Kill();
  WaitForFailover(1);
  const auto read_files = [&] {
    for (TrackedFile* file : files) EXPECT_EQ(scenario_->Read(*file, row).size(), row.size);
  };
  const auto count_lookups = [&] {
    std::uint64_t lookup_count = 0;
    for (const auto& meta : scenario_->metas()) lookup_count += meta->file_read_count();
    return lookup_count;
  };
  read_files();
  scenario_->RunFor(1min);
  const std::uint64_t initial_count = count_lookups();
  read_files();
  EXPECT_EQ(count_lookups(), initial_count);
}

// The directory of the test gets no FreeFragment, like one that has listed a fragment again between
// its release by the home and by the delegate.
TEST_F(ShardDirectoryTest, ListingRemovesFreedFragmentsFromTheCache) {
  constexpr std::size_t kOverwriteCount = 64;
  Start(/*rebuild_delay=*/0s);
  const ServerId home = scenario_->GetHome(*file_, 0).id();
  GetServer(home).CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(home));
  simulator::Process process(scenario_->simulator, "directory");
  MetaClient meta(process.loop(), process.network(), {.secret = scenario_->cluster_key},
                  GetServer(home).options().meta_addresses);
  ShardDirectory directory(
      process.network(), meta,
      {.server_id = home, .cluster_key = scenario_->cluster_key, .page_size = 128},
      scenario_->GetView());
  const FileId file = file_->handle.id;
  const auto list_and_count_fragments = [&] {
    SF_EXPECT_OK(scenario_->Run(directory.ListFragments(file, {}, 4 * kOverwriteCount)));
    return scenario_->Run(directory.FindFragments(file, {{0, 8}}))->fragments.size();
  };
  for (std::size_t index = 0; index < kOverwriteCount; ++index) {
    scenario_->Write(*file_, {0, 8});
    list_and_count_fragments();
  }
  scenario_->RunFor(4 * config_.version_lifetime);
  EXPECT_LT(list_and_count_fragments(), kOverwriteCount / 4);
}

}  // namespace
}  // namespace stripeflow::simulation
