#include <algorithm>

#include "protocol/peer_messages.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/scenario.h"
#include "store/log/commit_record.h"

// A location record whose data is nowhere. Its revocation must mark the file as damaged only if an
// acknowledged write may have lost both its data and its parity.
namespace stripeflow::simulation {
namespace {

constexpr Extent kRange = {0, 64 * kKiB};

class LocationRevokerTest : public testing::Test {
 protected:
  LocationRevokerTest() {
    scenario_.RunFor(2 * kHeartbeatInterval);  // Until every server's view has all the others.
    scenario_.Write(file_, kRange);
  }

  // Adds the record that a handoff leaves when its client dies and its delegate loses the data.
  // `version_offset` orders it against the fragment that has the same bytes.
  void AddLocationRecord(int version_offset) {
    Store& store = *home_.store();
    const auto fragments = scenario_.Run(store.ListFragments(file_.id(), {home_.id()}, 1));
    FragmentEntry entry = {fragments->front().entry.fragment, FragmentState::kRemote,
                           delegate_.id()};
    entry.fragment.version += version_offset;
    key_ = entry.fragment.GetKey();
    SF_EXPECT_OK(scenario_.Run(
        CommitRecord(scenario_.control_loop(), store, PutFragment{file_.id(), entry})));
  }

  // Stores the data of that record at `server`.
  void AddCopy(ServerNode& server) {
    StoredFragment copy =
        scenario_.Run(home_.store()->ListFragments(file_.id(), {home_.id()}, 1))->front();
    const SharedBytes data =
        *scenario_.Run(home_.store()->ReadData(copy.address, IoPriority::kBackground));
    copy.entry.fragment.version = key_.version;
    SF_EXPECT_OK(scenario_.Run(CommitRecord(scenario_.control_loop(), *server.store(),
                                            PutFragment{file_.id(), copy.entry}, data)));
  }

  // The third server stays in its repair, because it cannot reach the file's coordinator.
  void RevokeDuringAnotherRepair() {
    third_server_.ReplaceDrive({});
    third_server_.Start();
    ASSERT_TRUE(scenario_.simulator.RunUntil(
        [this] { return third_server_.GetStatus().state == ServerState::kRebuilding; }));
    scenario_.fabric().Partition(third_server_.host(), delegate_.host());
    const FetchFragmentRequest request{file_.id(), key_, /*allows_recovery=*/true};
    const auto reply =
        scenario_.Run(scenario_.CallServer(home_, request, scenario_.simulator.Now() + 1s));
    EXPECT_EQ(reply.status().code(), kRetryError) << reply.status().message();
    scenario_.fabric().HealAll();
    ASSERT_TRUE(scenario_.RunUntilHealthy());
  }

  bool HasLocationRecord() {
    return scenario_.Run(home_.store()->GetFragment(file_.id(), key_))->has_value();
  }
  bool HasDamageMark() {
    return std::ranges::any_of(ListAllRecords(scenario_), [](const FileRecords& records) {
      return !records.state.damage_marks.empty();
    });
  }

  Scenario scenario_{{}};
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode& delegate_ = scenario_.GetHome(file_, 0);  // Also the coordinator.
  ServerNode& home_ = scenario_.GetHome(file_, kStripeSize);
  ServerNode& third_server_ = scenario_.GetHome(file_, 2 * kStripeSize);
  FragmentKey key_;
};

TEST_F(LocationRevokerTest, LossAtTheHomeItselfIsNoSecondLoss) {
  AddLocationRecord(1);
  const simulator::DriveContents snapshot = home_.drive().contents();
  scenario_.Write(file_, {kRange.end(), kRange.size});
  scenario_.RunFor(2 * kHeartbeatInterval);
  scenario_.RepairDisk(home_, snapshot);
  EXPECT_FALSE(HasLocationRecord());
  EXPECT_FALSE(HasDamageMark());
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

// A repair during the delegate's read errors gives the fragment a placeholder, from which the home
// learns of it again after losing its disk.
TEST_F(LocationRevokerTest, UnreadableCopyIsFoundAgainAfterTheHomeLosesItsDisk) {
  AddLocationRecord(1);
  AddCopy(delegate_);
  delegate_.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 1);
  third_server_.Kill();
  third_server_.Start();
  scenario_.RunFor(2s);
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  delegate_.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 0);
  scenario_.RepairDisk(home_, {});
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

TEST_F(LocationRevokerTest, RepairProtectsAFragmentOnceItIsReadable) {
  scenario_.RunFor(5s);  // The sweep after the start is over.
  AddLocationRecord(1);
  AddCopy(home_);
  home_.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 1);
  third_server_.Kill();
  third_server_.Start();
  scenario_.RunFor(2s);
  home_.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 0);
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  scenario_.RepairDisk(home_, {});
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

TEST_F(LocationRevokerTest, ReadErrorRightBeforeTheLossOfTheDiskLeavesTheOldValue) {
  scenario_.RunFor(5s);
  AddLocationRecord(1);
  AddCopy(home_);
  home_.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 1);
  third_server_.Kill();
  third_server_.Start();
  scenario_.RunFor(2s);
  home_.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 0);
  scenario_.RepairDisk(home_, {});
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

// The second repair compares digests, and knows nothing of the first one's unreadable fragment.
TEST_F(LocationRevokerTest, RepairAfterACrashReplacesThePlaceholderOfAnEarlierRepair) {
  scenario_.RunFor(5s);
  AddLocationRecord(1);
  AddCopy(home_);
  home_.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 1);
  third_server_.Kill();
  third_server_.Start();
  scenario_.RunFor(2s);
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  third_server_.Kill();
  home_.InjectIoErrors(&simulator::DriveOptions::read_error_probability, 0);
  third_server_.Start();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  scenario_.RepairDisk(home_, {});
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

TEST_F(LocationRevokerTest, CopyAtAnotherDelegateIsUsed) {
  AddLocationRecord(1);
  AddCopy(third_server_);
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

TEST_F(LocationRevokerTest, DeadRecordDuringAnotherRepairIsNoLoss) {
  AddLocationRecord(-1);
  RevokeDuringAnotherRepair();
  EXPECT_FALSE(HasLocationRecord());
  EXPECT_FALSE(HasDamageMark());
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

TEST_F(LocationRevokerTest, LiveRecordDuringAnotherRepairMayHaveLostItsParity) {
  scenario_.history.allowances().has_lost_data = true;
  AddLocationRecord(1);
  RevokeDuringAnotherRepair();
  EXPECT_TRUE(HasDamageMark());
  const Extent unit = {kStripeSize, kStripeSize};
  EXPECT_EQ(scenario_.Run(scenario_.client(1).Read(file_, {unit}, kLongTimeout)).status().code(),
            EIO);
}

}  // namespace
}  // namespace stripeflow::simulation
