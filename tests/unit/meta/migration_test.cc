#include "meta/restore/skipped_files.h"
#include "meta_client/meta_session.h"
#include "protocol/migration_messages.h"
#include "support/test_helpers.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class MigrationTest : public MetaFixture {
 protected:
  MigrationTest() { StartServers(4); }

  ReplaceFileRequest CreateFileAndCopy(const std::string& path = "/file") {
    const FileInfo original = *Create(path);
    return {
        .original = original, .copy = Create("/copy")->id, .origin = {.modification_time_ns = 5}};
  }
};

TEST_F(MigrationTest, ACopyGetsTheAttributesThatWereSetJustBeforeTheReplacement) {
  const ReplaceFileRequest request = CreateFileAndCopy();
  ASSERT_EQ(GetCode(SetAttributesRequest{request.original.id, 0600, 7, 8, 9, 10}), 0);
  ASSERT_EQ(GetCode(request), 0);
  const FileInfo file = *LookUp("/file");
  EXPECT_EQ(file.id, request.copy);
  EXPECT_EQ(std::tuple(file.mode, file.uid, file.gid), std::tuple(0600, 7, 8));
  EXPECT_EQ(std::tuple(file.access_time_ns, file.modification_time_ns), std::tuple(9, 10));
  EXPECT_THAT(ListNames("/"), testing::ElementsAre("file"));
}

TEST_F(MigrationTest, AFileThatWasLockedDuringItsCopyIsNotReplaced) {
  const ReplaceFileRequest request = CreateFileAndCopy();
  MetaSession session(client_->meta);
  const FileLock lock{.mode = LockMode::kShared};
  ASSERT_TRUE(RunTask(session.SetLock(request.original.id, lock, GetDeadline())).ok());
  EXPECT_EQ(GetCode(request), ETXTBSY);
}

TEST_F(MigrationTest, AFileIsNotReplacedAfterATruncateOrANewIncarnation) {
  ReplaceFileRequest request = CreateFileAndCopy();
  request.sealed_servers = {{.server = 1, .incarnation = 7}};
  EXPECT_EQ(GetCode(request), kPreconditionError);
  request.sealed_servers.clear();
  ASSERT_TRUE(CommitTruncate(request.original, 1).ok());
  EXPECT_EQ(GetCode(request), kPreconditionError);
}

TEST_F(MigrationTest, AMigrationIsRecordedForAsLongAsItsCopyExists) {
  const ReplaceFileRequest kept = CreateFileAndCopy("/kept");
  ASSERT_EQ(GetCode(kept), 0);
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(GetCode(CreateFileAndCopy()), 0);
    ASSERT_EQ(Remove("/file"), 0);
  }
  EXPECT_EQ(CountKeys(kMigratedFiles), 2);
  EXPECT_EQ(GetCode(CheckNotMigratedRequest{kept.original.id}), ESTALE);
}

TEST_F(MigrationTest, ACopyThatALaterRestoreCouldDamageIsRecoveredOnlyBeforeADeletion) {
  constexpr FileId kFirstCopyId = 1'000'000;
  const auto make_request = [&](FileId copy) {
    const FileInfo original = *Create(fmt::format("/{}", copy));
    return ReplaceFileRequest{.original = original,
                              .copy = copy,
                              .creates_copy = true,
                              .origin = {.layout = original.layout}};
  };
  for (FileId index = 0; index < kMaxCopyRangeCount; ++index)
    ASSERT_EQ(GetCode(make_request(kFirstCopyId + 3 * index)), 0);
  const ReplaceFileRequest request = make_request(kFirstCopyId - 2);
  // A known issue: the list of recovered copies has a bound.
  test::ExpectKnownFailure(GetCode(request), /*failure=*/EOVERFLOW, /*success=*/0);
  EXPECT_EQ(GetCode(StageReplacementRequest{request}), EOVERFLOW);
  EXPECT_EQ(GetCode(make_request(kFirstCopyId + 1)), 0);  // It extends a range.
  ASSERT_EQ(GetCode(AllowUnlistedCopiesRequest()), 0);
  EXPECT_EQ(GetCode(request), 0);
}

TEST_F(MigrationTest, StagedReplacementsShareTheirRoundTripsToEtcd) {
  constexpr FileId kFileCount = 600;
  constexpr FileId kFirstCopyId = 1'000'000;
  for (FileId index = 0; index < kFileCount; ++index) {
    const FileInfo original = *Create(fmt::format("/{}", index));
    const ReplaceFileRequest request{.original = original,
                                     .copy = kFirstCopyId + index,
                                     .creates_copy = true,
                                     .origin = {.layout = original.layout}};
    ASSERT_EQ(GetCode(StageReplacementRequest{request}), 0);
  }
  faults_.request_delay = 10ms;
  ASSERT_EQ(GetCode(ApplyStagedReplacementsRequest()), 0);
  while (CountKeys(kStagedReplacements) == kFileCount) simulator_.RunFor(faults_.request_delay);
  FileId round_trip_count = 0;
  for (; CountKeys(kStagedReplacements) != 0; ++round_trip_count)
    simulator_.RunFor(faults_.request_delay);
  EXPECT_LT(round_trip_count, kFileCount);
  EXPECT_EQ(CountKeys(kMigratedFiles), kFileCount);
}

TEST_F(MigrationTest, AListingShortensAPathThatExceedsAMessage) {
  CreateRequest request{.path = {.path = std::string(kMaxNameSize, 'd')},
                        .type = FileType::kDirectory};
  for (std::size_t size = 0; size < kMaxBodySize; size += kMaxNameSize) {
    request.path.base = Call(request)->file.id;
  }
  const FileId id = Call(CreateRequest{.path = {request.path.base, "file"}})->file.id;
  const Result<FilePage> page = Call(ListFilesRequest{.first_id = id, .includes_paths = true});
  ASSERT_TRUE(page.ok());
  EXPECT_THAT(page->files.at(0).path, testing::MatchesRegex(R"(\.\.\.(/d+)+/file)"));
}

}  // namespace
}  // namespace stripeflow::meta
