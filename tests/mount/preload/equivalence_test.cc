// Cases in which a library's call could differ from the system call.

#include <aio.h>
#include <gtest/gtest-spi.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <latch>
#include <sstream>
#include <thread>

#include "base/text_file.h"
#include "mount/preload/preload_fixture.h"
#include "mount_protocol/shim_protocol.h"

namespace stripeflow::test {
namespace {

// The library also waits for the mount before a transfer, as for the registration of a buffer. A
// signal at that time precedes the write.
bool IsWaitingForTransfer(pid_t thread_id) {
  std::istringstream call(GetValue(ReadTextFile(fmt::format("/proc/{}/syscall", thread_id))));
  long number = -1;
  std::uint64_t descriptor = 0;
  std::uint64_t command = 0;
  call >> number >> std::hex >> descriptor >> command;
  const bool is_transfer = number == SYS_pwrite64 || number == SYS_pwritev2 ||
                           (number == SYS_ioctl && command == kTransferIoctl);
  return is_transfer && IsWaitingForMount(thread_id);
}

class EquivalenceTest : public PreloadFixture {
 protected:
  // Returns a process with two threads that has got SIGTERM during a stalled write of `text`.
  std::unique_ptr<ChildProcess> StartTerminatedWriter(const std::string& text) {
    const FileDescriptor file = OpenFile(GetPath("file"));
    auto writer = std::make_unique<ChildProcess>([&] {
      WriteAt(file, 0, "text");
      for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
      std::signal(SIGTERM, [](int /*signal*/) {});
      std::latch started(1);
      std::thread([&] {
        started.count_down();
        ::pause();
      }).detach();
      started.wait();
      WriteWholeFile(cluster().GetScratchPath("ready"), "");
      return TryWriteAt(file, 0, text);
    });
    EXPECT_TRUE(WaitUntil([&] {
      return TryOpen(cluster().GetScratchPath("ready"), O_RDONLY) == 0 &&
             IsWaitingForTransfer(writer->pid());
    }));
    ::kill(writer->pid(), SIGTERM);
    return writer;
  }
};

aiocb MakeWriteBlock(const FileDescriptor& file, std::string& text) {
  return {.aio_fildes = file.get(), .aio_buf = text.data(), .aio_nbytes = text.size()};
}

int WaitForResult(const aiocb& block) {
  WaitUntil([&] { return ::aio_error(&block) != EINPROGRESS; });
  return ::aio_error(&block);
}

TEST_F(EquivalenceTest, AWriteContinuesOnItsFileWhenItsDescriptorIsReplaced) {
  const std::string text = GenerateText(kMiB / 2, 1);
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetPath("other"));
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
  const std::jthread replacer([&, writer_id = ::gettid()] {
    // A registration of a buffer waits only briefly.
    const auto is_waiting = [&, count = 0]() mutable {
      count = IsWaitingForMount(writer_id) ? count + 1 : 0;
      return count == 20;
    };
    EXPECT_TRUE(WaitUntil(is_waiting));
    ::dup2(other.get(), file.get());
    std::this_thread::sleep_for(1s);
    for (std::uint32_t id = 0; id < 3; ++id) cluster().Resume(Server(id));
  });
  EXPECT_EQ(TryWriteAt(file, 0, text), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) + ReadWholeFile(GetSecondPath("other")) == text);
}

TEST_F(EquivalenceTest, AFinishedAioWriteIsNotRepeated) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  std::string text = "old";
  aiocb block = MakeWriteBlock(file, text);
  std::thread([&] { EXPECT_EQ(::aio_write(&block), 0); }).join();
  EXPECT_TRUE(WaitUntil([&] { return ReadWholeFile(GetSecondPath("file")) == "old"; }));
  WriteAt(file, 0, "new");
  ::close(::dup(file.get()));
  EXPECT_EQ(WaitForResult(block), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "new");
}

TEST_F(EquivalenceTest, AioRequestsOfAllKindsRunInOrderAndDoNotBlock) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  std::string first_text(4 * kMiB, 'a');
  std::string second_text(4 * kMiB, 'b');
  std::array blocks = {MakeWriteBlock(file, first_text), MakeWriteBlock(file, second_text),
                       aiocb{.aio_fildes = file.get()}};
  blocks[0].aio_sigevent.sigev_signo = SIGURG;
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
  ChildProcess child([&] {
    if (::aio_write(&blocks[0]) != 0 || ::aio_write(&blocks[1]) != 0) return 1;
    if (::aio_fsync(O_SYNC, &blocks[2]) != 0) return 2;
    for (std::uint32_t id = 0; id < 3; ++id) cluster().Resume(Server(id));
    return WaitForResult(blocks[2]);
  });
  ASSERT_EQ(child.Wait(1min), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == second_text);
}

TEST_F(EquivalenceTest, AReadStoresOnlyTheBytesOfTheFile) {
  std::string data(4 * kMiB, 'x');
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, data);
  const std::jthread observer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ASSERT_EQ(std::atomic_ref(data[128 * kKiB]).load(), 'x');
  });
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(::pread(file.get(), data.data(), data.size(), 0), std::ssize(data));
  }
}

TEST_F(EquivalenceTest, ACopyHasTheResultOfTheSystemCall) {
  WriteWholeFile(cluster().GetScratchPath("source"), "text");
  const FileDescriptor source = OpenFile(cluster().GetScratchPath("source"));
  const FileDescriptor file = OpenFile(GetPath("file"));
  EXPECT_EQ(::copy_file_range(source.get(), nullptr, file.get(), nullptr, 1, 0),
            ::syscall(SYS_copy_file_range, source.get(), nullptr, file.get(), nullptr, 1L, 0L));
}

TEST_F(EquivalenceTest, AHandledSigtermEndsAStalledWriteBesideAnotherThread) {
  EXPECT_EQ(StartTerminatedWriter("text")->Wait(1min), EINTR);
}

TEST_F(EquivalenceTest, AWriteRaisesAnInotifyEvent) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor events(::inotify_init1(IN_NONBLOCK));
  ASSERT_GE(::inotify_add_watch(events.get(), GetPath("file").c_str(), IN_MODIFY), 0);
  const auto take_event = [&] {
    inotify_event event{};
    return ::read(events.get(), &event, sizeof(event)) > 0;
  };
  ChildProcess writer([&] { return GetErrno(::write(OpenFile(GetPath("file")).get(), "x", 1)); });
  ASSERT_EQ(writer.Wait(), 0);
  EXPECT_TRUE(take_event());
  WriteAt(file, 0, "x");
  // Known bug: the kernel raises no event for the library's ioctl.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(take_event()), "take_event");
}

// A thread's buffer has 256 KiB.
class SmallBufferTest : public EquivalenceTest {
  Arguments GetMountArguments() const override { return {"--shared-memory-size", "1MiB"}; }
};

TEST_F(SmallBufferTest, AHandledSigtermDoesNotFailAWriteThatHasMadeProgress) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  ChildProcess writer([&] {
    std::signal(SIGTERM, [](int /*signal*/) {});
    const void* data = ::mmap(nullptr, kGiB, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return GetErrno(::pwrite(file.get(), data, kGiB, 0));
  });
  // The library also waits for the mount before the transfer, which begins by blocking signals.
  const auto is_in_transfer = [&] {
    const std::string status = GetValue(ReadTextFile(fmt::format("/proc/{}/status", writer.pid())));
    return status.find("SigBlk:\t0000000000000000") == std::string::npos &&
           IsWaitingForMount(writer.pid());
  };
  ASSERT_TRUE(WaitUntil(is_in_transfer, 1min, 1ms));
  ::kill(writer.pid(), SIGTERM);
  WaitUntil([&] {
    return GetAttributes(GetSecondPath("file")).st_size > 1 << 20 || writer.Wait(0s) != -1;
  });
  // The signal ends the call, with a short count, only once it stalls.
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
  EXPECT_EQ(writer.Wait(), 0);
}

TEST_F(SmallBufferTest, AHandledSigtermEndsALargeStalledWriteBesideAnotherThread) {
  const auto writer = StartTerminatedWriter(GenerateText(kMiB, 1));
  EXPECT_EQ(writer->Wait(1min), EINTR);
}

}  // namespace
}  // namespace stripeflow::test
