#include <iostream>
#include <set>

#include "cluster_meta/etcd_fixture.h"
#include "meta_client/meta_session.h"

namespace stripeflow::test {
namespace {

constexpr std::uint32_t kNodeCount = 3;
constexpr std::size_t kClientCount = 6;

class FailoverTest : public EtcdFixture {
 protected:
  FailoverTest() : EtcdFixture(kNodeCount) {
    while (clients_.size() < kClientCount) clients_.push_back(ConnectToMeta());
  }

  // Each step fails if an earlier one was lost or applied twice.
  Task<Status> CycleFile(MetaClient& client, std::string name, TimePoint end_time) {
    const CreateRequest create{.path = {.path = name}};
    const RenameRequest rename{create.path, {.path = name + ".new"}, /*allows_replace=*/false};
    const RemoveRequest remove{rename.target};
    while (loop_->Now() < end_time) {
      const TimePoint start_time = loop_->Now();
      SF_CO_ASSIGN_OR_RETURN(const auto created, co_await client.Call(create, GetDeadline()));
      SF_CO_RETURN_IF_ERROR(co_await client.Rename(rename, GetDeadline()));
      SF_CO_ASSIGN_OR_RETURN(const auto removed, co_await client.Remove(remove, GetDeadline()));
      EXPECT_EQ(removed.removed_file, created.file.id);
      longest_cycle_ = std::max(longest_cycle_, loop_->Now() - start_time);
    }
    co_return Status();
  }

  // Calls `inject` while all clients are busy.
  void RunLoad(const std::string& description, Callback inject) {
    Timer timer(*loop_);
    timer.StartAfter(100ms, std::move(inject));
    longest_cycle_ = {};
    std::vector<Task<Status>> tasks;
    for (const auto& client : clients_) {
      tasks.push_back(CycleFile(*client, std::to_string(tasks.size()), loop_->Now() + 500ms));
    }
    for (const Status& status : loop_->RunTask(WhenAll(std::move(tasks)))) {
      EXPECT_TRUE(IsOk(status)) << description;
    }
    std::cout << description << ": longest cycle " << longest_cycle_ / 1ms << " ms\n";
  }

  void FailEachProcess(Role role) {
    MetaSession session(*clients_[0]);
    const FileLock lock{.mode = LockMode::kExclusive};
    const SessionId id = GetValue(loop_->RunTask(session.SetLock(7, lock, GetDeadline())));
    // Leadership moves only when the leader fails, so each loop includes the etcd leader.
    const std::vector<ProcessName> names = cluster_.directory().ListProcesses(role);
    for (const ProcessName name : names) {
      RunLoad("pause " + name.ToString(), [&] { cluster_.Pause(name); });
      RunLoad("resume " + name.ToString(), [&] { cluster_.Resume(name); });
    }
    for (const ProcessName name : names) {
      RunLoad("kill " + name.ToString(), [&] { cluster_.Kill(name); });
      RunLoad("start " + name.ToString(), [&] { cluster_.Start(name); });
    }
    EXPECT_THAT(GetValue(loop_->RunTask(clients_[0]->ReadDirectory({}, GetDeadline()))),
                testing::IsEmpty());
    EXPECT_TRUE(IsOk(loop_->RunTask(session.WaitUntilValid(id, GetDeadline()))));
    const auto view = GetValue(loop_->RunTask(clients_[0]->GetView(0s, GetDeadline())));
    for (const ServerInfo& server : view->servers) EXPECT_EQ(server.incarnation, 1);
  }

  std::vector<std::unique_ptr<MetaClient>> clients_;
  Duration longest_cycle_{};
};

TEST_F(FailoverTest, AnyEtcdMemberMayBePausedOrKilled) { FailEachProcess(Role::kEtcd); }

TEST_F(FailoverTest, AnyMetadataServiceMayBePausedOrKilled) { FailEachProcess(Role::kMeta); }

// Each rank has its own connection. $STRIPEFLOW_TEST_RANK_COUNT turns this into a benchmark.
class CreateStormTest : public EtcdFixture {
 protected:
  CreateStormTest() : EtcdFixture(kNodeCount) {}

  std::set<FileId> CreateFromAllRanks(bool is_shared) {
    std::vector<std::unique_ptr<MetaClient>> clients;
    std::vector<Task<Result<CreateReply>>> tasks;
    for (std::size_t rank = 0; rank < rank_count_; ++rank) {
      const CreateRequest request{.path = {.path = is_shared ? "shared" : std::to_string(rank)},
                                  .is_exclusive = !is_shared};
      tasks.push_back(clients.emplace_back(ConnectToMeta())->Call(request, GetDeadline()));
    }
    const TimePoint start_time = loop_->Now();
    const auto replies = loop_->RunTask(WhenAll(std::move(tasks)));
    std::cout << rank_count_ << " ranks: " << (loop_->Now() - start_time) / 1ms << " ms\n";
    std::set<FileId> ids;
    std::size_t created_count = 0;
    for (const Result<CreateReply>& reply : replies) {
      ids.insert(GetValue(reply).file.id);
      created_count += reply->is_created ? 1 : 0;
    }
    EXPECT_EQ(created_count, ids.size());
    return ids;
  }

  static std::size_t GetRankCount() {
    const char* text = std::getenv("STRIPEFLOW_TEST_RANK_COUNT");
    return text != nullptr ? std::stoul(text) : 250;
  }

  const std::size_t rank_count_ = GetRankCount();
};

TEST_F(CreateStormTest, EachRankCreatesItsOwnFile) {
  EXPECT_EQ(CreateFromAllRanks(false).size(), rank_count_);
}

TEST_F(CreateStormTest, AllRanksOpenOneFile) { EXPECT_EQ(CreateFromAllRanks(true).size(), 1); }

}  // namespace
}  // namespace stripeflow::test
