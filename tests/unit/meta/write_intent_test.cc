#include "meta/active_format.h"
#include "meta_client/meta_session.h"
#include "protocol/migration_messages.h"
#include "protocol/write_intent_messages.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum WriteIntentAction;

constexpr Table kIntents{"/stripeflow/intent/"};
constexpr Table kIndex{"/stripeflow/intent_path/"};
constexpr Table kMovedRanges{"/stripeflow/intent_moved/"};
constexpr SessionId kSession = 7;  // It is never renewed.
constexpr std::uint64_t kIntentId = 5;

class WriteIntentTest : public MetaFixture {
 protected:
  WriteIntentTest() : MetaFixture(Redundancy::kNone) {
    StartServers(1);
    EXPECT_TRUE(Create("/job", FileType::kDirectory).ok());
    EXPECT_TRUE(Create("/job/rank", FileType::kDirectory).ok());
    file_ = *Create("/job/rank/file");
    EXPECT_EQ(GetCode(OpenSessionRequest{.session = kSession}), 0);
  }

  UpdateWriteIntentsRequest MakeRequest(WriteIntentAction action) {
    return {kSession, ++sequence_, {{file_.id, kIntentId, action}}};
  }
  std::vector<std::uint64_t> Apply(WriteIntentAction action) {
    return Call(MakeRequest(action))->existing_ids;
  }
  std::size_t CountIntentKeys() {
    return CountKeys(kIntents) + CountKeys(kIndex) + CountKeys(kMovedRanges);
  }
  // Runs `change_names` while the session of each file's intent is open, and then ends it.
  void RunBeforeDeathOfWriter(const Callback& change_names, const std::vector<FileId>& files = {}) {
    MetaSession session(client_->meta);
    UpdateWriteIntentsRequest request{
        *RunTask(session.Open(GetDeadline())), 1, {{file_.id, kIntentId, kAdd}}};
    for (const FileId file : files) request.changes.push_back({file, kIntentId + file, kAdd});
    ASSERT_EQ(GetCode(request), 0);
    ASSERT_TRUE(Create("/next", FileType::kDirectory).ok());
    change_names();
    ASSERT_TRUE(RunTask(session.Close(GetDeadline())).ok());
  }
  int Link(const std::string& path) {
    return GetCode(LinkRequest{.file = file_.id, .path = {.path = path}});
  }

  FileInfo file_;
  std::uint64_t sequence_ = 0;
};

TEST_F(WriteIntentTest, ASilentSessionRefusesNewNamesUntilTheAttributeIsRemoved) {
  EXPECT_THAT(Apply(kAdd), ElementsAre(kIntentId));
  EXPECT_EQ(Rename("/job/rank/file", "/state"), EIO);
  EXPECT_EQ(Rename("/job", "/state"), EIO);
  EXPECT_EQ(GetCode(LinkRequest{.file = file_.id, .path = {.path = "/state"}}), EIO);
  const auto attributes = Call(GetExtendedAttributesRequest{file_.id})->attributes;
  ASSERT_EQ(attributes.size(), 1);
  const SetExtendedAttributeRequest removal{.file = file_.id, .name = attributes[0].name};
  ASSERT_TRUE(RunTask(client_->meta.SetExtendedAttribute(removal, GetDeadline())).ok());
  EXPECT_EQ(Rename("/job", "/state"), 0);
  EXPECT_EQ(Rename("/state/rank/file", "/file"), 0);
}

TEST_F(WriteIntentTest, ADelayedAdditionDoesNotBringARemovedIntentBack) {
  const UpdateWriteIntentsRequest addition = MakeRequest(kAdd);
  EXPECT_THAT(Call(addition)->existing_ids, ElementsAre(kIntentId));
  EXPECT_THAT(Call(addition)->existing_ids, ElementsAre(kIntentId));
  EXPECT_THAT(Apply(kRemove), IsEmpty());
  EXPECT_THAT(Call(addition)->existing_ids, IsEmpty());
  EXPECT_EQ(CountIntentKeys(), 0);
}

TEST_F(WriteIntentTest, AnAbandonmentAfterATruncateStoresNothing) {
  Apply(kAdd);
  ASSERT_TRUE(CommitTruncate(*LookUp("/job/rank/file"), 0).ok());
  EXPECT_THAT(Apply(kAbandon), IsEmpty());
  EXPECT_EQ(Rename("/job", "/state"), 0);
}

TEST_F(WriteIntentTest, ItFollowsTheFileIntoItsCopy) {
  Apply(kAdd);
  const ReplaceFileRequest replacement{.original = file_, .copy = Create("/copy")->id};
  ASSERT_EQ(GetCode(replacement), 0);
  EXPECT_EQ(Rename("/job/rank/file", "/state"), EIO);
  EXPECT_EQ(Rename("/job", "/state"), EIO);
  EXPECT_EQ(GetCode(UpdateWriteIntentsRequest{.changes = {{file_.id, kIntentId, kRemove}}}), 0);
  EXPECT_EQ(CountIntentKeys(), 0);
}

TEST_F(WriteIntentTest, ItFollowsTheFileIntoAnotherDirectory) {
  RunBeforeDeathOfWriter([&] { ASSERT_EQ(Rename("/job/rank/file", "/next/file"), 0); });
  EXPECT_EQ(Rename("/next", "/state"), EIO);
  EXPECT_EQ(Rename("/job", "/state"), 0);
}

TEST_F(WriteIntentTest, ItFollowsItsDirectoryAcrossSeveralMoves) {
  ASSERT_TRUE(Create("/last", FileType::kDirectory).ok());
  const std::vector<FileId> files = {Create("/job/rank/second")->id, Create("/job/rank/third")->id};
  RunBeforeDeathOfWriter(
      [&] {
        ASSERT_EQ(Rename("/job/rank", "/next/rank"), 0);
        ASSERT_EQ(Rename("/next", "/last/next"), 0);
      },
      files);
  simulator_.RunFor(2min);
  for (const char* path : {"/last", "/last/next", "/last/next/rank"})
    EXPECT_EQ(Rename(path, "/state"), EIO) << path;
  EXPECT_EQ(Rename("/job", "/state"), 0);
  for (const std::string name : {"file", "second", "third"})
    ASSERT_EQ(Remove("/last/next/rank/" + name), 0);
  EXPECT_EQ(Rename("/last", "/first"), 0);
  simulator_.RunFor(2min);
  EXPECT_EQ(CountIntentKeys(), 0);
}

TEST_F(WriteIntentTest, ItCoversTheDirectoryOfEachLinkAlsoInACopy) {
  RunBeforeDeathOfWriter([&] { ASSERT_EQ(Link("/next/file"), 0); });
  EXPECT_EQ(Rename("/next", "/state"), EIO);
  const ReplaceFileRequest replacement{.original = *LookUp("/next/file"),
                                       .copy = Create("/copy")->id};
  ASSERT_EQ(GetCode(replacement), 0);
  simulator_.RunFor(2min);
  EXPECT_EQ(Rename("/next", "/state"), EIO);
  EXPECT_EQ(Rename("/job", "/state"), EIO);
  ASSERT_EQ(Remove("/job/rank/file"), 0);
  EXPECT_EQ(Rename("/next", "/state"), EIO);
  EXPECT_EQ(Rename("/job", "/state"), 0);
}

TEST_F(WriteIntentTest, ItFollowsTheFileBelowTheDepthOfTheIndex) {
  RunBeforeDeathOfWriter([&] {
    std::string path = "/next";
    for (int depth = 0; depth < 70; ++depth)
      ASSERT_TRUE(Create(path += "/d", FileType::kDirectory).ok());
    ASSERT_EQ(Rename("/job/rank/file", path + "/file"), 0);
  });
  EXPECT_EQ(Rename("/next", "/state"), EIO);
}

TEST_F(WriteIntentTest, TheKeysOfADeletedFileAreDeleted) {
  Apply(kAdd);
  Apply(kAbandon);
  simulator_.RunFor(2min);
  EXPECT_EQ(CountIntentKeys(), 2);
  ASSERT_EQ(Remove("/job/rank/file"), 0);
  EXPECT_EQ(Rename("/job", "/state"), 0);
  simulator_.RunFor(2min);
  EXPECT_EQ(CountIntentKeys(), 0);
}

TEST_F(WriteIntentTest, NothingIsStoredBeforeTheFormatIsActive) {
  ASSERT_TRUE(database_.Apply({.deletions = {{kActiveFormatKey}}}).ok());
  EXPECT_EQ(GetCode(MakeRequest(kAdd)), EPROTONOSUPPORT);
  EXPECT_EQ(CountIntentKeys(), 0);
}

}  // namespace
}  // namespace stripeflow::meta
