#include <gmock/gmock.h>

#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecordsTest : public StoreTest {
 protected:
  std::vector<Version> FindVersions(std::vector<Extent> ranges) {
    std::vector<Version> versions;
    const Result<RangeSnapshot> found = RunTask(store->FindFragments(1, kHome, std::move(ranges)));
    for (const StoredFragment& stored : found->fragments) {
      versions.push_back(stored.entry.fragment.version);
    }
    return versions;
  }

  // Puts one fragment in `state`, and returns the state that the index then has.
  FragmentState PutState(FragmentState state) {
    PutFragment put = MakeFragment(1, 1, {{0, 10}});
    put.entry.state = state;
    EXPECT_OK(Append(put));
    return RunTask(store->GetFragment(1, put.entry.fragment.GetKey()))->value().entry.state;
  }
};

TEST_F(RecordsTest, FindsExactlyTheOverlappingFragments) {
  ASSERT_OK(AppendAll<PutFragment>(
      {MakeFragment(1, 1, {{0, 100}}), MakeFragment(1, 2, {{100, kChunkSize}}),
       MakeFragment(1, 3, {{50, 10}, {9000, 10}}), MakeFragment(2, 4, {{0, 100}})}));
  EXPECT_THAT(FindVersions({{99, 1}}), ElementsAre(1));
  EXPECT_THAT(FindVersions({{kChunkSize + 99, 1}}), ElementsAre(2));
  EXPECT_THAT(FindVersions({{kChunkSize + 100, 100}}), IsEmpty());
  EXPECT_THAT(FindVersions({{55, 1}, {9005, 1}}), ElementsAre(1, 3));
  EXPECT_THAT(FindVersions({{0, kMaxFileSize}}), ElementsAre(1, 3, 2));
}

TEST_F(RecordsTest, FindsASparseFragmentByEachExtentUntilItIsFreed) {
  const PutFragment sparse = MakeFragment(1, 1, {{0, 1}, {kGiB, 1}, {kMaxFileSize - 1, 1}});
  ASSERT_OK(Append(sparse));
  EXPECT_THAT(FindVersions({{kGiB, 1}}), ElementsAre(1));
  EXPECT_THAT(FindVersions({{kMaxFileSize - 1, 1}}), ElementsAre(1));
  EXPECT_THAT(FindVersions({{0, kMaxFileSize}}), ElementsAre(1));
  EXPECT_THAT(FindVersions({{kGiB + 1, kGiB}}), IsEmpty());
  ASSERT_OK(Append(FreeFragment{1, sparse.entry.fragment.GetKey()}));
  EXPECT_THAT(FindVersions({{0, kMaxFileSize}}), IsEmpty());
}

TEST_F(RecordsTest, AWeakerStateNeverReplacesAStrongerOne) {
  EXPECT_EQ(PutState(FragmentState::kMissing), FragmentState::kMissing);
  EXPECT_EQ(PutState(FragmentState::kRemote), FragmentState::kRemote);
  EXPECT_EQ(PutState(FragmentState::kMissing), FragmentState::kRemote);
  EXPECT_EQ(store->GetStatistics().used_bytes, 0);
  EXPECT_EQ(PutState(FragmentState::kStored), FragmentState::kStored);
  EXPECT_EQ(PutState(FragmentState::kRemote), FragmentState::kStored);
  EXPECT_EQ(PutState(FragmentState::kMissing), FragmentState::kStored);
}

TEST_F(RecordsTest, ADuplicateTakesNoMoreSpace) {
  const std::vector<Record> records = {MakeFragment(1, 1, {{0, 100}}),
                                       MakeGroup(1, 5, 100, {1, 2})};
  ASSERT_OK(AppendAll(records));
  const std::uint64_t used_bytes = store->GetStatistics().used_bytes;
  ASSERT_OK(AppendAll(records));
  EXPECT_EQ(store->GetStatistics().used_bytes, used_bytes);
}

TEST_F(RecordsTest, ListsTheMembersOfGroups) {
  ASSERT_OK(AppendAll<PutGroup>({MakeGroup(1, 9, 100, {1, 2}), MakeGroup(1, 5, 100, {2, 4})}));
  EXPECT_OK(RunTask(VerifyGroup(*store, MakeGroup(1, 9, 100, {1, 2}))));
  EXPECT_EQ(RunTask(store->ListGroups(1, 6, 10))->size(), 1);
  EXPECT_EQ(RunTask(store->ListMembers(1, {.home = 2}, 0, 10))->size(), 3);
  EXPECT_EQ(RunTask(store->ListMembers(1, {.home = 2}, 0, 1))->at(0).group, 5);
  ASSERT_OK(Append(FreeGroup{1, 9}));
  ASSERT_OK(Restart());
  EXPECT_EQ(RunTask(store->ListMembers(1, {}, 0, 10))->size(), 2);
  EXPECT_EQ(store->GetMaxMemberPosition(2), 9);
  EXPECT_EQ(store->GetMaxMemberPosition(8), 0);
}

TEST_F(RecordsTest, BoundsTheMemberPositionsOfEarlierIncarnations) {
  const auto append_member = [this](GroupId id, LogPosition position) {
    PutGroup record = MakeGroup(1, id, 100, {2});
    record.group.members[0].home_position = position;
    return Append(record);
  };
  ASSERT_OK(append_member(1, MakeStamp(1, 5)));
  ASSERT_OK(Restart());
  ASSERT_OK(append_member(2, MakeStamp(2, 3)));
  EXPECT_EQ(store->GetMaxEarlierMemberPosition({2, 2}), MakeStamp(1, 5));
  ASSERT_OK(append_member(3, MakeStamp(1, 7)));
  EXPECT_EQ(store->GetMaxEarlierMemberPosition({2, 2}), MakeStamp(1, 7));
  EXPECT_EQ(store->GetMaxEarlierMemberPosition({2, 3}), MakeStamp(2, 3));
  EXPECT_EQ(store->GetMaxMemberPosition(2), MakeStamp(2, 3));
  ASSERT_OK(Restart());
  EXPECT_GE(store->GetMaxEarlierMemberPosition({2, 2}), MakeStamp(1, 7));
}

TEST_F(RecordsTest, KeepsTheHighestPositionOfEachPeer) {
  ASSERT_OK(Append(PutPeerPositions{{{1, 10}, {2, 20}, {500, 30}}}));
  ASSERT_OK(Restart());
  ASSERT_OK(Append(PutPeerPositions{{{1, 11}, {500, 29}}}));
  EXPECT_EQ(store->GetPeerPosition(1), 11);
  ASSERT_OK(Restart());
  EXPECT_EQ(store->GetPeerPosition(1), 11);
  EXPECT_EQ(store->GetPeerPosition(2), 20);
  EXPECT_EQ(store->GetPeerPosition(3), 0);
  EXPECT_EQ(store->GetPeerPosition(500), 30);
}

TEST_F(RecordsTest, ListsTheFilesChangedSinceAPosition) {
  ASSERT_OK(AppendAll<Record>({MakeMark(1, 10), MakeMark(2, 10), MakeDeletion(UINT64_MAX)}));
  const Result<Commit> commit = Append(MakeFragment(2, 1, {{0, 1}}));
  EXPECT_EQ(RunTask(store->ListFiles(0, 10))->size(), 3);
  const Result<std::vector<FileListing>> changed =
      RunTask(store->ListFiles(0, 1, commit->position));
  ASSERT_EQ(changed->size(), 1);
  EXPECT_EQ(changed->front().file, 2);
  EXPECT_EQ(changed->front().position, commit->position);
}

TEST_F(RecordsTest, TheWatermarkReplacesTombstones) {
  constexpr FileId kWatermark = 2000;
  std::vector<Record> records = {MakeFragment(2, 1, {{0, 1}}), UpdateFile{1000}};
  for (FileId file = 3; file < kWatermark + 2; file += 2) records.emplace_back(MakeDeletion(file));
  ASSERT_OK(AppendAll(records));
  ASSERT_OK(Append(SetVariable{Variable::kFileIdWatermark, kWatermark}));
  ASSERT_OK(Restart());
  for (const FileId file : {3, 4}) {
    EXPECT_TRUE(RunTask(store->GetFileState(file))->is_deleted);
    EXPECT_EQ(Append(MakeFragment(file, 1, {{0, 1}})).status().code(), ESTALE);
  }
  for (const FileId file : {FileId{1000}, kWatermark}) ASSERT_OK(Append(MakeMark(file, 10)));
  ASSERT_OK(Append(MakeDeletion(2)));
  EXPECT_FALSE(
      *RunTask(store->GetFragment(2, MakeFragment(2, 1, {{0, 1}}).entry.fragment.GetKey())));
  ASSERT_OK(Restart());
  EXPECT_EQ(RunTask(store->ListFiles(0, kWatermark))->size(), 3);
}

TEST_F(RecordsTest, ACommitReportsItsPositionAndTheTruncateRevision) {
  ASSERT_OK(Append(UpdateFile{1, {.truncates = {{.revision = 42}}}}));
  const Result<Commit> commit = Append(MakeFragment(1, 1, {{0, 1}}));
  EXPECT_EQ(commit->truncate_revision, 42);
  EXPECT_EQ(commit->position, MakeStamp(incarnation, 2));
  EXPECT_EQ(store->GetPosition(), commit->position);
}

TEST_F(RecordsTest, ADeletedFileHasNoRecordsAndRefusesNewOnes) {
  ASSERT_OK(AppendAll(MakeChunks(1, 20)));
  ASSERT_OK(Append(MakeDeletion(1)));
  EXPECT_TRUE(RunTask(store->GetFileState(1))->is_deleted);
  EXPECT_THAT(FindVersions({{0, kMaxFileSize}}), IsEmpty());
  EXPECT_ERROR(ESTALE, Append(MakeFragment(1, 1, {{0, 1}})));
  simulator.RunFor(1s);
  EXPECT_EQ(store->GetStatistics().used_bytes, 0);
}

TEST_F(RecordsTest, RefusesMalformedRecords) {
  EXPECT_ERROR(EINVAL, Append(MakeFragment(1, 1, {{0, kChunkSize + 1}})));
  EXPECT_ERROR(EINVAL, Append(MakeFragment(1, 1, {})));
  Truncate truncate{.revision = 1};
  truncate.boundaries.resize(kSegmentSize / 20);
  EXPECT_ERROR(EMSGSIZE, Append(UpdateFile{1, {.truncates = {truncate}}}));
  EXPECT_OK(Append(MakeMark(1, 1)));
}

TEST_F(RecordsTest, ControlRecordsFollowEarlierDataButMarksOvertakeIt) {
  std::vector<std::string> order;
  const auto append = [&](Record record, std::string name, bool follows_queued_data) {
    AppendRequest request = MakeRequest(std::move(record));
    request.follows_queued_data = follows_queued_data;
    request.on_commit = [&order, name](const Result<Commit>&) { order.push_back(name); };
    store->Append(std::move(request));
  };
  append(MakeFragment(9, 1, {{0, 1}}), "data", false);
  append(SetVariable{Variable::kVersionFloor, 5}, "variable", false);
  append(MakeMark(1, 1), "following mark", true);
  append(MakeMark(2, 1), "mark", false);
  RunTask(store->WaitForPendingAppends());
  EXPECT_THAT(order, ElementsAre("mark", "data", "variable", "following mark"));
}

TEST_F(RecordsTest, ConcurrentAppendsShareAFlushAndAreSortedByFile) {
  const std::vector<PutFragment> first = MakeChunks(1, 4);
  const std::vector<PutFragment> second = MakeChunks(2, 4);
  ASSERT_OK(AppendAll<PutFragment>({second[1], first[3], first[0], second[0], first[2], first[1]}));
  EXPECT_EQ(store->GetPosition(), MakeStamp(incarnation, 1));
  const std::uint32_t offset = GetAddress(first[0]).offset;
  EXPECT_EQ(GetAddress(first[3]).offset, offset + 3 * kChunkSize);
  EXPECT_EQ(GetAddress(second[1]).offset, offset + 5 * kChunkSize);
}

TEST_F(RecordsTest, TheNeighboursOfAFragmentExcludeParity) {
  const std::vector<PutFragment> chunks = MakeChunks(1, 2);
  ASSERT_OK(AppendAll<Record>({chunks[0], MakeGroup(1, 5, kChunkSize, {1}), chunks[1]}));
  EXPECT_EQ(GetAddress(chunks[1]).neighbours_begin, GetAddress(chunks[0]).offset);
  EXPECT_EQ(GetAddress(chunks[0]).neighbours_end, GetAddress(chunks[1]).offset + kChunkSize);
}

TEST_F(RecordsTest, ReleasesABufferBeforeItsFlush) {
  AppendRequest request = MakeRequest(MakeChunks(1, 1)[0]);
  const std::weak_ptr<const void> buffer = request.data.owner;
  const std::uint64_t flush_count = store->GetStatistics().flush_count;
  store->Append(std::move(request));
  ASSERT_TRUE(simulator.RunUntil([&] { return buffer.expired(); }));
  EXPECT_EQ(store->GetStatistics().flush_count, flush_count);
}

TEST_F(RecordsTest, PacksSmallRecords) {
  std::vector<PutFragment> fragments;
  for (Version version = 1; version <= 200; ++version) {
    fragments.push_back(MakeFragment(1, version, {{version * 100, 100}}));
  }
  const std::uint64_t written_bytes = store->GetStatistics().written_bytes;
  ASSERT_OK(AppendAll(fragments));
  EXPECT_LT(store->GetStatistics().written_bytes - written_bytes, 200 * 256);
  EXPECT_OK(VerifyAll(fragments));
}

}  // namespace
}  // namespace stripeflow::store_test
