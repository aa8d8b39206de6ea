#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/statvfs.h>

#include <future>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class MountDrainTest : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", "none"};
  }
  CommandResult MigrateFiles(const char* server_id) {
    return cluster().Run({"server", "drain", "--id", server_id, "--migrate", "--keep"});
  }
};

TEST_F(MountDrainTest, AMigrationNeverGivesALockASecondHolder) {
  const FileDescriptor holder = OpenFile(GetPath("lock"));
  ASSERT_EQ(::flock(holder.get(), LOCK_EX), 0);
  EXPECT_TRUE(FailsWith(MigrateFiles("0"), "locked"));
  const FileDescriptor contender = OpenFile(GetSecondPath("lock"));
  EXPECT_EQ(GetErrno(::flock(contender.get(), LOCK_EX | LOCK_NB)), EAGAIN);
  EXPECT_EQ(TryWriteAt(holder, 0, "pid"), 0);

  ASSERT_EQ(::flock(holder.get(), LOCK_UN), 0);
  ASSERT_TRUE(IsOk(MigrateFiles("0")));
  const FileDescriptor new_holder = OpenFile(GetPath("lock"));
  EXPECT_EQ(GetErrno(::flock(new_holder.get(), LOCK_EX | LOCK_NB)), 0);
  EXPECT_EQ(GetErrno(::flock(contender.get(), LOCK_EX | LOCK_NB)), ESTALE);
}

TEST_F(MountDrainTest, AMigrationDropsTheCachedPages) {
  WriteWholeFile(GetPath("file"), GenerateText(kMiB, 1));
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor copy = OpenFile(cluster().GetScratchPath("copy"));
  const auto send_byte = [&] {
    off_t offset = 0;
    return ::sendfile(copy.get(), file.get(), &offset, 1);
  };
  ASSERT_EQ(send_byte(), 1);
  ASSERT_TRUE(IsOk(MigrateFiles("0")));
  EXPECT_TRUE(WaitUntil([&] { return send_byte() < 0; }, 30s));
}

TEST_F(MountDrainTest, NoCachedPageOutlivesTheReplacement) {
  WriteWholeFile(GetPath("file"), GenerateText(kMiB, 1));
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  const FileDescriptor copy = OpenFile(cluster().GetScratchPath("copy"));
  const std::uint64_t original_id = GetAttributes(file).st_ino;
  const auto send_byte = [&] {
    off_t offset = 0;
    return ::sendfile(copy.get(), file.get(), &offset, 1);
  };
  const Client client = cluster().Connect();
  auto migration = std::async(std::launch::async, [&] { return MigrateFiles("0"); });
  // The reads bring back the page whenever the mount drops it.
  const std::jthread reads([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) send_byte();
  });
  const auto is_replaced = [&] {
    const Result<FileAttributes> attributes = client.Stat("/file");
    return attributes.ok() && attributes->id != original_id;
  };
  ASSERT_TRUE(WaitUntil(is_replaced, 2min, 1ms));
  WriteAt(OpenFile(GetSecondPath("file")), 0, "new");
  EXPECT_EQ(send_byte(), -1);
  EXPECT_TRUE(IsOk(migration.get()));
}

// A descriptor stands for a call with a path whose lookup has preceded the replacement.
TEST_F(MountDrainTest, AChangeOfAMigratedFileIsNotTakenForOneOfADeletedFile) {
  const std::string path = GetPath("file");
  WriteWholeFile(path, "contents");
  const FileDescriptor first_file = OpenFile(path);
  ASSERT_TRUE(IsOk(MigrateFiles("0")));
  // After ESTALE, the mount answers this thread's calls on deleted files from their lookups.
  ASSERT_EQ(GetErrno(::ftruncate(first_file.get(), 0)), ESTALE);
  const FileDescriptor second_file = OpenFile(path);
  ASSERT_TRUE(IsOk(MigrateFiles("1")));

  const std::string alias = fmt::format("/proc/self/fd/{}", second_file.get());
  EXPECT_EQ(GetErrno(::fchmod(second_file.get(), 0600)), ESTALE);
  EXPECT_EQ(GetErrno(::futimens(second_file.get(), nullptr)), ESTALE);
  EXPECT_EQ(GetErrno(::truncate(alias.c_str(), 1)), ESTALE);
  EXPECT_EQ(GetErrno(::linkat(AT_FDCWD, alias.c_str(), AT_FDCWD, GetPath("link").c_str(),
                              AT_SYMLINK_FOLLOW)),
            ESTALE);
  EXPECT_EQ(ReadWholeFile(path), "contents");
}

using MountEvacuationTest = MountFixture;

TEST_F(MountEvacuationTest, StatfsNoLongerCountsADrainedServer) {
  const auto get_block_count = [&] {
    struct statvfs status {};
    EXPECT_EQ(::statvfs(first_mount().path().c_str(), &status), 0);
    return status.f_blocks;
  };
  WriteWholeFile(GetPath("file"), "contents");
  const std::uint64_t server_block_count =
      cluster().GetStatus()["servers"][0]["capacity_bytes"].get<std::uint64_t>() / 4096;
  ASSERT_TRUE(WaitUntil([&] { return get_block_count() > 5 * server_block_count / 2; }));
  ASSERT_TRUE(IsOk(cluster().Run({"server", "drain", "--id", "0", "--migrate"})));
  EXPECT_TRUE(WaitUntil([&] { return get_block_count() < 5 * server_block_count / 2; }));
}

}  // namespace
}  // namespace stripeflow::test
