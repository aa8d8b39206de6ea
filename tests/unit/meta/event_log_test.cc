#include <set>

#include "meta/events/event_log.h"
#include "unit/meta/counting_store.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class EventLogTest : public MetaFixture {
 protected:
  EventLogTest() : MetaFixture(Redundancy::kNone) { StartServers(4); }

  Task<FileInfo> CreateAndRemove(std::string name, std::uint32_t stripe_count) {
    const CreateRequest create{.path = {.path = name}, .stripe_count = stripe_count};
    const Result<CreateReply> created = co_await client_->meta.Call(create, GetDeadline());
    const RemoveRequest remove{create.path};
    const Result<RemoveReply> removed = co_await client_->meta.Remove(remove, GetDeadline());
    EXPECT_TRUE(removed.ok());
    co_return created->file;
  }
};

TEST_F(EventLogTest, EachServerGetsItsEventsOnceAndInOrder) {
  std::vector<Task<FileInfo>> tasks;
  while (tasks.size() < 10000) tasks.push_back(CreateAndRemove(std::to_string(tasks.size()), 1));
  std::multiset<FileId> expected;
  for (const FileInfo& file : RunTask(WhenAll(std::move(tasks)))) {
    if (std::ranges::count(file.layout.servers, 2) > 0) expected.insert(file.id);
  }
  ASSERT_NEAR(expected.size(), 5000, 100);
  // First with some events still unsorted, then with all of them sorted.
  for (int round = 0; round < 2; ++round) {
    const std::vector<FileEvent> events = ReadEvents(2);
    EXPECT_TRUE(std::ranges::is_sorted(events, {}, &FileEvent::revision));
    std::multiset<FileId> files;
    for (const FileEvent& event : events) files.insert(event.file);
    EXPECT_EQ(files, expected);
    simulator_.RunFor(3s);
  }
  EXPECT_EQ(CountKeys(kNewEvents), 0);
}

TEST(EventTailTest, ServersShareOneReadOfABurstOfDeletions) {
  constexpr FileId kEventCount = 12'000;
  simulator::Simulator simulator(1);
  simulator::Process process(simulator, "meta");
  MemoryDatabase database;
  MemoryStore memory_store(process.loop(), database);
  CountingStore store(memory_store);
  OperationRunner runner(process.loop(), store);
  EventLog log(runner, store);
  Revision revision = database.GetStatus().revision;
  for (FileId file = 0; file < kEventCount; ++file) {
    const EventRecord event{file, {static_cast<ServerId>(file % 8)}};
    ASSERT_TRUE(database
                    .Apply({.puts = {{kEvents.GetKey(++revision, file), EncodeValue(event)},
                                     {kLastEventKey, EncodeValue(Marker())}}})
                    .ok());
  }
  for (ServerId server = 0; server < 8; ++server) {
    std::size_t event_count = 0;
    for (FileEventPage page{.has_more = true}; page.has_more; event_count += page.events.size())
      page = *simulator.RunTask(log.Read(server, page.through_revision));
    EXPECT_EQ(event_count, kEventCount / 8);
  }
  EXPECT_LT(store.returned_count, kEventCount + kEventCount / 10);
}

TEST_F(EventLogTest, HeartbeatCarriesOnlyLaterEvents) {
  RunTask(CreateAndRemove("first", 4));
  HeartbeatRequest heartbeat = heartbeats_[0];
  heartbeat.events_after_revision = Call(heartbeat)->events.through_revision;
  const FileId second = RunTask(CreateAndRemove("second", 4)).id;
  const FileEventPage page = Call(heartbeat)->events;
  ASSERT_EQ(page.events.size(), 1);
  EXPECT_EQ(page.events[0].file, second);
  EXPECT_FALSE(page.has_more);
  EXPECT_EQ(Register(MakeRegistration(9))->published.event_revision, page.through_revision);
  EXPECT_EQ(GetCode(GetFileEventsRequest{0, -1}), EINVAL);
}

TEST_F(EventLogTest, EventIsTrimmedOnceEveryServerHasAppliedIt) {
  RunTask(CreateAndRemove("first", 4));
  RunTask(CreateAndRemove("second", 4));
  const std::vector<FileEvent> events = ReadEvents(0);
  for (const ServerId server : {0, 1, 2})
    heartbeats_[server].progress.event_revision = events[1].revision;
  simulator_.RunFor(5s);
  EXPECT_EQ(CountKeys(kEvents), 2);
  heartbeats_[3].progress.event_revision = events[0].revision;
  simulator_.RunFor(5s);
  EXPECT_EQ(CountKeys(kEvents), 1);
  heartbeats_[3].progress.event_revision = events[1].revision;
  simulator_.RunFor(5s);
  EXPECT_EQ(CountKeys(kEvents), 0);
}

TEST_F(EventLogTest, CompactionKeepsOnlyTheTruncatesThatStillMatter) {
  ASSERT_TRUE(StartService(0, {.max_event_count = 4}).ok());
  for (const char* path : {"/kept", "/deleted"}) {
    ASSERT_TRUE(Create(path).ok());
    for (const std::uint64_t size : {30, 10, 10, 40, 20}) {
      ASSERT_TRUE(CommitTruncate(*LookUp(path), size)->is_committed);
    }
    for (const std::uint64_t size : {20, 50, 60}) {
      ASSERT_TRUE(CommitTruncate(*LookUp(path), size, /*hides_nothing=*/true)->is_committed);
    }
  }
  ASSERT_EQ(Remove("/deleted"), 0);
  const Revision last_revision = ReadEvents(0).back().revision;
  simulator_.RunFor(3 * ClusterSettings().GetLeaseDuration());
  // A running service still has the events in its cache.
  for (std::size_t index = 0; index < kServiceCount; ++index)
    ASSERT_TRUE(StartService(index, {}).ok());
  const FileEventPage page = *Call(GetFileEventsRequest{0, 0});
  EXPECT_EQ(page.horizon, last_revision);
  std::vector<std::uint64_t> sizes;
  for (const FileEvent& event : page.events) sizes.push_back(event.update.truncates.at(0).size);
  EXPECT_THAT(sizes, testing::ElementsAre(10, 20, 60));
}

}  // namespace
}  // namespace stripeflow::meta
