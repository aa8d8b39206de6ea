#include <filesystem>
#include <fstream>
#include <mutex>

#include "base/text_file.h"
#include "support/test_helpers.h"
#include "tools/tree_copy.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;

class ChangingSourceTest : public ::testing::Test {
 protected:
  // More than the copy has in flight.
  static constexpr std::uint64_t kSourceSize = 512 * kMiB;

  ChangingSourceTest() {
    std::ofstream(source_).seekp(kSourceSize - 1) << 'x';
    fs::last_write_time(source_, fs::last_write_time(source_) - 1min);
    std::ofstream(target_) << "previous";
  }

  // Sets the size of the source to each of `sizes` once the copy has begun.
  Status CopyAndResize(const std::string& target, const std::vector<std::uint64_t>& sizes) const {
    std::once_flag flag;
    CopyOptions options;
    options.on_progress = [&](std::uint64_t, std::uint64_t) {
      std::call_once(flag, [&] {
        for (const std::uint64_t size : sizes) fs::resize_file(source_, size);
      });
      return Status();
    };
    const DirectoryPtr local = CreateLocalFileSystem();
    return CopyPaths({{local, source_}}, {local, target}, /*is_recursive=*/false, options).status();
  }

  const TemporaryDirectory directory_;
  const std::string source_ = directory_.GetPath("source");
  const std::string target_ = directory_.GetPath("target");
};

TEST_F(ChangingSourceTest, ATruncateFailsTheCopyAndKeepsTheTarget) {
  ASSERT_EQ(CopyAndResize(target_, {0}).code(), EAGAIN);
  EXPECT_EQ(GetValue(ReadTextFile(target_)), "previous");
}

TEST_F(ChangingSourceTest, ARewriteToTheSameSizeFailsTheCopy) {
  ASSERT_EQ(CopyAndResize(target_, {0, kSourceSize}).code(), EAGAIN);
  EXPECT_EQ(GetValue(ReadTextFile(target_)), "previous");
}

TEST_F(ChangingSourceTest, ATruncateFailsACopyToAStream) {
  EXPECT_EQ(CopyAndResize("/dev/null", {0}).code(), EAGAIN);
}

}  // namespace
}  // namespace stripeflow::test
