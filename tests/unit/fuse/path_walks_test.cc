#include "fuse/names/path_walks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fuse/access/directory_permissions.h"

namespace stripeflow::mount {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint kStart{};
const PathReference kFirst{kRootDirectoryId, "a"};
const FileInfo kDirectory{.id = 2, .type = FileType::kDirectory};

std::vector<std::string> PlanNames(const std::string& path, const std::string& target_path = "") {
  const auto walk = PathWalk::Plan({.path = path, .target_path = target_path}, kFirst);
  return walk ? walk->request.names : std::vector<std::string>();
}

// The lookup of `kFirst` has been answered, and "b" is next.
PathWalk MakeWalk(std::vector<FileInfo> files) {
  PathWalk walk = *PathWalk::Plan({.path = "/mnt/a/b"}, kFirst);
  walk.reply.files = std::move(files);
  walk.answered_count = 1;
  return walk;
}

TEST(PathWalkTest, HasNoNameThatALaterCallCouldLookUpFirst) {
  EXPECT_THAT(PlanNames("/mnt//a/./b/c/"), ElementsAre("a", "b", "c"));
  EXPECT_THAT(PlanNames("../a/b/../c"), ElementsAre("a", "b"));
  EXPECT_THAT(PlanNames("c/a/b/c"), ElementsAre("a", "b"));
  EXPECT_THAT(PlanNames("a/b/a"), IsEmpty());
  EXPECT_THAT(PlanNames("/mnt/link/b"), IsEmpty());
  EXPECT_THAT(PlanNames("a/b/c/source", "a/b/d/target"), ElementsAre("a", "b"));
  EXPECT_THAT(PlanNames("a/source", "target"), IsEmpty());
}

TEST(PathWalkTest, TheWalkOfARenameHasBothNames) {
  const PathCall call{.path = "/mnt/a/source", .target_path = "/mnt/a/target"};
  const auto walk = PathWalk::Plan(call, kFirst);
  walk->reply = {.files = {kDirectory}, .sibling = FileInfo{.id = 3}};
  walk->answered_count = 1;
  EXPECT_EQ(walk->GetNextPath().value().path, "source");
  EXPECT_EQ(walk->GetNextResult().status().code(), ENOENT);
  ++walk->answered_count;
  EXPECT_TRUE(HaveEqualFields(walk->GetNextPath().value(), PathReference{2, "target"}));
  EXPECT_EQ(walk->GetNextResult()->id, 3);
  ++walk->answered_count;
  EXPECT_FALSE(walk->GetNextPath());
}

TEST(PathWalkTest, AnswersOnlyTheNextNameUntilTheMountChangesIt) {
  PathWalks walks;
  const PathWalk walk = MakeWalk({kDirectory});
  const PathReference next{kDirectory.id, "b"};
  EXPECT_FALSE(walks.MayContinue(walk, kFirst, kStart));
  walks.RecordChange({kDirectory.id, "other"});
  EXPECT_TRUE(walks.MayHaveChanged({kDirectory.id}, walk));
  EXPECT_TRUE(walks.MayContinue(walk, next, kStart));
  walks.RecordChange(next);
  EXPECT_FALSE(walks.MayContinue(walk, next, kStart));
}

TEST(PathWalkTest, OnlyAnAbsentNameOutlastsALongWait) {
  const PathWalks walks;
  const PathReference next{kDirectory.id, "b"};
  const TimePoint now = kStart + PathWalks::kMaxAttributeAge;
  EXPECT_TRUE(walks.MayContinue(MakeWalk({kDirectory}), next, now));
  EXPECT_FALSE(walks.MayContinue(MakeWalk({kDirectory, {.id = 3}}), next, now));
}

TEST(PathWalkTest, AnswersTheFirstNameOnlyIfEveryCallAsksForTheRoot) {
  PathWalks walks;
  const auto walk = std::make_shared<PathWalk>(MakeWalk({kDirectory}));
  walk->answered_count = 0;
  walk->is_fetched = true;
  walk->reply.base = FileInfo{.id = kRootDirectoryId};
  walk->reply_time = kStart + 20ms;
  walks.Add(1, walk);
  EXPECT_FALSE(walks.TryCacheRoot(walk->reply_time));
  EXPECT_TRUE(walks.MayContinue(*walk, kFirst, walk->reply_time));
  EXPECT_TRUE(walks.TryCacheRoot(kStart + 1min));
  EXPECT_FALSE(walks.MayContinue(*walk, kFirst, walk->reply_time));
  walks.RemoveUnstartedWalk(1);
  EXPECT_FALSE(walks.Take(1));
}

TEST(PathWalkTest, ADelayedReplyIsKnownToHaveOlderTimes) {
  DirectoryPermissions directories;
  FileInfo older = kDirectory;
  FileInfo newer = kDirectory;
  ++newer.change_time_ns;
  directories.PrepareReply(newer, kStart);
  directories.PrepareReply(older, kStart);
  EXPECT_TRUE(directories.HasNewerTimes(older));
  EXPECT_FALSE(directories.HasNewerTimes(newer));
}

}  // namespace
}  // namespace stripeflow::mount
