#include <gtest/gtest-spi.h>

#include "meta_client/meta_session.h"
#include "protocol/write_intent_messages.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint64_t kQuota = 2 * kMiB;

class MetadataSpaceTest : public MetaFixture {
 protected:
  MetadataSpaceTest() {
    StartServers(2);
    database_.set_quota_bytes(kQuota);
    file_ = Create("/file")->id;
    simulator_.RunFor(1s);
  }

  std::uint64_t GetUsedSize() const { return database_.GetStatus().space.used_bytes; }
  int SetLock(FileId file, LockMode mode, std::uint64_t start, std::uint64_t end) {
    const FileLock lock{.mode = mode, .start = start, .end = end};
    return RunTask(session_.SetLock(file, lock, GetDeadline())).status().code();
  }
  // Fills etcd with keys that no compaction frees, or with 0 empties it again.
  void SetFillerPercent(std::uint64_t percent) {
    ASSERT_TRUE(
        database_.Apply({.puts = {{"/filler", std::string(kQuota / 100 * percent, 'f')}}}).ok());
    ASSERT_TRUE(database_.Compact().ok());
    simulator_.RunFor(1s);
  }
  // Unlike Call, it keeps the request's id.
  template <typename Request>
  int SendCopy(const Request& request) {
    Channel channel(client_->process.loop(), client_->process.network(), {}, "meta1:7000");
    return RunTask(channel.Call(request, GetDeadline())).status().code();
  }
  void ExpectOtherUserCanWork() {
    const Caller caller{.uid = 2};
    const CreateRequest create{.path = {.path = "/other"}, .uid = caller.uid, .caller = caller};
    ASSERT_EQ(GetCode(create), 0);
    const RenameRequest rename{
        .source = create.path, .target = {.path = "/renamed"}, .caller = caller};
    EXPECT_TRUE(RunTask(client_->meta.Rename(rename, GetDeadline())).ok());
    const FileLock lock{.mode = LockMode::kShared, .owner = 2};
    EXPECT_TRUE(RunTask(session_.SetLock(file_, lock, GetDeadline(), caller.uid)).ok());
  }
  void ExpectReadsAndDeletionsWork() {
    EXPECT_LT(GetUsedSize(), kQuota * 7 / 10);
    EXPECT_FALSE(Call(CreateRequest{.path = {.path = "/file"}, .is_exclusive = false})->is_created);
    EXPECT_EQ(Remove("/file"), 0);
  }

  FileId file_ = 0;
  MetaSession session_{client_->meta};
};

class CreateLimitTest : public MetadataSpaceTest, public testing::WithParamInterface<FileType> {};

TEST_P(CreateLimitTest, CreatesStopAtHalfTheQuotaAndResumeAfterDeletions) {
  const std::string target(GetParam() == FileType::kSymlink ? kMaxPathSize : 0, 't');
  const auto get_path = [](int index) { return fmt::format("/{:0200}", index); };
  int count = 0;
  Status status;
  while ((status = Create(get_path(count), GetParam(), target).status()).ok()) ++count;
  EXPECT_EQ(status.code(), ENOSPC);
  EXPECT_EQ(Call(GetMetadataSpaceRequest())->GetFreeFileCount(), 0);
  EXPECT_EQ(SetLock(file_, LockMode::kShared, 0, kLockToEnd), 0);
  EXPECT_EQ(Rename(get_path(0), get_path(count)), 0);
  ExpectReadsAndDeletionsWork();
  for (; count > 0; --count) {
    ASSERT_EQ(Remove(get_path(count), GetParam() == FileType::kDirectory), 0);
  }
  EXPECT_LT(GetUsedSize(), kQuota * 9 / 10);
  const TimePoint deadline = simulator_.Now() + 10s;
  while (!Create("/again").ok()) ASSERT_LT(simulator_.Now(), deadline);
}

INSTANTIATE_TEST_SUITE_P(Types, CreateLimitTest,
                         testing::Values(FileType::kRegular, FileType::kDirectory,
                                         FileType::kSymlink));

using WriteIntentSpaceTest = MetadataSpaceTest;

TEST_F(WriteIntentSpaceTest, AFileCanBeMarkedWhileRenamesWork) {
  const FileId file = Create("/partial")->id;
  for (int index = 0; Create(fmt::format("/{:0200}", index)).ok();) ++index;
  const SessionId session = 7;
  ASSERT_EQ(GetCode(OpenSessionRequest{.session = session}), 0);
  const UpdateWriteIntentsRequest addition{session, /*sequence=*/1, {{.file = file, .id = 5}}};
  EXPECT_EQ(Call(addition)->existing_ids.size(), 1);
  const SetExtendedAttributeRequest mark{
      .file = file, .name = std::string(kFailedWriteAttributeName), .value = "cause"};
  EXPECT_TRUE(RunTask(client_->meta.SetExtendedAttribute(mark, GetDeadline())).ok());
}

TEST_F(MetadataSpaceTest, OutcomesOfFailedCallsDoNotFillIt) {
  const std::string path = "/missing/" + std::string(kMaxNameSize, 'n');
  for (std::uint64_t size = 0; size < kQuota; size += path.size()) {
    ASSERT_EQ(Create(path).status().code(), ENOENT);
  }
  ExpectReadsAndDeletionsWork();
}

TEST_F(MetadataSpaceTest, ChangesDoNotFillIt) {
  int code = 0;
  while (code == 0) code = GetCode(SetAttributesRequest{.file = file_, .access_time_ns = 1});
  EXPECT_EQ(code, ENOSPC);
  ExpectReadsAndDeletionsWork();
}

TEST_F(MetadataSpaceTest, LocksDoNotFillItAndCanBeReleased) {
  FileId file = file_;
  int code = 0;
  while (code == 0) code = SetLock(++file, LockMode::kShared, 0, 1);
  EXPECT_EQ(code, ENOSPC);
  EXPECT_EQ(SetLock(file_ + 1, LockMode::kUnlocked, 0, 1), 0);
  ExpectReadsAndDeletionsWork();
}

TEST_F(MetadataSpaceTest, ADelayedCopyOfARefusedMutationIsNotApplied) {
  const CreateRequest request{.path = {.path = "/late"}, .request_id = {77, 1}};
  SetFillerPercent(60);
  ASSERT_EQ(SendCopy(request), ENOSPC);
  CreateRequest later_request = request;
  while (++later_request.request_id.sequence < 1000) ASSERT_EQ(SendCopy(later_request), ENOSPC);
  SetFillerPercent(0);
  for (const Duration delay : {0min, 5min}) {
    simulator_.RunFor(delay);
    EXPECT_NE(SendCopy(request), 0);
    EXPECT_EQ(LookUp("/late").status().code(), ENOENT);
  }
}

TEST_F(MetadataSpaceTest, ADelayedCopyOfARefusedLockIsNotGranted) {
  const SessionId session = *RunTask(session_.Open(GetDeadline()));
  const SetLockRequest request{file_, {.mode = LockMode::kExclusive, .session = session}, 1};
  SetFillerPercent(70);
  ASSERT_EQ(SendCopy(request), ENOSPC);
  SetFillerPercent(0);
  EXPECT_EQ(SendCopy(request), ENOSPC);
  EXPECT_EQ(CountKeys(kLocks), 0);
}

TEST_F(MetadataSpaceTest, UnlocksAndAppendsWorkButLeaveRoomForTheLeases) {
  for (std::uint64_t index = 0; index < 15; ++index) {
    ASSERT_EQ(SetLock(file_, LockMode::kShared, 2 * index, 2 * index + 1), 0);
  }
  SetFillerPercent(86);
  const auto set_append_lock = [&](int index) {
    const FileLock lock{LockKind::kAppend,
                        index % 2 == 0 ? LockMode::kExclusive : LockMode::kUnlocked};
    return RunTask(session_.SetLock(file_, lock, GetDeadline())).status().code();
  };
  const std::array<std::function<int(int)>, 3> calls = {
      [&](int) { return SetLock(file_, LockMode::kUnlocked, 1000, 1001); },
      [&](int) { return GetCode(TruncateStateRequest{.file = file_, .fences = true}); },
      set_append_lock};
  for (const auto& call : calls) {
    for (int index = 0; index < 2000; ++index) {
      ASSERT_EQ(call(index), 0);
      ASSERT_LT(GetUsedSize(), kQuota / 100 * 93);
    }
  }
}

TEST_F(MetadataSpaceTest, AnAppendLockIsGrantedWhenOtherLocksAreRefused) {
  SetFillerPercent(70);
  EXPECT_EQ(SetLock(file_, LockMode::kShared, 0, 1), ENOSPC);
  EXPECT_TRUE(
      RunTask(session_.SetLock(file_, {LockKind::kAppend, LockMode::kExclusive}, GetDeadline()))
          .ok());
}

TEST_F(MetadataSpaceTest, RecordLocksAtTheirLimitDoNotBlockAnAppend) {
  database_.set_quota_bytes(kGiB);
  const FileLock lock{.mode = LockMode::kShared, .session = 1};
  for (std::uint64_t page = 0; page < 1024; ++page) {
    const std::string key = page == 0 ? kLocks.GetKey(file_) : kLocks.GetKey(file_, page);
    ASSERT_TRUE(database_.Apply({.puts = {{key, EncodeValue(std::vector(16, lock))}}}).ok());
  }
  EXPECT_EQ(SetLock(file_, LockMode::kShared, 0, 1), ENOBUFS);
  EXPECT_TRUE(
      RunTask(session_.SetLock(file_, {LockKind::kAppend, LockMode::kExclusive}, GetDeadline()))
          .ok());
}

TEST_F(MetadataSpaceTest, ACompactionWaitsForTheEndOfABurst) {
  database_.set_quota_bytes(1024 * kMiB);
  std::uint64_t max_used_size = 0;
  const auto rewrite_key = [&](int count) {
    for (; count > 0; --count) {
      ASSERT_TRUE(database_.Apply({.puts = {{"/filler", std::string(kMiB, 'f')}}}).ok());
      simulator_.RunFor(250ms);
      max_used_size = std::max(max_used_size, GetUsedSize());
    }
  };
  rewrite_key(40);
  EXPECT_GT(GetUsedSize(), 40 * kMiB);
  simulator_.RunFor(3s);
  EXPECT_LT(GetUsedSize(), 2 * kMiB);
  rewrite_key(200);
  EXPECT_LT(max_used_size, 70 * kMiB);
}

class UserShareTest : public MetadataSpaceTest {
 protected:
  UserShareTest() { database_.set_quota_bytes(4 * kQuota); }

  // Repeats `call` until not even a compaction makes room for it.
  void FillEtcd(const std::function<int(int)>& call) {
    for (int count = 0, previous_count = -1; std::exchange(previous_count, count) != count;) {
      simulator_.RunFor(6s);
      int code = 0;
      while ((code = call(count)) == 0) ++count;
      ASSERT_EQ(code, ENOSPC);
    }
  }
  int CreateSymlink(const std::string& path, std::size_t size) {
    return GetCode(CreateRequest{.path = {.path = path},
                                 .type = FileType::kSymlink,
                                 .uid = caller_.uid,
                                 .symlink_target = std::string(size, 't'),
                                 .caller = caller_});
  }

  const Caller caller_{.uid = 1};
};

TEST_F(UserShareTest, TheNamesOfOneUserDoNotStopAnother) {
  int link_count = 0;
  for (const Duration delay : {0min, 5min, 5min}) {
    simulator_.RunFor(delay);
    FillEtcd([&](int) { return CreateSymlink(fmt::format("/{}", ++link_count), kMaxPathSize); });
  }
  ExpectOtherUserCanWork();
}

// A known issue. The shares are only in the services' memory.
TEST_F(UserShareTest, RestartsOfTheServicesDoNotRenewAShare) {
  int link_count = 0;
  const auto create_link = [&](int) {
    return CreateSymlink(fmt::format("/{}", ++link_count), kMaxPathSize);
  };
  FillEtcd(create_link);
  for (std::size_t index = 0; index < kServiceCount; ++index)
    ASSERT_TRUE(StartService(index, {}).ok());
  simulator_.RunFor(6s);
  const int code = create_link(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ENOSPC), "code");
}

TEST_F(UserShareTest, TheOutcomesOfOneUserDoNotStopAnother) {
  ASSERT_EQ(CreateSymlink("/link", kMaxPathSize), 0);
  const SetAttributesRequest request{
      .file = LookUp("/link")->id, .access_time_ns = 1, .caller = caller_};
  FillEtcd([&](int) { return GetCode(request); });
  ExpectOtherUserCanWork();
}

TEST_F(UserShareTest, TheTruncatesOfOneUserDoNotStopAnother) {
  SetFillerPercent(4 * 44);
  ASSERT_EQ(GetCode(CreateRequest{.path = {.path = "/truncated"}}), 0);
  const FileInfo file = *LookUp("/truncated");
  FillEtcd([&](int index) {
    return GetCode(TruncateRequest{
        .file = file.id,
        .expected_revision = LookUp("/truncated")->last_truncate.revision,
        .versions = std::vector(file.layout.servers.size(), MakeStamp(1, index + 1)),
        .uid = caller_.uid});
  });
  ExpectOtherUserCanWork();
}

TEST_F(UserShareTest, TheTruncatesThatAServerHasNotAppliedCountForTheirUser) {
  SetFillerPercent(4 * 45);
  const FileInfo file = *LookUp("/file");
  std::uint64_t size = 0;
  const auto extend_file = [&](int /*index*/) {
    ++size;
    return GetCode(
        TruncateRequest{.file = file.id,
                        .expected_revision = LookUp("/file")->last_truncate.revision,
                        .size = size,
                        .versions = std::vector(file.layout.servers.size(), MakeStamp(1, size)),
                        .uid = caller_.uid});
  };
  // The stored outcomes expire between the rounds, but the events stay.
  for (int round = 0; round < 60; ++round) {
    FillEtcd(extend_file);
    simulator_.RunFor(5min);
  }
  EXPECT_EQ(extend_file(0), ENOSPC);
  ExpectOtherUserCanWork();
  for (auto& [server, heartbeat] : heartbeats_) {
    heartbeat.progress.event_revision = LookUp("/file")->last_truncate.revision;
  }
  simulator_.RunFor(10s);
  EXPECT_EQ(extend_file(0), 0);
}

TEST_F(UserShareTest, TheLocksOfOneUserDoNotStopAnother) {
  SetFillerPercent(4 * 44);
  FillEtcd([&](int index) {
    const FileLock lock{.mode = LockMode::kShared};
    return RunTask(session_.SetLock(index + 1, lock, GetDeadline(), caller_.uid)).status().code();
  });
  ExpectOtherUserCanWork();
}

TEST_F(UserShareTest, AUserCanKeepReplacingFilesAndLocksInTheReserve) {
  SetFillerPercent(4 * 46);
  for (int round = 0; round < 30; ++round) {
    ASSERT_EQ(CreateSymlink("/link", 1000), 0) << round;
    ASSERT_TRUE(
        RunTask(client_->meta.Remove({.path = {.path = "/link"}, .caller = caller_}, GetDeadline()))
            .ok());
    for (std::uint64_t owner = 0; owner < 10; ++owner) {
      const FileLock lock{.mode = LockMode::kShared, .owner = owner};
      ASSERT_TRUE(RunTask(session_.SetLock(round + 1, lock, GetDeadline(), caller_.uid)).ok());
      ASSERT_TRUE(RunTask(session_.SetLock(round + 1, {.owner = owner}, GetDeadline())).ok());
    }
    simulator_.RunFor(30s);
  }
}

TEST_F(MetadataSpaceTest, ALockCallWritesAFewPagesOfALongList) {
  constexpr std::uint64_t kLockCount = 1000;
  database_.set_quota_bytes(kGiB);
  for (std::uint64_t index = 0; index < kLockCount; ++index) {
    ASSERT_EQ(SetLock(file_, LockMode::kExclusive, 2 * index, 2 * index + 1), 0);
  }
  // The locks with even indexes go.
  for (std::uint64_t index = 0; index < kLockCount; index += 2) {
    const std::uint64_t old_size = GetUsedSize();
    ASSERT_EQ(SetLock(file_, LockMode::kUnlocked, 2 * index, 2 * index + 1), 0);
    ASSERT_LT(GetUsedSize() - old_size, 4 * kKiB);
  }
  for (std::uint64_t offset = 0; offset < 2 * kLockCount; ++offset) {
    const FileLock lock{.mode = LockMode::kShared, .start = offset, .end = offset + 1};
    ASSERT_EQ(Call(TestLockRequest{file_, lock})->conflict.has_value(), offset % 4 == 2) << offset;
  }
  ASSERT_TRUE(RunTask(session_.Close(GetDeadline())).ok());
  EXPECT_EQ(CountKeys(kLocks), 0);
}

}  // namespace
}  // namespace stripeflow::meta
