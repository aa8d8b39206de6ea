// The mount writes a large call as a whole, although the kernel splits it into serial requests.

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstring>
#include <future>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

// Each stripe unit is larger than the kernel's largest request.
constexpr std::size_t kUnitSize = 17 * kMiB;
constexpr std::size_t kCallSize = kUnitSize + 3 * kMiB;

class StagedWriteTest : public MountFixture {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "the mount needs ptrace access to this process";
    MountFixture::SetUp();
  }
  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--redundancy", "none"};
  }
  Arguments GetMountArguments() const override {
    return {"--stripe-size", std::to_string(kUnitSize)};
  }

  // Starts `write`, which must store `text` at the start of the file, while the home of its first
  // request is paused. Calls `action` once the other home has its bytes, and returns the result.
  ssize_t WriteWithStall(
      const FileDescriptor& file, std::string text, const std::function<ssize_t()>& write,
      const std::function<void()>& action = [] {}) {
    WriteAt(file, kCallSize - 1, "?");
    const FileDescriptor reader = OpenFile(GetSecondPath("file"), O_RDONLY);
    EXPECT_EQ(ReadAt(reader, kCallSize - 1, 1), "?");
    const ProcessName first_home = FindHome("file", 0);
    cluster().Pause(first_home);
    std::future<ssize_t> result = std::async(std::launch::async, write);
    EXPECT_TRUE(
        WaitUntil([&] { return ReadAt(reader, kUnitSize, 64) == text.substr(kUnitSize, 64); }));
    EXPECT_EQ(result.wait_for(0s), std::future_status::timeout);
    action();
    cluster().Resume(first_home);
    return result.get();
  }
};

// Memory whose protection a test can change.
class MappedText {
 public:
  explicit MappedText(const std::string& text)
      : size_(text.size()),
        data_(static_cast<char*>(
            ::mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
    text.copy(data_, size_);
  }
  MappedText(const MappedText&) = delete;
  MappedText& operator=(const MappedText&) = delete;
  ~MappedText() { ::munmap(data_, size_); }

  char* data() const { return data_; }
  void ProtectPage(std::size_t index) const {
    ::mprotect(data_ + index, ::getpagesize(), PROT_NONE);
  }

 private:
  const std::size_t size_;
  char* const data_;
};

TEST_F(StagedWriteTest, TheLaterBytesOfACallDoNotWaitForItsFirstRequest) {
  std::string text;
  FileDescriptor file;
  const std::vector<std::function<ssize_t()>> writes = {
      [&] { return ::write(file.get(), text.data(), text.size()); },
      [&] { return ::syscall(SYS_pwrite64, file.get(), text.data(), text.size(), 0L); },
      [&] {
        const std::array<iovec, 3> buffers = {{{text.data(), 5}, {}, {&text[5], text.size() - 5}}};
        return ::writev(file.get(), buffers.data(), buffers.size());
      },
      [&] {
        FILE* const stream = ::fdopen(::dup(file.get()), "w");
        // The fstat for a buffer's size would wait for the paused server.
        std::array<char, 4 * kKiB> buffer;
        std::setvbuf(stream, buffer.data(), _IOFBF, buffer.size());
        const std::size_t size = std::fwrite(text.data(), 1, text.size(), stream);
        return std::fclose(stream) == 0 ? size : 0;
      }};
  for (std::size_t index = 0; index < writes.size(); ++index) {
    SCOPED_TRACE(index);
    text = GenerateText(kCallSize, index);
    file = OpenFile(GetPath("file"));
    EXPECT_EQ(WriteWithStall(file, text, writes[index]), kCallSize);
    EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), index == 1 ? 0 : kCallSize);
    EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text);
  }
}

TEST_F(StagedWriteTest, ConsecutiveCallsOfEverySizeAndAlignmentStoreTheirBytes) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetPath("file"));
  const std::string source = GenerateText(67 * kMiB, 1);
  std::string expected;
  for (const std::size_t size : {kMiB, kMiB + 1, std::size_t{4}, 66 * kMiB + 47'008, 2 * kMiB}) {
    const std::string_view text = std::string_view(source).substr(expected.size() % 4099, size);
    ASSERT_EQ(::write(file.get(), text.data(), size), size);
    expected += text;
    EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_size, std::ssize(expected));
  }
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == expected);
}

TEST_F(StagedWriteTest, NothingIsStoredPastAnInvalidAddress) {
  const std::string text = GenerateText(kCallSize, 1);
  const MappedText memory(text);
  memory.ProtectPage(kUnitSize);
  EXPECT_EQ(::write(OpenFile(GetPath("file")).get(), memory.data(), kCallSize), kUnitSize);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text.substr(0, kUnitSize));
}

TEST_F(StagedWriteTest, NothingIsStoredPastTheFileSizeLimit) {
  const std::string text = GenerateText(kCallSize, 1);
  ChildProcess child([&] {
    const rlimit limit{kUnitSize + 1, kUnitSize + 1};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    return ::write(OpenFile(GetPath("file")).get(), text.data(), kCallSize) == kUnitSize + 1 ? 0
                                                                                             : 1;
  });
  EXPECT_EQ(child.Wait(), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text.substr(0, kUnitSize + 1));
}

TEST_F(StagedWriteTest, ACallAfterOneThatEndedEarlyStoresItsOwnBytes) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const std::string text = GenerateText(kCallSize, 1);
  const std::string rest = GenerateText(kCallSize - kUnitSize, 2);
  const MappedText memory(text);
  const auto write_twice = [&] {
    EXPECT_EQ(::write(file.get(), memory.data(), kCallSize), kUnitSize);
    return ::write(file.get(), rest.data(), rest.size());
  };
  EXPECT_EQ(WriteWithStall(file, text, write_twice, [&] { memory.ProtectPage(kUnitSize); }),
            rest.size());
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text.substr(0, kUnitSize) + rest);
}

TEST_F(StagedWriteTest, TheOffsetOfADescriptorThatReplacesTheCallsOwnIsNotUsed) {
  constexpr std::size_t kStagedSize = 64 * kMiB;
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetPath("file"));
  ASSERT_EQ(::lseek(other.get(), kStagedSize, SEEK_SET), kStagedSize);
  const std::string text(kStagedSize + kCallSize, 'x');
  const MappedText memory(text);
  const auto write = [&] { return ::write(file.get(), memory.data(), text.size()); };
  EXPECT_EQ(WriteWithStall(file, text, write, [&] { ::dup2(other.get(), file.get()); }),
            text.size());
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_size, text.size());
}

TEST_F(StagedWriteTest, ACallFromAMappingOfItsOwnFileCopiesIt) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const std::string text = GenerateText(kCallSize, 1);
  ASSERT_EQ(::write(file.get(), text.data(), kCallSize), kCallSize);
  void* const source = ::mmap(nullptr, kCallSize, PROT_READ, MAP_PRIVATE, file.get(), 0);
  EXPECT_EQ(::write(file.get(), source, kCallSize), kCallSize);
  ::munmap(source, kCallSize);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == text + text);
}

}  // namespace
}  // namespace stripeflow::test
