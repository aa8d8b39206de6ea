#include "server/control/version_authority.h"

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

TEST_F(VersionAuthorityTest, ABufferedEndOutlastsATruncateGrant) {
  ASSERT_TRUE(versions_.GrantBufferedVersion(kFile, /*session_id=*/1, 1000).ok());
  versions_.GrantTruncateVersion(kFile, 0s);
  EXPECT_EQ(versions_.GetBufferedEndOffset(kFile), 1000);
}

TEST_F(VersionAuthorityTest, ABufferedEndExpiresDespiteLaterWritesBelowIt) {
  ASSERT_TRUE(versions_.GrantBufferedVersion(kFile, /*session_id=*/1, 1000).ok());
  for (const std::uint64_t expected_end : {1000, 10, 10}) {
    now_ += kBufferedWriteLifetime * 3 / 4;
    ASSERT_TRUE(versions_.GrantBufferedVersion(kFile, /*session_id=*/2, 10).ok());
    EXPECT_EQ(versions_.GetBufferedEndOffset(kFile), expected_end);
  }
}

TEST_F(VersionAuthorityTest, ABufferedWriteOfAnotherSessionCountsUntilItsVersionExpires) {
  ASSERT_TRUE(versions_.GrantBufferedVersion(kFile, /*session_id=*/1, 10).ok());
  EXPECT_FALSE(versions_.MayReceiveBufferedWrite(kFile, /*session_id=*/1));
  EXPECT_FALSE(versions_.MayReceiveBufferedWrite(kFile + 1, /*session_id=*/2));
  ASSERT_TRUE(versions_.GrantBufferedVersion(kFile, /*session_id=*/2, 10).ok());
  for (const bool is_expected : {true, true, false}) {
    now_ += 10min;
    versions_.AdvanceFloor();
    EXPECT_EQ(versions_.MayReceiveBufferedWrite(kFile, /*session_id=*/1), is_expected);
    EXPECT_EQ(versions_.MayReceiveBufferedWrite(kFile, /*session_id=*/2), is_expected);
  }
}

TEST_F(VersionAuthorityTest, ABufferedWriteOfAnotherSessionCountsUntilItsOwnRelease) {
  const auto grant = [&](std::uint64_t session_id) {
    return versions_.GrantBufferedVersion(kFile, session_id, 10)->grant.version;
  };
  for (const Version version : {grant(1), grant(2), grant(1)}) {
    EXPECT_TRUE(versions_.MayReceiveBufferedWrite(kFile, /*session_id=*/2));
    versions_.ReleaseBufferedVersion(kFile, version);
  }
  EXPECT_FALSE(versions_.MayReceiveBufferedWrite(kFile, /*session_id=*/3));
}

TEST_F(VersionAuthorityTest, ABufferedWriteOfAnEvictedFileStillCounts) {
  for (FileId file = kFile; file < 100'000; ++file) {
    ASSERT_TRUE(versions_.GrantBufferedVersion(file, /*session_id=*/1, 10).ok());
  }
  EXPECT_TRUE(versions_.MayReceiveBufferedWrite(kFile, /*session_id=*/2));
}

}  // namespace
}  // namespace stripeflow
