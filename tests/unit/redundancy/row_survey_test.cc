#include "redundancy/unconfirmed_writes/row_survey.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

constexpr ServerId kHome = 0;
constexpr ServerId kMateHome = 1;
constexpr GroupId kFirstRow = kPlaceholderIdLimit;

class RowSurveyTest : public testing::Test {
 protected:
  void AddRow(ServerId holder, GroupId id) {
    survey_.AddReply(holder, {.rows = {{id, /*has_single_member=*/false, {kHome, kMateHome}}}});
  }
  void AddMirror(ServerId holder, GroupId id) {
    survey_.AddReply(holder, {.rows = {{id, /*has_single_member=*/true, {kHome}}}});
  }
  void AddLoss(ServerId server) { survey_.AddReply(server, {.lacks_records = true}); }
  void AddRestart(ServerId server) { survey_.AddReply(server, {.may_have_restarted = true}); }

  RowSurvey survey_{Placement(), 2, {{.home = kHome}}};
};

TEST_F(RowSurveyTest, GroupIsWholeOnlyWithItsOwnSecondRow) {
  AddRow(2, kFirstRow);
  AddRow(3, kFirstRow);
  AddRow(4, kFirstRow + 3);
  EXPECT_FALSE(survey_.HasWholeGroup());
  EXPECT_FALSE(survey_.MayHaveBeenProtected());
  AddRow(5, kFirstRow + 1);
  EXPECT_TRUE(survey_.HasWholeGroup());
  EXPECT_TRUE(survey_.MayHaveBeenProtected());
}

TEST_F(RowSurveyTest, AnyTwoMirrorsAreWholeAndOneMayHaveBeenRead) {
  AddMirror(2, kFirstRow);
  EXPECT_FALSE(survey_.HasWholeGroup());
  EXPECT_TRUE(survey_.MayHaveBeenProtected());
  AddMirror(3, kFirstRow + 4);
  EXPECT_TRUE(survey_.HasWholeGroup());
}

TEST_F(RowSurveyTest, OnlyALossOutsideTheMembersCanHideTheSecondRow) {
  AddRow(2, kFirstRow);
  AddLoss(kHome);
  AddLoss(kMateHome);
  EXPECT_FALSE(survey_.MayHaveBeenProtected());
  AddLoss(3);
  EXPECT_TRUE(survey_.MayHaveBeenProtected());
}

TEST_F(RowSurveyTest, RestartsCountOnlyForAFragmentThatIsNotKnownFromARow) {
  AddRestart(3);
  AddRestart(4);
  EXPECT_TRUE(survey_.MayHaveBeenProtected());
  AddRow(2, kFirstRow);
  EXPECT_FALSE(survey_.MayHaveBeenProtected());
  survey_ = RowSurvey(Placement(), 2, {{.home = kHome}, FragmentState::kMissing});
  AddRestart(3);
  AddRestart(4);
  EXPECT_FALSE(survey_.MayHaveBeenProtected());
}

TEST_F(RowSurveyTest, TwoLossesCanHideAWholeGroup) {
  AddLoss(kHome);
  AddLoss(2);
  EXPECT_FALSE(survey_.MayHaveBeenProtected());
  AddLoss(3);
  EXPECT_TRUE(survey_.MayHaveBeenProtected());
}

}  // namespace
}  // namespace stripeflow
