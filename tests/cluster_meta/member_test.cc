#include <httplib.h>
#include <sched.h>
#include <sys/mount.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/scope_exit.h"
#include "base/text_file.h"
#include "cluster_meta/etcd_fixture.h"
#include "etcd/certificates.h"
#include "etcd/etcd_client.h"
#include "etcd/etcd_member.h"
#include "etcd/member_directory.h"
#include "etcd/rollback_record.h"
#include "etcd/startup_check.h"
#include "etcd/startup_listener.h"
#include "etcd/write_ahead_log.h"
#include "protocol/migration_messages.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;

constexpr std::size_t kInvalidRecordSize = 2048;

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
    CommitAndStopMembers();
  }
  void CommitAndStopMembers() {
    cluster_.Kill(Etcd(2));
    ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
    // Member 0 has flushed the create before it applies a later entry.
    ASSERT_TRUE(IsServing(0));
    cluster_.Kill(Etcd(0));
    cluster_.Kill(Etcd(1));
  }
  void PutCopyBack(ProcessName member) const {
    cluster_.WipeDisk(member);
    std::filesystem::rename(copy_path_, cluster_.GetDataDirectory(member));
  }
  // A snapshot of the block device leaves no trace in the files, as the new stamp simulates.
  void PutSnapshotBack(ProcessName member) const {
    PutCopyBack(member);
    ASSERT_TRUE(IsOk(StampMemberDirectory(cluster_.GetDataDirectory(member))));
  }
  // Neither has /new, so they must wait for member 0, and then serve without it.
  void ExpectMembers1And2ToWait() {
    cluster_.Start(Etcd(1));
    cluster_.Start(Etcd(2));
    ASSERT_TRUE(WaitUntil([&] {
      return (cluster_.ReadLog(Etcd(1)) + cluster_.ReadLog(Etcd(2))).find("was committed") !=
             std::string::npos;
    }));
    EXPECT_FALSE(IsServing(1) || IsServing(2));
    cluster_.Start(Etcd(0));
    EXPECT_TRUE(WaitUntil([&] { return IsServing(1) && IsServing(2); }));
    cluster_.Kill(Etcd(0));
    EXPECT_TRUE(IsOk(cluster_.Run({"rm", "-r", "sf:/new"})));
  }
  void WaitUntilServersStoreProgress() {
    const Revision revision = GetValue(GetStatus(0)).revision;
    ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/later"})));
    ASSERT_TRUE(WaitUntil([&] {
      std::ifstream file(cluster_.GetDataDirectory(Server(0)) + "/etcd_position");
      EtcdProgress progress;
      file >> progress.cluster_id >> progress.generation >> progress.revision;
      return progress.revision > revision;
    }));
  }
  // Leaves etcd stopped, and restarts the other processes, so that only their disks know anything.
  void CutPower() const {
    for (std::uint32_t index = 0; index < 3; ++index) {
      if (cluster_.FindPid(Etcd(index))) cluster_.Kill(Etcd(index));
    }
    const std::vector<ProcessName> names = {Meta(0), Meta(1), Meta(2), Server(0), Server(1)};
    for (const ProcessName name : names) cluster_.Kill(name);
    for (const ProcessName name : names) cluster_.Start(name);
  }
  EtcdMember DescribeMember(std::uint32_t index) const {
    return {.index = index,
            .client_addresses = addresses_.etcd,
            .peer_addresses = addresses_.etcd_peers,
            .bind_host = addresses_.bind_host,
            .data_directory = cluster_.GetDataDirectory(Etcd(index)),
            .certificate_directory = GetCertificateDirectory()};
  }
  std::string GetLogDirectory(std::uint32_t index) const {
    return cluster_.GetDataDirectory(Etcd(index)) + kLogPath;
  }
  // Leaves all members stopped. Member 0 has not logged that the entry is committed.
  void WriteLastEntry() {
    for (std::uint32_t index = 0; index < 3; ++index) cluster_.Kill(Meta(index));
    MakeLeader(1);
    cluster_.Kill(Etcd(2));
    const Transaction write{.puts = {{"/last", "value"}}};
    ASSERT_TRUE(IsOk(loop_->RunTask(client_->Execute(1, write, 1min))));
    cluster_.Kill(Etcd(0));
    cluster_.Kill(Etcd(1));
  }
  // Appends a frame of kInvalidRecordSize to the log of member 0, with zeros after `written_size`.
  void AppendInvalidRecord(std::size_t written_size) const {
    std::fstream file(GetValue(ListLogFiles(GetLogDirectory(0))).back());
    std::uint64_t header = 0;
    while (file.read(reinterpret_cast<char*>(&header), sizeof(header)) && header != 0)
      file.ignore((static_cast<std::uint32_t>(header) + 7LL) / 8 * 8);
    header = kInvalidRecordSize;
    file.seekp(-std::streamoff{sizeof(header)}, std::ios::cur);
    file.write(reinterpret_cast<const char*>(&header), sizeof(header));
    ASSERT_TRUE(file << std::string(written_size, 'x') << std::flush);
  }
  void ExpectForcedStartKeepsLastEntry() {
    cluster_.Start(Etcd(0), {"--force-new-cluster"});
    ASSERT_TRUE(WaitUntil([&] { return IsServing(0); }));
    const KeyRange key{"/last"};
    EXPECT_EQ(GetValue(loop_->RunTask(client_->ReadLocally(0, key, 1min))).entries.size(), 1);
  }
  // Runs etcd as `stripeflow etcd` does after its check.
  std::unique_ptr<Subprocess> StartWithoutCheck(std::uint32_t index) const {
    return std::make_unique<Subprocess>(DescribeMember(index).GetArguments());
  }
  // As after a rollback of the disks under running virtual machines. Only member 0 has /new.
  std::array<std::unique_ptr<Subprocess>, 2> RollBackMembers1And2() {
    CommitWithoutMember2();
    PutSnapshotBack(Etcd(1));
    std::array old_members = {StartWithoutCheck(1), StartWithoutCheck(2)};
    const Transaction read{.reads = {{kRollbackKey}}};
    EXPECT_TRUE(WaitUntil([&] {
      const auto result = loop_->RunTask(client_->Execute(1, read, 1s));
      return result.ok() && !result->ranges[0].entries.empty();
    }));
    return old_members;
  }
  // Like a member with a hung disk, it lists the members and takes no part in Raft.
  std::unique_ptr<HttpListener> StartHungMember(std::uint32_t index) const {
    const CertificatePaths paths(GetCertificateDirectory());
    auto server =
        std::make_unique<httplib::SSLServer>(paths.certificate.c_str(), paths.private_key.c_str());
    server->Get(kMemberListPath, [](const auto&, httplib::Response& reply) { reply.body = "[]"; });
    return GetValue(HttpListener::Create(std::move(server), addresses_.etcd_peers[index]));
  }
  // Whether `stripeflow etcd` has ended its check, and has replaced itself or started a child.
  bool HasStartedEtcd(ProcessName member) const {
    const std::string path = fmt::format("/proc/{0}/task/{0}/", *cluster_.FindPid(member));
    return GetValue(ReadTextFile(path + "comm")) == "etcd\n" ||
           !GetValue(ReadTextFile(path + "children")).empty();
  }
  void MakeLeader(std::uint32_t index) {
    const std::uint64_t member_id = GetValue(GetStatus(index)).member_id;
    ASSERT_TRUE(WaitUntil([&] {
      for (std::uint32_t other = 0; other < 3; ++other) {
        // It fails unless `other` is the leader.
        if (other != index) std::ignore = loop_->RunTask(client_->MoveLeader(other, member_id, 3s));
      }
      return GetValue(GetStatus(index)).IsLeader();
    }));
  }
  // Member 1 is rolled back, and only member 0 has /new.
  void ExpectMember0ToWaitBesideMember1() {
    auto old_member = StartWithoutCheck(1);
    cluster_.Start(Etcd(0));
    ASSERT_TRUE(WaitUntil([&] {
      return cluster_.ReadLog(Etcd(0)).find("may hold changes") != std::string::npos ||
             HasStartedEtcd(Etcd(0));
    }));
    ASSERT_FALSE(HasStartedEtcd(Etcd(0)));
    old_member.reset();
    cluster_.Kill(Etcd(0));
    cluster_.Start(Etcd(0), {"--force-new-cluster"});
    EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
  }
  CommandResult AddMember(std::uint32_t index) const {
    const CertificatePaths paths(GetCertificateDirectory());
    return RunCommand({"etcdctl", "--endpoints", addresses_.etcd[0], "--cacert", paths.authority,
                       "--cert", paths.certificate, "--key", paths.private_key, "member", "add",
                       fmt::format("etcd-{}", index),
                       "--peer-urls=https://" + addresses_.etcd_peers[index]});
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

// A queued heartbeat of the old leader commits entries that the copy lacks, so etcd would abort.
TEST_F(EtcdMemberTest, AnOldCopyStartsPastTheTermOfTheLeaderThatItAcknowledged) {
  const ScopeExit restore_handler(
      [handler = std::signal(SIGPIPE, SIG_IGN)] { std::signal(SIGPIPE, handler); });
  MakeLeader(0);
  CopyDirectory(Etcd(1));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  cluster_.Kill(Etcd(1));
  PutCopyBack(Etcd(1));
  const std::string log_directory = GetLogDirectory(1);
  const std::uint64_t old_term = GetValue(ReadLogEnd(log_directory)).term;
  ASSERT_TRUE(IsOk(WaitUntilMemberMayVote(DescribeMember(1))));
  EXPECT_GT(GetValue(ReadLogTerm(log_directory)), old_term);
  const auto member = StartWithoutCheck(1);
  EXPECT_TRUE(WaitUntil([&] { return IsServing(1); }));
}

TEST_F(EtcdMemberTest, TwoMembersWithTheirOwnDisksServeWithoutTheThird) {
  CommitWithoutMember2();
  cluster_.Start(Etcd(1));
  cluster_.Start(Etcd(2));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
}

TEST_F(EtcdMemberTest, ASnapshotOfTheBlockDeviceWaitsForTheCurrentMemberAndCatchesUp) {
  if (::geteuid() != 0) GTEST_SKIP() << "a loop device needs root";
  ASSERT_EQ(::unshare(CLONE_NEWNS), 0);
  ASSERT_EQ(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  const std::string directory = cluster_.GetDataDirectory(Etcd(1));
  const auto run_script = [&](const std::string& script) {
    return RunCommand(
        {"sh", "-ec", "cd \"$0\"; " + script, cluster_.GetScratchPath(""), directory});
  };
  const ScopeExit unmount([&] { ::umount2(directory.c_str(), MNT_DETACH); });
  cluster_.Kill(Etcd(1));
  ASSERT_TRUE(IsOk(run_script(R"(truncate -s 320M disk; mkfs.ext4 -q -d "$1" disk)")));
  const CommandResult mounted = run_script(R"(mount -o loop disk "$1")");
  if (!mounted.ok()) GTEST_SKIP() << "no loop device: " << mounted;
  cluster_.Start(Etcd(1));
  ASSERT_TRUE(WaitUntil([&] { return IsServing(1); }));
  ASSERT_TRUE(IsOk(run_script(R"(fsfreeze -f "$1"; cp disk snapshot || :; fsfreeze -u "$1")")));
  CommitAndStopMembers();
  ASSERT_TRUE(IsOk(run_script(R"(umount "$1"; mount -o loop snapshot "$1")")));
  ASSERT_EQ(GetValue(InspectMemberDirectory(directory)).state, MemberDataState::kOriginal);
  ExpectMembers1And2ToWait();
}

TEST_F(EtcdMemberTest, ASnapshotWaitsAfterAPowerLoss) {
  CopyDirectory(Etcd(1));
  cluster_.Kill(Etcd(2));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  WaitUntilServersStoreProgress();
  CutPower();
  PutSnapshotBack(Etcd(1));
  ExpectMembers1And2ToWait();
}

TEST_F(EtcdMemberTest, ASnapshotDoesNotVoteForARunningMemberThatLags) {
  CommitWithoutMember2();
  PutSnapshotBack(Etcd(1));
  const auto lagging_member = StartWithoutCheck(2);
  cluster_.Start(Etcd(1));
  EXPECT_TRUE(WaitForMessage(Etcd(1), "was committed"));
  EXPECT_FALSE(IsServing(2));
  cluster_.Start(Etcd(0));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
  EXPECT_TRUE(WaitUntil([&] { return IsServing(1); }));
}

// Member 2 stands for one that was running behind a partition.
TEST_F(EtcdMemberTest, ASnapshotThatReliesOnAPeerDoesNotVoteForAnother) {
  CommitWithoutMember2();
  PutSnapshotBack(Etcd(1));
  cluster_.Start(Etcd(0));
  cluster_.Start(Etcd(1));
  ASSERT_TRUE(WaitUntil([&] { return HasStartedEtcd(Etcd(1)); }));
  cluster_.Kill(Etcd(0));
  const auto lagging_member = StartWithoutCheck(2);
  ASSERT_TRUE(WaitUntil([&] {
    return IsServing(2) || cluster_.ReadLog(Etcd(1)).find("has not caught up") != std::string::npos;
  }));
  cluster_.Start(Etcd(0));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
  EXPECT_TRUE(WaitUntil([&] { return IsServing(1); }));
}

TEST_F(EtcdMemberTest, ASnapshotCatchesUpUnderTheLeaderThatItAcknowledged) {
  const std::uint32_t follower = GetValue(GetStatus(0)).IsLeader() ? 1 : 0;
  CopyDirectory(Etcd(follower));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  cluster_.Kill(Etcd(follower));
  PutSnapshotBack(Etcd(follower));
  cluster_.Start(Etcd(follower));
  EXPECT_TRUE(WaitUntil([&] { return IsServing(follower); }));
}

TEST_F(EtcdMemberTest, ASnapshotCatchesUpFromTheOnlyOtherMember) {
  CopyDirectory(Etcd(1));
  cluster_.Kill(Etcd(2));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  cluster_.Kill(Etcd(1));
  PutSnapshotBack(Etcd(1));
  cluster_.Start(Etcd(1));
  EXPECT_TRUE(IsOk(cluster_.Run({"rm", "-r", "sf:/new"})));
}

TEST_F(EtcdMemberTest, ASnapshotCatchesUpDespiteTheSocketOfAnInterruptedCatchUp) {
  CopyDirectory(Etcd(1));
  cluster_.Kill(Etcd(2));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  cluster_.Kill(Etcd(1));
  PutSnapshotBack(Etcd(1));
  std::ofstream(cluster_.GetDataDirectory(Etcd(1)) + "/client-socket:0").close();
  cluster_.Start(Etcd(1));
  EXPECT_TRUE(WaitUntil([&] { return IsServing(1); }));
}

TEST_F(EtcdMemberTest, AMemberThatLagsCatchesUpBesideAHungMember) {
  cluster_.Kill(Etcd(2));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  cluster_.Kill(Etcd(1));
  const auto hung_member = StartHungMember(1);
  cluster_.Start(Etcd(2));
  ASSERT_TRUE(WaitUntil([&] { return IsServing(2); }));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
}

TEST_F(EtcdMemberTest, ASnapshotWaitsForAHungMemberWithTheOnlyCurrentLog) {
  CommitWithoutMember2();
  PutSnapshotBack(Etcd(1));
  auto hung_member = StartHungMember(0);
  const auto lagging_member = StartWithoutCheck(2);
  cluster_.Start(Etcd(1));
  ASSERT_TRUE(WaitForMessage(Etcd(1), "to ask for a vote; the longest log ends"));
  EXPECT_FALSE(IsServing(2));
  hung_member.reset();
  cluster_.Start(Etcd(0));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
}

// After 10,000 entries, a member drops all but the last 5,000, and sends its database instead.
TEST_F(EtcdMemberTest, AMemberFarBehindCatchesUpFromTheOnlyOtherMember) {
  cluster_.Kill(Etcd(2));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  const Transaction barrier{.deletions = {{kAbsentKey}}};
  while (GetValue(GetStatus(0)).entry.index < 11'000) {
    std::vector<Task<Result<TransactionResult>>> calls;
    while (calls.size() < 200) calls.push_back(client_->Execute(0, barrier, 30s));
    loop_->RunTask(WhenAll(std::move(calls)));
  }
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new/last"})));
  cluster_.Kill(Etcd(1));
  cluster_.Start(Etcd(2));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new/last"})));
}

TEST_F(EtcdMemberTest, TwoMembersServeAfterAPowerLossThatDestroysTheThird) {
  cluster_.Kill(Etcd(2));
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  WaitUntilServersStoreProgress();
  CutPower();
  cluster_.Start(Etcd(1));
  cluster_.Start(Etcd(2));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
}

TEST_F(EtcdMemberTest, AnOldDiskThatVotesIsNotServedAndTheCurrentMemberIsKept) {
  auto old_members = RollBackMembers1And2();
  const auto meta = ConnectToMeta();
  const LookupRequest lookup{{.path = "/new"}};
  EXPECT_EQ(loop_->RunTask(meta->Call(lookup, loop_->Now() + 1s)).status().code(), ETIMEDOUT);
  EXPECT_FALSE(
      loop_->RunTask(meta->Call(ApplyStagedReplacementsRequest(), loop_->Now() + 1s)).ok());
  // The member's clock was fast, so its log seems to be from after the rollback.
  for (const auto& file :
       std::filesystem::directory_iterator(cluster_.GetDataDirectory(Etcd(0)) + "/member/wal"))
    std::filesystem::last_write_time(file, file.last_write_time() + 60min);
  cluster_.Start(Etcd(0));
  EXPECT_TRUE(WaitForMessage(Etcd(0), "may hold changes that they lack"));
  ASSERT_TRUE(WaitUntil([&] { return !cluster_.FindPid(Etcd(0)); }));

  old_members = {};
  cluster_.Start(Etcd(0), {"--force-new-cluster"});
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
}

TEST_F(EtcdMemberTest, TheCurrentMemberIsKeptIfTheOldOnesHaveLostTheirMajority) {
  auto old_members = RollBackMembers1And2();
  old_members[1].reset();
  const auto hung_member = StartHungMember(2);
  cluster_.Start(Etcd(0));
  ASSERT_TRUE(WaitForMessage(Etcd(0), "may hold changes that they lack"));
  EXPECT_TRUE(WaitUntil([&] { return !cluster_.FindPid(Etcd(0)); }));
}

// A member that has not served since its start answers no read. The loss of the leader makes the
// current members start the same term as the old ones.
TEST_F(EtcdMemberTest, TheCurrentMemberIsKeptBesideARestartedOldOne) {
  MakeLeader(2);
  RollBackMembers1And2();
  ExpectMember0ToWaitBesideMember1();
}

TEST_F(EtcdMemberTest, TheCurrentMemberIsKeptBesideAnOldOneAfterAPowerLoss) {
  auto old_members = RollBackMembers1And2();
  // The file has eight numbers and a checksum without the rolled-back entry.
  ASSERT_TRUE(WaitUntil([&] {
    std::ifstream file(cluster_.GetDataDirectory(Server(0)) + "/etcd_position");
    return std::distance(std::istream_iterator<std::string>(file), {}) == 11;
  }));
  old_members = {};
  CutPower();
  ExpectMember0ToWaitBesideMember1();
}

class RestoredMemberTest : public EtcdMemberTest {
 protected:
  RestoredMemberTest() { ReplaceBackup(); }

  void ReplaceBackup() const {
    std::filesystem::remove_all(backup_directory_);
    EXPECT_TRUE(IsOk(cluster_.Run({"etcd", "backup", "--output-directory=" + backup_directory_,
                                   "--config=" + cluster_.directory().GetPath("etcd-0.toml")})));
  }
  // Like the runbook.
  void StartOnBackup(std::uint32_t index) const {
    cluster_.WipeDisk(Etcd(index));
    const std::vector<std::string>& peers = addresses_.etcd_peers;
    ASSERT_TRUE(IsOk(RunCommand(
        {"etcdctl", "snapshot", "restore",
         std::filesystem::directory_iterator(backup_directory_)->path(),
         "--data-dir=" + cluster_.GetDataDirectory(Etcd(index)),
         fmt::format("--name=etcd-{}", index),
         "--initial-advertise-peer-urls=https://" + peers[index],
         fmt::format("--initial-cluster=etcd-0=https://{},etcd-1=https://{},etcd-2=https://{}",
                     peers[0], peers[1], peers[2])})));
    cluster_.Start(Etcd(index));
  }

  const std::string backup_directory_ = cluster_.GetScratchPath("backups");
};

TEST_F(RestoredMemberTest, ItRefusesTheLogOfAnOldMember) {
  for (const std::uint32_t index : {0, 1, 2}) cluster_.Kill(Etcd(index));
  StartOnBackup(0);
  StartOnBackup(1);
  cluster_.Start(Etcd(2));
  for (const std::uint32_t index : {0, 1}) {
    ASSERT_TRUE(WaitUntil([&] { return IsServing(index) || !cluster_.FindPid(Etcd(index)); }));
    EXPECT_THAT(cluster_.ReadLog(Etcd(index)), HasSubstr("restore all members"));
  }
}

TEST_F(RestoredMemberTest, ItRefusesAMemberWithAnotherBackup) {
  cluster_.Kill(Etcd(1));
  StartOnBackup(1);
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  ReplaceBackup();
  for (const std::uint32_t index : {1, 0, 2}) {
    if (cluster_.FindPid(Etcd(index))) cluster_.Kill(Etcd(index));
  }
  StartOnBackup(0);
  cluster_.Start(Etcd(1));
  EXPECT_TRUE(WaitUntil([&] {
    return (cluster_.ReadLog(Etcd(0)) + cluster_.ReadLog(Etcd(1))).find("from one backup") !=
           std::string::npos;
  }));
}

TEST_F(RestoredMemberTest, ItWaitsBesideAServingMajority) {
  cluster_.Kill(Etcd(0));
  ASSERT_TRUE(WaitUntil([&] { return IsServing(1); }));
  StartOnBackup(0);
  EXPECT_TRUE(WaitForMessage(Etcd(0), "Replace an etcd member"));
  EXPECT_FALSE(IsServing(0));
}

TEST_F(RestoredMemberTest, ItWaitsUntilAnEmptyMemberIsRestored) {
  for (const std::uint32_t index : {0, 1, 2}) cluster_.Kill(Etcd(index));
  cluster_.WipeDisk(Etcd(0));
  cluster_.Start(Etcd(0));
  StartOnBackup(1);
  StartOnBackup(2);
  ASSERT_TRUE(WaitForMessage(Etcd(1), "all members to start on the restored backup"));
  cluster_.Kill(Etcd(0));
  StartOnBackup(0);
  EXPECT_TRUE(WaitUntil([&] { return IsServing(0) && IsServing(1) && IsServing(2); }));
}

TEST_F(EtcdMemberTest, AMemberThatMissedARecoveryOfCopiesJoins) {
  cluster_.Kill(Etcd(2));
  const auto meta = ConnectToMeta();
  ASSERT_TRUE(
      IsOk(loop_->RunTask(meta->Call(ApplyStagedReplacementsRequest(), loop_->Now() + 1min))));
  cluster_.Start(Etcd(2));
  ASSERT_TRUE(WaitUntil([&] { return IsServing(2) || !cluster_.FindPid(Etcd(2)); }));
  EXPECT_TRUE(cluster_.FindPid(Etcd(2)));
}

TEST_F(EtcdMemberTest, MembersJoinInTurnAfterAForcedNewCluster) {
  CommitAndStopMembers();
  cluster_.Start(Etcd(0), {"--force-new-cluster"});
  for (const std::uint32_t index : {1, 2}) {
    cluster_.WipeDisk(Etcd(index));
    ASSERT_TRUE(WaitUntil([&] { return AddMember(index).ok(); }));
    cluster_.Start(Etcd(index), {"--join"});
    ASSERT_TRUE(WaitUntil([&] { return IsServing(index); }));
  }
  cluster_.Kill(Etcd(0));
  EXPECT_TRUE(IsOk(cluster_.Run({"stat", "sf:/new"})));
}

// A member logs that an entry is committed only with the next one.
TEST_F(EtcdMemberTest, AForcedNewClusterKeepsTheLastAcknowledgedEntry) {
  WriteLastEntry();
  ExpectForcedStartKeepsLastEntry();
}

TEST_F(EtcdMemberTest, AForcedNewClusterKeepsTheEntryBeforeATornRecord) {
  WriteLastEntry();
  AppendInvalidRecord(/*written_size=*/600);
  ExpectForcedStartKeepsLastEntry();
}

// Acknowledged entries may follow it, so etcd must still find it and refuse to start.
TEST_F(EtcdMemberTest, ACorruptRecordIsNotOverwritten) {
  WriteLastEntry();
  AppendInvalidRecord(/*written_size=*/kInvalidRecordSize);
  const std::string path = GetValue(ListLogFiles(GetLogDirectory(0))).back();
  const std::string contents = GetValue(ReadTextFile(path, kGiB));
  ASSERT_TRUE(IsOk(RaiseLogTerm(GetLogDirectory(0), {.member_id = 1, .term = 1000})));
  EXPECT_TRUE(GetValue(ReadTextFile(path, kGiB)) == contents);
}

TEST_F(EtcdMemberTest, AForcedStartBesideTheRunningMemberFails) {
  // WaitUntilMemberMayVote would retry after EAGAIN, until the member stops.
  ASSERT_EQ(CommitLogEnd(GetLogDirectory(0)).code(), EBUSY);
  EtcdMember member = DescribeMember(0);
  member.forces_new_cluster = true;
  EXPECT_EQ(WaitUntilMemberMayVote(member).status().code(), EBUSY);
}

TEST_F(EtcdMemberTest, AMemberWithoutAMajoritySavesNoBackup) {
  const std::string directory = cluster_.GetScratchPath("backups");
  const Arguments backup = {"etcd", "backup", "--output-directory=" + directory,
                            "--config=" + cluster_.directory().GetPath("etcd-0.toml")};
  cluster_.Kill(Etcd(1));
  ASSERT_TRUE(WaitUntil([&] { return IsServing(0); }));
  EXPECT_TRUE(IsOk(cluster_.Run(backup)));
  std::filesystem::remove_all(directory);
  cluster_.Kill(Etcd(2));
  EXPECT_FALSE(cluster_.Run(backup).ok());
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

// A known issue. See journal/bugs/etcd-leader-ignores-sigterm.md.
TEST_F(EtcdMemberTest, ALeaderExitsBesideAPeerThatDoesNotAnswer) {
  MakeLeader(0);
  cluster_.Kill(Etcd(2));
  const CertificatePaths paths(GetCertificateDirectory());
  auto server =
      std::make_unique<httplib::SSLServer>(paths.certificate.c_str(), paths.private_key.c_str());
  std::atomic<bool> has_request = false;
  std::atomic<bool> may_answer = false;
  server->Get("/version", [&](const auto&, auto&) {
    has_request = true;
    may_answer.wait(false);
  });
  const auto peer = GetValue(HttpListener::Create(std::move(server), addresses_.etcd_peers[2]));
  const ScopeExit answer([&] {
    may_answer = true;
    may_answer.notify_all();
  });
  ASSERT_TRUE(WaitUntil([&] { return has_request.load(); }));
  ASSERT_EQ(::kill(*cluster_.FindPid(Etcd(0)), SIGTERM), 0);
  std::this_thread::sleep_for(5s);
  ExpectKnownFailure(cluster_.FindPid(Etcd(0)).has_value(), /*failure=*/true, /*success=*/false);
}

TEST_F(EtcdMemberTest, TheEndOfTheLogIsItsLastIntactEntry) {
  const std::string marker = "the value in the last entry that counts";
  const RaftEntryId earlier_entry = GetValue(GetStatus(0)).entry;
  const Transaction write{.puts = {{"/marker", marker}}};
  ASSERT_TRUE(IsOk(loop_->RunTask(client_->Execute(0, write, 10s))));
  // The member has flushed an entry before it applies a later one.
  ASSERT_TRUE(WaitUntil([&] { return IsServing(0); }));
  cluster_.Kill(Etcd(0));
  const std::string directory = cluster_.GetDataDirectory(Etcd(0)) + "/member/wal";
  const RaftEntryId log_end = GetValue(ReadLogEnd(directory));

  const std::string path = GetValue(ListLogFiles(directory)).back();
  const std::size_t offset = GetValue(ReadTextFile(path, kGiB)).find(marker);
  ASSERT_NE(offset, std::string::npos);
  std::fstream(path).seekp(static_cast<std::streamoff>(offset)).put('\0');
  const RaftEntryId torn_log_end = GetValue(ReadLogEnd(directory));
  EXPECT_GE(torn_log_end, earlier_entry);
  EXPECT_LT(torn_log_end, log_end);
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
