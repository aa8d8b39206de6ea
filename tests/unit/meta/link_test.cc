#include "base/task_group.h"
#include "protocol/migration_messages.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class LinkTest : public MetaFixture {
 protected:
  LinkTest() { StartServers(4); }

  int Link(FileId file, const std::string& path) {
    return GetCode(LinkRequest{file, {.path = path}});
  }
  std::string GetListedPath() {
    return Call(ListFilesRequest{.includes_paths = true})->files.at(0).path;
  }
};

TEST_F(LinkTest, TheDataIsDeletedWithTheLastNameInEveryOrder) {
  ASSERT_TRUE(Create("/d", FileType::kDirectory).ok());
  std::vector<std::string> paths = {"/a", "/b", "/d/a"};
  std::size_t event_count = 0;
  do {
    const FileId id = Create("/a")->id;
    ASSERT_EQ(Link(id, "/b"), 0);
    ASSERT_EQ(Link(id, "/d/a"), 0);
    for (std::size_t index = 0; index < paths.size(); ++index) {
      EXPECT_EQ(LookUp(paths.back())->other_link_count, paths.size() - 1 - index);
      EXPECT_EQ(LookUp(GetListedPath())->id, id);
      EXPECT_THAT(ReadEvents(0), SizeIs(event_count));
      ASSERT_EQ(Remove(paths[index]), 0);
    }
    EXPECT_THAT(ReadEvents(0), SizeIs(++event_count));
    EXPECT_EQ(CountKeys(kLinks), 0);
  } while (std::ranges::next_permutation(paths).found);
}

TEST_F(LinkTest, RenamesMoveAndReplaceSingleNames) {
  const FileId id = Create("/a")->id;
  ASSERT_EQ(Link(id, "/b"), 0);
  EXPECT_EQ(Rename("/a", "/b"), 0);
  EXPECT_THAT(ListNames("/"), testing::ElementsAre("a", "b"));
  EXPECT_EQ(Rename("/b", "/c"), 0);
  EXPECT_EQ(Rename("/a", "/d"), 0);
  ASSERT_TRUE(Create("/other").ok());
  EXPECT_EQ(Rename("/other", "/d"), 0);
  EXPECT_EQ(LookUp("/c")->other_link_count, 0);
  EXPECT_EQ(GetListedPath(), "/c");
  EXPECT_EQ(CountKeys(kLinks), 0);
  EXPECT_THAT(ReadEvents(0), IsEmpty());
}

TEST_F(LinkTest, ACopyReplacesAllNamesOfItsOriginal) {
  const FileId original = Create("/a")->id;
  for (std::uint32_t index = 1; index < kMaxReplacedLinkCount; ++index) {
    ASSERT_EQ(Link(original, fmt::format("/link-{}", index)), 0);
  }
  const FileId copy = Create("/copy")->id;
  ASSERT_EQ(Link(original, "/excess"), 0);
  EXPECT_EQ(GetCode(ReplaceFileRequest{*LookUp("/a"), copy}), EMLINK);
  ASSERT_EQ(Remove("/excess"), 0);
  EXPECT_EQ(GetCode(ReplaceFileRequest{*LookUp("/a"), copy}), 0);
  EXPECT_EQ(Link(original, "/excess"), ESTALE);
  ASSERT_EQ(Remove("/a"), 0);
  EXPECT_EQ(LookUp("/link-7")->id, copy);
  EXPECT_EQ(LookUp("/link-7")->other_link_count, kMaxReplacedLinkCount - 2);
  EXPECT_EQ(CountKeys(kLinks), kMaxReplacedLinkCount - 2);
  EXPECT_THAT(ReadEvents(0), SizeIs(1));
}

TEST_F(LinkTest, BadLinksGetTheErrnoOfTheSystemCall) {
  const FileId id = Create("/a")->id;
  EXPECT_EQ(Link(id, "/a"), EEXIST);
  EXPECT_EQ(Link(id, "/missing/b"), ENOENT);
  EXPECT_EQ(Link(id, "/b/"), ENOENT);
  EXPECT_EQ(Link(Create("/d", FileType::kDirectory)->id, "/b"), EPERM);
  EXPECT_EQ(GetCode(LinkRequest{id, {.path = "/d/b"}, Caller{.uid = 7, .gid = 7}}), EACCES);
  ASSERT_EQ(Remove("/a"), 0);
  EXPECT_EQ(Link(id, "/b"), ENOENT);
}

TEST_F(LinkTest, ADelayedUnlinkDoesNotRemoveANameThatWasLinkedAgain) {
  const FileId id = Create("/a")->id;
  ASSERT_EQ(Link(id, "/b"), 0);
  const RemoveRequest delayed{.path = {.path = "/b"}, .expected = GetEntryVersion(*LookUp("/b"))};
  ASSERT_EQ(Remove("/b"), 0);
  ASSERT_EQ(Link(id, "/b"), 0);
  EXPECT_EQ(GetCode(delayed), kPreconditionError);
}

// The mount detects a concurrent rename by the `entry_revision` of its two lookups.
TEST_F(LinkTest, ALookupOfALinkDoesNotReturnTheRecordFromAfterItsRename) {
  const auto renamer = StartClient("renamer", 0);
  const auto reader = StartClient("reader", 1);
  const auto look_up_later = [&](LookupRequest lookup, Duration delay) -> Task<Result<FileInfo>> {
    co_await SleepFor(reader->process.loop(), delay);
    co_return co_await reader->meta.Call(lookup, GetDeadline());
  };
  std::set<int> codes;
  for (int round = 0; round < 400; ++round) {
    const std::string name = fmt::format("/{}", round);
    const LinkRequest link{Create(name)->id, {.path = name + ".queued"}};
    const Revision revision = RunTask(renamer->meta.Call(link, GetDeadline()))->entry_revision;
    RunningTask<Result<FileInfo>> lookup(reader->process.loop(),
                                         look_up_later({.path = link.path}, round * 10us));
    const RenameRequest rename{.source = link.path, .target = {.path = name + ".claimed"}};
    ASSERT_TRUE(RunTask(renamer->meta.Rename(rename, GetDeadline())).ok());
    const Result<FileInfo> found = RunTask(lookup.Wait());
    codes.insert(found.status().code());
    ASSERT_TRUE(!found.ok() || found->entry_revision == revision) << round;
  }
  EXPECT_THAT(codes, testing::ElementsAre(0, ENOENT));
}

TEST_F(LinkTest, ConcurrentLinksAndUnlinksKeepTheCount) {
  const FileId id = Create("/a")->id;
  faults_.duplicate_probability = 0.2;
  std::vector<std::unique_ptr<ClientProcess>> clients;
  std::vector<Task<Status>> tasks;
  const auto link_and_unlink = [](MetaClient& meta, FileId file, std::string path,
                                  TimePoint deadline) -> Task<Status> {
    const LinkRequest link{file, {.path = path}};
    const RemoveRequest remove{.path = link.path};
    for (int round = 0; round < 5; ++round) {
      SF_CO_RETURN_IF_ERROR(co_await meta.Call(link, deadline));
      SF_CO_RETURN_IF_ERROR(co_await meta.Remove(remove, deadline));
    }
    const Result<FileInfo> info = co_await meta.Call(link, deadline);
    co_return info.status();
  };
  for (std::size_t index = 0; index < kServiceCount; ++index) {
    clients.push_back(StartClient(fmt::format("linker-{}", index), index));
    tasks.push_back(
        link_and_unlink(clients.back()->meta, id, fmt::format("/{}", index), GetDeadline()));
  }
  for (const Status& status : RunTask(WhenAll(std::move(tasks)))) EXPECT_EQ(status.code(), 0);
  EXPECT_EQ(LookUp("/a")->other_link_count, kServiceCount);
  EXPECT_EQ(CountKeys(kLinks), kServiceCount);
}

}  // namespace
}  // namespace stripeflow::meta
