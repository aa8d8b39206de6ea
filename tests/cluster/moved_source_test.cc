#include "base/text_file.h"
#include "cluster/claim_publisher.h"
#include "cluster/drain.h"
#include "support/test_cluster.h"
#include "tools/file_copy.h"

namespace stripeflow::test {
namespace {

// A rebalance moves the source of `stripeflow cp -p`.
class MovedSourceTest : public ::testing::Test {
 protected:
  MovedSourceTest() {
    WriteFile("/file");
    const DirectoryPtr target_directory =
        GetValue(CreateLocalFileSystem()->OpenDirectory(cluster_.GetScratchPath(""), {}));
    copy_ = {{files_, "/file"}, {target_directory, "target"}, GetValue(files_->Stat("/file"))};
  }

  void WriteFile(const std::string& path) const {
    const File file = GetValue(client_.Open(path, {.can_write = true, .creates = true}));
    EXPECT_TRUE(IsOk(file.Write(0, AsBytes(kContents))));
  }
  Status MoveSource() const {
    const auto monitor = GetValue(ClusterMonitor::Create(cluster_.GetConfigPath()));
    const ListedFile file = GetValue(ListFilesOfServer(*monitor, 0)).at(0);
    ClaimPublisher claims(*monitor);
    SF_RETURN_IF_ERROR(claims.PublishClaim({file.id}));
    const ClaimedMove move{.claim_id = GetValue(claims.FetchClaim()).id,
                           .accepts_layout = [](const Layout& /*layout*/) { return true; },
                           .on_progress = [](std::uint64_t /*copied_size*/) { return Status(); }};
    return MoveClaimedFile(*monitor, *files_, monitor->TakeSnapshot(1min), file, move);
  }
  void ExpectCompleteCopy() const {
    ASSERT_TRUE(IsOk(CopyFiles({copy_}, options_)));
    EXPECT_EQ(GetValue(ReadTextFile(cluster_.GetScratchPath("target"))), kContents);
    EXPECT_NE(GetValue(client_.Stat("/file")).id, copy_.attributes.id);
  }

  static constexpr std::string_view kContents = "contents";
  const TestCluster cluster_{{"--servers", "2"}};
  const Client client_ = cluster_.Connect();
  const DirectoryPtr files_ =
      GetValue(ConnectClusterFileSystem({.config_path = cluster_.GetConfigPath()}));
  FileCopy copy_;
  CopyOptions options_{.preserves_attributes = true,
                       .on_progress = [](std::uint64_t /*copied_size*/,
                                         std::uint64_t /*total_size*/) { return Status(); }};
};

TEST_F(MovedSourceTest, AMoveAfterTheListingDoesNotFailTheCopy) {
  ASSERT_TRUE(IsOk(MoveSource()));
  ExpectCompleteCopy();
}

TEST_F(MovedSourceTest, AMoveDuringTheCopyDoesNotFailIt) {
  // It runs after the source is opened, and before the first read.
  options_.accepts_target = [&](const FileAttributes& /*target*/) { return MoveSource().ok(); };
  ExpectCompleteCopy();
}

TEST_F(MovedSourceTest, AReplacementAfterTheMoveFailsTheCopy) {
  ASSERT_TRUE(IsOk(MoveSource()));
  WriteFile("/other");
  ASSERT_TRUE(IsOk(client_.Rename("/other", "/file")));
  EXPECT_EQ(CopyFiles({copy_}, options_).code(), EAGAIN);
}

}  // namespace
}  // namespace stripeflow::test
