// The mount serves a process without its mmap lock, which munmap holds during a write-back.

#include <sys/mman.h>

#include <latch>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class CallerLockTest : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--redundancy", "none"};
  }

  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    WriteWholeFile(GetPath("mapped"), "text");
    paused_server_ = GetValue(cluster().Connect().Stat("/mapped")).servers.at(0);
  }

  // `call` must neither allocate nor touch new pages.
  void ExpectErrnoDuringMunmap(int expected_errno, const std::function<long()>& call) {
    const FileDescriptor file = OpenFile(GetPath("mapped"));
    void* const mapping = ::mmap(nullptr, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (mapping == MAP_FAILED) GTEST_SKIP() << "shared mappings need Linux 6.9";
    const std::string marker = cluster().GetScratchPath("served");
    ChildProcess child([&] {
      std::latch start(3);
      int error = -1;
      // A waiting writer makes new readers of the lock wait too.
      const std::jthread lock_waiter([&] {
        start.arrive_and_wait();
        std::this_thread::sleep_for(300ms);
        ::mprotect(mapping, 4, PROT_READ);
      });
      std::jthread caller([&] {
        start.arrive_and_wait();
        std::this_thread::sleep_for(600ms);
        error = GetErrno(call());
        ::mkdir(marker.c_str(), 0700);
      });
      *static_cast<char*>(mapping) = 'n';
      cluster().Pause(Server(paused_server_));
      start.arrive_and_wait();
      ::munmap(mapping, 4);
      caller.join();
      return error;
    });
    EXPECT_TRUE(WaitUntil([&] { return ::access(marker.c_str(), F_OK) == 0; }, 1min));
    cluster().Resume(Server(paused_server_));
    EXPECT_EQ(child.Wait(), expected_errno);
    ::munmap(mapping, 4);
  }

  std::uint32_t paused_server_ = 0;
};

TEST_F(CallerLockTest, ALookupReturns) {
  const std::string path = GetPath("missing");
  ExpectErrnoDuringMunmap(ENOENT, [&] { return ::access(path.c_str(), F_OK); });
}

TEST_F(CallerLockTest, AFailedWriteReturns) {
  const FileDescriptor file = OpenFile(GetPath("removed"));
  const std::uint32_t first_server = GetValue(cluster().Connect().Stat("/removed")).servers.at(0);
  const off_t offset = first_server == paused_server_ ? 64 * kKiB : 0;
  ASSERT_EQ(::unlink(GetSecondPath("removed").c_str()), 0);
  ASSERT_TRUE(WaitUntil([&] { return TryWriteAt(file, offset, "x") == ESTALE; }));
  ExpectErrnoDuringMunmap(ESTALE, [&] {
    const char byte = 'x';
    return ::pwrite(file.get(), &byte, 1, offset);
  });
}

}  // namespace
}  // namespace stripeflow::test
