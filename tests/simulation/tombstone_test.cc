#include "meta/schema.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

constexpr Extent kRow = {0, 4 * kStripeSize};
constexpr std::size_t kDeletedFileCount = 100;

class TombstoneTest : public RedundancyTest {
 protected:
  static ClusterConfig Configure(ClusterConfig config) {
    config.scan_page_size = 4;
    config.has_failover = false;
    return config;
  }

  // Client 1 has the file's size cached, so that its reads go only to the homes.
  TrackedFile& CreateReadFile(const std::string& name) {
    TrackedFile& file = scenario_.CreateFile(name);
    scenario_.Write(file, kRow);
    scenario_.Read(file, kRow, 1);
    return file;
  }
  void Unlink(const std::string& name) {
    SF_EXPECT_OK(scenario_.Run(scenario_.client().Move(name, kNoName, kLongTimeout)));
  }
  void CreateAndUnlinkFiles() {
    for (std::size_t index = 0; index < kDeletedFileCount; ++index) {
      scenario_.CreateFile("/temporary");
      Unlink("/temporary");
    }
    scenario_.RunFor(4 * scenario_.config.lease_duration);
  }
  // Each server must refuse by itself.
  void ExpectDeleted(TrackedFile& file) {
    for (std::uint64_t offset = 0; offset < kRow.size; offset += kStripeSize) {
      const std::vector<Extent> unit = {{offset, kStripeSize}};
      CheckedClient& client = scenario_.client(1);
      EXPECT_EQ(scenario_.Run(client.Read(file, unit, kLongTimeout)).status().code(), ESTALE);
      EXPECT_EQ(scenario_.Run(client.Write(file, unit, kLongTimeout)).code(), ESTALE);
    }
  }
  std::size_t CountIndexEntries() { return ListAllRecords(scenario_).size(); }

  Scenario scenario_{Configure(config_)};
};
SF_INSTANTIATE_REDUNDANCY_TEST(TombstoneTest);

TEST_P(TombstoneTest, TheCollectionWaitsForTheEndOfABurstOfDeletions) {
  constexpr std::size_t kRoundFileCount = 600;
  MetaClient& meta = scenario_.control_meta();
  const auto create_and_remove = [&](std::size_t index) -> Task<> {
    const CreateRequest create{.path = {.path = std::to_string(index)}};
    SF_EXPECT_OK((co_await meta.Call(create, TimePoint::max())).status());
    const RemoveRequest remove{create.path};
    SF_EXPECT_OK((co_await meta.Remove(remove, TimePoint::max())).status());
  };
  TaskScope rounds;
  const auto delete_files_for = [&](Duration duration) {
    for (; duration > 0s; duration -= 250ms) {
      rounds.Spawn(ForEachConcurrently(kRoundFileCount, kRoundFileCount, create_and_remove));
      scenario_.RunFor(250ms);
      ASSERT_EQ(rounds.size(), 0);
    }
  };
  // A listing of the entries would take simulated time, and so end the burst.
  const auto get_watermark = [&] {
    return scenario_.servers()[0]->store()->GetVariable(Variable::kFileIdWatermark);
  };
  delete_files_for(3s);
  const FileId watermark = get_watermark();
  delete_files_for(5s);
  EXPECT_EQ(get_watermark(), watermark);
  scenario_.RunFor(4 * scenario_.config.lease_duration);
  EXPECT_LT(CountIndexEntries(), scenario_.servers().size() * (2 + 2 * 4));
}

TEST_P(TombstoneTest, OnlyLiveFilesKeepAnEntry) {
  TrackedFile& empty = scenario_.CreateFile("/empty");
  TrackedFile& early = CreateReadFile("/early");
  TrackedFile& late = CreateReadFile("/late");
  Unlink("/early");
  CreateAndUnlinkFiles();
  EXPECT_LT(CountIndexEntries(), scenario_.servers().size() * (2 + 2 * 4));
  ExpectDeleted(early);
  scenario_.Read(late, kRow);
  scenario_.Write(empty, kRow);
  scenario_.Write(scenario_.CreateFile("/new"), kRow);

  Unlink("/late");
  scenario_.RunFor(2 * kHeartbeatInterval);
  for (const auto& server : scenario_.servers()) {
    server->CutPower();
    server->Start();
  }
  ExpectDeleted(early);
  ExpectDeleted(late);
  scenario_.Read(empty, kRow);
}

TEST_P(TombstoneTest, AnAbsentServerDoesNotKeepTheEventLog) {
  TrackedFile& deleted = CreateReadFile("/deleted");
  TrackedFile& kept = CreateReadFile("/kept");
  ServerNode& server = *scenario_.servers()[0];
  for (const auto& meta : scenario_.metas())
    scenario_.fabric().Partition(server.host(), meta->host());
  Unlink("/deleted");
  CreateAndUnlinkFiles();
  EXPECT_LE(scenario_.metas()[0]->CountKeys(meta::kEvents), scenario_.config.scan_page_size);

  scenario_.fabric().HealAll();
  scenario_.RunUntilHealthy();
  scenario_.Read(kept, kRow);
  ExpectDeleted(deleted);
  scenario_.RunFor(3 * kHeartbeatInterval);
  EXPECT_EQ(scenario_.metas()[0]->CountKeys(meta::kEvents), 0);
}

TEST_P(TombstoneTest, AnOldOrEmptyDiskLearnsOfForgottenDeletions) {
  if (GetParam() == Redundancy::kNone) scenario_.servers()[0]->options().accepts_data_loss = true;
  TrackedFile& empty = scenario_.CreateFile("/empty");
  TrackedFile& deleted = CreateReadFile("/deleted");
  ServerNode& server = *scenario_.servers()[0];
  const simulator::DriveContents old_contents = server.drive().contents();
  Unlink("/deleted");
  CreateAndUnlinkFiles();
  for (const simulator::DriveContents& contents : {old_contents, simulator::DriveContents()}) {
    scenario_.RepairDisk(server, contents);
    ExpectDeleted(deleted);
    scenario_.Write(empty, kRow);
  }
}

}  // namespace
}  // namespace stripeflow::simulation
