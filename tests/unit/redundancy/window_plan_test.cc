#include "redundancy/reconciler/window_plan.h"

#include <gmock/gmock.h>

#include <set>

namespace stripeflow {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr std::uint64_t kSize = 1000;

class WindowPlanTest : public ::testing::Test {
 protected:
  // The first `live_size` bytes of the fragment are live.
  FragmentKey AddFragment(ServerId home, std::uint64_t offset, std::uint64_t live_size = kSize) {
    const Fragment fragment{.home = home, .version = ++last_version_, .extents = {{offset, kSize}}};
    KnownFragment& known = state_.fragments[fragment.GetKey()];
    known.entry.fragment = fragment;
    known.is_readable = true;
    state_.spare_bytes[home] += kSize;
    if (live_size != 0) known.live_extents = {{offset, live_size}};
    return fragment.GetKey();
  }
  void AddGroup(const std::vector<FragmentKey>& keys, bool is_provisional = false) {
    ParityGroup& group = state_.groups.emplace_back(HeldGroup{.rows = {{99}}}).group;
    for (const FragmentKey& key : keys) {
      group.members.push_back(
          {.fragment = state_.fragments.at(key).entry.fragment, .is_provisional = is_provisional});
    }
  }
  // Its home has no room for it.
  void MoveToDelegate(const FragmentKey& key) {
    KnownFragment& known = state_.fragments.at(key);
    known.entry.state = FragmentState::kRemote;
    known.is_readable = false;
    known.lacks_space = true;
  }
  static std::set<FragmentKey> GetRegroupedKeys(const WindowPlan& plan) {
    std::set<FragmentKey> keys;
    for (const auto& members : plan.new_groups) {
      for (const PlannedMember& member : members) EXPECT_TRUE(keys.insert(member.key).second);
    }
    return keys;
  }

  WindowState state_{.max_member_count = 3};
  Version last_version_ = 0;
};

class TwoRowPlanTest : public WindowPlanTest {
 protected:
  TwoRowPlanTest() { state_.parity_count = 2; }

  // AddGroup adds only row 0.
  void AddWholeGroup(const std::vector<FragmentKey>& keys) {
    AddGroup(keys);
    state_.groups.back().rows.push_back({98, 1});
  }
};

TEST_F(TwoRowPlanTest, JoinsOnlyTheOtherRowOfTheSameMembersInAnotherDomain) {
  AddGroup({AddFragment(0, 0), AddFragment(1, 0)});
  HeldGroup& held = state_.groups.front();
  const std::vector<GroupMember>& members = held.group.members;
  EXPECT_FALSE(state_.TryAddRow(held, 98, {0, members}));
  EXPECT_FALSE(state_.TryAddRow(held, 98, {3, members}));
  EXPECT_FALSE(state_.TryAddRow(held, 99, {1, members}));
  EXPECT_FALSE(state_.TryAddRow(held, 98, {1, {members[1], members[0]}}));
  EXPECT_TRUE(state_.TryAddRow(held, 98, {1, members}));
  EXPECT_TRUE(PlanProtection(state_).IsEmpty());
}

TEST_F(TwoRowPlanTest, ReplacesALoneRow) {
  AddGroup({AddFragment(0, 0), AddFragment(1, 0)});
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(GetRegroupedKeys(plan), SizeIs(2));
  EXPECT_THAT(plan.freed_groups, ElementsAre(0));
}

TEST_F(TwoRowPlanTest, ReclamationLeavesALoneRowToItsWriterAndKeepsWhatItHides) {
  state_.is_reclamation = true;
  AddWholeGroup({AddFragment(0, 0, 0)});
  AddGroup({AddFragment(0, 0), AddFragment(1, 0)});
  EXPECT_TRUE(PlanProtection(state_).IsEmpty());
}

TEST_F(TwoRowPlanTest, FreeingKeepsWhatAFragmentWithALoneRowHides) {
  AddWholeGroup({AddFragment(0, 0, 0)});
  AddGroup({AddFragment(0, 0), AddFragment(1, 0)});
  EXPECT_TRUE(PlanFreeing(state_).IsEmpty());
}

TEST_F(TwoRowPlanTest, NarrowingMovesOnlyTheLastMember) {
  state_.max_member_count = 5;
  std::vector<FragmentKey> keys(5);
  for (ServerId home = 0; home < keys.size(); ++home) keys[home] = AddFragment(home, 0);
  AddWholeGroup(keys);
  state_.acting_servers = {3};
  state_.fragments.at(keys[3]).entry.state = FragmentState::kRemote;
  state_.fragments.at(keys[3]).entry.delegate = 1;
  const WindowPlan plan = PlanProtection(state_);
  std::vector<ServerId> homes;
  for (const PlannedMember& member : plan.new_groups.at(0)) homes.push_back(member.key.home);
  EXPECT_THAT(homes, ElementsAre(0, 4, 2, 3));
}

TEST_F(TwoRowPlanTest, LostFragmentGetsAPlaceholderOnlyIfAllItsMissingRowsMayBeLost) {
  const FragmentKey lost = AddFragment(0, 0);
  state_.fragments.at(lost).is_readable = false;
  state_.repairing_servers = {0, 5};
  EXPECT_THAT(PlanProtection(state_).new_groups, IsEmpty());
  AddGroup({lost, AddFragment(1, 0, 0)});
  EXPECT_THAT(GetRegroupedKeys(PlanProtection(state_)), ElementsAre(lost));
  state_.groups.back().rows.push_back({98, 1});
  EXPECT_THAT(PlanProtection(state_).new_groups, IsEmpty());
}

TEST_F(WindowPlanTest, LeavesProtectedLiveDataAlone) {
  AddGroup({AddFragment(0, 0), AddFragment(1, 0), AddFragment(2, 0)});
  EXPECT_TRUE(PlanProtection(state_).IsEmpty());
  EXPECT_TRUE(PlanCompaction(state_).IsEmpty());
}

TEST_F(WindowPlanTest, GroupsUnprotectedFragmentsOnDistinctHomes) {
  for (std::uint64_t row = 0; row < 6; ++row) {
    for (ServerId home = 0; home < 4; ++home) AddFragment(home, row * kSize);
  }
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(GetRegroupedKeys(plan), SizeIs(24));
  ASSERT_THAT(plan.new_groups, SizeIs(8));
  for (const auto& members : plan.new_groups) {
    std::set<ServerId> homes;
    for (const PlannedMember& member : members) {
      homes.insert(member.key.home);
      EXPECT_TRUE(member.is_provisional);
    }
    EXPECT_THAT(homes, SizeIs(3));
  }
}

TEST_F(WindowPlanTest, FreesFencedFragmentButGroupsALiveOneProvisionally) {
  const FragmentKey dead = AddFragment(0, 0, 0);
  AddFragment(0, 0);
  for (auto& [key, known] : state_.fragments) known.is_fenced = true;
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(plan.freed_fragments, ElementsAre(dead));
  EXPECT_TRUE(plan.new_groups.at(0).at(0).is_provisional);
}

TEST_F(WindowPlanTest, PlanForAFullDiskProtectsAWriteInFlightOnlyIfItHidesData) {
  state_.is_reclamation = state_.has_full_disk = true;
  AddFragment(0, 0, 0);
  const FragmentKey hiding = AddFragment(0, 0);
  state_.fragments.at(AddFragment(1, 0, 0)).is_truncated = true;
  AddFragment(1, 0);
  EXPECT_THAT(GetRegroupedKeys(PlanProtection(state_)), ElementsAre(hiding));
}

TEST_F(WindowPlanTest, ReclamationLeavesAYoungWriteToItsWriterAndKeepsWhatItHides) {
  state_.is_reclamation = true;
  const FragmentKey dead = AddFragment(0, kSize, 0);
  AddGroup({dead});
  const FragmentKey young = AddFragment(0, kSize);
  EXPECT_TRUE(PlanProtection(state_).IsEmpty());
  EXPECT_EQ(PlanProtection(state_).deferred_offsets, (Extent{kSize, 1}));
  state_.fragments.at(young).is_expired = true;
  EXPECT_THAT(GetRegroupedKeys(PlanProtection(state_)), ElementsAre(young));
  EXPECT_THAT(PlanProtection(state_).freed_fragments, ElementsAre(dead));
}

TEST_F(WindowPlanTest, FreeingKeepsAGroupWhoseDeadMemberIsAtADelegate) {
  const FragmentKey remote = AddFragment(0, 0, 0);
  state_.fragments.at(remote).entry.state = FragmentState::kRemote;
  state_.fragments.at(remote).is_readable = false;
  AddGroup({remote, AddFragment(1, 0)});
  EXPECT_TRUE(PlanFreeing(state_).IsEmpty());
}

TEST_F(WindowPlanTest, FreeingKeepsOnlyTheLatestProtectedValueBehindAnUnprotectedOne) {
  const FragmentKey oldest = AddFragment(0, 0, 0);
  AddGroup({oldest});
  AddGroup({AddFragment(0, 0, 0)});
  AddFragment(0, 0, 0);
  AddFragment(0, 0);
  const WindowPlan plan = PlanFreeing(state_);
  EXPECT_THAT(plan.freed_groups, ElementsAre(0));
  EXPECT_THAT(plan.freed_fragments, ElementsAre(oldest));
}

TEST_F(WindowPlanTest, FreeingDropsAValueWithoutAGroupOnlyIfItsReplacementIsOnTheSameDisk) {
  const FragmentKey behind_stored = AddFragment(0, 0, 0);
  AddFragment(0, 0);
  AddFragment(1, 0, 0);
  MoveToDelegate(AddFragment(1, 0));
  AddFragment(2, 0, 0);
  state_.fragments.at(AddFragment(2, 0)).is_readable = false;
  for (auto& [key, known] : state_.fragments) known.is_below_floor = true;
  EXPECT_THAT(PlanFreeing(state_).freed_fragments, ElementsAre(behind_stored));
}

TEST_F(WindowPlanTest, FreeingCountsAGroupWithAMemberAtItsDelegateAsProtection) {
  const FragmentKey dead = AddFragment(0, 0, 0);
  AddGroup({dead});
  const FragmentKey remote = AddFragment(0, 0);
  AddGroup({remote});
  MoveToDelegate(remote);
  EXPECT_THAT(PlanFreeing(state_).freed_fragments, ElementsAre(dead));
  EXPECT_THAT(PlanProtection(state_).freed_fragments, ElementsAre(dead));
  state_.fragments.at(remote).lacks_space = false;  // It could not be fetched.
  EXPECT_TRUE(PlanFreeing(state_).IsEmpty());
}

TEST_F(WindowPlanTest, FreeingWithoutParityNeedsNoGroupAndNoPull) {
  state_.max_member_count = 0;
  const std::vector<FragmentKey> dead = {AddFragment(0, 0, 0), AddFragment(0, kSize, 0)};
  AddFragment(0, 0);
  KnownFragment& remote = state_.fragments.at(AddFragment(0, kSize));
  remote.entry.state = FragmentState::kRemote;
  remote.is_readable = false;
  EXPECT_EQ(PlanFreeing(state_).freed_fragments, dead);
}

TEST_F(WindowPlanTest, FragmentThatLacksSpaceGetsNoPlaceholderAndDelaysNoOther) {
  state_.repairing_servers = {1};
  KnownFragment& remote = state_.fragments.at(AddFragment(0, 0));
  remote.is_readable = false;
  remote.lacks_space = true;
  const FragmentKey stored = AddFragment(0, kSize);
  EXPECT_THAT(GetRegroupedKeys(PlanProtection(state_)), ElementsAre(stored));
}

TEST_F(WindowPlanTest, FreesWritersGroupOnlyTogetherWithTheProvisionalOne) {
  const FragmentKey dead = AddFragment(0, 0, 0);
  AddGroup({dead});
  AddGroup({dead, AddFragment(1, 0)}, /*is_provisional=*/true);
  EXPECT_TRUE(PlanProtection(state_).IsEmpty());
  const WindowPlan plan = PlanCompaction(state_);
  EXPECT_THAT(plan.freed_groups, ElementsAre(0, 1));
  EXPECT_THAT(plan.freed_fragments, ElementsAre(dead));
}

// The state after a holder returns from a failover in which one member was freed.
TEST_F(WindowPlanTest, FreesWritersGroupThatLacksMemberAlthoughTheProvisionalOneStays) {
  const FragmentKey freed = AddFragment(0, 0);
  const FragmentKey live = AddFragment(1, 0);
  AddGroup({freed, live});
  AddGroup({live}, /*is_provisional=*/true);
  state_.fragments.erase(freed);
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(plan.freed_groups, ElementsAre(0));
  EXPECT_THAT(plan.freed_fragments, IsEmpty());
  EXPECT_FALSE(plan.deferred_offsets);
}

TEST_F(WindowPlanTest, TrimsOnlyWhatTheHomeHasRoomFor) {
  for (std::uint64_t row = 0; row < 4; ++row) AddGroup({AddFragment(0, row * kSize, 100)});
  state_.spare_bytes[0] = 250;
  EXPECT_THAT(PlanCompaction(state_).trims, SizeIs(2));
}

TEST_F(WindowPlanTest, FreesDeadGroupAndProtectsItsReplacement) {
  const FragmentKey dead = AddFragment(0, 0, 0);
  const FragmentKey replacement = AddFragment(0, 0);
  AddGroup({dead});
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(GetRegroupedKeys(plan), ElementsAre(replacement));
  EXPECT_THAT(plan.freed_groups, ElementsAre(0));
  EXPECT_THAT(plan.freed_fragments, ElementsAre(dead));
}

TEST_F(WindowPlanTest, OnFullDisksFreesOnlyWhatProtectedFragmentsHide) {
  const FragmentKey dead = AddFragment(0, 0, 0);
  AddGroup({dead});
  AddGroup({AddFragment(0, 0)});
  AddGroup({AddFragment(0, kSize, 0)});
  AddFragment(0, kSize);
  const WindowPlan plan = PlanFreeing(state_);
  EXPECT_THAT(plan.new_groups, IsEmpty());
  EXPECT_THAT(plan.freed_groups, ElementsAre(0));
  EXPECT_THAT(plan.freed_fragments, ElementsAre(dead));
}

TEST_F(WindowPlanTest, KeepsDeadFragmentThatLiveMateNeeds) {
  AddGroup({AddFragment(0, 0, 0), AddFragment(1, 0)});
  EXPECT_TRUE(PlanProtection(state_).IsEmpty());
}

TEST_F(WindowPlanTest, FreesFragmentWithoutWritersGroupOnlyBelowFloor) {
  const FragmentKey ungrouped = AddFragment(0, 0, 0);
  const FragmentKey provisional = AddFragment(1, 0, 0);
  AddGroup({provisional}, /*is_provisional=*/true);
  EXPECT_THAT(PlanProtection(state_).freed_fragments, IsEmpty());
  EXPECT_TRUE(PlanProtection(state_).deferred_offsets);

  for (auto& [key, known] : state_.fragments) known.is_below_floor = true;
  EXPECT_THAT(PlanProtection(state_).freed_fragments, ElementsAre(ungrouped, provisional));
  EXPECT_FALSE(PlanProtection(state_).deferred_offsets);
}

TEST_F(WindowPlanTest, ReplacesGroupThatLacksMember) {
  const FragmentKey absent = AddFragment(0, 0);
  const FragmentKey mate = AddFragment(1, 0);
  AddGroup({absent, mate});
  state_.fragments.erase(absent);
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(GetRegroupedKeys(plan), ElementsAre(mate));
  EXPECT_THAT(plan.freed_groups, ElementsAre(0));
}

TEST_F(WindowPlanTest, KeepsADeadFragmentThatMayAlsoBeInAGroupOnAnAbsentDisk) {
  state_.has_absent_disk = true;
  const FragmentKey regrouped = AddFragment(0, 0, 0);
  const FragmentKey original = AddFragment(1, 0, 0);
  AddGroup({regrouped, original});
  state_.fragments.at(regrouped).may_have_absent_group = true;
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(plan.freed_fragments, ElementsAre(original));
  EXPECT_EQ(plan.deferred_offsets, (Extent{0, 1}));
}

TEST_F(WindowPlanTest, GroupOfARebuiltMemberLosesOnlyTheMemberAtItsDelegate) {
  const std::vector<FragmentKey> keys = {AddFragment(0, 0), AddFragment(1, 0), AddFragment(2, 0),
                                         AddFragment(3, 0)};
  AddGroup(keys);
  state_.acting_servers = {3};
  state_.fragments.at(keys[3]).entry.state = FragmentState::kRemote;
  state_.fragments.at(keys[3]).entry.delegate = 1;
  const WindowPlan plan = PlanProtection(state_);
  ASSERT_THAT(plan.new_groups, ElementsAre(SizeIs(3), SizeIs(1)));
  EXPECT_EQ(plan.new_groups[0][0].narrowed_group, 0U);
  EXPECT_EQ(plan.new_groups[1][0].key, keys[1]);
  EXPECT_THAT(plan.freed_groups, ElementsAre(0));
}

TEST_F(WindowPlanTest, KeepsOneOfDuplicateGroupsAndPrefersWriters) {
  const std::vector<FragmentKey> keys = {AddFragment(0, 0), AddFragment(1, 0)};
  AddGroup(keys, /*is_provisional=*/true);
  AddGroup(keys);
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(plan.freed_groups, ElementsAre(0));
  EXPECT_THAT(plan.new_groups, IsEmpty());
}

TEST_F(WindowPlanTest, KeepsGroupOfLostFragmentAndWhatItHides) {
  AddGroup({AddFragment(0, 0, 0)});
  const FragmentKey lost = AddFragment(0, 0);
  const FragmentKey mate = AddFragment(1, 0);
  AddGroup({lost, mate});
  state_.fragments.at(lost).is_readable = false;
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(GetRegroupedKeys(plan), ElementsAre(mate));
  EXPECT_THAT(plan.freed_groups, IsEmpty());
  EXPECT_THAT(plan.freed_fragments, IsEmpty());
}

// Each of two dead members is outside in the other's window, where it counts as live and lost.
TEST_F(WindowPlanTest, LostMembersOfDifferentWindowsDoNotKeepEachOther) {
  const FragmentKey missing = AddFragment(0, 0, 0);
  const FragmentKey outside = AddFragment(1, 0);
  const FragmentKey overwritten = AddFragment(1, 0, 0);
  AddGroup({missing, outside});
  AddGroup({overwritten});
  state_.fragments.at(missing).entry.state = FragmentState::kMissing;
  state_.fragments.at(missing).is_readable = false;
  state_.fragments.at(outside).is_readable = false;
  state_.fragments.at(outside).is_outside = true;
  const WindowPlan plan = PlanProtection(state_);
  EXPECT_THAT(plan.freed_groups, ElementsAre(1));
  EXPECT_THAT(plan.freed_fragments, ElementsAre(missing, overwritten));
  EXPECT_FALSE(HasUnreadableData(state_));
}

TEST_F(WindowPlanTest, RecordsNoLostFragmentWhoseParityCannotHaveBeenLost) {
  state_.fragments.at(AddFragment(0, 0)).is_readable = false;
  EXPECT_TRUE(PlanProtection(state_).IsEmpty());
  state_.repairing_servers = {0};
  EXPECT_TRUE(PlanProtection(state_).IsEmpty());
}

TEST_F(WindowPlanTest, RecordsLostFragmentInPlaceholderThatProtectsNothing) {
  state_.repairing_servers = {2};
  const FragmentKey lost = AddFragment(0, 0);
  AddFragment(1, 0);
  state_.fragments.at(lost).is_readable = false;
  const WindowPlan plan = PlanProtection(state_);
  ASSERT_THAT(plan.new_groups, ElementsAre(SizeIs(1), SizeIs(1)));
  EXPECT_EQ(plan.new_groups[1][0].key, lost);

  AddGroup({lost});
  state_.groups[0].group.crc = 1;
  EXPECT_FALSE(GetRegroupedKeys(PlanProtection(state_)).contains(lost));
  state_.fragments.at(lost).is_readable = true;
  EXPECT_TRUE(GetRegroupedKeys(PlanProtection(state_)).contains(lost));
}

TEST_F(WindowPlanTest, CompactionTrimsAndRegroupsSurvivors) {
  const FragmentKey dead = AddFragment(0, 0, 0);
  const FragmentKey half_live = AddFragment(1, 0, kSize / 2);
  const FragmentKey live = AddFragment(2, 0);
  AddGroup({dead, half_live, live});
  const WindowPlan plan = PlanCompaction(state_);
  ASSERT_THAT(plan.trims, SizeIs(1));
  EXPECT_EQ(plan.trims[0].key, half_live);
  EXPECT_THAT(plan.trims[0].live_extents, ElementsAre(Extent{0, kSize / 2}));
  EXPECT_THAT(GetRegroupedKeys(plan), ElementsAre(half_live, live));
  EXPECT_FALSE(plan.new_groups[0][0].is_provisional);
  EXPECT_THAT(plan.freed_fragments, ElementsAre(dead, half_live));
}

TEST_F(WindowPlanTest, CompactionMergesMirrorsOnlyIfThatSavesSpace) {
  AddGroup({AddFragment(0, 0)});
  AddGroup({AddFragment(0, kSize)});
  EXPECT_TRUE(PlanCompaction(state_).IsEmpty());
  AddGroup({AddFragment(1, 0)});
  EXPECT_THAT(PlanCompaction(state_).new_groups, SizeIs(2));
}

TEST_F(WindowPlanTest, WithoutParityFreesAndTrimsAtOnce) {
  state_.max_member_count = 0;
  const FragmentKey dead = AddFragment(0, 0, 0);
  const FragmentKey half_live = AddFragment(0, kSize, kSize / 2);
  EXPECT_THAT(PlanProtection(state_).freed_fragments, ElementsAre(dead));
  const WindowPlan plan = PlanCompaction(state_);
  EXPECT_THAT(plan.freed_fragments, ElementsAre(dead, half_live));
  EXPECT_THAT(plan.new_groups, IsEmpty());
}

}  // namespace
}  // namespace stripeflow
