#include <random>

#include "base/task_group.h"
#include "meta/locks/lock_list.h"
#include "meta/locks/session_manager.h"
#include "meta_client/meta_session.h"
#include "support/test_helpers.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

constexpr FileId kFile = 77;
constexpr FileLock kExclusive{.mode = LockMode::kExclusive, .pid = 123};
constexpr FileLock kShared{.mode = LockMode::kShared};
constexpr FileLock kUnlock{.mode = LockMode::kUnlocked};

TEST(LockListTest, MatchesAModelOfEachByte) {
  constexpr std::uint64_t kByteCount = 12;
  using Modes = std::array<std::array<LockMode, kByteCount>, 2>;
  std::mt19937_64 random(1);
  Modes expected{};
  LockList locks;
  for (int step = 0; step < 5000; ++step) {
    FileLock lock{.mode = static_cast<LockMode>(random() % 3),
                  .start = random() % kByteCount,
                  .owner = random() % 2};
    lock.end = lock.start + 1 + random() % (kByteCount - lock.start);
    bool has_conflict = false;
    for (std::uint64_t offset = lock.start; offset < lock.end; ++offset) {
      const auto [weaker, stronger] = std::minmax(lock.mode, expected[1 - lock.owner][offset]);
      has_conflict |= weaker != LockMode::kUnlocked && stronger == LockMode::kExclusive;
    }
    ASSERT_EQ(FindConflict(locks, lock).has_value(), has_conflict);
    if (has_conflict) continue;
    ApplyLock(locks, lock);
    std::fill(expected[lock.owner].begin() + lock.start, expected[lock.owner].begin() + lock.end,
              lock.mode);
    Modes actual{};
    for (const FileLock& held : locks) {
      std::fill(actual[held.owner].begin() + held.start, actual[held.owner].begin() + held.end,
                held.mode);
      // Adjacent ranges of one mode are merged.
      ASSERT_TRUE(held.start == 0 || expected[held.owner][held.start - 1] != held.mode);
    }
    ASSERT_EQ(actual, expected);
  }
}

class SessionTest : public MetaFixture {
 protected:
  int SetLock(MetaSession& session, const FileLock& lock) {
    return RunTask(session.SetLock(kFile, lock, GetDeadline())).status().code();
  }
  void ExpectNoSessionState() {
    for (const Table& table :
         {kSessions, kSessionLeases, kSessionOwners, kLocks, kLockedFiles, kOrphans}) {
      EXPECT_EQ(CountKeys(table), 0) << table.prefix;
    }
  }
  FileId CreateOrphan(SessionId session) {
    EXPECT_TRUE(Create("/f").ok());
    return RunTask(client_->meta.Remove({.path = {.path = "/f"}, .orphan_session = session},
                                        GetDeadline()))
        ->removed_file;
  }

  // Increments `counter_` under the lock, with a delay between the read and the write.
  Task<Status> IncrementCounter(MetaSession& session, EventLoop& loop, int increment_count) {
    while (increment_count > 0) {
      const Result<SessionId> locked = co_await session.SetLock(kFile, kExclusive, GetDeadline());
      if (locked.status().code() == EAGAIN) {
        SF_CO_RETURN_IF_ERROR(co_await session.WaitForLock(kFile, kExclusive, GetDeadline()));
        continue;
      }
      SF_CO_RETURN_IF_ERROR(locked);
      const int value = counter_;
      co_await SleepFor(loop, 5ms);
      counter_ = value + 1;
      --increment_count;
      SF_CO_RETURN_IF_ERROR(co_await session.SetLock(kFile, kUnlock, GetDeadline()));
    }
    co_return Status();
  }

  std::unique_ptr<ClientProcess> holder_client_ = StartClient("holder", 0);
  std::unique_ptr<ClientProcess> other_client_ = StartClient("other", 1);
  MetaSession holder_{holder_client_->meta};
  MetaSession other_{other_client_->meta};
  int counter_ = 0;
};

TEST_F(SessionTest, LocksConflictAcrossServices) {
  ASSERT_EQ(SetLock(holder_, kExclusive), 0);
  EXPECT_EQ(SetLock(other_, kShared), EAGAIN);
  EXPECT_EQ(RunTask(other_.TestLock(kFile, kShared, GetDeadline()))->value().pid, 123);
  EXPECT_FALSE(*RunTask(holder_.TestLock(kFile, kExclusive, GetDeadline())));
  EXPECT_EQ(SetLock(other_, {.kind = LockKind::kFlock, .mode = LockMode::kExclusive}), 0);
  EXPECT_EQ(SetLock(other_, {.mode = LockMode::kShared, .start = 5, .end = 5}), EINVAL);
  ASSERT_EQ(SetLock(holder_, kShared), 0);
  EXPECT_EQ(SetLock(other_, kShared), 0);
  EXPECT_TRUE(RunTask(holder_.Close(GetDeadline())).ok());
  EXPECT_EQ(SetLock(other_, kExclusive), 0);
  EXPECT_TRUE(RunTask(other_.Close(GetDeadline())).ok());
  ExpectNoSessionState();
}

TEST_F(SessionTest, LockExcludesOthersWhileWritesAreDuplicatedAndDelayed) {
  faults_ = {.duplicate_probability = 0.2, .late_probability = 0.2};
  std::vector<Task<Status>> tasks;
  tasks.push_back(IncrementCounter(holder_, holder_client_->meta.loop(), 100));
  tasks.push_back(IncrementCounter(other_, other_client_->meta.loop(), 100));
  for (const Status& status : RunTask(WhenAll(std::move(tasks))))
    EXPECT_TRUE(status.ok()) << status.message();
  EXPECT_EQ(counter_, 200);
  simulator_.RunFor(2s);
  EXPECT_EQ(CountKeys(kLocks), 0);
}

TEST_F(SessionTest, HolderKnowsOfTheLossBeforeAnotherGetsTheLock) {
  const SessionId session = *RunTask(holder_.SetLock(kFile, kExclusive, GetDeadline()));
  simulator_.RunFor(1min);
  EXPECT_GT(holder_.GetExpiry(session), simulator_.Now());
  simulator_.fabric().SetIsolated("holder", true);
  ASSERT_TRUE(RunTask(other_.WaitForLock(kFile, kExclusive, GetDeadline())).ok());
  EXPECT_LT(holder_.GetExpiry(session), simulator_.Now());
  EXPECT_EQ(SetLock(other_, kShared), 0);
  simulator_.fabric().HealAll();
  EXPECT_EQ(RunTask(holder_.WaitUntilValid(session, GetDeadline())).status().code(),
            kSessionLostError);
  EXPECT_NE(*RunTask(holder_.SetLock(kFile, kShared, GetDeadline())), session);
}

TEST_F(SessionTest, OnlyARenewalConfirmsASharedLockToAnOwnerWithoutLocks) {
  const SessionId session = *RunTask(holder_.SetLock(kFile, kShared, GetDeadline()));
  const auto find_conflict = [&] {
    return *RunTask(other_.TestLock(kFile, kExclusive, GetDeadline()));
  };
  EXPECT_EQ(find_conflict().value().session, session);
  simulator_.fabric().SetIsolated("holder", true);
  ASSERT_EQ(SetLock(other_, kShared), 0);
  EXPECT_EQ(find_conflict().value().session, session);
  ASSERT_EQ(SetLock(other_, kUnlock), 0);
  EXPECT_FALSE(find_conflict());
}

TEST_F(SessionTest, ADelayedRenewalDoesNotConfirmTheLockOfAStoppedHolder) {
  ASSERT_EQ(SetLock(holder_, kShared), 0);
  simulator_.fabric().HoldBytes("holder", "meta0");
  simulator_.RunFor(2 * kHeartbeatInterval + 100ms);  // The holder sends one renewal.
  holder_client_->process.Pause();
  RunningTask<Result<std::optional<FileLock>>> call(
      other_client_->process.loop(), other_.TestLock(kFile, kExclusive, GetDeadline()));
  const auto wait_for_reply = [&](Duration timeout) -> Task<bool> {
    co_return co_await call.WaitUntil(simulator_.Now() + timeout);
  };
  ASSERT_FALSE(RunTask(wait_for_reply(100ms)));
  simulator_.fabric().ReleaseBytes("holder", "meta0");
  ASSERT_TRUE(RunTask(wait_for_reply(kLeaseExpiryTime)));
  EXPECT_FALSE(test::GetValue(call.TakeResult()));
}

TEST_F(SessionTest, AnOwnerDoesNotConflictWithTheLockThatOpensItsSession) {
  ASSERT_EQ(SetLock(holder_, {.mode = LockMode::kShared, .end = 1}), 0);
  RunningTask<Result<std::optional<FileLock>>> call(
      other_client_->process.loop(), other_.TestLock(kFile, kExclusive, GetDeadline()));
  ASSERT_EQ(SetLock(other_, {.mode = LockMode::kExclusive, .start = 1}), 0);
  ASSERT_EQ(SetLock(holder_, kUnlock), 0);
  const auto wait_for_reply = [&]() -> Task<bool> {
    co_return co_await call.WaitUntil(GetDeadline());
  };
  ASSERT_TRUE(RunTask(wait_for_reply()));
  EXPECT_FALSE(test::GetValue(call.TakeResult()));
}

TEST_F(SessionTest, SessionOutlastsAnOutageOfTheStore) {
  const SessionId session = *RunTask(holder_.SetLock(kFile, kExclusive, GetDeadline()));
  faults_.is_unavailable = true;
  simulator_.RunFor(1min);
  EXPECT_LT(holder_.GetExpiry(session), simulator_.Now());
  faults_.is_unavailable = false;
  EXPECT_TRUE(RunTask(holder_.WaitUntilValid(session, GetDeadline())).ok());
  EXPECT_EQ(SetLock(other_, kShared), EAGAIN);
}

TEST_F(SessionTest, RepeatedOutagesOfTheStoreOnlyPauseALease) {
  ASSERT_EQ(SetLock(holder_, kShared), 0);
  const SessionId session = *RunTask(other_.SetLock(kFile, kShared, GetDeadline()));
  simulator_.fabric().SetIsolated("holder", true);
  for (int round = 0; round < 5; ++round) {
    faults_.is_unavailable = true;
    simulator_.RunFor(2s);
    faults_.is_unavailable = false;
    simulator_.RunFor(4s);
  }
  EXPECT_EQ(SetLock(other_, kExclusive), 0);
  EXPECT_TRUE(RunTask(other_.WaitUntilValid(session, GetDeadline())).ok());
}

TEST_F(SessionTest, DelayedLockRequestsChangeNothing) {
  FileLock lock = kExclusive;
  lock.session = 8;
  ASSERT_EQ(GetCode(OpenSessionRequest{lock.session}), 0);
  ASSERT_EQ(SetLock(holder_, kExclusive), 0);
  ASSERT_TRUE(Call(SetLockRequest{kFile, lock, 2})->conflict);
  ASSERT_EQ(SetLock(holder_, kUnlock), 0);
  EXPECT_TRUE(Call(SetLockRequest{kFile, lock, 2})->conflict);
  EXPECT_EQ(GetCode(SetLockRequest{kFile, lock, 1}), kPreconditionError);
  EXPECT_EQ(CountKeys(kLocks), 0);
}

TEST_F(SessionTest, OrphanLivesUntilItIsReleased) {
  StartServers(2);
  const SessionId session = *RunTask(holder_.Open(GetDeadline()));
  const FileId orphan = CreateOrphan(session);
  EXPECT_EQ(LookUp("/f").status().code(), ENOENT);
  EXPECT_EQ(GetCode(ReleaseOrphanRequest{session + 1, orphan}), 0);
  EXPECT_EQ(Call(LookupRequest{{orphan}})->parent, 0);
  EXPECT_EQ(Call(ListFilesRequest{.includes_paths = true})->files.at(0).path, "");
  EXPECT_TRUE(ReadEvents(0).empty());
  EXPECT_EQ(GetCode(ReleaseOrphanRequest{session, orphan}), 0);
  EXPECT_EQ(GetCode(LookupRequest{{orphan}}), ESTALE);
  EXPECT_EQ(ReadEvents(0).size(), 1);
}

TEST_F(SessionTest, AReleaseAfterItsRemovalTakesOneRoundTripAndDeletesOnlyOnce) {
  StartServers(2);
  const SessionId session = *RunTask(holder_.Open(GetDeadline()));
  const ReleaseOrphanRequest release{session, CreateOrphan(session)};
  const Duration usual_delay = std::exchange(faults_.request_delay, 100ms);
  const TimePoint start_time = simulator_.Now();
  EXPECT_EQ(GetCode(release), 0);
  EXPECT_LT(simulator_.Now() - start_time, 2 * faults_.request_delay);
  faults_.request_delay = usual_delay;

  const ReleaseOrphanRequest repeated{session, CreateOrphan(session)};
  for (std::size_t index = 0; index < 4; ++index) {
    const auto host = StartClient(fmt::format("host-{}", index), index % 2);
    EXPECT_TRUE(RunTask(host->meta.Call(repeated, GetDeadline())).ok());
  }
  EXPECT_EQ(ReadEvents(0).size(), 2);
}

TEST_F(SessionTest, ExpiredSessionLeavesNothingBehindOnceItIsClosed) {
  StartServers(2);
  const SessionId session = *RunTask(holder_.SetLock(kFile, kExclusive, GetDeadline()));
  for (int index = 0; index < 200; ++index) CreateOrphan(session);
  holder_client_->process.CutPower();
  simulator_.RunFor(kLeaseExpiryTime);
  EXPECT_EQ(CountKeys(kLocks), 0);
  EXPECT_EQ(CountKeys(kOrphans), 200);
  EXPECT_EQ(GetCode(CloseSessionRequest{session}), 0);
  ExpectNoSessionState();
  EXPECT_EQ(CountKeys(kFiles), 1);
  EXPECT_EQ(ReadEvents(0).size(), 200);
}

TEST_F(SessionTest, AnExpiredSessionWithoutOrphansIsDeletedAndRemovesNoName) {
  StartServers(2);
  const SessionId session = *RunTask(holder_.SetLock(kFile, kExclusive, GetDeadline()));
  holder_client_->process.CutPower();
  simulator_.RunFor(kLeaseExpiryTime);
  ExpectNoSessionState();
  ASSERT_TRUE(Create("/f").ok());
  const RemoveRequest removal{.path = {.path = "/f"}, .orphan_session = session};
  EXPECT_EQ(RunTask(client_->meta.Remove(removal, GetDeadline())).status().code(),
            kSessionLostError);
  EXPECT_TRUE(LookUp("/f").ok());
}

TEST_F(SessionTest, TheRetentionOfOrphansEndsOnlyForAHolderThatStaysSilent) {
  StartServers(2);
  const FileId kept = CreateOrphan(*RunTask(holder_.Open(GetDeadline())));
  const FileId abandoned = CreateOrphan(*RunTask(other_.Open(GetDeadline())));
  simulator_.fabric().SetIsolated("holder", true);
  other_client_->process.CutPower();
  simulator_.RunFor(1min);
  EXPECT_EQ(Call(ListSilentSessionsRequest())->sessions.size(), 2);
  simulator_.fabric().SetIsolated("holder", false);
  simulator_.RunFor(SessionManager::kOrphanRetention - 2min);
  EXPECT_EQ(Call(ListSilentSessionsRequest())->sessions.size(), 1);
  EXPECT_EQ(GetCode(LookupRequest{{abandoned}}), 0);
  simulator_.RunFor(2min);
  EXPECT_EQ(GetCode(LookupRequest{{abandoned}}), ESTALE);
  EXPECT_EQ(GetCode(LookupRequest{{kept}}), 0);
  EXPECT_TRUE(RunTask(holder_.Close(GetDeadline())).ok());
  ExpectNoSessionState();
}

TEST_F(SessionTest, ASessionThatASecondRestoreBringsBackIsRenewed) {
  StartServers(2);
  CreateOrphan(*RunTask(holder_.Open(GetDeadline())));
  const KeyValue lease =
      database_.Apply({.reads = {kSessionLeases.GetRange()}})->ranges[0].entries.at(0);
  ASSERT_TRUE(database_.Apply({.deletions = {{lease.key}}}).ok());
  simulator_.RunFor(1min);
  ASSERT_TRUE(database_.Apply({.puts = {{lease.key, lease.value}}}).ok());
  for (int second = 0; second < 60; ++second) {
    simulator_.RunFor(1s);
    ASSERT_EQ(Call(ListSilentSessionsRequest())->sessions.size(), 0) << second;
  }
  EXPECT_TRUE(RunTask(holder_.Close(GetDeadline())).ok());
  ExpectNoSessionState();
}

}  // namespace
}  // namespace stripeflow::meta
