#include "meta_client/meta_session.h"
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
