#include "config/options.h"

#include "base/text_file.h"
#include "config/client_config.h"
#include "config/toml_file.h"
#include "support/test_helpers.h"

namespace stripeflow::test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class ConfigFileTest : public ::testing::Test {
 protected:
  ConfigFileTest() {
    options_.AddSize("pool-size", pool_size_, "", 1);
    options_.AddInteger("ring-depth", ring_depth_, "");
    options_.AddPath("key-file", key_file_, "");
    options_.AddStringList("meta", addresses_, "");
  }

  Status Load(const std::string& text) {
    SF_RETURN_IF_ERROR(WriteTextFile(path_, text));
    return options_.LoadFile(path_);
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath("test.toml");
  OptionSet options_;
  std::uint64_t pool_size_ = 0;
  std::uint8_t ring_depth_ = 8;
  std::string key_file_;
  std::vector<std::string> addresses_;
};

TEST_F(ConfigFileTest, AssignsKeysAndResolvesPathsAgainstTheFile) {
  ASSERT_TRUE(
      IsOk(Load("\xEF\xBB\xBFpool_size = '64 MiB'\r\nkey_file = 'k'\r\nmeta = ['a:1', 'b:2']")));
  EXPECT_EQ(pool_size_, 64 * kMiB);
  EXPECT_EQ(ring_depth_, 8);
  EXPECT_EQ(key_file_, directory_.GetPath("k"));
  EXPECT_THAT(addresses_, ElementsAre("a:1", "b:2"));
}

TEST_F(ConfigFileTest, AssignedOptionsTakePrecedence) {
  ASSERT_TRUE(IsOk(options_.entries().front().Assign({"1k"})));
  ASSERT_TRUE(IsOk(Load("pool_size = 5")));
  EXPECT_EQ(pool_size_, kKiB);
}

TEST_F(ConfigFileTest, ErrorsNameTheFileLineKeyAndValue) {
  const std::map<std::string, std::string> expected_messages = {
      {"\npool_size = 'big'", ":2: pool_size: \"big\" is not a size"},
      {"pool_size = 0", ":1: pool_size: 0 is below the minimum of 1B"},
      {"ring_depth = 256", ":1: ring_depth: 256 is above the maximum of 255"},
      {"ring_depth = -1", ":1: ring_depth: \"-1\" is not a non-negative integer"},
      {"ring_depth = [1]", ":1: ring_depth: expected one value"},
      {"key_file = ''", ":1: key_file: the path is empty"},
      {"pool = 1", ":1: pool: unknown key; the keys are pool_size, ring_depth"},
      {"[server]\nid = 1", ":1: server: expected a string"},
      {"\n\npool_size = 64MiB", ":3: invalid TOML"}};
  for (const auto& [text, message] : expected_messages) {
    EXPECT_THAT(Load(text).message(), HasSubstr(path_ + message));
  }
}

TEST_F(ConfigFileTest, SavedValuesLoadUnchanged) {
  const std::vector<std::string> values = {"a \"b\"\\\n\x7f", "007", "12", "18446744073709551615",
                                           "é"};
  ConfigFile file = GetValue(ConfigFile::Load(path_));
  file.SetList("meta", values);
  ASSERT_TRUE(IsOk(file.Save()));
  EXPECT_EQ(GetValue(ConfigFile::Load(path_)).GetList("meta"), values);
}

TEST_F(ConfigFileTest, ClientConfigNeedsValidAddressesAndAKeyFile) {
  const auto load = [&](const char* text) {
    EXPECT_TRUE(IsOk(WriteTextFile(path_, text)));
    return LoadClientConfig(path_);
  };
  EXPECT_THAT(load("meta = 'a:1'").status().message(), HasSubstr("missing key key_file"));
  EXPECT_THAT(load("meta = []\nkey_file = 'k'").status().message(), HasSubstr("at least one"));
  EXPECT_THAT(load("meta = 'noport'\nkey_file = 'k'").status().message(), HasSubstr("noport"));
  EXPECT_EQ(GetValue(load("meta = 'a:1'\nkey_file = 'k'\ntimeout = '3s'")).timeout, 3s);
}

}  // namespace
}  // namespace stripeflow::test
