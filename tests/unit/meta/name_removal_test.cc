#include "meta_client/name_removal.h"

#include <set>

#include "meta/active_format.h"
#include "protocol/meta_removal_messages.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class NameRemovalTest : public MetaFixture {
 protected:
  NameRemovalTest() : MetaFixture(Redundancy::kNone) { StartServers(4); }

  std::vector<FileInfo> CreateFiles(std::size_t count) {
    std::vector<FileInfo> files;
    while (files.size() < count) {
      names_.push_back(std::to_string(names_.size()));
      files.push_back(
          Call(CreateRequest{.path = {.path = names_.back()}, .stripe_count = 1})->file);
    }
    return files;
  }
  // Returns the errno value for each name.
  std::vector<int> RemoveAll(const std::vector<std::string>& names) {
    const auto outcomes = RunTask(RemoveNames(client_->meta, kRootDirectoryId, names,
                                              /*are_directories=*/false, revision_, GetDeadline()));
    std::vector<int> codes;
    for (const Status& outcome : *outcomes) codes.push_back(outcome.code());
    return codes;
  }
  RemoveFilesRequest MakeRequest() {
    return {kRootDirectoryId, names_, Call(RemoveFilesRequest())->revision};
  }
  void ExpectDeletionEvents(const std::vector<FileInfo>& files) {
    for (ServerId server = 0; server < 4; ++server) {
      std::multiset<FileId> expected_ids;
      for (const FileInfo& file : files) {
        if (std::ranges::count(file.layout.servers, server) != 0) expected_ids.insert(file.id);
      }
      std::multiset<FileId> ids;
      for (const FileEvent& event : ReadEvents(server)) {
        if (event.update.is_deleted) ids.insert(event.file);
      }
      EXPECT_EQ(ids, expected_ids);
    }
  }

  std::vector<std::string> names_;
  std::atomic<Revision> revision_ = 0;
};

TEST_F(NameRemovalTest, FilesShareAnOutcomeAndTheKeysOfTheirEvents) {
  const std::vector<FileInfo> files = CreateFiles(60);
  const std::size_t outcome_count = CountKeys(kRequests);
  const std::int64_t time_ns = LookUp("/")->modification_time_ns;
  EXPECT_THAT(RemoveAll(names_), testing::Each(0));
  EXPECT_EQ(CountKeys(kRequests), outcome_count + 2);
  EXPECT_EQ(CountKeys(kEntries), 0);
  EXPECT_EQ(CountKeys(kFiles), 1);
  EXPECT_GT(LookUp("/")->modification_time_ns, time_ns);
  simulator_.RunFor(3s);
  EXPECT_EQ(CountKeys(kEvents), 8);
  ExpectDeletionEvents(files);
}

TEST_F(NameRemovalTest, OtherKindsOfNamesGetTheOutcomeOfAnUnlink) {
  const std::vector<FileInfo> files = CreateFiles(2);
  ASSERT_TRUE(Call(LinkRequest{files[0].id, {.path = "/link"}}).ok());
  ASSERT_TRUE(Call(LinkRequest{files[1].id, {.path = "/kept"}}).ok());
  ASSERT_TRUE(Create("/directory", FileType::kDirectory).ok());
  ASSERT_TRUE(Create("/symlink", FileType::kSymlink, "kept").ok());
  EXPECT_THAT(RemoveAll({"0", "link", "1", "directory", "symlink", "absent"}),
              ElementsAre(0, 0, 0, EISDIR, 0, 0));
  EXPECT_THAT(ListNames("/"), ElementsAre("directory", "kept"));
  ExpectDeletionEvents({files[0]});
}

TEST_F(NameRemovalTest, ADelayedRequestSparesWhatHasChanged) {
  const std::vector<FileInfo> files = CreateFiles(4);
  ASSERT_TRUE(Create("/other").ok());
  const RemoveFilesRequest request = MakeRequest();
  ASSERT_EQ(Remove("/0"), 0);
  ASSERT_TRUE(Create("/0").ok());
  ASSERT_EQ(Rename("/other", "/1"), 0);
  ASSERT_TRUE(CommitTruncate(files[2], 0)->is_committed);
  EXPECT_THAT(Call(request)->skipped_indexes, ElementsAre(0, 1, 2));
  EXPECT_THAT(ListNames("/"), ElementsAre("0", "1", "2"));
}

TEST_F(NameRemovalTest, ANewCallRemovesFilesThatAreNewerThanItsKnownRevision) {
  CreateFiles(2);
  RemoveAll(names_);
  CreateFiles(2);
  EXPECT_THAT(RemoveAll(names_), testing::Each(0));
  EXPECT_THAT(ListNames("/"), IsEmpty());
}

TEST_F(NameRemovalTest, EachFileIsEitherRenamedOrDeletedOnce) {
  const auto renamer = StartClient("renamer", 1);
  std::vector<FileInfo> deleted_files;
  std::size_t renamed_count = 0;
  for (int round = 0; round < 40; ++round) {
    faults_ = {};
    const std::vector<FileInfo> files = CreateFiles(4);
    const RenameRequest rename{{.path = names_.back()}, {.path = names_.back() + "-renamed"}};
    const std::vector<std::string> names(names_.end() - 4, names_.end());
    faults_ = {.duplicate_probability = 0.1, .late_probability = 0.1};
    auto removal =
        RemoveNames(client_->meta, kRootDirectoryId, names, false, revision_, GetDeadline());
    revision_ = MakeRequest().max_revision;
    auto renaming = renamer->meta.Rename(rename, GetDeadline());
    if (round % 2 == 0) renaming.Start();
    simulator_.RunFor(round * 100us);
    removal.Start();
    const bool is_renamed = RunTask(std::move(renaming)).ok();
    ASSERT_TRUE(RunTask(std::move(removal)).ok());
    renamed_count += is_renamed;
    deleted_files.insert(deleted_files.end(), files.begin(), files.end() - is_renamed);
  }
  EXPECT_GT(renamed_count, 0);
  EXPECT_LT(renamed_count, 40);
  simulator_.RunFor(3s);
  EXPECT_EQ(CountKeys(kEntries), renamed_count);
  EXPECT_EQ(CountKeys(kFiles), renamed_count + 1);
  ExpectDeletionEvents(deleted_files);
}

TEST_F(NameRemovalTest, ACompactionDropsTheTruncatesOfAllDeletedFiles) {
  ASSERT_TRUE(StartService(0, {.max_event_count = 4}).ok());
  for (const FileInfo& file : CreateFiles(10)) ASSERT_TRUE(CommitTruncate(file, 1)->is_committed);
  RemoveAll(names_);
  simulator_.RunFor(3 * ClusterSettings().GetLeaseDuration());
  EXPECT_EQ(CountKeys(kEvents), 0);
}

TEST_F(NameRemovalTest, AnEarlierFormatGetsAnEventForEachFile) {
  const std::vector<FileInfo> files = CreateFiles(20);
  // As after the restore of a backup from before an upgrade.
  revision_ = MakeRequest().max_revision;
  ASSERT_TRUE(database_.Apply({.puts = {{kActiveFormatKey, EncodeValue(ActiveFormat{8})}}}).ok());
  EXPECT_THAT(RemoveAll({names_.begin(), names_.begin() + 10}), testing::Each(0));
  EXPECT_THAT(RemoveAll({names_.begin() + 10, names_.end()}), testing::Each(0));
  simulator_.RunFor(3s);
  EXPECT_EQ(CountKeys(kEvents), 20);
  ExpectDeletionEvents(files);
}

TEST_F(NameRemovalTest, InvalidListsAreRefused) {
  CreateFiles(RemoveFilesRequest::kMaxNameCount + 1);
  RemoveFilesRequest request = MakeRequest();
  EXPECT_EQ(GetCode(request), EINVAL);
  request.names = {"0", "0"};
  EXPECT_EQ(GetCode(request), EINVAL);
  request.names = {"0", std::string(kMaxNameSize + 1, 'n')};
  EXPECT_EQ(GetCode(request), ENAMETOOLONG);
  EXPECT_EQ(CountKeys(kEntries), names_.size());
}

}  // namespace
}  // namespace stripeflow::meta
