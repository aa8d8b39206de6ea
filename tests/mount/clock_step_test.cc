#include <gtest/gtest-spi.h>

#include <array>

#include "base/clock_offsets.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using ClockStepTest = MountFixture;

TEST_F(ClockStepTest, ChangesOfTheTimesTakeEffectAfterABackwardStep) {
  const FileDescriptor open_file = OpenFile(GetPath("open-set"), O_WRONLY | O_CREAT);
  WriteAt(open_file, 0, "old");
  const std::string offsets_path = cluster().GetScratchPath("clock-offsets");
  ClockOffsets& offsets = *GetValue(MapClockOffsets(offsets_path, /*creates=*/true));
  for (auto& offset_ns : offsets.offsets_ns) offset_ns = Duration(60min).count();
  cluster().Kill(Meta(0));
  ASSERT_EQ(GetInjectedClockOffsetNs(), 0);  // This process ignores the variable from now on.
  ::setenv(kClockOffsetsVariable, offsets_path.c_str(), /*replace=*/1);
  cluster().Up();
  ::unsetenv(kClockOffsetsVariable);
  const TestMount fast_mount(cluster(), {});
  for (const char* name : {"written", "truncated", "set", "library-written", "library-set"})
    WriteWholeFile(fast_mount.GetPath(name), "old");
  WriteAt(OpenFile(fast_mount.GetPath("open-set")), 0, "new");
  const std::time_t old_time = GetAttributes(fast_mount.GetPath("written")).st_mtime;
  ASSERT_GT(old_time, std::time(nullptr) + 1800);
  for (auto& offset_ns : offsets.offsets_ns) offset_ns = 0;

  WriteAt(OpenFile(GetPath("written")), 0, "new");
  ASSERT_EQ(::truncate(GetPath("truncated").c_str(), 0), 0);
  const std::array<timespec, 2> times = {{{5, 0}, {5, 0}}};
  ASSERT_EQ(::utimensat(AT_FDCWD, GetPath("set").c_str(), times.data(), 0), 0);
  ASSERT_EQ(::futimens(open_file.get(), times.data()), 0);
  const auto client = cluster().Connect();
  ASSERT_TRUE(IsOk(
      GetValue(client.Open("/library-written", {.can_write = true})).Write(0, AsBytes("new"))));
  ASSERT_TRUE(IsOk(client.SetAttributes("/library-set", {.modification_time_ns = 5'000'000'000})));
  for (const char* name : {"written", "truncated", "library-written"}) {
    EXPECT_GT(GetAttributes(GetSecondPath(name)).st_mtime, old_time) << "name=" << name;
    EXPECT_GT(GetAttributes(GetSecondPath(name)).st_ctime, old_time) << "name=" << name;
  }
  for (const char* name : {"set", "open-set", "library-set"})
    EXPECT_EQ(GetAttributes(GetSecondPath(name)).st_mtime, 5) << "name=" << name;

  // A known issue: the time of the last write hides that of a new link.
  const timespec change_time = GetAttributes(GetPath("written")).st_ctim;
  ASSERT_EQ(::link(GetPath("written").c_str(), GetPath("link").c_str()), 0);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_NE(GetAttributes(GetPath("written")).st_ctim.tv_nsec, change_time.tv_nsec), "st_ctim");
}

}  // namespace
}  // namespace stripeflow::test
