#include <set>

#include "meta/namespace/request_expiry.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RetryTest : public MetaFixture {
 protected:
  RetryTest() { StartServers(2); }

  // Lets the call time out while its request is in transit.
  template <typename Request>
  void SendDelayed(const Request& request) {
    ASSERT_TRUE(RunTask(late_client_->meta.GetView(0s, GetDeadline())).ok());
    simulator_.fabric().HoldBytes("late", "meta0");
    EXPECT_EQ(RunTask(late_client_->meta.Call(request, simulator_.Now() + 1s)).status().code(),
              ETIMEDOUT);
  }
  void DeliverDelayed() {
    const std::size_t request_count = CountKeys(kRequests);
    simulator_.fabric().ReleaseBytes("late", "meta0");
    simulator_.RunFor(1s);
    EXPECT_EQ(CountKeys(kRequests), request_count + 1);
  }
  template <typename Request>
  Result<typename Request::Reply> SendWithoutNewId(const Request& request) {
    Channel channel(client_->process.loop(), client_->process.network(), {}, "meta1:7000");
    return RunTask(channel.Call(request, GetDeadline()));
  }

  std::unique_ptr<ClientProcess> late_client_ = StartClient("late", 0);
};

TEST_F(RetryTest, DelayedUnlinkAppliesToTheFileThatTheClientSaw) {
  SendDelayed(RemoveRequest{.path = {.path = "/f"}, .expected = GetEntryVersion(*Create("/f"))});
  DeliverDelayed();
  EXPECT_EQ(LookUp("/f").status().code(), ENOENT);
}

TEST_F(RetryTest, DelayedUnlinkSparesANewFile) {
  SendDelayed(RemoveRequest{.path = {.path = "/f"}, .expected = GetEntryVersion(*Create("/f"))});
  ASSERT_EQ(Remove("/f"), 0);
  ASSERT_TRUE(Create("/f").ok());
  DeliverDelayed();
  EXPECT_TRUE(LookUp("/f").ok());
}

TEST_F(RetryTest, DelayedUnlinkSparesAFileThatWasTruncatedForRewriting) {
  const FileInfo file = *Create("/f");
  SendDelayed(RemoveRequest{.path = {.path = "/f"}, .expected = GetEntryVersion(file)});
  ASSERT_TRUE(CommitTruncate(file, 0)->is_committed);
  DeliverDelayed();
  EXPECT_TRUE(LookUp("/f").ok());
}

TEST_F(RetryTest, DelayedRenameSparesANewTarget) {
  SendDelayed(RenameRequest{.source = {.path = "/a"},
                            .target = {.path = "/b"},
                            .expected_source = GetEntryVersion(*Create("/a"))});
  const FileId target = Create("/b")->id;
  DeliverDelayed();
  EXPECT_EQ(LookUp("/b")->id, target);
}

TEST_F(RetryTest, DelayedRenameSparesAFileThatWasRenamedBack) {
  SendDelayed(RenameRequest{.source = {.path = "/a"},
                            .target = {.path = "/b"},
                            .expected_source = GetEntryVersion(*Create("/a"))});
  ASSERT_EQ(Rename("/a", "/b"), 0);
  ASSERT_EQ(Rename("/b", "/a"), 0);
  DeliverDelayed();
  EXPECT_THAT(ListNames("/"), ElementsAre("a"));
}

TEST_F(RetryTest, DelayedTruncateYieldsToANewerOne) {
  const FileInfo file = *Create("/f");
  SendDelayed(TruncateRequest{.file = file.id, .size = 1, .versions = {1, 1}});
  ASSERT_TRUE(CommitTruncate(file, 2)->is_committed);
  DeliverDelayed();
  EXPECT_EQ(LookUp("/f")->last_truncate.size, 2);
}

TEST_F(RetryTest, DelayedRegistrationDoesNotSupersedeItsSuccessor) {
  const RegisterRequest request = MakeRegistration(5);
  SendDelayed(request);
  ASSERT_EQ(Register(request)->incarnation, 1);
  DeliverDelayed();
  EXPECT_EQ(GetView().FindServer(5)->incarnation, 1);
}

TEST_F(RetryTest, CopyOfARequestGetsTheFirstOutcome) {
  const CreateRequest create{.path = {.path = "/f"}, .request_id = {9, 1}};
  const CreateRequest refused_create{.path = {.path = "/f"}, .request_id = {9, 2}};
  const CreateReply first = *SendWithoutNewId(create);
  EXPECT_EQ(SendWithoutNewId(refused_create).status().code(), EEXIST);
  ASSERT_EQ(Remove("/f"), 0);
  simulator_.RunFor(kMaxMutationRetryTime);
  EXPECT_EQ(Encode(*SendWithoutNewId(create)), Encode(first));
  EXPECT_EQ(SendWithoutNewId(refused_create).status().code(), EEXIST);
  EXPECT_EQ(LookUp("/f").status().code(), ENOENT);
  simulator_.RunFor(RequestExpiry::kMinRetentionTime + 1min);
  EXPECT_EQ(CountKeys(kRequests), 0);
}

TEST_F(RetryTest, CopyThatOutlivesItsOutcomeIsRefused) {
  const CreateRequest create{.path = {.path = "/f"}, .request_id = {9, 1}};
  const CreateRequest refused_create{.path = {.path = "/f"}, .request_id = {9, 2}};
  ASSERT_TRUE(SendWithoutNewId(create).ok());
  ASSERT_EQ(SendWithoutNewId(refused_create).status().code(), EEXIST);
  ASSERT_EQ(Remove("/f"), 0);
  simulator_.RunFor(RequestExpiry::kMinRetentionTime + 1min);
  ASSERT_EQ(CountKeys(kRequests), 0);
  for (const CreateRequest& copy : {create, refused_create}) {
    EXPECT_FALSE(SendWithoutNewId(copy).ok());
    EXPECT_EQ(LookUp("/f").status().code(), ENOENT);
  }
  EXPECT_TRUE(Create("/f").ok());
}

TEST_F(RetryTest, CallsFailOverFromAPausedService) {
  for (std::size_t index = 0; index < kServiceCount; ++index) {
    services_[index].process->Pause();
    const TimePoint start_time = simulator_.Now();
    EXPECT_TRUE(Create("/f").ok());
    EXPECT_EQ(Remove("/f"), 0);
    EXPECT_LT(simulator_.Now() - start_time, 1s);
    services_[index].process->Resume();
    simulator_.RunFor(1s);
    EXPECT_EQ(LookUp("/f").status().code(), ENOENT);
  }
}

TEST_F(RetryTest, TimeoutNamesTheCause) {
  faults_.is_unavailable = true;
  const Status error = LookUp("/").status();
  EXPECT_EQ(error.code(), ETIMEDOUT);
  EXPECT_THAT(error.message(),
              testing::AllOf(HasSubstr("meta0:7000"), HasSubstr("injected outage")));
}

// Clients on different services race while writes are duplicated and delayed.
class RaceTest : public MetaFixture, public testing::WithParamInterface<std::uint64_t> {
 protected:
  RaceTest() : MetaFixture(Redundancy::kParity, GetParam()) {
    StartServers(2);
    for (std::size_t index = 0; index < 6; ++index) {
      clients_.push_back(StartClient(fmt::format("client{}", index), index % kServiceCount));
    }
    faults_ = {.duplicate_probability = 0.1, .late_probability = 0.1};
  }

  std::string DrawPath() {
    std::string path;
    for (std::uint64_t depth = DrawBelow(3); depth < 3; ++depth)
      path += fmt::format("/{}", DrawBelow(3));
    return path;
  }
  std::uint64_t DrawBelow(std::uint64_t limit) {
    return client_->process.loop().GenerateRandom() % limit;
  }

  // Records the files that the replies report as created and removed.
  Task<Status> MutateRandomly(MetaClient& client) {
    for (int step = 0; step < 150; ++step) {
      const bool is_directory = DrawBelow(2) == 0;
      const CreateRequest create{{.path = DrawPath()},
                                 is_directory ? FileType::kDirectory : FileType::kRegular};
      const Result<CreateReply> created = co_await client.Call(create, GetDeadline());
      if (created.status().code() == ETIMEDOUT) co_return created.status();
      if (created.ok()) created_.emplace(created->file.id, created->file.type);
      const RemoveRequest remove{{.path = DrawPath()}, is_directory};
      const RenameRequest rename{{.path = DrawPath()}, {.path = DrawPath()}};
      auto task = DrawBelow(2) == 0 ? client.Remove(remove, GetDeadline())
                                    : client.Rename(rename, GetDeadline());
      const Result<RemoveReply> removed = co_await task;
      if (removed.status().code() == ETIMEDOUT) co_return removed.status();
      if (removed.ok() && removed->removed_file != 0) removed_.push_back(removed->removed_file);
    }
    co_return Status();
  }

  void CollectReachableFiles(FileId directory, std::map<FileId, FileType>& files) {
    const auto entries = RunTask(client_->meta.ReadDirectory({directory}, GetDeadline()));
    for (const DirectoryEntry& entry : *entries) {
      ASSERT_TRUE(files.emplace(entry.id, entry.type).second);
      EXPECT_EQ(Call(LookupRequest{{entry.id}})->parent, directory);
      if (entry.type == FileType::kDirectory) CollectReachableFiles(entry.id, files);
    }
  }

  std::vector<std::unique_ptr<ClientProcess>> clients_;
  std::map<FileId, FileType> created_;
  std::vector<FileId> removed_;
};

TEST_P(RaceTest, TreeAndEventsMatchTheReplies) {
  std::vector<Task<Status>> tasks;
  for (const auto& client : clients_) tasks.push_back(MutateRandomly(client->meta));
  for (const Status& status : RunTask(WhenAll(std::move(tasks))))
    ASSERT_TRUE(status.ok()) << status.message();
  simulator_.RunFor(3s);

  std::multiset<FileId> expected_deletions;
  for (const FileId id : removed_) {
    ASSERT_TRUE(created_.contains(id));
    if (created_[id] == FileType::kRegular) expected_deletions.insert(id);
    created_.erase(id);
  }
  std::map<FileId, FileType> reachable;
  CollectReachableFiles(kRootDirectoryId, reachable);
  EXPECT_EQ(reachable, created_);
  EXPECT_EQ(CountKeys(kFiles), reachable.size() + 1);
  EXPECT_EQ(CountKeys(kEntries), reachable.size());
  std::multiset<FileId> deletions;
  for (const FileEvent& event : ReadEvents(0)) deletions.insert(event.file);
  EXPECT_EQ(deletions, expected_deletions);
}

TEST_P(RaceTest, OneOfManyOpensCreatesTheFile) {
  const CreateRequest request{.path = {.path = "/shared"}, .is_exclusive = false};
  std::vector<Task<Result<CreateReply>>> tasks;
  for (std::size_t index = 0; index < 300; ++index) {
    tasks.push_back(clients_[index % clients_.size()]->meta.Call(request, GetDeadline()));
  }
  const auto replies = RunTask(WhenAll(std::move(tasks)));
  EXPECT_EQ(std::ranges::count_if(replies, [](const auto& reply) { return reply->is_created; }), 1);
  for (const auto& reply : replies) EXPECT_EQ(reply->file.id, replies[0]->file.id);
}

TEST_P(RaceTest, OpposingRenamesDoNotFormACycle) {
  for (const char* path : {"/a", "/a/x", "/b", "/b/y"})
    ASSERT_TRUE(Create(path, FileType::kDirectory).ok());
  std::vector<Task<Result<RemoveReply>>> tasks;
  tasks.push_back(
      clients_[0]->meta.Rename({{.path = "/a"}, {LookUp("/b/y")->id, "a"}}, GetDeadline()));
  tasks.push_back(
      clients_[1]->meta.Rename({{.path = "/b"}, {LookUp("/a/x")->id, "b"}}, GetDeadline()));
  const auto replies = RunTask(WhenAll(std::move(tasks)));
  EXPECT_THAT((std::vector{replies[0].status().code(), replies[1].status().code()}),
              testing::UnorderedElementsAre(0, EINVAL));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RaceTest, testing::Range<std::uint64_t>(0, 8));

}  // namespace
}  // namespace stripeflow::meta
