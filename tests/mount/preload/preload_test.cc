// The library is linked into this test, so its interposers serve the calls below.

#include <aio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <filesystem>
#include <thread>

#include "mount/preload/preload_fixture.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier): what a fortified build calls for pread.
extern "C" ssize_t __pread_chk(int descriptor, void* data, size_t size, off_t offset,
                               size_t capacity);

namespace stripeflow::test {
namespace {

class PreloadTest : public PreloadFixture {
 protected:
  aiocb MakeBlock(const FileDescriptor& file, int opcode, std::size_t index, char* data) const {
    aiocb block{};
    block.aio_fildes = file.get();
    block.aio_lio_opcode = opcode;
    block.aio_offset = static_cast<off_t>(index * text_.size());
    block.aio_buf = data;
    block.aio_nbytes = text_.size();
    return block;
  }
  bool WriteText(int descriptor) const {
    return ::write(descriptor, text_.data(), text_.size()) == std::ssize(text_);
  }

  std::string text_ = GenerateText(2 * kMiB + 1, 1);
};

TEST_F(PreloadTest, ServesDescriptorsHoweverTheyWereOpened) {
  ChildProcess child([&] {
    const auto raw = static_cast<int>(
        ::syscall(SYS_openat, AT_FDCWD, GetPath("file").c_str(), O_RDWR | O_CREAT, 0644));
    if (!WriteText(raw) || !WriteText(::fcntl(raw, F_DUPFD, 100))) return 1;
    ResetKernelTransferSize();
    if (::pwrite64(::fcntl(raw, F_DUPFD, 100), text_.data(), text_.size(), 2 * text_.size()) < 0)
      return 2;
    return GetKernelTransferSize() < kMaxIncidentalSize ? 0 : 3;
  });
  EXPECT_EQ(child.Wait(), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text_ + text_ + text_);

  const std::unique_ptr<FILE, int (*)(FILE*)> stream(std::fopen(GetPath("file").c_str(), "r"),
                                                     std::fclose);
  std::string data(text_.size(), '?');
  EXPECT_EQ(__pread_chk(::fileno(stream.get()), data.data(), data.size(), 0, data.size()),
            std::ssize(data));
  EXPECT_TRUE(data == text_);
}

TEST_F(PreloadTest, FollowsADescriptorThatIsReplacedByARawSystemCall) {
  const std::string local_path = cluster().GetScratchPath("local");
  const FileDescriptor descriptor = OpenFile(GetPath("first"));
  WriteAt(descriptor, 0, text_);
  for (const std::string& path : {GetPath("second"), local_path, GetPath("third")}) {
    ::syscall(SYS_dup3, OpenFile(path).get(), descriptor.get(), 0);
    WriteAt(descriptor, 0, "x");
    WriteAt(descriptor, 1, text_);
    EXPECT_TRUE(ReadWholeFile(path) == "x" + text_) << path;
  }
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("first")) == text_);
}

TEST_F(PreloadTest, ShowsNoDescriptorsOfItsOwnAndSurvivesClosingAll) {
  ChildProcess child([&] {
    WriteWholeFile(GetPath("before"), text_);
    ::syscall(SYS_close_range, 3, ~0U, 0);
    WriteWholeFile(GetPath("after"), text_);
    // The standard streams and the iterator's own descriptor.
    return static_cast<int>(
        std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}));
  });
  EXPECT_EQ(child.Wait(), 4);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("after")) == text_);
}

TEST_F(PreloadTest, ThreadsAndChildProcessesShareTheFileOffset) {
  constexpr std::size_t kRecordSize = 47'008;
  constexpr int kRecordCount = 30;
  const FileDescriptor file = OpenFile(GetPath("file"));
  const auto write_records = [&](char letter) {
    const std::string record(kRecordSize, letter);
    for (int index = 0; index < kRecordCount; ++index) {
      if (::write(file.get(), record.data(), kRecordSize) != kRecordSize) return 1;
    }
    return 0;
  };
  EXPECT_EQ(write_records('a'), 0);
  ChildProcess first_child([&] { return write_records('b'); });
  ChildProcess second_child([&] { return write_records('c'); });
  std::thread thread([&] { EXPECT_EQ(write_records('d'), 0); });
  EXPECT_EQ(write_records('e'), 0);
  thread.join();
  EXPECT_EQ(first_child.Wait(), 0);
  EXPECT_EQ(second_child.Wait(), 0);

  const std::string contents = ReadWholeFile(GetSecondPath("file"));
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), std::ssize(contents));
  for (const char letter : std::string("abcde")) {
    EXPECT_EQ(std::ranges::count(contents, letter), kRecordCount * kRecordSize) << letter;
  }
}

TEST_F(PreloadTest, AVforkChildLeavesTheParentIntact) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  // NOLINTNEXTLINE(clang-analyzer-security.insecureAPI.vfork): vfork is what is tested.
  const pid_t child = ::vfork();
  if (child == 0) ::_exit(::write(file.get(), "child", 5) == 5 ? ::close(file.get()) : 1);
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(WriteText(file.get()));
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == "child" + text_);
}

TEST_F(PreloadTest, ServesPosixAioTogetherWithOtherFiles) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor local = OpenFile(cluster().GetScratchPath("local"));
  std::string overwritten = GenerateText(text_.size(), 2);
  std::array blocks = {MakeBlock(file, LIO_WRITE, 0, overwritten.data()),
                       MakeBlock(file, LIO_WRITE, 1, text_.data()),
                       MakeBlock(file, LIO_WRITE, 0, text_.data()),
                       MakeBlock(local, LIO_WRITE, 0, text_.data())};
  std::vector<const aiocb*> pending;
  for (aiocb& block : blocks) {
    ASSERT_EQ(::aio_write(&block), 0);
    pending.push_back(&block);
  }
  while (!pending.empty()) {
    ASSERT_EQ(::aio_suspend(pending.data(), static_cast<int>(pending.size()), nullptr), 0);
    ASSERT_GT(std::erase_if(pending, [](auto* block) { return ::aio_error(block) == 0; }), 0);
  }
  for (aiocb& block : blocks) EXPECT_EQ(::aio_return(&block), std::ssize(text_));
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text_ + text_);

  std::string data(2 * text_.size(), '?');
  std::array reads = {MakeBlock(file, LIO_READ, 1, data.data()),
                      MakeBlock(local, LIO_READ, 0, &data[text_.size()])};
  const std::array<aiocb*, 3> list = {&reads[0], nullptr, &reads[1]};
  EXPECT_EQ(::lio_listio(LIO_WAIT, list.data(), list.size(), nullptr), 0);
  EXPECT_TRUE(data == text_ + text_);
}

TEST_F(PreloadTest, AioReportsProgressTimeoutsAndErrors) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Pause(Server(id));
  aiocb block = MakeBlock(file, LIO_WRITE, 0, text_.data());
  const aiocb* const pending = &block;
  ASSERT_EQ(::aio_write(&block), 0);
  const timespec timeout{0, 100'000'000};
  EXPECT_EQ(GetErrno(::aio_suspend(&pending, 1, &timeout)), EAGAIN);
  EXPECT_EQ(::aio_error(&block), EINPROGRESS);
  EXPECT_EQ(::aio_cancel(file.get(), nullptr), AIO_NOTCANCELED);
  for (std::uint32_t id = 0; id < 3; ++id) cluster().Resume(Server(id));
  EXPECT_EQ(::aio_suspend(&pending, 1, nullptr), 0);
  EXPECT_EQ(::aio_return(&block), std::ssize(text_));

  const FileDescriptor reader = OpenFile(GetPath("file"), O_RDONLY);
  block = MakeBlock(reader, LIO_WRITE, 0, text_.data());
  ASSERT_EQ(::aio_write(&block), 0);
  EXPECT_EQ(::aio_suspend(&pending, 1, nullptr), 0);
  EXPECT_EQ(::aio_error(&block), EBADF);
}

TEST_F(PreloadTest, AUsersWriteClearsTheSetUserIdBitThatAnotherMountHasSet) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  const FileDescriptor file = OpenFile(GetPath("file"));
  ASSERT_EQ(::chmod(GetSecondPath("file").c_str(), 04777), 0);
  ChildProcess child([&] {
    if (::setuid(60'001) != 0 || ::prctl(PR_SET_DUMPABLE, 1) != 0) return 1;
    ResetKernelTransferSize();
    if (::pwrite(file.get(), text_.data(), kMiB, 0) != kMiB) return 2;
    return GetKernelTransferSize() < kMaxIncidentalSize ? 0 : 3;
  });
  EXPECT_EQ(child.Wait(), 0);
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_mode & ALLPERMS, 0777);
}

TEST_F(PreloadTest, AnUnprivilegedProcessUsesSharedMemory) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
  ASSERT_EQ(::fchmod(OpenFile(GetPath("file")).get(), 0666), 0);
  ChildProcess child([&] {
    if (::setuid(60'001) != 0 || ::prctl(PR_SET_DUMPABLE, 1) != 0) return 1;
    ResetKernelTransferSize();
    WriteWholeFile(GetPath("file"), text_);
    if (GetKernelTransferSize() >= kMaxIncidentalSize) return 2;
    const FileDescriptor reader = OpenFile(GetPath("file"), O_RDONLY);
    return ReadAt(reader, 0, text_.size()) == text_ ? 0 : 3;
  });
  EXPECT_EQ(child.Wait(), 0);
}

}  // namespace
}  // namespace stripeflow::test
