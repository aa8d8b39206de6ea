#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <future>
#include <random>

#include "mount/support/mapped_file_fixture.h"
#include "protocol/layout.h"

// Mapped pages across truncates and locks of two mounts. See specs/page_life_cycle.pml.
namespace stripeflow::test {
namespace {

constexpr std::size_t kPageSize = 4096;

// The update for the other mount's write compares the file with the copy from before the truncate.
// With alternating bytes it has thousands of changes, so the stores overtake it.
TEST_F(MappedFileTest, StoresOfTheBytesFromBeforeATruncateAreKept) {
  std::string text(kPageSize - 1, '\0');
  for (std::size_t index = 0; index < text.size(); index += 2) text[index] = 's';
  SharedMapping mapping(file_, 4 * kPageSize, kReadWrite);
  for (int round = 0; round < 16; ++round) {
    ASSERT_EQ(::ftruncate(file_.get(), 100), 0);
    ASSERT_EQ(::ftruncate(file_.get(), 4 * kPageSize), 0);
    constexpr off_t kLastOffset = 3 * kPageSize - 1;
    auto write = std::async(std::launch::async, [&] { WriteAt(other_, kLastOffset, "w"); });
    while (ReadAt(other_, kLastOffset, 1) != "w" && write.wait_for(0s) != std::future_status::ready)
      continue;
    std::this_thread::sleep_for(round % 4 * 1ms);
    mapping.Store(2 * kPageSize, text);
    ASSERT_EQ(mapping.Synchronize(), 0);
    write.get();
    ASSERT_TRUE(ReadAt(other_, 2 * kPageSize, kPageSize) == text + "w") << "round=" << round;
    ASSERT_TRUE(mapping.GetText().substr(2 * kPageSize, kPageSize) == text + "w");
  }
}

TEST_F(MappedFileTest, NoWriteBackUndoesAnotherMountsConcurrentTruncate) {
  for (int round = 0; round < 24; ++round) {
    ASSERT_EQ(::ftruncate(file_.get(), kMiB), 0);
    std::optional<SharedMapping> mapping(std::in_place, file_, kMiB, kReadWrite);
    ASSERT_EQ(mapping->GetText().substr(kMiB - 6), std::string(6, '\0')) << "round=" << round;
    mapping->Store(kMiB - 6, "stored");
    auto truncate = std::async(std::launch::async, [&] { return ::ftruncate(other_.get(), 0); });
    std::this_thread::sleep_for(round * 250us);
    if (round % 2 == 0) {
      ASSERT_EQ(mapping->Synchronize(), 0);
    }
    mapping.reset();
    ASSERT_EQ(truncate.get(), 0);
    ASSERT_EQ(GetAttributes(other_).st_size, 0) << "round=" << round;
  }
}

// The mapping holds the file's last handle, and its write-back overlaps an update of the page.
TEST_F(MappedFileTest, MunmapAfterCloseKeepsTheStoresAndAnotherMountsWrites) {
  constexpr std::size_t kSize = 4 * kPageSize;
  file_ = {};
  std::string text(kSize, 'o');
  WriteAt(other_, 0, text);
  for (char letter = 'a'; letter < 'i'; ++letter) {
    std::optional<SharedMapping> mapping(std::in_place, OpenFile(GetPath("file")), kSize,
                                         kReadWrite);
    ASSERT_TRUE(mapping->GetText() == text);
    for (std::size_t index = 0; index < kSize; index += 2) text[index] = letter;
    auto write = std::async(std::launch::async, [&] {
      WriteAt(other_, 0, std::string_view(text).substr(0, kSize - 1));
    });
    ASSERT_TRUE(WaitUntil([&] { return *static_cast<volatile char*>(mapping->data()) == letter; },
                          2min, 100us));
    const auto stored_letter = static_cast<char>(std::toupper(letter));
    mapping->Store(kSize - 2, {&stored_letter, 1});
    mapping.reset();
    WriteAt(other_, kSize - 1, {&stored_letter, 1});
    write.get();
    text[kSize - 2] = text[kSize - 1] = stored_letter;
    ASSERT_TRUE(WaitUntil([&] { return ReadAt(other_, 0, kSize) == text; }, 30s)) << letter;
  }
}

// The kernel zeroes the bytes past its size in each write-back of the last page.
TEST_F(MappedFileTest, AFaultAndAWriteBackOfTheLastPageKeepAConcurrentExtension) {
  constexpr std::size_t kSize = 400;
  WriteAt(other_, 0, "w");
  SharedMapping mapping(file_, kPageSize, kReadWrite);
  {
    const std::jthread stores = RunRepeatedly([&] {
      ::madvise(mapping.data(), kPageSize, MADV_PAGEOUT);
      mapping.Store(0, "w");
      EXPECT_EQ(mapping.Synchronize(), 0);
    });
    for (std::size_t size = 1; size < kSize; ++size) {
      WriteAt(other_, static_cast<off_t>(size), "w");
      ASSERT_EQ(mapping.GetText()[size], 'w') << "size=" << size;
    }
  }
  EXPECT_EQ(ReadAt(other_, 0, kPageSize), std::string(kSize, 'w'));
}

// The sendfile gives the front inode a page, which each write drops before it updates the mapping.
TEST_F(MappedFileTest, AReadOnlyMappingShowsItsHostsWritesWhileTheLastWritableHandleCloses) {
  WriteAt(file_, 0, std::string(2 * kPageSize, 'o'));
  file_ = OpenFile(GetPath("file"), O_WRONLY);
  SharedMapping mapping(OpenFile(GetPath("file"), O_RDONLY), kPageSize, PROT_READ);
  const FileDescriptor target = OpenFile("/dev/null", O_WRONLY);
  const std::jthread opens = RunRepeatedly([&] {
    const FileDescriptor file = OpenFile(GetPath("file"));
    EXPECT_EQ(::sendfile(target.get(), file.get(), nullptr, 1), 1);
  });
  for (int round = 0; round < 600; ++round) {
    const auto letter = static_cast<char>('a' + round % 26);
    WriteAt(file_, 0, {&letter, 1});
    ASSERT_EQ(mapping.GetText()[0], letter) << "round=" << round;
  }
}

// With alternating bytes, the mount needs thousands of system calls to apply the write.
class FailedWriteMappingTest : public MappedFileTest {
 protected:
  static constexpr std::size_t kSize = 16 * kPageSize;

  // `fail_write` starts a write of `text`, and ends it once `wait_for_data` has returned. With
  // `accepts_failure`, an EIO of msync counts as success.
  bool DoLaterStoresWin(
      const std::function<void(std::string_view text, const Callback& wait_for_data)>& fail_write,
      bool accepts_failure = false) {
    const std::string old_text(kSize, 'o');
    std::string text = old_text;
    for (std::size_t index = 0; index < kSize; index += 2) text[index] = 'n';
    WriteAt(file_, 0, old_text);
    SharedMapping mapping(file_, kSize, kReadWrite);
    EXPECT_TRUE(mapping.GetText() == old_text);
    fail_write(text, [&] {
      const auto deadline = std::chrono::steady_clock::now() + 1min;
      while (*static_cast<volatile char*>(mapping.data()) != 'n') {
        ASSERT_LT(std::chrono::steady_clock::now(), deadline);
        std::this_thread::sleep_for(100us);
      }
    });
    mapping.Store(0, old_text);
    const int error = mapping.Synchronize();
    if (accepts_failure && error == EIO) return true;
    EXPECT_EQ(error, 0);
    return ReadAt(other_, 0, kMiB) == old_text && mapping.GetText() == old_text;
  }
};

TEST_F(FailedWriteMappingTest, ACancelledWriteReplacesNoLaterStore) {
  EXPECT_TRUE(DoLaterStoresWin([&](std::string_view text, const Callback& wait_for_data) {
    const File file = GetValue(cluster().Connect().Open("/file", {.can_write = true}));
    const Operation write = file.WriteAsync({{0, AsBytes(text)}});
    wait_for_data();
    write.Cancel();
    std::ignore = write.Wait();
  }));
}

TEST_F(FailedWriteMappingTest, TheWriteOfAKilledProcessReplacesNoLaterStore) {
  for (const FileDescriptor* file : {&other_, &file_}) {
    EXPECT_TRUE(DoLaterStoresWin([&](std::string_view text, const Callback& wait_for_data) {
      const ChildProcess writer([&] { return TryWriteAt(*file, 0, text); });
      wait_for_data();
    }));
  }
}

// No process is left that could wait for the mapping.
TEST_F(FailedWriteMappingTest, TheWriteOfAKilledMountReplacesNoLaterStoreSilently) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can always abort a FUSE connection";
  TestMount mount(cluster(), {});
  const bool have_won = DoLaterStoresWin(
      [&](std::string_view text, const Callback& wait_for_data) {
        ChildProcess writer([&] { return TryWriteAt(OpenFile(mount.GetPath("file")), 0, text); });
        wait_for_data();
        ::kill(mount.pid(), SIGKILL);
        writer.Wait();
      },
      /*accepts_failure=*/true);
  mount.Kill();
  EXPECT_TRUE(have_won);
}

// The other mount's calls return while the first one is paused, and its pages keep their bytes.
class PausedMountMappingTest : public MappedFileTest {
 protected:
  static constexpr std::size_t kSize = 4 * kPageSize;

  // Stores `text` at `offset` after `change` has returned. Returns the result of msync.
  int StoreAfterMissedChange(const Callback& change, std::size_t offset, std::string_view text) {
    WriteAt(file_, 0, old_text_);
    SharedMapping mapping(file_, kSize, kReadWrite);
    EXPECT_TRUE(mapping.GetText() == old_text_);
    first_mount().Pause();
    change();
    // The store waits for the mount if that has dropped the pages.
    auto store = std::async(std::launch::async, [&] { mapping.Store(offset, text); });
    store.wait_for(1s);
    first_mount().Resume();
    store.get();
    return mapping.Synchronize();
  }

  const std::string old_text_ = std::string(kSize, 'o');
};

TEST_F(PausedMountMappingTest, StoresOfOldValuesAreKeptOrFailMsync) {
  const Callback reset = [&] {
    ASSERT_EQ(::ftruncate(other_.get(), 0), 0);
    ASSERT_EQ(::ftruncate(other_.get(), kSize), 0);
  };
  const Callback overwrite = [&] { WriteAt(other_, 0, std::string(kSize, 'w')); };
  std::string mixed_text = old_text_;
  for (std::size_t index = 0; index < kSize; index += 512) mixed_text[index] = 's';
  for (const Callback* change : {&reset, &overwrite}) {
    for (const std::string& text : {old_text_, mixed_text}) {
      const int error = StoreAfterMissedChange(*change, 0, text);
      EXPECT_TRUE(error == EIO || (error == 0 && ReadAt(other_, 0, kSize) == text)) << error;
    }
  }
}

TEST_F(PausedMountMappingTest, TwoHostsChangeDisjointBytesOfOnePage) {
  EXPECT_EQ(StoreAfterMissedChange([&] { WriteAt(other_, 0, "written"); }, 7, "stored"), 0);
  EXPECT_EQ(ReadAt(other_, 0, 14), "writtenstoredo");
}

// An expected failure: the mount cannot tell it from the previous test.
TEST_F(PausedMountMappingTest, AStoreOfAnOldValueBesideADisjointChangeIsKept) {
  const int error = StoreAfterMissedChange([&] { WriteAt(other_, 0, "w"); }, 0, "os");
  ExpectKnownFailure(error == EIO ? 'o' : ReadAt(other_, 0, 1)[0], /*failure=*/'w',
                     /*success=*/'o');
}

class UnprotectedMappingTest : public MappedFileTest {
  Arguments GetClusterArguments() const override {
    return {"--servers", "1", "--redundancy", "none", "--capacity", "64MiB"};
  }
};

TEST_F(UnprotectedMappingTest, DirtyPagesKeepNoLaterPageWhileTheServerIsSilent) {
  constexpr std::size_t kPageCount = 32;
  WriteAt(file_, 0, std::string(kPageCount * kPageSize, 'o'));
  SharedMapping mapping(file_, kPageCount * kPageSize, kReadWrite);
  ASSERT_EQ(mapping.GetText().find_first_not_of('o'), std::string::npos);
  for (std::size_t index = 0; index < kPageCount; index += 4) mapping.Store(index * kPageSize, "s");
  cluster().Pause(Server(0));
  EXPECT_TRUE(WaitUntil([&] {
    unsigned char state = 1;
    ::mincore(mapping.data() + (kPageCount - 1) * kPageSize, kPageSize, &state);
    return (state & 1) == 0;
  }));
  cluster().Resume(Server(0));
  EXPECT_EQ(mapping.Synchronize(), 0);
  EXPECT_EQ(ReadAt(other_, (kPageCount - 4) * kPageSize, 2), "so");
}

TEST_F(UnprotectedMappingTest, AnUnlockOrDowngradeReportsAFailedWriteBack) {
  const std::string text = GenerateText(kMiB, 1);
  ASSERT_EQ(::ftruncate(file_.get(), kMiB), 0);
  SharedMapping mapping(file_, kMiB, kReadWrite);
  const FileDescriptor filler = OpenFile(GetSecondPath("filler"));
  for (const std::size_t size : {kMiB, 64 * kKiB}) {
    off_t offset = GetAttributes(filler).st_size;
    while (TryWriteAt(filler, offset, text.substr(0, size)) == 0)
      offset += static_cast<off_t>(size);
  }
  ASSERT_EQ(SetRangeLock(file_, F_WRLCK, 0, 1), 0);
  mapping.Store(0, text);
  const int error = SetRangeLock(file_, F_RDLCK, 0, 1);
  // The server may have freed the space of the failed writes meanwhile.
  ASSERT_EQ(error, ReadAt(other_, 0, kMiB) == text && error == 0 ? 0 : ENOSPC);
  EXPECT_EQ(SetRangeLock(file_, F_UNLCK, 0, 1), error);
  EXPECT_EQ(SetRangeLock(other_, F_WRLCK, 0, 1), 0);
  EXPECT_EQ(GetErrno(::fsync(file_.get())), error);
}

// An expected failure: the mount drops the page while the server is silent. Like a direct read of
// another file system, process_vm_writev pins its destination before it waits for its source.
TEST_F(UnprotectedMappingTest, AForeignReadSurvivesTheLossOfItsPage) {
  WriteWholeFile(GetSecondPath("source"), "x");
  WriteAt(file_, 0, "-");
  SharedMapping source(OpenFile(GetSecondPath("source"), O_RDONLY), 1, PROT_READ);
  SharedMapping mapping(file_, 1, kReadWrite);
  ASSERT_EQ(mapping.GetText(), "-");
  cluster().Pause(Server(0));
  auto read = std::async(std::launch::async, [&] {
    const iovec source_range{source.data(), 1};
    const iovec target_range{mapping.data(), 1};
    return ::process_vm_writev(::getpid(), &source_range, 1, &target_range, 1, 0);
  });
  read.wait_for(1500ms);
  cluster().Resume(Server(0));
  const ssize_t size = read.get();
  if (size < 0) GTEST_SKIP() << "it needs process_vm_writev";
  ExpectKnownFailure(mapping.GetText()[0], /*failure=*/'-', /*success=*/'x');
}

class TwoServerMappingTest : public MappedFileTest {
  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--redundancy", "none"};
  }
};

TEST_F(TwoServerMappingTest, ADirtyPageOfASilentServerHidesNoExtension) {
  constexpr std::size_t kUnitSize = 64 * kKiB;
  WriteAt(other_, 0, "old");
  SharedMapping mapping(file_, 2 * kUnitSize, kReadWrite);
  mapping.Store(0, "new");
  const ProcessName home = FindHome("file", 0);
  cluster().Pause(home);
  WriteAt(other_, kUnitSize, "w");
  // Unlike a load, it gives an error instead of SIGBUS. It may wait for the paused server.
  const auto populate = [&] {
    return GetErrno(::madvise(mapping.data() + kUnitSize, kPageSize, MADV_POPULATE_READ));
  };
  std::future<int> fault;
  EXPECT_TRUE(WaitUntil([&] {
    fault = std::async(std::launch::async, populate);
    return fault.wait_for(1s) != std::future_status::ready || fault.get() == 0;
  }));
  cluster().Resume(home);
  ASSERT_TRUE(WaitUntil([&] { return populate() == 0; }));
  EXPECT_EQ(mapping.GetText()[kUnitSize], 'w');
  EXPECT_EQ(mapping.Synchronize(), 0);
  EXPECT_EQ(ReadAt(other_, 0, 4), std::string("new\0", 4));
}

// After a restart, msync writes its pages whole, which gives way to buffered writes.
TEST_F(MappedFileTest, MsyncAfterARestartEndsBetweenAnotherMountsBufferedWrites) {
  WriteAt(file_, 0, std::string(2 * kPageSize, '-'));
  const ProcessName home = FindHome("file", 0);
  cluster().Stop(home);
  cluster().Start(home);
  const TestMount mount(cluster(), {"--write-behind"});
  const FileDescriptor buffered = OpenFile(mount.GetPath("file"));
  const auto write_and_synchronize = [&] {
    WriteAt(buffered, kPageSize, "w");
    EXPECT_EQ(::fsync(buffered.get()), 0);
  };
  write_and_synchronize();
  SharedMapping mapping(file_, 1, kReadWrite);
  mapping.Store(0, "s");
  auto result = std::async(std::launch::async, [&] { return mapping.Synchronize(); });
  int write_count = 0;
  for (; write_count < 30 && result.wait_for(1s) != std::future_status::ready; ++write_count)
    write_and_synchronize();
  EXPECT_LT(write_count, 30);
  EXPECT_EQ(result.get(), 0);
}

TEST_F(MappedFileTest, AWriteBackKeepsAModificationTimeThatWasSetAfterTheStore) {
  WriteAt(file_, 0, "old");
  SharedMapping mapping(file_, 3, kReadWrite);
  mapping.Store(0, "new");
  const timespec times[] = {{1000, 0}, {1000, 0}};
  ASSERT_EQ(::futimens(file_.get(), times), 0);
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_mtime, 1000);
  mapping.Store(0, "end");
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_GT(GetAttributes(GetSecondPath("file")).st_mtime, 1000);
}

TEST_F(MappedFileTest, AWriteBackKeepsAModificationTimeThatAnotherHostHasSetAfterTheStore) {
  WriteAt(file_, 0, "old");
  SharedMapping mapping(file_, 3, kReadWrite);
  mapping.Store(0, "new");
  const timespec times[] = {{1000, 0}, {1000, 0}};
  ASSERT_EQ(::futimens(other_.get(), times), 0);
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_mtime, 1000);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "new");
  mapping.Store(0, "end");
  ASSERT_EQ(mapping.Synchronize(), 0);
  EXPECT_GT(GetAttributes(GetSecondPath("file")).st_mtime, 1000);
}

TEST_F(MappedFileTest, AnUnlockOrDowngradePublishesStores) {
  WriteAt(file_, 0, "a");
  const std::array<const FileDescriptor*, 2> files = {&file_, &other_};
  std::array<SharedMapping, 2> mappings = {{{file_, 1, kReadWrite}, {other_, 1, kReadWrite}}};
  for (int round = 0; round < 8; ++round) {
    const FileDescriptor& file = *files.at(round % 2);
    const bool uses_flock = round >= 4;
    const bool downgrades = round % 4 >= 2;
    const auto set_lock = [&](short type, int operation) {
      return uses_flock ? GetErrno(::flock(file.get(), operation))
                        : SetRangeLock(file, type, 100, 1, F_OFD_SETLKW);
    };
    ASSERT_EQ(set_lock(F_WRLCK, LOCK_EX), 0);
    ++*mappings.at(round % 2).data();
    ASSERT_EQ(downgrades ? set_lock(F_RDLCK, LOCK_SH) : set_lock(F_UNLCK, LOCK_UN), 0);
    ASSERT_EQ(*mappings.at(1 - round % 2).data(), 'b' + round);
    ASSERT_EQ(set_lock(F_UNLCK, LOCK_UN), 0);
  }
}

// Runs random calls on both mounts, one at a time, and compares each result with a string. Few
// values occur, so that most stores equal an earlier value of their byte.
class MappedModelTest : public MappedFileTest, public ::testing::WithParamInterface<int> {
 protected:
  static constexpr std::size_t kMaxSize = 200 * kKiB;
  static constexpr int kStepCount = 200;

  struct Host {
    const FileDescriptor& file;
    SharedMapping mapping{file, kMaxSize, kReadWrite};
    bool has_stores = false;  // They may not be written back.
  };

  std::size_t ChooseBelow(std::size_t limit) { return generator_() % limit; }
  // A third of the offsets are at the start of a page.
  std::size_t ChooseOffset(std::size_t limit) {
    const std::size_t offset = ChooseBelow(limit);
    return ChooseBelow(3) == 0 ? offset - offset % kPageSize : offset;
  }
  Extent ChooseExtent(std::size_t limit) {
    const std::size_t offset = ChooseOffset(limit);
    return {offset, 1 + ChooseBelow(std::min(limit - offset, kMaxSize >> ChooseBelow(10)))};
  }
  std::string ChooseText(std::size_t size) {
    std::string text;
    while (text.size() < size) text.append(1 + ChooseBelow(kPageSize), "\0ab"[ChooseBelow(3)]);
    return text.substr(0, size);
  }

  static void Synchronize(Host& host) {
    if (std::exchange(host.has_stores, false)) {
      EXPECT_EQ(host.mapping.Synchronize(), 0);
    }
  }

  void Resize(Host& host) {
    const std::size_t size = ChooseBelow(4) == 0 ? 0 : ChooseOffset(kMaxSize);
    const bool allocates = size > expected_.size() && ChooseBelow(2) == 0;
    const auto length = static_cast<off_t>(size);
    EXPECT_EQ(allocates ? ::fallocate(host.file.get(), 0, 0, length)
                        : ::ftruncate(host.file.get(), length),
              0);
    expected_.resize(size);
  }
  void Write(Host& host) {
    const Extent extent = ChooseExtent(kMaxSize);
    const std::string text = ChooseText(extent.size);
    WriteAt(host.file, static_cast<off_t>(extent.offset), text);
    expected_.resize(std::max(expected_.size(), extent.end()));
    expected_.replace(extent.offset, extent.size, text);
  }
  void Store(Host& host) {
    const Extent extent = ChooseExtent(expected_.size());
    const std::string text = ChooseText(extent.size);
    host.mapping.Store(extent.offset, text);
    host.has_stores = true;
    expected_.replace(extent.offset, extent.size, text);
  }
  void Verify(Host& host, Extent extent, bool uses_mapping) {
    const std::string text =
        uses_mapping ? std::string(host.mapping.GetText().substr(extent.offset, extent.size))
                     : ReadAt(host.file, static_cast<off_t>(extent.offset), extent.size);
    const auto expected = std::string_view(expected_).substr(extent.offset, extent.size);
    EXPECT_TRUE(text == expected) << "uses_mapping=" << uses_mapping << " offset="
                                  << extent.offset +
                                         (std::ranges::mismatch(text, expected).in1 - text.begin());
  }

  void RunStep(Host& host, Host& other_host) {
    const std::size_t choice = ChooseBelow(10);
    // Only a change of the size has one result whether or not the stores are written back.
    if (choice < 2) return Resize(host);
    Synchronize(other_host);
    if (choice < 3 || expected_.empty()) return Write(host);
    if (choice < 7) return Store(host);
    Verify(host, ChooseExtent(expected_.size()), /*uses_mapping=*/choice < 9);
  }

  std::mt19937_64 generator_{static_cast<std::uint64_t>(GetParam())};
  std::string expected_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MappedModelTest, ::testing::Values(1, 2));

TEST_P(MappedModelTest, TwoMountsFollowTheModel) {
  std::array<Host, 2> hosts = {{{file_}, {other_}}};
  // Size queries extend the inodes at times for which no call waits.
  const std::jthread queries = RunRepeatedly([&] {
    for (const Host& host : hosts) GetAttributes(host.file);
    std::this_thread::sleep_for(1ms);
  });
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    const std::size_t index = ChooseBelow(2);
    RunStep(hosts.at(index), hosts.at(1 - index));
    EXPECT_EQ(GetAttributes(hosts.at(ChooseBelow(2)).file).st_size, expected_.size());
  }
  for (Host& host : hosts) Synchronize(host);
  for (Host& host : hosts) {
    for (const bool uses_mapping : {true, false}) Verify(host, {0, expected_.size()}, uses_mapping);
  }
}

}  // namespace
}  // namespace stripeflow::test
