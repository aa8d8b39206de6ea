#include "server/membership/snapshot_file.h"

#include <fcntl.h>
#include <sys/mount.h>

#include "base/crc32c.h"
#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "net/epoll_loop.h"
#include "support/test_helpers.h"

namespace stripeflow::test {
namespace {

class SnapshotFileTest : public testing::Test {
 protected:
  void Reopen() { file_ = CreateSnapshotFile(*loop_, directory_.path(), "membership"); }
  // Release 0.5.0 reads the same file, and accepts no padding.
  void ExpectSaveSucceeds(const std::string& snapshot) {
    ASSERT_TRUE(IsOk(loop_->RunTask(file_->Save(snapshot))));
    EXPECT_EQ(loop_->RunTask(file_->Load()), snapshot);
    EXPECT_EQ(*ReadTextFile(directory_.GetPath("membership")),
              fmt::format("{:08x}{}", ComputeCrc32c(AsBytes(snapshot)), snapshot));
  }
  void FillFileSystem() {
    const FileDescriptor filler(::open(directory_.GetPath("filler").c_str(),
                                       O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    const std::string block(4 * kKiB, 'x');
    while (WriteFully(filler.get(), AsBytes(block))) {
    }
    ASSERT_EQ(errno, ENOSPC);
  }

  TemporaryDirectory directory_;
  const std::unique_ptr<EpollLoop> loop_ = test::GetValue(EpollLoop::Create());
  std::unique_ptr<SnapshotFile> file_;
};

TEST_F(SnapshotFileTest, ReplacesAFileOfTheReleaseBeforeWithLargerAndSmallerSnapshots) {
  const std::string old_text = fmt::format("{:08x}old", ComputeCrc32c(AsBytes(std::string("old"))));
  ASSERT_TRUE(IsOk(WriteTextFile(directory_.GetPath("membership"), old_text)));
  Reopen();
  EXPECT_EQ(loop_->RunTask(file_->Load()), "old");
  char letter = 'a';
  for (const std::size_t size : {100, 200'000, 5000, 1, 300}) {
    ExpectSaveSucceeds(std::string(size, letter++));
  }
}

class TmpfsSnapshotFileTest : public SnapshotFileTest {
 protected:
  void SetUp() override {
    if (::mount("tmpfs", directory_.path().c_str(), "tmpfs", 0, "size=1M") != 0) {
      GTEST_SKIP() << "mounting tmpfs needs root";
    }
    Reopen();
    ExpectSaveSucceeds("first");
  }
  void TearDown() override { ::umount2(directory_.path().c_str(), MNT_DETACH); }
};

TEST_F(TmpfsSnapshotFileTest, SavesOnAFullFileSystem) {
  char letter = 'a';
  for (const std::size_t size : {100, 5000, 9000, 200, 300, 20'000, 20'000}) {
    FillFileSystem();
    Reopen();
    ExpectSaveSucceeds(std::string(size, letter++));
  }
}

TEST_F(TmpfsSnapshotFileTest, ASaveThatLacksSpaceKeepsThePreviousSnapshot) {
  FillFileSystem();
  EXPECT_EQ(loop_->RunTask(file_->Save(std::string(512 * kKiB, 'a'))).code(), ENOSPC);
  EXPECT_EQ(loop_->RunTask(file_->Load()), "first");
  ExpectSaveSucceeds("second");
}

}  // namespace
}  // namespace stripeflow::test
