#include "fuse/locks/lock_holders.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace stripeflow::mount {
namespace {

constexpr SessionId kSession = 7;
constexpr std::uint64_t kHandleId = 3;
const LockHolders::Key kOwner(LockKind::kFcntl, 0);

void ApplyLock(LockHolders& holders, const FileLock& lock, SessionId session) {
  holders.BeginRequest(lock, kHandleId, std::make_shared<char>());
  holders.CommitRequest(lock, session);
}

TEST(LockHoldersTest, AnOwnerIsRecordedExactlyWhileItHoldsAnyByte) {
  std::mt19937 random(1);
  LockHolders holders;
  std::bitset<12> is_locked;
  for (int step = 0; step < 5000; ++step) {
    FileLock lock{.mode = random() % 4 == 0 ? LockMode::kShared : LockMode::kUnlocked,
                  .start = random() % is_locked.size()};
    lock.end = lock.start + 1 + random() % (is_locked.size() - lock.start);
    ApplyLock(holders, lock, kSession);
    for (std::uint64_t index = lock.start; index < lock.end; ++index) {
      is_locked[index] = lock.mode != LockMode::kUnlocked;
    }
    ASSERT_EQ(holders.Contains(kOwner), is_locked.any()) << step;
    ASSERT_EQ(holders.FindSession(kOwner), is_locked.any() ? kSession : 0) << step;
  }
}

TEST(LockHoldersTest, AnUnansweredRequestIsKeptForTheReleaseAtClose) {
  LockHolders holders;
  const FileLock lock{.mode = LockMode::kExclusive};
  holders.BeginRequest(lock, kHandleId, std::make_shared<char>());
  ApplyLock(holders, {}, kSession);
  EXPECT_EQ(holders.FindSession(kOwner), 0);
  EXPECT_EQ(holders.CloseByHandle(kHandleId), std::vector{kOwner});
  EXPECT_NE(holders.Remove(kOwner), nullptr);
  EXPECT_FALSE(holders.Contains(kOwner));
}

TEST(LockHoldersTest, ANewSessionDoesNotHideRangesOfALostOne) {
  LockHolders holders;
  ApplyLock(holders, {.mode = LockMode::kExclusive, .start = 0, .end = 10}, kSession);
  ApplyLock(holders, {.mode = LockMode::kExclusive, .start = 10, .end = 20}, kSession + 1);
  EXPECT_EQ(holders.FindSession(kOwner), kSession);
}

}  // namespace
}  // namespace stripeflow::mount
