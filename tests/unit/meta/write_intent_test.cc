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
  std::size_t CountIntentKeys() { return CountKeys(kIntents) + CountKeys(kIndex); }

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
  MetaSession session(client_->meta);
  const SessionId id = *RunTask(session.Open(GetDeadline()));
  ASSERT_EQ(GetCode(UpdateWriteIntentsRequest{id, 1, {{file_.id, kIntentId, kAdd}}}), 0);
  ASSERT_TRUE(Create("/next", FileType::kDirectory).ok());
  ASSERT_EQ(Rename("/job/rank/file", "/next/file"), 0);
  ASSERT_TRUE(RunTask(session.Close(GetDeadline())).ok());
  EXPECT_EQ(Rename("/next", "/state"), EIO);
  EXPECT_EQ(Rename("/job", "/state"), 0);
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
