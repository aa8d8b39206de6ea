#include <fcntl.h>
#include <gtest/gtest.h>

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
