#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <future>
#include <thread>

#include "base/text_file.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

constexpr OpenOptions kCreate = {.can_write = true, .creates = true};

class ApiTest : public testing::Test {
 protected:
  static ByteVector ReadAll(const File& file) {
    ByteVector data(GetValue(file.GetSize()));
    EXPECT_EQ(GetValue(file.Read(0, data)), data.size());
    return data;
  }
  // Returns the home of the file's first stripe unit.
  ProcessName GetFirstHome() const { return Server(GetValue(client_.Stat("/file")).servers[0]); }

  TestCluster cluster_{{"--servers", "3"}};
  Client client_ = cluster_.Connect();
  File file_ = GetValue(client_.Open("/file", kCreate));
  ByteVector data_ = GenerateBytes(300'000, 1);
};

TEST_F(ApiTest, WritesSetTheModificationTime) {
  const Client observer = cluster_.Connect();
  const auto get_time = [](const Client& client) {
    return GetValue(client.Stat("/file")).modification_time_ns;
  };
  const auto get_now = [] { return std::chrono::system_clock::now().time_since_epoch().count(); };
  for (const std::int64_t old_time_ns : {std::int64_t{5}, get_now() + Duration(1000min).count()}) {
    // A time that is set after a write stays.
    ASSERT_TRUE(IsOk(file_.Write(0, data_)));
    ASSERT_TRUE(IsOk(client_.SetAttributes("/file", {.modification_time_ns = old_time_ns})));
    ASSERT_TRUE(IsOk(file_.Write(0, {})));
    EXPECT_EQ(get_time(client_), old_time_ns);

    std::int64_t start_time_ns = get_now();
    ASSERT_TRUE(IsOk(file_.Write(0, data_)));
    EXPECT_GE(get_time(client_), start_time_ns);
    EXPECT_LE(get_time(client_), get_now());

    start_time_ns = get_now();
    ASSERT_TRUE(IsOk(GetValue(client_.Open("/file", kCreate)).Extend(kGiB)));
    EXPECT_GE(get_time(observer), start_time_ns);
  }
}

TEST_F(ApiTest, OtherClientsSeeTheTimeOfEachWriteOnceItReturns) {
  const Client observer = cluster_.Connect();
  for (int write_index = 0; write_index < 3; ++write_index) {
    ASSERT_TRUE(IsOk(observer.SetAttributes("/file", {.modification_time_ns = 5})));
    const std::int64_t start_time_ns = std::chrono::system_clock::now().time_since_epoch().count();
    ASSERT_TRUE(IsOk(file_.Write(0, data_)));
    const FileAttributes attributes = GetValue(observer.Stat("/file"));
    EXPECT_GE(attributes.modification_time_ns, start_time_ns);
    EXPECT_GE(attributes.change_time_ns, start_time_ns);
    EXPECT_EQ(GetValue(client_.Stat("/file")).modification_time_ns,
              attributes.modification_time_ns);
  }
}

TEST_F(ApiTest, ExtentListsAndVectorsInAnyOrder) {
  const ByteView data(data_);
  ASSERT_TRUE(IsOk(file_.WriteExtents({{200'000, data.first(50'000)},
                                       {10, data.last(100'000)},
                                       {50, data.first(7)},
                                       {900'000, {}}})));
  ByteVector expected(250'000);
  std::ranges::copy(data.first(50'000), expected.begin() + 200'000);
  std::ranges::copy(data.last(100'000), expected.begin() + 10);
  std::ranges::copy(data.first(7), expected.begin() + 50);
  EXPECT_EQ(ReadAll(file_), expected);

  ByteVector head(70'000);
  ByteVector tail(200'000, std::byte{0xff});
  const std::vector<iovec> buffers = {{head.data(), head.size()}, {tail.data(), tail.size()}};
  EXPECT_EQ(GetValue(file_.ReadVector(0, buffers)), expected.size());
  EXPECT_TRUE(std::equal(expected.begin() + 70'000, expected.end(), tail.begin()));
  EXPECT_EQ(tail[180'000], std::byte{0xff});

  EXPECT_EQ(GetValue(file_.ReadExtents({{30, head}, {0, std::span(tail).first(100)}})), 70'100U);
  EXPECT_TRUE(std::equal(head.begin(), head.end(), expected.begin() + 30));
  EXPECT_TRUE(std::equal(tail.begin(), tail.begin() + 100, expected.begin()));
}

TEST_F(ApiTest, OffsetsUpToTheMaximumFileSize) {
  for (const std::uint64_t offset : {(1UL << 32) - 5, (1UL << 45) + 1, INT64_MAX - data_.size()}) {
    ASSERT_TRUE(IsOk(file_.Write(offset, data_)));
    EXPECT_EQ(GetValue(file_.GetSize()), offset + data_.size());
    ByteVector read(data_.size() + 20, std::byte{1});
    ASSERT_EQ(GetValue(file_.Read(offset - 10, read)), data_.size() + 10);
    EXPECT_EQ(read[9], std::byte{0});
    EXPECT_TRUE(std::equal(data_.begin(), data_.end(), read.begin() + 10));
  }
  EXPECT_EQ(file_.Write(INT64_MAX, data_).code(), EFBIG);
  EXPECT_EQ(GetValue(file_.Read(UINT64_MAX, data_)), 0U);
}

TEST_F(ApiTest, TruncateInvalidatesAnotherClientsSize) {
  const File other = GetValue(cluster_.Connect().Open("/file"));
  ASSERT_TRUE(IsOk(file_.Write(0, data_)));
  ASSERT_EQ(ReadAll(other), data_);
  ASSERT_TRUE(IsOk(file_.Truncate(100)));
  ByteVector read(1000);
  EXPECT_EQ(GetValue(other.Read(0, read)), 100U);
  ASSERT_TRUE(IsOk(file_.Extend(200'000)));
  data_.resize(100);
  data_.resize(200'000);
  EXPECT_EQ(ReadAll(other), data_);
  EXPECT_EQ(other.Write(0, data_).code(), EBADF);
}

TEST_F(ApiTest, OverlappingAsynchronousWritesApplyInOrder) {
  std::vector<ByteVector> buffers;
  std::vector<Operation> operations;
  ByteVector expected(400'000);
  for (std::size_t index = 0; index < 100; ++index) {
    const ByteVector& data = buffers.emplace_back(GenerateBytes(400'000 - 3001 * index, index));
    operations.push_back(file_.WriteAsync({{1000 * index, data}}));
    std::ranges::copy(data, expected.begin() + 1000 * index);
  }
  for (const Operation& operation : operations) ASSERT_TRUE(IsOk(operation.Wait()));
  EXPECT_EQ(ReadAll(file_), expected);
}

TEST_F(ApiTest, ThreadsShareOneFileWithLargeCalls) {
  constexpr std::size_t kPartSize = 24 * kMiB + 12'345;
  const ByteVector data = GenerateBytes(4 * kPartSize, 2);
  {
    std::vector<std::jthread> threads;
    for (std::size_t offset = 0; offset < data.size(); offset += kPartSize) {
      threads.emplace_back([&, offset] {
        EXPECT_TRUE(IsOk(file_.Write(offset, ByteView(data).subspan(offset, kPartSize))));
      });
    }
  }
  EXPECT_TRUE(ReadAll(file_) == data);
  EXPECT_EQ(client_.GetStatistics().written_byte_count, data.size());
}

TEST_F(ApiTest, TimeoutNamesTheServerAndARetryConverges) {
  const ProcessName home = GetFirstHome();
  cluster_.Pause(home);
  const Status status = file_.Write(0, data_, {.timeout = 1s});
  EXPECT_EQ(status.code(), ETIMEDOUT);
  EXPECT_THAT(status.message(), testing::HasSubstr(fmt::format("on server {} at", home.index)));
  cluster_.Resume(home);
  EXPECT_EQ(GetValue(file_.GetSize()), 0U);
  ASSERT_TRUE(IsOk(file_.Write(0, data_)));
  EXPECT_EQ(ReadAll(file_), data_);
}

TEST_F(ApiTest, CancellationAndDestructionEndWaitingCalls) {
  const ProcessName home = GetFirstHome();
  cluster_.Pause(home);
  const Operation cancelled = file_.WriteAsync({{0, data_}});
  EXPECT_FALSE(cancelled.WaitFor(50ms));
  cancelled.Cancel();
  EXPECT_EQ(cancelled.Wait().status().code(), ECANCELED);
  const Operation orphaned =
      GetValue(cluster_.Connect().Open("/file", kCreate)).WriteAsync({{0, data_}});
  EXPECT_EQ(orphaned.Wait().status().code(), ECANCELED);
  cluster_.Resume(home);
}

TEST_F(ApiTest, CompletionHandlerMayOwnTheLastHandleButNotBlock) {
  std::promise<int> nested_code;
  std::optional<File> file = GetValue(cluster_.Connect().Open("/file", kCreate));
  const Operation operation =
      file->WriteAsync({{0, data_}}, {}, [&nested_code, file = *file](const auto& /*result*/) {
        nested_code.set_value(file.GetSize().status().code());
      });
  file.reset();
  EXPECT_EQ(GetValue(operation.Wait()), data_.size());
  EXPECT_EQ(nested_code.get_future().get(), EDEADLK);
}

TEST_F(ApiTest, IoThreadsBlockSignals) {
  int thread_count = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const Result<std::string> status = ReadTextFile(task.path() / "status");
    if (!status.ok() || status->find("stripeflow-io") == std::string::npos) continue;
    const auto mask = std::stoull(status->substr(status->find("SigBlk:") + 7), nullptr, 16);
    for (const int signal : {SIGINT, SIGTERM, SIGALRM, SIGPIPE, SIGUSR1}) {
      EXPECT_NE(mask & (1ULL << (signal - 1)), 0U) << "signal=" << signal;
    }
    ++thread_count;
  }
  EXPECT_GT(thread_count, 0);
}

TEST_F(ApiTest, ForkedChildConnectsAnew) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer does not support threads after a multithreaded fork";
#endif
  const pid_t child = ::fork();
  if (child == 0) {
    const bool is_refused = file_.Write(0, data_).code() == EBADF;
    client_ = cluster_.Connect();
    file_ = GetValue(client_.Open("/file", kCreate));
    ::_exit(is_refused && file_.Write(0, data_).ok() ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(ReadAll(file_), data_);
}

TEST_F(ApiTest, NamespaceCalls) {
  ASSERT_TRUE(IsOk(file_.Write(0, data_)));
  ASSERT_TRUE(IsOk(client_.MakeDirectory("/directory")));
  ASSERT_TRUE(IsOk(client_.Rename("/file", "/directory/moved")));
  ASSERT_TRUE(IsOk(client_.CreateSymlink("directory/moved", "/link")));
  ASSERT_TRUE(IsOk(client_.SetAttributes("/link", {.mode = 0600})));
  const FileAttributes attributes = GetValue(client_.Stat("/directory/moved"));
  EXPECT_EQ(attributes.mode, S_IFREG | 0600U);
  EXPECT_EQ(attributes.size, data_.size());
  EXPECT_EQ(GetValue(client_.ReadSymlink("/link")), "directory/moved");
  EXPECT_EQ(GetValue(client_.ListDirectory("/directory")).at(0).name, "moved");

  EXPECT_EQ(client_.Open("/directory").status().code(), EISDIR);
  EXPECT_EQ(client_.Open("relative").status().code(), EINVAL);
  EXPECT_EQ(client_.RemoveDirectory("/directory").code(), ENOTEMPTY);
  ASSERT_TRUE(IsOk(client_.Open("/link", {.can_write = true, .truncates = true})));
  EXPECT_EQ(GetValue(file_.GetSize()), 0U);
  ASSERT_TRUE(IsOk(client_.Unlink("/directory/moved")));
  EXPECT_TRUE(WaitUntil([&] { return file_.GetSize().status().code() == ESTALE; }));
}

}  // namespace
}  // namespace stripeflow::test
