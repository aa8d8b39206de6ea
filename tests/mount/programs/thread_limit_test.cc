#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>

#include <deque>

#include "base/text_file.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

// Root is exempt from RLIMIT_NPROC. So the mount gets large stacks, and a limit of its address
// space that has room for its other allocations, but for no further stack.
class ThreadLimitTest : public MountFixture {
 protected:
  static constexpr rlim_t kStackSize = kGiB;

  Arguments GetMountLauncher() const override {
    return {"prlimit", fmt::format("--stack={}:", kStackSize)};
  }

  void SetAddressSpaceLimit(rlim_t size) {
    const rlimit limit{size, RLIM_INFINITY};
    ASSERT_EQ(::prlimit(first_mount().pid(), RLIMIT_AS, &limit, nullptr), 0);
  }
  void ForbidNewThreads() {
    const std::string sizes =
        GetValue(ReadTextFile(fmt::format("/proc/{}/statm", first_mount().pid())));
    SetAddressSpaceLimit(std::stoull(sizes) * ::getpagesize() + kStackSize * 3 / 4);
  }
};

// Returns 0, the errno of the first call that fails, or EBADMSG after a wrong result.
int SeekAppendAndCopy(const FileDescriptor& file) {
  const auto check_result = [](long actual, long expected) {
    return actual < 0 ? errno : actual == expected ? 0 : EBADMSG;
  };
  const off_t size = GetAttributes(file).st_size;
  if (const int error = check_result(::lseek(file.get(), 0, SEEK_END), size)) return error;
  if (const int error = check_result(::write(file.get(), "+", 1), 1)) return error;
  const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
  off_t offset = 0;
  return check_result(::sendfile(copy.get(), file.get(), &offset, kMiB), size + 1);
}

TEST_F(ThreadLimitTest, CallsAreRightOrFailAndTheMountRecovers) {
  constexpr int kProcessCount = 16;
  std::vector<FileDescriptor> files;
  for (int index = 0; index < kProcessCount; ++index) {
    WriteWholeFile(GetSecondPath(std::to_string(index)), "text");
    files.push_back(OpenFile(GetPath(std::to_string(index)), O_RDWR | O_APPEND));
  }
  ForbidNewThreads();
  std::deque<ChildProcess> processes;
  for (const FileDescriptor& file : files) {
    processes.emplace_back([&] { return SeekAppendAndCopy(file); });
  }
  // Calls may also wait for a thread.
  const auto have_exited = [&] {
    return std::ranges::all_of(processes, [](auto& process) { return process.Wait(1ms) != -1; });
  };
  WaitUntil(have_exited, 5s);
  SetAddressSpaceLimit(RLIM_INFINITY);
  for (ChildProcess& process : processes)
    EXPECT_THAT(process.Wait(), ::testing::AnyOf(0, EIO, EAGAIN));
  for (int index = 0; index < kProcessCount; ++index) {
    EXPECT_EQ(SeekAppendAndCopy(files[index]), 0);
    EXPECT_THAT(ReadWholeFile(GetSecondPath(std::to_string(index))),
                ::testing::AnyOf("text+", "text++"));
  }
}

}  // namespace
}  // namespace stripeflow::test
