#include <filesystem>

#include "cluster_meta/etcd_fixture.h"
#include "etcd/etcd_client.h"
#include "etcd/member_directory.h"
#include "etcd/rollback_record.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;

class EtcdMemberTest : public EtcdFixture {
 protected:
  EtcdMemberTest() : EtcdFixture(3) {}

  void CopyDirectory(ProcessName member) const {
    cluster_.Pause(member);
    EXPECT_TRUE(IsOk(RunCommand({"cp", "-a", cluster_.GetDataDirectory(member), copy_path_})));
    cluster_.Resume(member);
  }
  bool WaitForMessage(ProcessName name, const std::string& text) const {
    return WaitUntil([&] { return cluster_.ReadLog(name).find(text) != std::string::npos; });
  }
  // Leaves all members stopped. Only members 0 and 1 have /new, and the copy of member 1 lacks it.
  void CommitWithoutMember2() {
    CopyDirectory(Etcd(1));
    cluster_.Kill(Etcd(2));
    ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
    // A member logs that an entry is committed with the next one, and --force-new-cluster needs it.
    ASSERT_TRUE(IsServing(0));
    cluster_.Kill(Etcd(0));
    cluster_.Kill(Etcd(1));
  }
  void PutCopyBack(ProcessName member) const {
    cluster_.WipeDisk(member);
    std::filesystem::rename(copy_path_, cluster_.GetDataDirectory(member));
  }
  Result<EtcdMemberStatus> GetStatus(std::size_t index) {
    return loop_->RunTask(client_->GetStatus(index, 10s));
  }
  // Whether the member applies a new entry.
  bool IsServing(std::size_t index) {
    const Transaction barrier{.deletions = {{kAbsentKey}}};
    return loop_->RunTask(client_->Execute(index, barrier, 1s)).ok();
  }

  const std::unique_ptr<EtcdClient> client_ =
      GetValue(EtcdClient::Create(*loop_, addresses_.etcd, GetCertificateDirectory()));
  const std::string copy_path_ = cluster_.GetScratchPath("copy");
};

// etcd alone would start it as a founding member, because no peer answers.
TEST_F(EtcdMemberTest, AMemberThatLostItsDataNeverVotes) {
  for (std::uint32_t index = 0; index < 3; ++index) cluster_.Kill(Etcd(index));
  cluster_.WipeDisk(Etcd(1));
  cluster_.Start(Etcd(1));
  EXPECT_TRUE(WaitForMessage(Etcd(1), "waits for the member"));
  cluster_.Start(Etcd(0));
  cluster_.Start(Etcd(2));
  EXPECT_TRUE(WaitUntil([&] { return !cluster_.FindPid(Etcd(1)); }));
  EXPECT_THAT(cluster_.ReadLog(Etcd(1)), HasSubstr("this member has served before"));
  EXPECT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/served-by-two"})));
}

TEST_F(EtcdMemberTest, AnOldCopyWaitsForTheCurrentMemberAndCatchesUp) {
  CommitWithoutMember2();
  PutCopyBack(Etcd(1));
  cluster_.Start(Etcd(1));
  cluster_.Start(Etcd(2));
  EXPECT_TRUE(WaitForMessage(Etcd(1), "may have an old copy"));
  cluster_.Start(Etcd(0));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
  EXPECT_TRUE(WaitUntil([&] { return IsServing(1); }));
  cluster_.Kill(Etcd(0));
  EXPECT_TRUE(IsOk(cluster_.Run({"rm", "-r", "sf:/new"})));
}

// The leader believes that the member has the entries, and would never send them.
TEST_F(EtcdMemberTest, AnOldCopyCatchesUpUnderTheLeaderThatItAcknowledged) {
  const std::uint32_t follower = GetValue(GetStatus(0)).IsLeader() ? 1 : 0;
  CopyDirectory(Etcd(follower));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  cluster_.Kill(Etcd(follower));
  PutCopyBack(Etcd(follower));
  cluster_.Start(Etcd(follower));
  EXPECT_TRUE(WaitUntil([&] { return IsServing(follower); }));
}

TEST_F(EtcdMemberTest, TwoMembersWithTheirOwnDisksServeWithoutTheThird) {
  CommitWithoutMember2();
  cluster_.Start(Etcd(1));
  cluster_.Start(Etcd(2));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
}

// A snapshot of the block device leaves no trace in the files, as the new stamp simulates.
TEST_F(EtcdMemberTest, AnUndetectableOldDiskIsNotServedAndTheCurrentMemberIsKept) {
  CommitWithoutMember2();
  PutCopyBack(Etcd(1));
  ASSERT_TRUE(IsOk(StampMemberDirectory(cluster_.GetDataDirectory(Etcd(1)))));
  cluster_.Start(Etcd(1));
  cluster_.Start(Etcd(2));
  const Transaction read{.reads = {{kRollbackKey}}};
  ASSERT_TRUE(WaitUntil([&] {
    const auto result = loop_->RunTask(client_->Execute(1, read, 1s));
    return result.ok() && !result->ranges[0].entries.empty();
  }));
  const auto meta = ConnectToMeta();
  const LookupRequest lookup{{.path = "/new"}};
  EXPECT_EQ(loop_->RunTask(meta->Call(lookup, loop_->Now() + 1s)).status().code(), ETIMEDOUT);
  cluster_.Start(Etcd(0));
  EXPECT_TRUE(WaitForMessage(Etcd(0), "may hold changes that they lack"));
  ASSERT_TRUE(WaitUntil([&] { return !cluster_.FindPid(Etcd(0)); }));

  cluster_.Kill(Etcd(1));
  cluster_.Kill(Etcd(2));
  cluster_.Start(Etcd(0), {"--force-new-cluster"});
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
}

TEST(MemberDirectoryTest, EachWayOfCopyingIsDetected) {
  const TemporaryDirectory root;
  const std::string path = root.GetPath("data");
  const auto get_state = [&] { return GetValue(InspectMemberDirectory(path)).state; };
  EXPECT_EQ(get_state(), MemberDataState::kEmpty);
  for (const char* restore : {"rm -r data && mv copy data", "cp -a copy/. data",
                              "cp -r copy/. data", "cp -a copy/member/wal/0.wal data/member/wal"}) {
    ASSERT_TRUE(IsOk(StampMemberDirectory(path)));
    const auto run_script = [&](const std::string& script) {
      // The sleep exceeds the resolution of file times.
      return RunCommand({"sh", "-c", "cd \"$0\" && sleep 0.02 && " + script, root.path()});
    };
    ASSERT_TRUE(IsOk(run_script("mkdir -p data/member/wal && echo old > data/member/wal/0.wal")));
    ASSERT_TRUE(IsOk(run_script("rm -rf copy && cp -a data copy")));
    ASSERT_TRUE(IsOk(run_script("echo new >> data/member/wal/0.wal")));
    EXPECT_EQ(get_state(), MemberDataState::kOriginal);
    ASSERT_TRUE(IsOk(run_script(restore)));
    EXPECT_EQ(get_state(), MemberDataState::kUnverified) << restore;
  }
}

}  // namespace
}  // namespace stripeflow::test
