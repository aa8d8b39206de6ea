#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "stripeflow/stripeflow.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

using testing::HasSubstr;

class CApiTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(sf_connect(cluster_.GetConfigPath().c_str(), &client_), 0);
    const sf_layout layout = {.stripe_size = 4096, .stripe_count = 2};
    ASSERT_EQ(sf_open(client_, "/file", O_RDWR | O_CREAT | O_EXCL, 0640, &layout, &file_), 0);
  }
  void TearDown() override {
    sf_disconnect(client_);
    sf_close(file_);
  }

  TestCluster cluster_{{"--servers", "2"}};
  sf_client* client_ = nullptr;
  sf_file* file_ = nullptr;
};

// Like an atexit handler, the destructor runs after those of the library's thread-local objects.
TEST_F(CApiTest, AFailureDuringExitChangesNoMemoryOfTheProgram) {
  struct ExitHandler {
    ~ExitHandler() {
      std::vector<std::string> records(1024);
      for (std::size_t index = 0; index < records.size(); ++index)
        records[index].assign(index / 4, 'x');
      EXPECT_EQ(sf_unlink(client, "/missing"), -ENOENT);
      EXPECT_THAT(sf_get_error_message(), HasSubstr("/missing"));
      for (const std::string& record : records) EXPECT_EQ(record, std::string(record.size(), 'x'));
    }
    sf_client* client;
  };
  std::thread([this] {
    thread_local ExitHandler handler{client_};
    EXPECT_EQ(sf_unlink(handler.client, "/missing"), -ENOENT);
  }).join();
}

TEST_F(CApiTest, TransfersAndAttributes) {
  std::string first = "hello, ";
  std::string second = "world";
  const iovec buffers[] = {{first.data(), first.size()}, {second.data(), second.size()}};
  EXPECT_EQ(sf_pwritev(file_, buffers, 2, 4090), 12);
  std::string read(20, '-');
  const sf_extent extent = {4090, read.data(), read.size()};
  sf_operation* operation = nullptr;
  ASSERT_EQ(sf_start_read(file_, &extent, 1, &operation), 0);
  EXPECT_TRUE(WaitUntil([&] { return sf_is_done(operation) == 1; }));
  EXPECT_EQ(sf_wait(operation), 12);
  EXPECT_EQ(read, "hello, world--------");

  EXPECT_EQ(sf_truncate(file_, 4095), 0);
  EXPECT_EQ(sf_chown(client_, "/file", 12, 34), 0);
  sf_file_info info;
  ASSERT_EQ(sf_stat(client_, "/file", &info), 0);
  EXPECT_EQ(std::tuple(info.size, info.uid, info.layout.stripe_size), std::tuple(4095, 12, 4096));
  std::string names;
  const auto append_name = [](void* context, const char* name, std::uint32_t /*type*/) {
    *static_cast<std::string*>(context) += name;
    return 0;
  };
  EXPECT_EQ(sf_list_directory(client_, "/", append_name, &names), 0);
  EXPECT_EQ(names, "file");
}

TEST_F(CApiTest, BadArgumentsReturnAnErrorWithItsCause) {
  sf_client* client = nullptr;
  EXPECT_EQ(sf_connect(cluster_.GetScratchPath("absent.toml").c_str(), &client), -ENOENT);
  EXPECT_THAT(sf_get_error_message(), HasSubstr("absent.toml"));
  sf_file* file = nullptr;
  EXPECT_EQ(sf_open(client_, "/file", O_RDWR | O_APPEND, 0, nullptr, &file), -EINVAL);
  EXPECT_THAT(sf_get_error_message(), HasSubstr("flags"));
  EXPECT_EQ(sf_open(client_, "/file", O_RDWR | O_CREAT | O_EXCL, 0, nullptr, &file), -EEXIST);
  EXPECT_EQ(sf_open(client_, nullptr, O_RDONLY, 0, nullptr, &file), -EINVAL);
  EXPECT_EQ(sf_pwrite(file_, nullptr, 1, 0), -EFAULT);
  EXPECT_EQ(sf_pwrite(file_, nullptr, 0, 100), 0);
  EXPECT_EQ(sf_get_size(file_), 0);
}

TEST_F(CApiTest, SizesCountsAndOffsetsAreChecked) {
  char byte = 'x';
  const sf_extent huge[] = {{0, &byte, SSIZE_MAX}, {0, &byte, SSIZE_MAX}};
  EXPECT_EQ(sf_read_extents(file_, huge, 2), -EINVAL);
  EXPECT_THAT(sf_get_error_message(), HasSubstr("total size"));
  EXPECT_EQ(sf_pwrite(file_, &byte, SIZE_MAX, 0), -EINVAL);
  const iovec buffer = {&byte, 1};
  EXPECT_EQ(sf_pwritev(file_, &buffer, SSIZE_MAX, 0), -EINVAL);
  EXPECT_THAT(sf_get_error_message(), HasSubstr("count="));
  EXPECT_EQ(sf_preadv(file_, nullptr, 1, 0), -EFAULT);
  EXPECT_EQ(sf_write_extents(file_, nullptr, 0), 0);
  EXPECT_EQ(sf_pwrite(file_, &byte, 1, UINT64_MAX), -EFBIG);
  EXPECT_EQ(sf_pread(file_, &byte, 1, UINT64_MAX), 0);
  EXPECT_EQ(sf_truncate(file_, UINT64_MAX), -EFBIG);
  EXPECT_EQ(sf_extend(file_, UINT64_MAX), -EFBIG);
  EXPECT_EQ(sf_get_size(file_), 0);
}

TEST_F(CApiTest, PathsAndLayoutsAreChecked) {
  sf_file* file = nullptr;
  const auto open = [&](const std::string& path, int flags, sf_layout layout = {}) {
    return sf_open(client_, path.c_str(), flags, 0644, &layout, &file);
  };
  EXPECT_EQ(open("", O_RDONLY), -EINVAL);
  EXPECT_EQ(open("/", O_RDONLY), -EISDIR);
  EXPECT_EQ(open("/file/", O_RDONLY), -ENOTDIR);
  EXPECT_EQ(open("/file", O_RDONLY | O_TRUNC), -EINVAL);
  EXPECT_EQ(open("/" + std::string(256, 'x'), O_RDWR | O_CREAT), -ENAMETOOLONG);
  EXPECT_EQ(open("/" + std::string(100'000, 'x'), O_RDWR | O_CREAT), -ENAMETOOLONG);
  EXPECT_EQ(open("/new", O_RDWR | O_CREAT, {.stripe_size = 1000}), -EINVAL);
  EXPECT_THAT(sf_get_error_message(), HasSubstr("stripe_size=1000"));
  EXPECT_EQ(open("/new", O_RDWR | O_CREAT, {.stripe_count = UINT32_MAX}), -EINVAL);
  EXPECT_EQ(file, nullptr);
  EXPECT_EQ(sf_rmdir(client_, "/"), -EINVAL);
  EXPECT_EQ(sf_rename(client_, "/file", "/absent/file"), -ENOENT);
  EXPECT_EQ(sf_list_directory(client_, "/", nullptr, nullptr), -EINVAL);
  EXPECT_EQ(sf_wait(nullptr), -EINVAL);
}

TEST_F(CApiTest, OwnerIdOfMinusOneStaysUnchanged) {
  ASSERT_EQ(sf_chown(client_, "/file", 12, 34), 0);
  ASSERT_EQ(sf_chown(client_, "/file", -1, 56), 0);
  sf_file_info info;
  ASSERT_EQ(sf_stat(client_, "/file", &info), 0);
  EXPECT_EQ(std::tuple(info.uid, info.gid), std::tuple(12, 56));
}

TEST_F(CApiTest, WriteInACompletionHandlerIsRefusedBeforeItStarts) {
  const File file = GetValue(cluster_.Connect().Open("/file"));
  std::int64_t result = 0;
  const auto write = [&](const auto& /*size*/) { result = sf_pwrite(file_, "x", 1, 0); };
  ASSERT_TRUE(IsOk(file.GetSizeAsync({}, write).Wait()));
  EXPECT_EQ(result, -EDEADLK);
  char byte = '-';
  ASSERT_EQ(sf_pwrite(file_, "y", 1, 1), 1);
  ASSERT_EQ(sf_pread(file_, &byte, 1, 0), 1);
  EXPECT_EQ(byte, '\0');
}

TEST_F(CApiTest, TimeoutAppliesToLaterCalls) {
  cluster_.Pause(Server(0));
  ASSERT_EQ(sf_set_timeout(file_, 200), 0);
  EXPECT_EQ(sf_pwrite(file_, "x", 1, 0), -ETIMEDOUT);
  cluster_.Resume(Server(0));
}

TEST_F(CApiTest, ExampleRunsOnTheSharedLibrary) {
  Subprocess example({C_API_EXAMPLE_PATH, "/field"}, {cluster_.GetConfigVariable()});
  EXPECT_TRUE(IsOk(example.Wait()));
}

}  // namespace
}  // namespace stripeflow::test
