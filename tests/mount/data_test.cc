#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <list>
#include <random>
#include <sstream>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using DataTest = MountFixture;

TEST_F(DataTest, AnOpenDescriptorOnAnotherMountSeesEveryChange) {
  const FileDescriptor writer = OpenFile(GetPath("file"));
  const FileDescriptor reader = OpenFile(GetSecondPath("file"), O_RDONLY);
  std::string expected;
  for (int round = 0; round < 30; ++round) {
    const std::string text = GenerateText(47'008, round);
    WriteAt(writer, round * 1000, text);
    expected.resize(round * 1000);
    expected += text;
    ASSERT_EQ(::lseek(reader.get(), 0, SEEK_END), std::ssize(expected));
    ASSERT_TRUE(ReadAt(reader, 0, kMiB) == expected);
    expected.resize(expected.size() - 5000);
    ASSERT_EQ(::ftruncate(writer.get(), std::ssize(expected)), 0);
    ASSERT_TRUE(ReadAt(reader, 0, kMiB) == expected);
    ASSERT_EQ(GetAttributes(reader).st_size, std::ssize(expected));
  }
}

TEST_F(DataTest, HandlesHolesLargeOffsetsTruncationAndAllocation) {
  constexpr off_t kLargeOffset = (off_t{1} << 45) + 3;
  const FileDescriptor file = OpenFile(GetPath("file"));
  WriteAt(file, kLargeOffset, "end");
  EXPECT_EQ(GetAttributes(GetSecondPath("file")).st_size, kLargeOffset + 3);
  EXPECT_EQ(ReadAt(file, kLargeOffset - 2, 100), std::string("\0\0end", 5));
  WriteAt(file, kLargeOffset + 100, "");
  EXPECT_EQ(GetAttributes(file).st_size, kLargeOffset + 3);

  WriteWholeFile(GetSecondPath("file"), "short");
  EXPECT_EQ(::fallocate(file.get(), 0, 0, 2), 0);
  EXPECT_EQ(ReadAt(file, 0, 100), "short");
  EXPECT_EQ(::fallocate(file.get(), 0, 6, 2), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), std::string("short\0\0\0", 8));
  EXPECT_EQ(GetErrno(::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 1)),
            EOPNOTSUPP);
}

TEST_F(DataTest, RejectsInvalidCallsLikeALocalFile) {
  WriteWholeFile(GetPath("file"), "text");
  const FileDescriptor writer = OpenFile(GetPath("file"), O_WRONLY);
  const FileDescriptor reader = OpenFile(GetPath("file"), O_RDONLY);
  WriteAt(writer, 0, "T");
  char byte = 0;
  EXPECT_EQ(TryWriteAt(reader, 0, "x"), EBADF);
  EXPECT_EQ(GetErrno(::read(writer.get(), &byte, 1)), EBADF);
  EXPECT_EQ(GetErrno(::read(OpenFile(GetPath("file"), O_PATH).get(), &byte, 1)), EBADF);
  EXPECT_EQ(TryWriteAt(writer, -1, "x"), EINVAL);
  EXPECT_EQ(TryWriteAt(writer, std::numeric_limits<off_t>::max(), "x"), EINVAL);
  EXPECT_EQ(ReadAt(reader, 0, 100), "Text");
}

TEST_F(DataTest, CopyFileRangeSeesAnOverwriteThroughAnotherMount) {
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  WriteAt(writer, 0, ".....");
  const FileDescriptor source = OpenFile(GetPath("file"));
  const FileDescriptor target = OpenFile(GetPath("copy"));
  for (const std::string text : {"first", "other"}) {
    WriteAt(writer, 0, text);
    off64_t offset = 0;
    EXPECT_EQ(::copy_file_range(source.get(), &offset, target.get(), nullptr, 100, 0), 5);
  }
  EXPECT_EQ(ReadWholeFile(GetSecondPath("copy")), "firstother");
}

// These two use the kernel's page cache, which is dropped at each open.
TEST_F(DataTest, MappingsAndSendfileSeeTheDataAsOfTheOpen) {
  const FileDescriptor writer = OpenFile(GetSecondPath("file"));
  for (const std::string text : {"first", "other", "a longer text"}) {
    WriteAt(writer, 0, text);
    const FileDescriptor reader = OpenFile(GetPath("file"));
    const FileDescriptor copy(::memfd_create("copy", 0));
    off_t offset = 0;
    EXPECT_EQ(::sendfile(copy.get(), reader.get(), &offset, 100), std::ssize(text));
    EXPECT_EQ(ReadAt(copy, 0, 100), text);

    const auto size = static_cast<std::size_t>(GetAttributes(reader).st_size);
    void* mapping = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, reader.get(), 0);
    ASSERT_NE(mapping, MAP_FAILED);
    EXPECT_EQ(std::string_view(static_cast<char*>(mapping), size), text);
    ::munmap(mapping, size);
  }
}

TEST_F(DataTest, ProcessesOnTwoMountsWriteInterleavedRecordsOfOneFile) {
  constexpr std::size_t kProcessCount = 6;
  constexpr std::size_t kRecordSize = 47'008;
  constexpr std::size_t kRecordCount = kProcessCount * 20;
  const std::string expected = GenerateText(kRecordCount * kRecordSize, 1);
  std::list<ChildProcess> writers;
  for (std::size_t rank = 0; rank < kProcessCount; ++rank) {
    writers.emplace_back([&] {
      const FileDescriptor file = OpenFile(rank % 2 == 0 ? GetPath("file") : GetSecondPath("file"));
      for (std::size_t index = rank; index < kRecordCount; index += kProcessCount) {
        WriteAt(file, index * kRecordSize, expected.substr(index * kRecordSize, kRecordSize));
      }
      return 0;
    });
  }
  for (ChildProcess& writer : writers) EXPECT_EQ(writer.Wait(), 0);
  EXPECT_TRUE(ReadWholeFile(GetSecondPath("file")) == expected);
}

TEST_F(DataTest, AppendsFromTwoMountsAreAllKeptInOrder) {
  constexpr int kProcessCount = 4;
  constexpr int kLineCount = 150;
  std::list<ChildProcess> writers;
  for (int rank = 0; rank < kProcessCount; ++rank) {
    writers.emplace_back([&] {
      const FileDescriptor file = OpenFile(rank % 2 == 0 ? GetPath("log") : GetSecondPath("log"),
                                           O_WRONLY | O_CREAT | O_APPEND);
      for (int index = 0; index < kLineCount; ++index) {
        const std::string line = fmt::format("{} {}\n", rank, index);
        if (::write(file.get(), line.data(), line.size()) != std::ssize(line)) return 1;
      }
      return 0;
    });
  }
  for (ChildProcess& writer : writers) EXPECT_EQ(writer.Wait(), 0);
  std::istringstream lines(ReadWholeFile(GetPath("log")));
  std::vector<int> line_counts(kProcessCount);
  for (int rank = 0, index = 0; lines >> rank >> index;) ASSERT_EQ(index, line_counts.at(rank)++);
  EXPECT_THAT(line_counts, ::testing::Each(kLineCount));
}

// Applies each call to a file of the mount and to a local file, and compares the results.
class RandomOperationTest : public MountFixture, public ::testing::WithParamInterface<bool> {
 protected:
  Arguments GetMountArguments() const override {
    Arguments arguments = {"--stripe-size", "16KiB"};
    if (GetParam()) arguments.insert(arguments.end(), {"--write-behind", "--write-behind-size=1m"});
    return arguments;
  }

  // Returns a description of the outcome, which includes the data that was read.
  static std::string ApplyOperation(int file, std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const auto offset = static_cast<off_t>(random() % (3 * kMiB));
    const std::size_t size = 1 + random() % (std::size_t{1} << random() % 22);
    std::string data = GenerateText(size, seed);
    const std::size_t split = random() % size;
    const std::array<iovec, 2> buffers = {{{data.data(), split}, {&data[split], size - split}}};
    const std::vector<std::function<long()>> operations = {
        [&] { return ::write(file, data.data(), size); },
        [&] { return ::pwrite(file, data.data(), size, offset); },
        [&] { return ::writev(file, buffers.data(), 2); },
        [&] { return ::pwritev(file, buffers.data(), 2, offset); },
        [&] { return ::read(file, data.data(), size); },
        [&] { return ::pread(file, data.data(), size, offset); },
        [&] { return ::readv(file, buffers.data(), 2); },
        [&] { return ::preadv2(file, buffers.data(), 2, seed % 2 == 0 ? offset : -1, 0); },
        [&] { return ::lseek(file, offset, SEEK_SET); },
        [&] { return ::lseek(file, 0, SEEK_END); },
        [&] { return ::ftruncate(file, offset); },
        [&] { return ::fallocate(file, 0, offset, static_cast<off_t>(size)); },
        [&] { return ::fdatasync(file); },
    };
    const std::size_t index = random() % operations.size();
    const long result = operations[index]();
    return fmt::format("operation={} offset={} size={} result={} position={} hash={}", index,
                       offset, size, result, ::lseek(file, 0, SEEK_CUR),
                       std::hash<std::string>()(data));
  }
};

TEST_P(RandomOperationTest, MatchesALocalFile) {
  const FileDescriptor local(::memfd_create("reference", 0));
  const FileDescriptor file = OpenFile(GetPath("file"));
  for (std::uint64_t seed = 0; seed < 1500; ++seed) {
    ASSERT_EQ(ApplyOperation(file.get(), seed), ApplyOperation(local.get(), seed)) << seed;
    if (seed % 100 != 99) continue;
    ASSERT_EQ(GetParam() ? ::fsync(file.get()) : 0, 0);
    const std::string expected = ReadAt(local, 0, GetAttributes(local).st_size);
    ASSERT_TRUE(ReadWholeFile(GetSecondPath("file")) == expected) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Mount, RandomOperationTest, ::testing::Bool(),
                         [](const auto& info) { return info.param ? "WriteBehind" : "Durable"; });

}  // namespace
}  // namespace stripeflow::test
