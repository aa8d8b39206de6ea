#include <sys/file.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstdio>
#include <filesystem>
#include <future>
#include <mutex>
#include <thread>

#include "base/text_file.h"
#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mapped_file_fixture.h"
#include "mount_protocol/interrupting_signals.h"
#include "protocol/data_messages.h"

namespace stripeflow::test {
namespace {

#ifdef STRIPEFLOW_PRELOADED
constexpr bool kIsPreloaded = true;
#else
constexpr bool kIsPreloaded = false;
#endif

using MappingTest = MountFixture;

TEST_F(MappingTest, AReadOnlySharedMappingShowsTheFileAndFollowsBothMounts) {
  if (!HasSharedMappings() && !kIsPreloaded)
    GTEST_SKIP() << "it needs backing files or the library";
  std::string text = GenerateText(kMiB + 5, 1);
  WriteWholeFile(GetSecondPath("file"), text);
  const SharedMapping mapping(OpenFile(GetPath("file"), O_RDONLY), text.size(), PROT_READ);
  EXPECT_TRUE(mapping.GetText() == text);
  const FileDescriptor writer = OpenFile(GetPath("file"));
  EXPECT_TRUE(mapping.GetText() == text);
  text = GenerateText(text.size(), 2);
  WriteAt(writer, 0, text);
  EXPECT_TRUE(mapping.GetText() == text);
  text = GenerateText(text.size(), 3);
  WriteAt(OpenFile(GetSecondPath("file")), 0, text);
  EXPECT_TRUE(mapping.GetText() == text);
}

TEST_F(MappingTest, AWritableSharedMappingNeedsABackingFile) {
  void* const mapping =
      ::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, OpenFile(GetPath("file")).get(), 0);
  const int error = mapping == MAP_FAILED ? errno : ::munmap(mapping, 1);
  EXPECT_EQ(error, HasSharedMappings() ? 0 : ENODEV);
}

TEST_F(MappingTest, StoresKeepWhatAnotherMountHasWrittenToTheSamePage) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  std::string expected = GenerateText(6000, 1);
  WriteWholeFile(GetPath("file"), expected);
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  {
    SharedMapping mapping(OpenFile(GetPath("file")), expected.size(), PROT_READ | PROT_WRITE);
    for (std::size_t offset = 0; offset < 5800; offset += 500) {
      mapping.Store(offset, "stored");
      WriteAt(other, static_cast<off_t>(offset + 100), "written");
      expected.replace(offset, 6, "stored").replace(offset + 100, 7, "written");
      ASSERT_EQ(mapping.Synchronize(), 0);
      ASSERT_TRUE(ReadAt(other, 0, kMiB) == expected) << "offset=" << offset;
    }
    mapping.Store(5996, "last");
  }
  EXPECT_TRUE(ReadAt(other, 0, kMiB) == expected.replace(5996, 4, "last"));
}

TEST_F(MappingTest, StoresSurviveWritesAndTruncatesOfTheSameMount) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  const FileDescriptor file = OpenFile(GetPath("file"));
  ASSERT_EQ(::ftruncate(file.get(), 4 * kMiB), 0);
  std::string expected = GenerateText(4 * kMiB, 1);
  SharedMapping mapping(file, expected.size(), PROT_READ | PROT_WRITE);
  mapping.Store(0, expected);
  WriteAt(file, 10, "written");
  ASSERT_EQ(::ftruncate(file.get(), 3 * kMiB + 1), 0);
  ASSERT_EQ(::fsync(file.get()), 0);
  expected.replace(10, 7, "written").resize(3 * kMiB + 1);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == expected);
}

TEST_F(MappingTest, AStorePastTheSizeBeforeAnotherMountsExtensionIsKept) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor other = OpenFile(GetSecondPath("file"));
  std::string expected;
  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(::ftruncate(other.get(), std::ssize(expected) + 6), 0);
    SharedMapping(file, expected.size() + 6, PROT_READ | PROT_WRITE)
        .Store(expected.size(), "stored");
    ASSERT_EQ(ReadAt(other, 0, kMiB), expected += "stored");
  }
}

// Returns the bytes of a new mapping. A write from a page past the kernel's size stops there,
// without SIGBUS.
std::string ReadNewMapping(const FileDescriptor& file, std::size_t size) {
  void* const mapping = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
  EXPECT_EQ(::write(copy.get(), mapping, size), static_cast<ssize_t>(size));
  ::munmap(mapping, size);
  return ReadAt(copy, 0, size);
}

TEST_F(MappedFileTest, AFileWithADirtyLastPageGrowsDuringSizeQueries) {
  const std::jthread queries = RunRepeatedly([&] { GetAttributes(file_); });
  ChildProcess child([&] {
    SharedMapping mapping(file_, kMiB, kReadWrite);
    for (int size = 1; size <= 50; ++size) {
      if (::ftruncate(file_.get(), size) != 0) return errno;
      mapping.Store(size - 1, "x");
    }
    return 0;
  });
  ASSERT_EQ(child.Wait(1min), 0);
  EXPECT_EQ(ReadAt(other_, 0, kMiB), std::string(50, 'x'));
}

TEST_F(MappedFileTest, WriteBackDoesNotUndoATruncate) {
  for (const FileDescriptor* file : {&file_, &other_}) {
    ASSERT_EQ(::ftruncate(file->get(), 8 * kMiB), 0);
    SharedMapping mapping(file_, 8 * kMiB, kReadWrite);
    mapping.Store(kMiB, "removed");
    ASSERT_EQ(::ftruncate(file->get(), 4096), 0);
    ASSERT_EQ(mapping.Synchronize(), 0);
    EXPECT_EQ(GetAttributes(other_).st_size, 4096);
  }
}

TEST_F(MappedFileTest, StoresDuringATruncateDoNotExtendTheFile) {
  SharedMapping mapping(file_, 4096, kReadWrite);
  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(::ftruncate(file_.get(), 4096), 0);
    {
      const std::jthread stores = RunRepeatedly([&] {
        ++mapping.data()[3000];
        EXPECT_EQ(mapping.Synchronize(), 0);
      });
      std::this_thread::sleep_for(5ms);
      ASSERT_EQ(::ftruncate(file_.get(), 100), 0);
    }
    ASSERT_EQ(GetAttributes(other_).st_size, 100);
  }
}

TEST_F(MappedFileTest, AStoreOfTheValueBeforeAnotherMountsWriteIsKept) {
  WriteAt(other_, 0, "none");
  SharedMapping mapping(file_, 4, kReadWrite);
  for (int round = 0; round < 5; ++round) {
    mapping.Store(0, "idle");
    ASSERT_EQ(mapping.Synchronize(), 0);
    ASSERT_EQ(ReadAt(other_, 0, 4), "idle");
    WriteAt(other_, 0, "busy");
  }
}

TEST_F(MappedFileTest, WriteBackKeepsAnotherMountsByteBetweenTwoStores) {
  ASSERT_EQ(::ftruncate(other_.get(), 500), 0);
  SharedMapping mapping(file_, 500, kReadWrite);
  for (int offset = 0; offset < 500; offset += 100) {
    mapping.Store(offset, "a");
    mapping.Store(offset + 2, "c");
    WriteAt(other_, offset + 1, "b");
    ASSERT_EQ(mapping.Synchronize(), 0);
    EXPECT_EQ(ReadAt(other_, offset, 3), "abc");
  }
}

TEST_F(MappedFileTest, TwoMountsStoreAlternateBytesAtTheSameTime) {
  constexpr std::size_t kSize = 16 * kKiB;
  constexpr std::size_t kRoundCount = 5;
  ASSERT_EQ(::ftruncate(file_.get(), kRoundCount * kSize), 0);
  SharedMapping first(file_, kRoundCount * kSize, kReadWrite);
  SharedMapping second(other_, kRoundCount * kSize, kReadWrite);
  std::string expected;
  for (std::size_t round = 1; round <= kRoundCount; ++round) {
    for (; expected.size() < round * kSize; expected += "ab") {
      first.Store(expected.size(), "a");
      second.Store(expected.size() + 1, "b");
    }
    const std::jthread thread([&] { EXPECT_EQ(first.Synchronize(), 0); });
    EXPECT_EQ(second.Synchronize(), 0);
  }
  EXPECT_TRUE(ReadAt(other_, 0, kMiB) == expected);
}

TEST_F(MappedFileTest, AWriteBackOfManyStoresKeepsTheOrderOfBufferedWrites) {
  std::string expected(4096, '-');
  WriteAt(file_, 0, expected);
  const TestMount mount(cluster(), {"--write-behind"});
  const FileDescriptor buffered = OpenFile(mount.GetPath("file"));
  SharedMapping mapping(file_, expected.size(), kReadWrite);
  for (std::size_t offset = 100; offset < expected.size(); offset += 2) {
    mapping.data()[offset] = expected[offset] = 's';
  }
  WriteAt(buffered, 0, "old,kept");
  ASSERT_EQ(mapping.Synchronize(), 0);
  WriteAt(other_, 0, "new");
  ASSERT_EQ(::fsync(buffered.get()), 0);
  EXPECT_TRUE(ReadAt(other_, 0, kMiB) == expected.replace(0, 8, "new,kept"));
}

TEST_F(MappedFileTest, AWriteBackOfManyStoresKeepsADelayedBufferedWrite) {
  std::string expected(4096, '-');
  WriteAt(file_, 0, expected);
  TestMount mount(cluster(), {"--write-behind"});
  const FileDescriptor buffered = OpenFile(mount.GetPath("file"));
  SharedMapping mapping(file_, expected.size(), kReadWrite);
  WriteAt(buffered, 0, "kept");
  mount.Pause();
  std::this_thread::sleep_for(kBufferedWriteLifetime);
  for (std::size_t offset = 100; offset < expected.size(); offset += 2) {
    mapping.data()[offset] = expected[offset] = 's';
  }
  EXPECT_EQ(mapping.Synchronize(), 0);
  mount.Resume();
  EXPECT_EQ(::fsync(buffered.get()), 0);
  EXPECT_TRUE(ReadAt(other_, 0, kMiB) == expected.replace(0, 4, "kept"));
}

// Bytes without a new version would lose to a failed write that only the absent disk has. Stored
// zeros show it by filling a hole.
TEST_F(MappedFileTest, StoresOfEqualBytesAreWrittenWhileADiskIsAbsent) {
  constexpr off_t kSize = 4 * kMiB;
  ASSERT_EQ(::ftruncate(file_.get(), kSize), 0);
  const FileAttributes attributes = GetValue(cluster().Connect().Stat("/file"));
  cluster().Kill(FindHome("file", 0));
  SharedMapping mapping(file_, kSize, kReadWrite);
  mapping.Store(0, std::string(kSize, '\0'));
  ASSERT_EQ(mapping.Synchronize(), 0);
  const off_t unit_size = attributes.stripe_size;
  for (off_t offset = 0; offset < kSize; offset += unit_size * attributes.stripe_count)
    EXPECT_GE(::lseek(other_.get(), offset, SEEK_HOLE), offset + unit_size);
}

TEST_F(MappedFileTest, AWriteBackOfSeparateRangesEndsDuringAMetadataOutage) {
  // One timeout for each range would exceed that of the test.
  constexpr std::size_t kStride = 320 * kKiB;
  constexpr std::size_t kSize = 48 * kStride;
  ASSERT_EQ(::ftruncate(file_.get(), kSize), 0);
  SharedMapping mapping(file_, kSize, kReadWrite);
  const std::string data = "x" + std::string(256 * kKiB, '\0');
  for (std::size_t offset = 0; offset < kSize; offset += kStride) mapping.Store(offset, data);
  cluster().Pause(Meta(0));
  auto error = std::async(std::launch::async, [&] { return mapping.Synchronize(); });
  EXPECT_EQ(error.wait_for(40s), std::future_status::ready);
  cluster().Resume(Meta(0));
  EXPECT_EQ(error.get(), 0);
  for (std::size_t offset = 0; offset < kSize; offset += kStride)
    EXPECT_EQ(ReadAt(other_, offset, 1), "x");
}

TEST_F(MappedFileTest, SmallIntegersTakeNoMoreSpaceThanTheirPages) {
  constexpr std::size_t kSize = 8 * kMiB;
  const auto get_used_size = [&] {
    return ParseJsonOutput(cluster().Run({"df", "--json"}))["used_bytes"].get<std::uint64_t>();
  };
  ASSERT_EQ(::ftruncate(file_.get(), kSize), 0);
  const std::uint64_t old_used_size = get_used_size();
  SharedMapping mapping(file_, kSize, kReadWrite);
  for (std::size_t offset = 0; offset < kSize; offset += 2) mapping.Store(offset, "x");
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_LT(get_used_size(), old_used_size + 4 * kSize);
  EXPECT_TRUE(ReadAt(other_, 0, kSize) == mapping.GetText());
}

TEST_F(MappedFileTest, SmallIntegersTakeNoMoreSpaceAfterAnotherMountsBufferedWrites) {
  constexpr std::size_t kSize = 4 * kMiB;
  const auto get_used_size = [&] {
    return ParseJsonOutput(cluster().Run({"df", "--json"}))["used_bytes"].get<std::uint64_t>();
  };
  const TestMount mount(cluster(), {"--write-behind"});
  {
    const FileDescriptor buffered = OpenFile(mount.GetPath("file"));
    for (std::size_t offset = 0; offset < kSize; offset += 64 * kKiB) {
      WriteAt(buffered, static_cast<off_t>(offset), std::string(64 * kKiB, '-'));
    }
  }
  std::this_thread::sleep_for(kBufferedWriteLifetime);
  const std::uint64_t old_used_size = get_used_size();
  SharedMapping mapping(file_, kSize, kReadWrite);
  for (std::size_t offset = 0; offset < kSize; offset += 2) mapping.Store(offset, "x");
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_LT(get_used_size(), old_used_size + 4 * kSize);
}

TEST_F(MappedFileTest, OtherPagesStayCurrentAfterTwoMountsHaveWrittenBackOnePage) {
  constexpr std::size_t kOffset = 8 * kKiB;
  WriteAt(other_, 2 * kOffset - 1, "-");
  SharedMapping first(file_, 2 * kOffset, kReadWrite);
  SharedMapping second(other_, 2 * kOffset, kReadWrite);
  for (const std::string text : {"a", "b", "c", "d"}) {
    first.Store(0, text);
    second.Store(1, text);
    ASSERT_EQ(first.Synchronize(), 0);
    ASSERT_EQ(second.Synchronize(), 0);
    WriteAt(other_, kOffset, text);
    ASSERT_EQ(first.GetText().substr(kOffset, 1), text);
    ASSERT_EQ(ReadAt(other_, 0, 2), text + text);
  }
}

TEST_F(MappedFileTest, NoIncrementIsLostWhileBothMountsWriteBackItsPage) {
  constexpr std::size_t kSize = 64 * kKiB;
  constexpr int kIncrementCount = 60;
  ASSERT_EQ(::ftruncate(file_.get(), 2 * kSize), 0);
  std::mutex mutex;
  const auto increment_counter = [&](const FileDescriptor& file, std::size_t own_offset) {
    SharedMapping mapping(file, kSize, kReadWrite);
    const std::jthread stores = RunRepeatedly([&] {
      for (std::size_t offset = own_offset; offset < kSize; offset += 4096)
        ++mapping.data()[offset];
      EXPECT_EQ(mapping.Synchronize(), 0);
    });
    for (int index = 0; index < kIncrementCount; ++index) {
      std::this_thread::sleep_for(1ms);
      const std::scoped_lock lock(mutex);
      mapping.data()[kSize - 1] =
          static_cast<char>(*static_cast<volatile char*>(&mapping.data()[kSize - 1]) + 1);
      EXPECT_EQ(mapping.Synchronize(), 0);
    }
  };
  {
    const std::jthread thread([&] { increment_counter(other_, 1); });
    increment_counter(file_, 0);
  }
  EXPECT_EQ(ReadAt(file_, kSize - 1, 1).at(0), 2 * kIncrementCount);
}

TEST_F(MappedFileTest, StoresAtTheEndOfAGrowingFileSurviveOtherCalls) {
  constexpr int kRecordSize = 128;
  constexpr int kRecordCount = 400;
  std::atomic<int> size = 0;
  SharedMapping mapping(file_, kMiB, kReadWrite);
  std::string expected(std::size_t{kRecordSize} * kRecordCount, 'x');
  WriteAt(other_, 0, "x");
  mapping.Store(0, "x");
  {
    const std::jthread times = RunRepeatedly([&] { ::futimens(file_.get(), nullptr); });
    const std::jthread modes = RunRepeatedly([&] { ::chmod(GetPath("file").c_str(), 0644); });
    const std::jthread writer([&] {
      for (; size < std::ssize(expected); size += kRecordSize)
        WriteAt(other_, size, std::string(kRecordSize, 'x'));
    });
    for (int offset = 0; offset < std::ssize(expected); offset += kRecordSize) {
      while (size <= offset) std::this_thread::sleep_for(100us);
      mapping.Store(offset, "M");
      expected[offset] = 'M';
    }
  }
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_TRUE(ReadAt(other_, 0, kMiB) == expected);
}

TEST_F(MappedFileTest, StoresSurviveTheEndOfTheInflationDuringLookups) {
  constexpr std::size_t kSize = 4 * kMiB + 100;
  for (int round = 0; round < 10; ++round) {
    const std::string name = std::to_string(round);
    const FileDescriptor file = OpenFile(GetPath(name));
    const FileDescriptor other = OpenFile(GetSecondPath(name));
    const std::jthread lookups = RunRepeatedly([&] { TryOpen(GetPath(name), O_PATH); });
    ASSERT_EQ(::ftruncate(other.get(), kSize), 0);
    SharedMapping mapping(file, kSize, kReadWrite);
    mapping.Store(0, "first");
    mapping.Store(kSize - 4, "last");
    ASSERT_EQ(mapping.Synchronize(), 0);
    ASSERT_EQ(ReadAt(other, 0, 5) + ReadAt(other, kSize - 4, 5), "firstlast");
  }
}

TEST_F(MappedFileTest, AReadIntoAMappingSurvivesOpensAndWritesToOtherPages) {
  const std::string text = GenerateText(2 * kMiB, 1);
  const FileDescriptor source = OpenFile(GetPath("source"));
  WriteAt(source, 0, text);
  WriteAt(other_, kMiB, "x");
  SharedMapping mapping(file_, kMiB, kReadWrite);
  const std::jthread opens = RunRepeatedly([&] { TryOpen(GetPath("file"), O_RDONLY); });
  const std::jthread writes = RunRepeatedly([&] { WriteAt(other_, kMiB, "x"); });
  for (int offset = 0; offset < 10; ++offset) {
    ASSERT_EQ(::pread(source.get(), mapping.data(), kMiB, offset), kMiB);
    ASSERT_EQ(mapping.Synchronize(), 0);
    ASSERT_TRUE(ReadAt(other_, 0, kMiB) == text.substr(offset, kMiB));
  }
}

TEST_F(MappedFileTest, AReadIntoAMappingSurvivesAnotherMapping) {
  const FileDescriptor source = OpenFile(GetPath("source"));
  WriteAt(source, 0, "x");
  const FileDescriptor target = OpenFile(GetSecondPath("target"));
  WriteAt(target, 0, "-");
  SharedMapping mapping(target, 1, kReadWrite);
  first_mount().Pause();
  std::atomic<pid_t> thread_id = 0;
  std::jthread reader([&] {
    ASSERT_EQ(mapping.GetText(), "-");
    thread_id = ::gettid();
    EXPECT_EQ(::syscall(SYS_pread64, source.get(), mapping.data(), 1, 0), 1);
  });
  EXPECT_TRUE(WaitUntil([&] { return thread_id != 0 && IsWaitingForMount(thread_id); }));
  const SharedMapping second_mapping(OpenFile(GetSecondPath("target")), 1, PROT_READ);
  first_mount().Resume();
  reader.join();
  EXPECT_EQ(mapping.GetText(), "x");
}

TEST_F(MappedFileTest, ACopyKeepsTheStoresToOtherBytesOfItsPage) {
  const FileDescriptor source = OpenFile(GetPath("source"));
  WriteAt(source, 0, "copy");
  WriteAt(file_, 4000, "copy");
  SharedMapping mapping(file_, 4000, kReadWrite);
  const std::jthread copies = RunRepeatedly([&] {
    std::array<off64_t, 2> offsets = {0, 4000};
    EXPECT_EQ(::copy_file_range(source.get(), offsets.data(), file_.get(), &offsets[1], 4, 0), 4);
  });
  for (int offset = 0; offset < 500; ++offset) {
    mapping.Store(offset, "x");
    std::this_thread::sleep_for(200us);
  }
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_TRUE(ReadAt(other_, 0, 500) == std::string(500, 'x'));
}

TEST_F(MappedFileTest, ReadsCopiesAndSendfileOfTheSameMountSeeEachStore) {
  std::string expected = GenerateText(64 * kKiB, 1);
  WriteAt(file_, 0, expected);
  const FileDescriptor target = OpenFile(GetPath("target"));
  SharedMapping mapping(file_, expected.size(), kReadWrite);
  const auto store = [&](off_t offset) { mapping.data()[offset] = ++expected[offset]; };
  for (off_t offset = 0; offset < 20; ++offset) {
    store(offset);
    ASSERT_EQ(ReadAt(file_, offset, 1), expected.substr(offset, 1));
  }
  for (int round = 0; round < 10; ++round) {
    store(0);
    off_t offset = 0;
    ASSERT_EQ(round < 5 ? ::sendfile(target.get(), file_.get(), &offset, 1)
                        : ::copy_file_range(file_.get(), &offset, target.get(), nullptr, 1, 0),
              1);
    ASSERT_EQ(ReadAt(target, round, 1), expected.substr(0, 1));
  }
}

TEST_F(MappedFileTest, SendfileCopiesAFileWithLoadedAndStoredPages) {
  std::string expected = GenerateText(4 * kMiB + 100, 1);
  WriteAt(other_, 0, expected);
  SharedMapping mapping(file_, expected.size(), kReadWrite);
  ASSERT_EQ(mapping.data()[kMiB], expected[kMiB]);
  for (std::size_t round = 0; round < 3; ++round) {
    for (std::size_t offset = 3 * kMiB + round; offset < expected.size(); offset += 16 * kKiB)
      mapping.data()[offset] = ++expected[offset];
    const FileDescriptor target(::memfd_create("target", MFD_CLOEXEC));
    off_t offset = 0;
    ASSERT_EQ(::sendfile(target.get(), file_.get(), &offset, 8 * kMiB), std::ssize(expected));
    ASSERT_TRUE(ReadAt(target, 0, 8 * kMiB) == expected) << "round=" << round;
  }
}

TEST_F(MappedFileTest, StoresSurviveAConcurrentSendfileOfTheirPage) {
  const std::string text = GenerateText(300, 1);
  ASSERT_EQ(::ftruncate(file_.get(), std::ssize(text)), 0);
  const FileDescriptor target(::memfd_create("target", MFD_CLOEXEC));
  SharedMapping mapping(file_, text.size(), kReadWrite);
  const std::jthread sender = RunRepeatedly([&] {
    off_t offset = 0;
    EXPECT_EQ(::sendfile(target.get(), file_.get(), &offset, 1), 1);
  });
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    mapping.data()[offset] = text[offset];
    std::this_thread::sleep_for(100us);
  }
  ASSERT_EQ(::fsync(file_.get()), 0);
  EXPECT_TRUE(ReadAt(other_, 0, kMiB) == text);
}

TEST_F(MappedFileTest, SendfileSeesEachStoreDuringAnotherSendfile) {
  WriteAt(file_, 0, "-");
  const auto send_byte = [&] {
    const FileDescriptor target(::memfd_create("target", MFD_CLOEXEC));
    off_t offset = 0;
    EXPECT_EQ(::sendfile(target.get(), file_.get(), &offset, 1), 1);
    return ReadAt(target, 0, 1);
  };
  SharedMapping mapping(file_, 1, kReadWrite);
  const std::jthread sender = RunRepeatedly(send_byte);
  const auto end_time = std::chrono::steady_clock::now() + 5s;
  for (int round = 0; std::chrono::steady_clock::now() < end_time; ++round) {
    const std::string text(1, static_cast<char>(round));
    mapping.Store(0, text);
    ASSERT_EQ(send_byte(), text) << "round " << round;
  }
}

TEST_F(MappedFileTest, SendfileReadsTheLastPageDirectlyAfterATruncate) {
  const FileDescriptor target(::memfd_create("target", MFD_CLOEXEC));
  ChildProcess child([&] {
    for (int round = 0; round < 50; ++round) {
      const FileDescriptor file = OpenFile(GetPath(std::to_string(round)));
      const auto send_byte = [&](off_t offset) {
        return ::sendfile(target.get(), file.get(), &offset, 1) == 1;
      };
      if (::ftruncate(file.get(), kMiB + 2) != 0 || !send_byte(0)) return EIO;
      if (::ftruncate(file.get(), kMiB + 1) != 0 || !send_byte(kMiB)) return EIO;
    }
    return 0;
  });
  EXPECT_EQ(child.Wait(), 0);
}

TEST_F(MappedFileTest, AMappingKeepsTheFlockOfItsClosedDescriptor) {
  ASSERT_EQ(::flock(file_.get(), LOCK_EX), 0);
  {
    const SharedMapping mapping(std::exchange(file_, {}), 1, PROT_READ);
    std::this_thread::sleep_for(100ms);
    EXPECT_EQ(GetErrno(::flock(other_.get(), LOCK_EX | LOCK_NB)), EWOULDBLOCK);
  }
  EXPECT_EQ(::flock(other_.get(), LOCK_EX), 0);
}

TEST_F(MappedFileTest, APageFromALateServerIsWatched) {
  WriteAt(other_, kMiB, "-");
  const SharedMapping mapping(file_, 3, PROT_READ);
  const ProcessName server = FindHome("file", 0);
  cluster().Pause(server);
  GetAttributes(file_);
  auto load = std::async(std::launch::async, [&] { return mapping.GetText()[0]; });
  load.wait_for(10ms);
  cluster().Resume(server);
  ASSERT_EQ(load.get(), 0);
  WriteAt(other_, 0, "new");
  EXPECT_EQ(mapping.GetText(), "new");
}

// A limit of Linux: see journal/bugs/paused-mount-keeps-pages.md.
TEST_F(MappedFileTest, APausedMountShowsNoOldBytes) {
  WriteAt(other_, 0, "old");
  const SharedMapping mapping(file_, 3, PROT_READ);
  ASSERT_EQ(mapping.GetText(), "old");
  first_mount().Pause();
  WriteAt(other_, 0, "new");
  auto load = std::async(std::launch::async, [&] { return mapping.GetText()[0]; });
  load.wait_for(2s);
  first_mount().Resume();
  ExpectKnownFailure(load.get(), /*failure=*/'o', /*success=*/'n');
}

TEST_F(MappedFileTest, ATruncateDropsItsPagesIfAnotherMountRestoresTheSize) {
  const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
  const auto send_byte = [&](off_t offset) {
    ::lseek(copy.get(), 0, SEEK_SET);
    EXPECT_EQ(::sendfile(copy.get(), file_.get(), &offset, 1), 1);
    return ReadAt(copy, 0, 1).at(0);
  };
  const auto write_last_byte = [&] { WriteAt(other_, kMiB, "-"); };
  write_last_byte();
  send_byte(kMiB);  // It ends the inflation.
  const std::jthread writes = RunRepeatedly(write_last_byte);
  for (int round = 0; round < 50; ++round) {
    WriteAt(file_, 0, "x");
    ASSERT_EQ(send_byte(0), 'x');
    ASSERT_EQ(::ftruncate(file_.get(), 0), 0);
    write_last_byte();
    ASSERT_EQ(send_byte(0), 0);
  }
}

TEST_F(MappedFileTest, TwoMountsShareAPageWhoseCopyIsEvicted) {
  constexpr std::size_t kSize = 544 * kMiB;  // Above the limit of the copies.
  WriteAt(other_, 0, std::string(8192, '-'));
  ASSERT_EQ(::ftruncate(file_.get(), kSize), 0);
  SharedMapping mapping(file_, kSize, kReadWrite);
  ASSERT_EQ(mapping.GetText().find('x'), std::string::npos);
  mapping.Store(0, "stored");
  WriteAt(other_, 7, "written");
  WriteAt(other_, 4096, "clean");
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_EQ(ReadAt(other_, 0, 15), "stored-written-");
  EXPECT_TRUE(mapping.GetText().substr(0, 8192) == ReadAt(other_, 0, 8192));
}

// Each mount restores the byte's previous value as soon as its mapping shows the other's store.
TEST_F(MappedFileTest, AStoreDirectlyAfterAnUpdateIsKept) {
  WriteAt(file_, 0, "a");
  const auto pass_turns = [](const FileDescriptor& file, char own_turn, char other_turn) {
    SharedMapping mapping(file, 1, kReadWrite);
    volatile char& turn = *mapping.data();
    const auto deadline = std::chrono::steady_clock::now() + 2min;
    for (int round = 0; round < 50; ++round) {
      while (turn != own_turn) ASSERT_TRUE(std::chrono::steady_clock::now() < deadline) << round;
      turn = other_turn;
      ASSERT_EQ(mapping.Synchronize(), 0);
    }
  };
  const std::jthread thread([&] { pass_turns(other_, 'b', 'a'); });
  pass_turns(file_, 'a', 'b');
}

// The mount cannot tell this write from one that has failed before the stores.
TEST_F(MappedFileTest, AWriteBetweenAStoreAndItsMsyncDoesNotReplaceIt) {
  std::string expected(64 * kKiB, 'w');
  WriteAt(file_, 0, std::string(expected.size(), '-'));
  SharedMapping mapping(file_, expected.size(), kReadWrite);
  ASSERT_EQ(mapping.GetText().find('w'), std::string::npos);
  for (const std::size_t offset : {0, 100, 4093, 30000}) {
    mapping.Store(offset, "stored");
    expected.replace(offset, 6, "stored");
  }
  WriteAt(other_, 0, std::string(expected.size(), 'w'));
  EXPECT_TRUE(mapping.GetText() == expected);
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_TRUE(ReadAt(other_, 0, kMiB) == expected);
}

TEST_F(MappedFileTest, SeekDataFindsAStore) {
  ASSERT_EQ(::ftruncate(file_.get(), 2 * kMiB), 0);
  SharedMapping mapping(file_, 2 * kMiB, kReadWrite);
  mapping.Store(kMiB, "x");
  EXPECT_EQ(::lseek(file_.get(), 0, SEEK_DATA), kMiB);
}

TEST_F(MappingTest, TheEndOfAGrowingFileCanBeMappedAndLinked) {
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  std::atomic<int> size = 1;
  WriteAt(writer, 0, "x");
  const std::jthread writes = RunRepeatedly([&] {
    WriteAt(writer, size, std::string(3000, 'x'));
    size += 3000;
  });
  for (int round = 0; round < 40; ++round) {
    const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
    ASSERT_TRUE(round % 2 == 0 ||
                ::link(GetPath("file").c_str(), GetPath(std::to_string(round)).c_str()) == 0);
    for (const int end = size + 6000; size < end;) std::this_thread::sleep_for(100us);
    const std::size_t mapped_size = size;
    ASSERT_TRUE(ReadNewMapping(file, mapped_size) == std::string(mapped_size, 'x'));
  }
}

class NewMappingTest : public MountFixture, public testing::WithParamInterface<const char*> {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "3", "--redundancy", GetParam()};
  }

  // Extends the file by a write, a truncate or fallocate, according to `round`.
  static void ExtendFile(const FileDescriptor& file, int round, std::size_t size,
                         std::string& text) {
    const auto end = static_cast<off_t>(text.size() + size);
    if (round % 3 == 0) {
      WriteAt(file, std::ssize(text), GenerateText(size, round));
      text += GenerateText(size, round);
    } else {
      EXPECT_EQ(round % 3 == 1 ? ::ftruncate(file.get(), end) : ::fallocate(file.get(), 0, 0, end),
                0);
      text.resize(end);
    }
  }
};

TEST_P(NewMappingTest, ShowsEveryEarlierExtensionByAnotherMount) {
  int index = 0;
  for (const int flags : {O_RDONLY, O_RDWR, O_RDWR | O_APPEND}) {
    // A read of a partial last page makes the kernel's size exact.
    for (const std::size_t added_size : {8192, 9000}) {
      const std::string name = fmt::format("file{}", index++);
      const FileDescriptor file = OpenFile(GetPath(name), flags | O_CREAT);
      const FileDescriptor writer = OpenFile(GetSecondPath(name));
      std::string text;
      for (int round = 0; round < 12; ++round) {
        if (round % 4 == 1) ::lseek(file.get(), 0, SEEK_END);
        if (round % 4 == 2) GetAttributes(file);
        if (round % 4 == 3) ::fchmod(file.get(), 0644);
        ExtendFile(writer, round, added_size, text);
        ASSERT_TRUE(ReadNewMapping(file, text.size()) == text) << name << ", round=" << round;
      }
    }
  }
}

TEST_P(NewMappingTest, APausedReaderDoesNotStopExtensionsAndThenFollowsThem) {
  std::string text;
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY | O_CREAT);
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  first_mount().Pause();
  for (int round = 0; round < 3; ++round) ExtendFile(writer, round, 9000, text);
  first_mount().Resume();
  EXPECT_EQ(GetAttributes(file).st_size, std::ssize(text));
  ExtendFile(writer, 0, 9000, text);
  EXPECT_TRUE(ReadNewMapping(file, text.size()) == text);
}

TEST_P(NewMappingTest, ShowsAnExtensionDirectlyAfterTheServersHaveRestarted) {
  std::string text;
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY | O_CREAT);
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  ExtendFile(writer, 0, 100, text);
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(ReadNewMapping(file, text.size()) == text);
    for (std::uint32_t id = 0; id < 3; ++id) cluster().Kill(Server(id));
    for (std::uint32_t id = 0; id < 3; ++id) cluster().Start(Server(id));
    ExtendFile(writer, 0, 9000, text);
  }
  EXPECT_TRUE(ReadNewMapping(file, text.size()) == text);
}

INSTANTIATE_TEST_SUITE_P(Redundancy, NewMappingTest, testing::Values("parity", "none"));

class PausedServerMappingTest : public MountFixture {
 protected:
  static constexpr std::size_t kUnitSize = 64 * kKiB;

  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--redundancy", "none"};
  }
};

TEST_F(PausedServerMappingTest, ANewMappingWaitsInsteadOfEndingBeforeAnExtension) {
  WriteWholeFile(GetSecondPath("file"), "x");
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  ASSERT_EQ(ReadNewMapping(file, 1), "x");
  const ProcessName server = FindHome("file", 1);
  cluster().Pause(server);
  const std::string text = GenerateText(9000, 1);
  WriteAt(writer, 0, text);
  auto read = std::async(std::launch::async, [&] { return ReadNewMapping(file, text.size()); });
  read.wait_for(200ms);
  cluster().Resume(server);
  EXPECT_TRUE(read.get() == text);
}

TEST_F(PausedServerMappingTest, AWriteWaitsForAStalledWriteBackOfItsPage) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  WriteWholeFile(GetSecondPath("file"), std::string(4 * kUnitSize, '-'));
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  SharedMapping mapping(OpenFile(GetPath("file")), 2 * kUnitSize, PROT_READ | PROT_WRITE);
  const ProcessName server = FindHome("file", 1);
  mapping.Store(kUnitSize - 4097, std::string(4098, 's'));
  cluster().Pause(server);
  auto write_back = std::async(std::launch::async, [&] { return mapping.Synchronize(); });
  write_back.wait_for(200ms);
  auto load = std::async(std::launch::async, [&] {
    WriteAt(writer, kUnitSize - 4098, "new");
    return mapping.GetText()[kUnitSize - 4096];
  });
  load.wait_for(2500ms);
  cluster().Resume(server);
  EXPECT_EQ(write_back.get(), 0);
  const char loaded_byte = load.get();
  EXPECT_EQ(loaded_byte, ReadAt(writer, kUnitSize - 4096, 1).at(0));
}

TEST_F(PausedServerMappingTest, AStalledPageReadKeepsNoLaterPageCached) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  WriteWholeFile(GetSecondPath("file"), std::string(4 * kUnitSize, '-'));
  SharedMapping mapping(OpenFile(GetPath("file"), O_RDONLY), 4 * kUnitSize, PROT_READ);
  ASSERT_EQ(::madvise(mapping.data(), 4 * kUnitSize, MADV_RANDOM), 0);
  const ProcessName server = FindHome("file", 0);
  ASSERT_EQ(mapping.GetText()[2 * kUnitSize], '-');
  cluster().Pause(server);
  const std::jthread reader([&] { EXPECT_EQ(mapping.GetText()[0], '-'); });
  // The server may be unreachable only for this mount, and accept the writes of others.
  EXPECT_TRUE(WaitUntil(
      [&] {
        unsigned char is_cached = 1;
        return ::mincore(mapping.data() + 2 * kUnitSize, 1, &is_cached) == 0 && is_cached == 0;
      },
      30s));
  cluster().Resume(server);
}

TEST_F(PausedServerMappingTest, WritesOvertakeAStalledPageRead) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  WriteWholeFile(GetSecondPath("file"), std::string(4 * kUnitSize, '-'));
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  const SharedMapping mapping(OpenFile(GetPath("file"), O_RDONLY), 4 * kUnitSize, PROT_READ);
  const ProcessName server = FindHome("file", 0);
  cluster().Pause(server);
  // The kernel also reads ahead into the second unit.
  auto load = std::async(std::launch::async, [&] { return std::string(mapping.GetText()); });
  load.wait_for(200ms);
  auto writes = std::async(std::launch::async, [&] {
    for (int index = 0; index < 100; ++index) WriteAt(writer, kUnitSize, std::to_string(index));
  });
  EXPECT_EQ(writes.wait_for(1min), std::future_status::ready);
  cluster().Resume(server);
  EXPECT_EQ(load.get().substr(kUnitSize, 2), "99");
}

TEST_F(PausedServerMappingTest, AReadIntoAMappingSurvivesTheLossOfItsPages) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  if (::geteuid() != 0) GTEST_SKIP() << "the mount needs ptrace access";
  const std::string text = GenerateText(kUnitSize, 1);
  WriteWholeFile(GetPath("source"), text);
  const FileDescriptor source = OpenFile(GetPath("source"), O_RDONLY);
  const FileDescriptor file = OpenFile(GetPath("file"));
  ASSERT_EQ(::ftruncate(file.get(), 4 * kUnitSize), 0);
  SharedMapping mapping(file, 2 * kUnitSize, PROT_READ | PROT_WRITE);
  std::string expected(mapping.GetText());
  ASSERT_EQ(::lseek(source.get(), 5, SEEK_SET), 5);
  const ProcessName server = FindHome("source", 0);
  cluster().Pause(server);
  {
    const std::jthread reader(
        [&] { EXPECT_EQ(::read(source.get(), mapping.data() + 7, 9000), 9000); });
    const std::jthread vector_reader([&] {
      std::array<char, 10> header{};
      const std::array<iovec, 2> buffers = {
          {{header.data(), header.size()}, {mapping.data() + kUnitSize, 9000}}};
      EXPECT_EQ(::preadv(source.get(), buffers.data(), buffers.size(), 100), 9010);
    });
    // Meanwhile the mount drops the pages, because a server is silent.
    std::this_thread::sleep_for(1500ms);
    cluster().Resume(server);
  }
  ASSERT_EQ(mapping.Synchronize(), 0);
  expected.replace(7, 9000, text, 5, 9000).replace(kUnitSize, 9000, text, 110, 9000);
  EXPECT_TRUE(ReadAt(OpenFile(GetSecondPath("file")), 0, expected.size()) == expected);
}

class ReadIntoMappingTest : public MappedFileTest, public testing::WithParamInterface<IoInterface> {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--redundancy", "none"};
  }

  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "it needs root";
    if (!IsAvailable(GetParam())) GTEST_SKIP() << "io_uring is not available";
    MappedFileTest::SetUp();
  }

  // The mount cannot find the destination of a concurrent call.
  static bool IsConcurrent() { return UsesAsyncIo() && GetParam() != IoInterface::kSynchronous; }

  // Reads 'x' over a mapped '-' while the mount drops that page. Returns the mapped byte, or the
  // negated errno of the read.
  long ReadDuringPageDrop(const std::string& source_path) {
    WriteWholeFile(source_path, "x");
    WriteAt(file_, 0, "-");
    const FileDescriptor source = OpenFile(source_path, O_RDONLY);
    SharedMapping mapping(file_, 1, kReadWrite);
    EXPECT_EQ(mapping.GetText(), "-");
    const ProcessName server = FindHome("source", 0);
    cluster().Pause(server);
    auto read = std::async(std::launch::async, [&, interface = GetParam()] {
      return ReadWith(interface, source, 0, {mapping.data(), 1});
    });
    read.wait_for(1500ms);
    cluster().Resume(server);
    const long size = read.get();
    return size == 1 ? mapping.GetText()[0] : size;
  }
};

TEST_P(ReadIntoMappingTest, SurvivesTheLossOfItsPages) {
  EXPECT_EQ(ReadDuringPageDrop(GetPath("source")), IsConcurrent() ? -EIO : 'x');
}

TEST_P(ReadIntoMappingTest, AReadFromAnotherMountSurvivesTheLossOfItsPagesOrFails) {
  const bool is_repaired =
      GetParam() == IoInterface::kSynchronous || GetParam() == IoInterface::kLibaio;
  EXPECT_EQ(ReadDuringPageDrop(GetSecondPath("source")),
            is_repaired && !IsConcurrent() ? 'x' : -EIO);
}

TEST_P(ReadIntoMappingTest, SurvivesAnotherMountsWritesToItsPage) {
  constexpr std::size_t kSize = 1000;
  const std::string text = GenerateText(2 * kSize, 1);
  const FileDescriptor source = OpenFile(GetPath("source"));
  AddDirectFlagIfNeeded(GetParam(), source);
  WriteAt(source, 0, text);
  WriteAt(other_, kSize, "x");
  SharedMapping mapping(file_, kSize, kReadWrite);
  const std::jthread writes = RunRepeatedly([&] { WriteAt(other_, kSize, "x"); });
  for (off_t offset = 0; offset < 50; ++offset) {
    const long size = ReadWith(GetParam(), source, offset, {mapping.data(), kSize});
    ASSERT_EQ(size, kSize);
    ASSERT_TRUE(mapping.GetText() == text.substr(offset, kSize)) << "offset=" << offset;
  }
}

TEST_P(ReadIntoMappingTest, AReadIntoOtherMemoryIsWhole) {
  const std::string text = GenerateText(3 * kMiB, 1);
  const FileDescriptor source = OpenFile(GetPath("source"));
  AddDirectFlagIfNeeded(GetParam(), source);
  WriteAt(source, 0, text);
  WriteAt(other_, 0, "x");
  const SharedMapping mapping(file_, 1, kReadWrite);
  const std::jthread writes = RunRepeatedly([&] {
    EXPECT_EQ(mapping.GetText(), "x");
    WriteAt(other_, 0, "x");
  });
  for (int index = 0; index < 30; ++index) {
    std::string buffer(text.size(), '\0');
    ASSERT_EQ(ReadWith(GetParam(), source, 0, buffer), text.size());
    ASSERT_TRUE(buffer == text);
  }
}

INSTANTIATE_TEST_SUITE_P(Interfaces, ReadIntoMappingTest,
                         testing::Values(IoInterface::kSynchronous, IoInterface::kLibaio,
                                         IoInterface::kIoUring, IoInterface::kIoUringWorker));

class UntracedMappingTest : public ReadIntoMappingTest {
  Arguments GetMountLauncher() const override {
    return {"setpriv", "--bounding-set", "-sys_ptrace"};
  }
};

TEST_P(UntracedMappingTest, AReadFailsAfterTheLossOfItsPages) {
  EXPECT_EQ(ReadDuringPageDrop(GetPath("source")), -EIO);
}

// The source's mount cannot inspect the reader, so it repairs as little as another file system.
TEST_P(UntracedMappingTest, PinnedPagesSurviveEachCallOnTheirFile) {
  WriteWholeFile(GetPath("source"), "read");
  const FileDescriptor source = OpenFile(GetPath("source"), O_RDONLY);
  file_ = OpenFile(GetSecondPath("target"));
  const TestMount third_mount(cluster(), {});
  const FileDescriptor remote = OpenFile(third_mount.GetPath("target"));
  WriteAt(file_, 0, "--------");
  SharedMapping mapping(file_, 11, kReadWrite);
  ASSERT_EQ(mapping.GetText()[0], '-');
  first_mount().Pause();
  std::atomic<pid_t> thread_id = 0;
  std::jthread reader([&] {
    thread_id = ::gettid();
    EXPECT_EQ(::syscall(SYS_pread64, source.get(), mapping.data(), 4, 0), 4);
  });
  EXPECT_TRUE(WaitUntil([&] { return thread_id != 0 && IsWaitingForMount(thread_id); }));
  mapping.Store(4, "s");
  WriteAt(file_, 5, "l");
  WriteAt(remote, 6, "r");
  WriteAt(file_, 8, "L");
  WriteAt(remote, 9, "R");
  EXPECT_EQ(::ftruncate(file_.get(), 11), 0);
  EXPECT_EQ(::lseek(file_.get(), 0, SEEK_DATA), 0);
  const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
  EXPECT_EQ(::sendfile(copy.get(), file_.get(), nullptr, 1), 1);
  first_mount().Resume();
  reader.join();
  const std::string expected("readslr-LR\0", 11);
  EXPECT_EQ(mapping.GetText(), expected);
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_EQ(ReadAt(remote, 0, 100), expected);
}

TEST_P(UntracedMappingTest, SendfileReturnsNoPaddingIfTheInflationCannotEnd) {
  const TestMount mount(
      cluster(), {},
      {"setpriv", "--bounding-set", "-sys_ptrace",
       std::filesystem::read_symlink("/proc/self/exe").replace_filename("without_open_tree")});
  const FileDescriptor file = OpenFile(mount.GetPath("padded"));
  WriteAt(file, kMiB, "x");
  // This mount reaches its files only through its mount point.
  const char* const mount_point = mount.path().c_str();
  ASSERT_EQ(::mount("none", mount_point, "tmpfs", 0, nullptr), 0);
  {
    const std::jthread queries = RunRepeatedly([&] { GetAttributes(file); });
    const std::jthread writes = RunRepeatedly([&] { WriteAt(file, 0, "x"); });
    std::this_thread::sleep_for(20ms);
    const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
    off_t offset = kMiB;
    EXPECT_LE(::sendfile(copy.get(), file.get(), &offset, 4096), 1);
  }
  EXPECT_EQ(::umount2(mount_point, MNT_DETACH), 0);
}

INSTANTIATE_TEST_SUITE_P(Interfaces, UntracedMappingTest,
                         testing::Values(IoInterface::kSynchronous));

class FailedWriteBackTest : public MappedFileTest {
  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--redundancy", "none", "--capacity", "64MiB"};
  }
};

TEST_F(FailedWriteBackTest, LaterStoresOfTheOldOrTheNewBytesAreWritten) {
  std::string expected(kMiB, 'a');
  WriteAt(other_, 0, expected);
  SharedMapping mapping(file_, kMiB, kReadWrite);
  {
    const TestMount mount(cluster(), {"--stripe-count", "1"});
    const FileDescriptor filler = OpenFile(mount.GetPath("filler"));
    const std::string text = GenerateText(128 * kKiB, 1);
    for (off_t offset = 0; TryWriteAt(filler, offset, text) == 0;) offset += std::ssize(text);
  }
  mapping.Store(0, std::string(kMiB, 'b'));
  ASSERT_NE(mapping.Synchronize(), 0);
  ASSERT_EQ(::unlink(GetSecondPath("filler").c_str()), 0);
  ASSERT_TRUE(
      WaitUntil([&] { return TryWriteAt(other_, kMiB, std::string(16 * kMiB, '-')) == 0; }));
  for (std::size_t offset = 0; offset < kMiB; offset += 4096) expected[offset] = 'b';
  mapping.Store(0, expected);
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_TRUE(ReadAt(other_, 0, kMiB) == expected);
}

TEST_F(MappedFileTest, SendfileReadsTheLastPageWithoutTheMountPoint) {
  if (::geteuid() != 0) GTEST_SKIP() << "unmounting needs root";
  const TestMount mount(cluster(), {});
  const FileDescriptor file = OpenFile(mount.GetPath("new"));
  WriteAt(file, 0, "text");
  const SharedMapping mapping(file, 4, kReadWrite);
  ASSERT_EQ(::umount2(mount.path().c_str(), MNT_DETACH), 0);
  const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
  EXPECT_EQ(::sendfile(copy.get(), file.get(), nullptr, 4096), 4);
}

class NarrowFileMappingTest : public MountFixture {
  Arguments GetClusterArguments() const override { return {"--servers", "3", "--failover", "off"}; }
};

TEST_F(NarrowFileMappingTest, HundredsOfWaitingPageReadsDelayNoOtherFile) {
  const TestMount mount(cluster(), {"--stripe-count", "1"});
  const std::string text = GenerateText(4096, 1);
  const Client client = cluster().Connect();
  std::array<std::vector<FileDescriptor>, 2> files_by_server;
  for (int index = 0; files_by_server[0].size() < 260; ++index) {
    const std::string name = std::to_string(index);
    FileDescriptor file = OpenFile(mount.GetPath(name), O_RDWR | O_CREAT | O_APPEND);
    const auto server = GetValue(client.Stat("/" + name)).servers[0];
    if (server == 2 || (server == 1 && !files_by_server[1].empty())) continue;
    ASSERT_EQ(::fallocate(file.get(), 0, 0, std::ssize(text)), 0);
    files_by_server.at(server).push_back(std::move(file));
  }
  cluster().Pause(Server(0));
  std::vector<std::jthread> readers;
  for (const FileDescriptor& file : files_by_server[0]) {
    void* const mapping = ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file.get(), 0);
    readers.emplace_back([mapping] {
      EXPECT_EQ(*static_cast<char*>(mapping), 0);
      ::munmap(mapping, 1);
    });
  }
  // Meanwhile the mount begins to drop the pages of the silent server.
  std::this_thread::sleep_for(1500ms);
  auto other = std::async(std::launch::async, [&] {
    WriteAt(files_by_server[1].at(0), 0, text);
    return ReadNewMapping(files_by_server[1].at(0), 2 * text.size());
  });
  EXPECT_EQ(other.wait_for(30s), std::future_status::ready);
  cluster().Resume(Server(0));
  EXPECT_TRUE(other.get().ends_with(text));
}

bool IsInSystemCall(pid_t thread_id, int number) {
  const Result<std::string> text = ReadTextFile(fmt::format("/proc/{}/syscall", thread_id));
  return text.ok() && text->starts_with(fmt::format("{} ", number));
}

TEST_F(PausedServerMappingTest, ASharedMappingCanBeCreatedDuringAnotherThreadsWrite) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor progress(::memfd_create("progress", MFD_CLOEXEC));
  cluster().Pause(Server(0));
  ChildProcess child([&] {
    constexpr std::size_t kSize = 17 * kMiB;
    const void* zeros = ::mmap(nullptr, kSize, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    std::atomic<pid_t> thread_id = 0;
    const std::jthread writer([&] {
      thread_id = ::gettid();
      ::syscall(SYS_pwrite64, file.get(), zeros, kSize, 0);
    });
    WaitUntil([&] { return IsInSystemCall(thread_id, SYS_pwrite64); });
    const SharedMapping mapping(file, 1, PROT_READ);
    return TryWriteAt(progress, 0, "mapped");
  });
  EXPECT_TRUE(WaitUntil([&] { return !ReadAt(progress, 0, 1).empty(); }, 30s));
  cluster().Resume(Server(0));
  EXPECT_EQ(child.Wait(), 0);
}

TEST_F(PausedServerMappingTest, AFaultOnTheLastPageNeedsNoMetadataService) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, 0, "x");
  const SharedMapping mapping(file, 1, PROT_READ);
  cluster().Pause(Meta(0));
  // The kernel then has to ask for the attributes of the root directory.
  std::this_thread::sleep_for(200ms);
  std::future<char> load = std::async(std::launch::async, [&] { return mapping.GetText()[0]; });
  EXPECT_EQ(load.wait_for(20s), std::future_status::ready);
  cluster().Resume(Meta(0));
  EXPECT_EQ(load.get(), 'x');
}

class WriteBackTimeoutTest : public PausedServerMappingTest {
  Arguments GetMountArguments() const override { return {"--timeout", "5s"}; }
};

TEST_F(WriteBackTimeoutTest, FsyncOfEachDescriptorReportsTheFailureOnce) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  WriteWholeFile(GetSecondPath("file"), "-");
  const std::array files = {OpenFile(GetPath("file")), OpenFile(GetPath("file"))};
  const ProcessName server = FindHome("file", 0);
  SharedMapping mapping(files[0], 1, PROT_READ | PROT_WRITE);
  mapping.Store(0, "x");
  cluster().Pause(server);
  const int error = GetErrno(::fsync(files[0].get()));
  cluster().Resume(server);
  // On a slow host, the mount may write the page back before the pause.
  EXPECT_TRUE(error == EIO || ReadWholeFile(GetSecondPath("file")) == "x");
  EXPECT_EQ(GetErrno(::fsync(files[1].get())), error);
  EXPECT_EQ(::fsync(files[0].get()), 0);
}

// A known bug: the kernel's wait for write-back is not killable.
TEST_F(PausedServerMappingTest, AKilledProcessDoesNotWaitForWriteBack) {
  if (!HasSharedMappings()) GTEST_SKIP() << "it needs backing files";
  WriteWholeFile(GetPath("file"), "-");
  ChildProcess child([&] {
    SharedMapping mapping(OpenFile(GetPath("file")), 1, PROT_READ | PROT_WRITE);
    mapping.Store(0, "x");
    ::raise(SIGSTOP);
    return mapping.Synchronize();
  });
  WaitUntilStopped(child.pid());
  const ProcessName server = FindHome("file", 0);
  cluster().Pause(server);
  ::kill(child.pid(), SIGCONT);
  EXPECT_EQ(child.Wait(1s), -1);
  ::kill(child.pid(), SIGKILL);
  ExpectKnownFailure(child.Wait(2s), /*failure=*/-1, /*success=*/128 + SIGKILL);
  cluster().Resume(server);
}

TEST_F(PausedServerMappingTest, AHandledSignalDoesNotFailACopyFromAMapping) {
  WriteWholeFile(GetPath("file"), GenerateText(kUnitSize, 1));
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  const ProcessName server = FindHome("file", 0);
  cluster().Pause(server);
  ChildProcess reader([&] {
    std::signal(SIGTERM, [](int /*signal*/) {});
    void* mapping = ::mmap(nullptr, kUnitSize, PROT_READ, MAP_PRIVATE, file.get(), 0);
    // The kernel would repeat a failed read-ahead.
    ::madvise(mapping, kUnitSize, MADV_RANDOM);
    const int copy = ::memfd_create("copy", 0);
    ::raise(SIGSTOP);
    return GetErrno(::write(copy, mapping, 1));
  });
  WaitUntilStopped(reader.pid());
  ::kill(reader.pid(), SIGCONT);
  EXPECT_EQ(reader.Wait(500ms), -1);
  ::kill(reader.pid(), SIGTERM);
  EXPECT_EQ(reader.Wait(kInterruptDelay + 1s), -1);
  cluster().Resume(server);
  EXPECT_EQ(reader.Wait(), 0);
}

TEST_F(MappingTest, AForcedUnmountEndsAFaultOnAPausedMount) {
  if (::geteuid() != 0) GTEST_SKIP() << "umount -f needs root";
  WriteWholeFile(GetPath("file"), "x");
  void* const mapping =
      ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, OpenFile(GetPath("file"), O_RDONLY).get(), 0);
  first_mount().Pause();
  ChildProcess reader([&] { return GetErrno(::write(::memfd_create("copy", 0), mapping, 1)); });
  ::umount2(first_mount().path().c_str(), MNT_FORCE);
  EXPECT_EQ(reader.Wait(30s), EFAULT);
  first_mount().Kill();
  ::munmap(mapping, 1);
}

TEST_F(PausedServerMappingTest, KillingTheMountEndsAWaitingFault) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can always abort a FUSE connection";
  WriteWholeFile(GetPath("file"), GenerateText(kUnitSize, 1));
  const FileDescriptor file = OpenFile(GetPath("file"), O_RDONLY);
  const ProcessName server = FindHome("file", 0);
  cluster().Pause(server);
  ChildProcess reader([&] {
    const void* mapping = ::mmap(nullptr, kUnitSize, PROT_READ, MAP_PRIVATE, file.get(), 0);
    return GetErrno(::write(::memfd_create("copy", 0), mapping, 1));
  });
  // Meanwhile the mount begins to drop the pages of the silent server.
  EXPECT_EQ(reader.Wait(1500ms), -1);
  ::kill(first_mount().pid(), SIGKILL);
  EXPECT_EQ(reader.Wait(30s), EFAULT);
  ::umount2(first_mount().path().c_str(), MNT_FORCE);
  first_mount().Kill();
  cluster().Resume(server);
}

}  // namespace
}  // namespace stripeflow::test
