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
  const auto walk = PathWalk::Plan({.path = path, .target_path = target_path}, kFirst, nullptr);
  return walk ? walk->request.names : std::vector<std::string>();
}

// The lookup of `kFirst` has been answered, and "b" is next.
PathWalk MakeWalk(std::vector<FileInfo> files) {
  PathWalk walk = *PathWalk::Plan({.path = "/mnt/a/b"}, kFirst, nullptr);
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

TEST(PathWalkTest, TheSecondWalkOfARenameHasBothNames) {
  const PathCall call{.path = "/mnt/a/source", .target_path = "/mnt/a/target"};
  const auto first = PathWalk::Plan(call, kFirst, nullptr);
  EXPECT_THAT(first->request.names, ElementsAre("a"));
  const auto second = PathWalk::Plan(call, kFirst, first.get());
  second->reply = {.files = {kDirectory}, .sibling = FileInfo{.id = 3}};
  second->answered_count = 1;
  EXPECT_EQ(second->GetNextPath().value().path, "source");
  EXPECT_EQ(second->GetNextResult().status().code(), ENOENT);
  ++second->answered_count;
  EXPECT_TRUE(HaveEqualFields(second->GetNextPath().value(), PathReference{2, "target"}));
  EXPECT_EQ(second->GetNextResult()->id, 3);
  ++second->answered_count;
  EXPECT_FALSE(second->GetNextPath());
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
