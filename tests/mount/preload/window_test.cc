// Small reads that the library answers from leased bytes in shared memory.

#include <sys/mman.h>

#include <algorithm>
#include <future>
#include <thread>

#include "mount/preload/preload_fixture.h"

namespace stripeflow::test {
namespace {

class WindowTest : public PreloadFixture {
 protected:
  static constexpr std::size_t kReadSize = 1000;

  void SetUp() override {
    PreloadFixture::SetUp();
    WriteWholeFile(GetSecondPath("file"), text_);
    file_ = OpenFile(GetPath("file"), O_RDONLY);
  }

  // Reads sequentially until the library answers a call by itself. Returns the next offset.
  off_t ReadUntilWindowHit() {
    off_t offset = 0;
    const auto read_next = [&] {
      if (offset + 100 * kReadSize > text_.size()) offset = 0;
      ResetKernelTransferSize();
      EXPECT_TRUE(ReadAt(file_, offset, kReadSize) == text_.substr(offset, kReadSize));
      offset += kReadSize;
      return GetKernelTransferSize() < kReadSize;
    };
    const auto read_run = [&] {
      for (int index = 0; index < 300; ++index) {
        if (read_next()) return true;
      }
      return false;
    };
    EXPECT_TRUE(WaitUntil(read_run));
    return offset;
  }

  std::string text_ = GenerateText(2 * kMiB + 123, 1);
  FileDescriptor file_;
};

TEST_F(WindowTest, ReadsAtTheFileOffsetReturnTheWholeFile) {
  ReadUntilWindowHit();
  std::string copy;
  std::string part(kReadSize, '?');
  while (const ssize_t size = ::read(file_.get(), part.data(), part.size())) {
    ASSERT_GT(size, 0);
    copy.append(part, 0, size);
    ASSERT_EQ(::lseek(file_.get(), 0, SEEK_CUR), std::ssize(copy));
  }
  EXPECT_TRUE(copy == text_);
}

TEST_F(WindowTest, AReadSeesEachKindOfChangeAtOnce) {
  for (const std::string& path : {GetPath("file"), GetSecondPath("file")}) {
    off_t offset = ReadUntilWindowHit();
    WriteAt(OpenFile(path), offset, "written");
    text_.replace(offset, 7, "written");
    EXPECT_EQ(ReadAt(file_, offset, 7), "written") << path;

    offset = ReadUntilWindowHit();
    ASSERT_EQ(::truncate(path.c_str(), offset + 3), 0);
    EXPECT_EQ(ReadAt(file_, offset, kReadSize), text_.substr(offset, 3)) << path;
    WriteWholeFile(path, text_);
  }
}

TEST_F(WindowTest, AWindowExpiresWhileItsMountIsPaused) {
  const off_t offset = ReadUntilWindowHit();
  first_mount().Pause();
  WriteAt(OpenFile(GetSecondPath("file")), offset, "written");
  auto text = std::async(std::launch::async, [&] { return ReadAt(file_, offset, 7); });
  EXPECT_EQ(text.wait_for(200ms), std::future_status::timeout);
  first_mount().Resume();
  EXPECT_EQ(text.get(), "written");
}

TEST_F(WindowTest, InvalidCallsFailAsInTheKernel) {
  const FileDescriptor reference = OpenFile(GetPath("file"), O_PATH);
  void* const unwritable = ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const off_t offset = ReadUntilWindowHit();
  char byte = 0;
  EXPECT_EQ(GetErrno(::pread(reference.get(), &byte, 1, offset)), EBADF);
  EXPECT_EQ(GetErrno(::pread(file_.get(), unwritable, 1, offset)), EFAULT);
  ::munmap(unwritable, 1);
}

TEST_F(WindowTest, ThreadsThatShareTheFileOffsetReadEachRecordOnce) {
  ReadUntilWindowHit();
  const auto read_records = [&] {
    std::vector<std::string> records;
    std::string record(kReadSize, '?');
    for (ssize_t size; (size = ::read(file_.get(), record.data(), kReadSize)) > 0;) {
      records.push_back(record.substr(0, size));
    }
    return records;
  };
  auto other_records = std::async(std::launch::async, read_records);
  std::vector<std::string> records = read_records();
  std::ranges::copy(other_records.get(), std::back_inserter(records));
  std::vector<std::string> expected;
  for (std::size_t offset = 0; offset < text_.size(); offset += kReadSize) {
    expected.push_back(text_.substr(offset, kReadSize));
  }
  EXPECT_TRUE(std::ranges::is_permutation(records, expected));
}

}  // namespace
}  // namespace stripeflow::test
