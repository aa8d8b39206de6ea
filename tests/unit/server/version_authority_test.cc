#include "server/version_authority.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

class VersionAuthorityTest : public testing::Test, public Clock {
 protected:
  TimePoint Now() const override { return now_; }
  std::int64_t GetUnixTimeNs() const override { return 0; }

  static constexpr FileId kFile = 7;
  TimePoint now_;
  VersionAuthority versions_{*this, 1, 0, 15min};
};

TEST_F(VersionAuthorityTest, TruncateGrantReportsOnlyWritesOfItsFile) {
  const Version version = versions_.GrantTruncateVersion(kFile, 0s).version;
  ASSERT_TRUE(versions_.GrantWriteVersion(kFile + 1).ok());
  EXPECT_LE(versions_.GrantTruncateVersion(kFile, 0s).last_write_version, version);
  const Version write_version = versions_.GrantWriteVersion(kFile)->version;
  EXPECT_EQ(versions_.GrantTruncateVersion(kFile, 0s).last_write_version, write_version);
}

TEST_F(VersionAuthorityTest, WriteOfAnEvictedFileIsStillReported) {
  const Version version = versions_.GrantTruncateVersion(kFile, 0s).version;
  for (FileId file = 100; file < 100'000; ++file) versions_.GrantTruncateVersion(file, 0s);
  ASSERT_TRUE(versions_.GrantWriteVersion(kFile).ok());
  EXPECT_GT(versions_.GrantTruncateVersion(kFile, 0s).last_write_version, version);
}

TEST_F(VersionAuthorityTest, WriteHoldAffectsOneFileAndExpires) {
  const Version version = versions_.GrantTruncateVersion(kFile, 10ms).version;
  EXPECT_EQ(versions_.GrantWriteVersion(kFile).status().code(), EBUSY);
  EXPECT_TRUE(versions_.GrantWriteVersion(kFile + 1).ok());
  now_ += 10ms;
  EXPECT_EQ(versions_.GrantWriteVersion(kFile)->mark_version, version);
}

}  // namespace
}  // namespace stripeflow
