#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <array>
#include <thread>

#include "mount/support/asynchronous_io.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

// The reads that the kernel may answer from its inode or its page cache, and file times.
namespace stripeflow::test {
namespace {

constexpr std::size_t kMaxReadSize = 32 * kKiB;

// Returns the first kMaxReadSize bytes. `scratch_path` is on the same mount.
using ReadFunction = std::string (*)(const FileDescriptor& file, const std::string& scratch_path);

template <IoInterface kInterface>
std::string ReadAsynchronously(const FileDescriptor& file, const std::string& /*scratch_path*/) {
  std::string text(kMaxReadSize, '?');
  const IoInterface interface = IsAvailable(kInterface) ? kInterface : IoInterface::kLibaio;
  text.resize(std::max(ReadWith(interface, file, 0, text), 0L));
  return text;
}

std::string CopyRange(const FileDescriptor& file, const std::string& scratch_path) {
  const FileDescriptor copy = OpenFile(scratch_path, O_RDWR | O_CREAT | O_TRUNC);
  off64_t offset = 0;
  EXPECT_GE(::copy_file_range(file.get(), &offset, copy.get(), nullptr, kMaxReadSize, 0), 0);
  return ReadAt(copy, 0, kMaxReadSize);
}

std::string ReadThroughPipe(const std::function<ssize_t(int writer)>& fill) {
  std::array<int, 2> ends{};
  EXPECT_EQ(::pipe(ends.data()), 0);
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  std::string text(std::max<ssize_t>(fill(writer.get()), 0), '?');
  EXPECT_EQ(::read(reader.get(), text.data(), text.size()), std::ssize(text));
  return text;
}

std::string Splice(const FileDescriptor& file, const std::string& /*scratch_path*/) {
  off64_t offset = 0;
  return ReadThroughPipe(
      [&](int writer) { return ::splice(file.get(), &offset, writer, nullptr, kMaxReadSize, 0); });
}

std::string SendFile(const FileDescriptor& file, const std::string& /*scratch_path*/) {
  off_t offset = 0;
  return ReadThroughPipe(
      [&](int writer) { return ::sendfile(writer, file.get(), &offset, kMaxReadSize); });
}

// A write from a page past the end of the file stops there, without SIGBUS.
std::string CopyMapping(const void* mapping) {
  return ReadThroughPipe([&](int writer) { return ::write(writer, mapping, kMaxReadSize); });
}

constexpr std::array<ReadFunction, 5> kReadFunctions = {ReadAsynchronously<IoInterface::kLibaio>,
                                                        ReadAsynchronously<IoInterface::kIoUring>,
                                                        CopyRange, Splice, SendFile};

class KernelCacheTest : public MountFixture {
 protected:
  // Overwrites, extends and shrinks `name` through the second mount. No call on the first one may
  // refresh the kernel meanwhile, so `read` must become right by itself.
  void ExpectChangesToAppear(const std::string& name, const std::function<std::string()>& read) {
    const FileDescriptor writer = OpenFile(GetSecondPath(name));
    int seed = 0;
    for (const std::size_t size : {8 * kKiB, 8 * kKiB, 20 * kKiB, 4 * kKiB}) {
      const std::string text = GenerateText(size, ++seed);
      WriteAt(writer, 0, text);
      if (size == 4 * kKiB) {
        ASSERT_EQ(::ftruncate(writer.get(), size), 0);
      }
      ASSERT_TRUE(WaitUntil([&] { return read() == text; }, 30s)) << name << ", seed=" << seed;
    }
  }
};

TEST_F(KernelCacheTest, ReadsOfAnOpenFileFollowAnotherMount) {
  int index = 0;
  for (const ReadFunction read : kReadFunctions) {
    for (const int flags : {O_RDONLY | O_DIRECT, O_RDWR | O_APPEND}) {
      const std::string name = fmt::format("file{}", index++);
      const FileDescriptor file = OpenFile(GetPath(name), flags | O_CREAT);
      ExpectChangesToAppear(name, [&] { return read(file, GetPath("scratch")); });
    }
  }
}

TEST_F(KernelCacheTest, AMappingFollowsAnotherMountAfterItsDescriptorIsClosed) {
  void* const mapping =
      ::mmap(nullptr, kMaxReadSize, PROT_READ, MAP_PRIVATE, OpenFile(GetPath("file")).get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  ExpectChangesToAppear("file", [&] { return CopyMapping(mapping); });
  ::munmap(mapping, kMaxReadSize);
}

TEST_F(KernelCacheTest, TheUnreadSizeFollowsAnotherMount) {
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  for (const auto& [flags, other_flags] :
       {std::pair(O_RDONLY, O_RDONLY), {O_RDWR, O_RDWR}, {O_RDONLY, O_WRONLY}}) {
    const FileDescriptor other_file = OpenFile(GetPath("file"), other_flags);
    const FileDescriptor file = OpenFile(GetPath("file"), flags);
    for (const int size : {100, 10}) {
      ASSERT_EQ(::ftruncate(writer.get(), size), 0);
      int unread_size = -1;
      EXPECT_TRUE(WaitUntil(
          [&] { return ::ioctl(file.get(), FIONREAD, &unread_size) == 0 && unread_size == size; },
          30s))
          << "unread_size=" << unread_size << ", size=" << size;
    }
  }
}

TEST_F(KernelCacheTest, ReadsOfAFileThatIsOpenForWritingAreExactAtOnce) {
  int index = 0;
  for (const ReadFunction read : kReadFunctions) {
    const std::string name = fmt::format("file{}", index++);
    const FileDescriptor file = OpenFile(GetPath(name), O_RDWR | O_CREAT | O_DIRECT);
    WriteWholeFile(GetSecondPath(name), "text");
    EXPECT_EQ(read(file, GetPath("scratch")), "text") << name;
  }
}

TEST_F(KernelCacheTest, ReadsReachAnotherMountsExtensionAtOnce) {
  int index = 0;
  for (const ReadFunction read : kReadFunctions) {
    for (const int flags : {O_RDONLY | O_DIRECT, O_RDWR | O_APPEND}) {
      const std::string name = fmt::format("file{}", index++);
      const FileDescriptor file = OpenFile(GetPath(name), flags | O_CREAT);
      const FileDescriptor writer = OpenFile(GetSecondPath(name), O_WRONLY | O_APPEND);
      for (std::string text; text.size() < 3 * 3000;) {
        WriteAt(writer, 0, GenerateText(3000, text.size()));
        text += GenerateText(3000, text.size());
        EXPECT_TRUE(read(file, GetPath("scratch")) == text) << name << ", size=" << text.size();
      }
    }
  }
}

TEST_F(KernelCacheTest, ReadsSeeEachWriteOfTheSameMountAtOnce) {
  const FileDescriptor appender = OpenFile(GetPath("file"), O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor file = OpenFile(GetPath("file"));
  const FileDescriptor reader = OpenFile(GetPath("file"), O_RDONLY | O_DIRECT);
  std::size_t size = 0;
  for (const ReadFunction read : kReadFunctions) {
    for (const std::size_t added_size : {1000, 0}) {
      size += added_size;
      const std::string text = GenerateText(size, size + added_size);
      WriteAt(file, 0, text);
      EXPECT_TRUE(read(reader, GetPath("scratch")) == text) << "size=" << size;
    }
  }
}

TEST_F(KernelCacheTest, AWriteReplacesAModificationTimeThatWasSetSlightlyAhead) {
  const FileDescriptor file = OpenFile(GetPath("file"));
  const timespec time{std::time(nullptr) + 1, 1};
  const std::array times = {time, time};
  ASSERT_EQ(::futimens(file.get(), times.data()), 0);
  WriteAt(file, 0, "text");
  EXPECT_NE(GetAttributes(GetSecondPath("file")).st_mtim.tv_nsec, 1);
}

TEST_F(KernelCacheTest, TheTimesOfAnIdleOpenFileAreThoseOfItsLastWrite) {
  const auto get_times = [](const struct stat& attributes) {
    return std::tuple(attributes.st_mtime, attributes.st_mtim.tv_nsec, attributes.st_ctime,
                      attributes.st_ctim.tv_nsec);
  };
  const FileDescriptor file = OpenFile(GetPath("file"));
  const auto creation_times = get_times(GetAttributes(file));
  WriteAt(file, 0, "text");
  const auto times = get_times(GetAttributes(file));
  EXPECT_GT(times, creation_times);
  const auto get_published_times = [&] { return get_times(GetAttributes(GetSecondPath("file"))); };
  ASSERT_TRUE(WaitUntil([&] { return get_published_times() != creation_times; }));
  EXPECT_EQ(get_published_times(), times);
  EXPECT_EQ(get_times(GetAttributes(file)), times);
}

}  // namespace
}  // namespace stripeflow::test
