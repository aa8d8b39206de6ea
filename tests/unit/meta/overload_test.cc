#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class MetadataOverloadTest : public MetaFixture {
 protected:
  // Returns the sum of the metric `sample` over all services.
  std::size_t SumMetric(std::string_view sample) const {
    std::size_t count = 0;
    for (const ServiceProcess& process : services_) {
      const std::string metrics = process.service->CollectMetrics().Serialize();
      count += std::stoul(metrics.substr(metrics.find(sample)).substr(sample.size()));
    }
    return count;
  }
  std::size_t CountTransactionsIn(Duration duration) {
    const auto count_transactions = [this] {
      return SumMetric("etcd_latency_seconds_count{direction=\"read\"}") +
             SumMetric("etcd_latency_seconds_count{direction=\"write\"}");
    };
    const std::size_t initial_count = count_transactions();
    simulator_.RunFor(duration);
    return count_transactions() - initial_count;
  }
};

TEST_F(MetadataOverloadTest, QueuedRequestsAreNotCopiedToOtherServices) {
  constexpr std::size_t kClientCount = 12;
  constexpr std::size_t kCallCount = 9000;
  StartServers(2);
  faults_.request_delay = 100ms;
  std::vector<std::unique_ptr<ClientProcess>> clients;
  while (clients.size() < kClientCount) {
    clients.push_back(StartClient(fmt::format("client{}", clients.size())));
    // A client's first mutation also fetches the request epoch.
    const CreateRequest request{.path = {.path = "/first"}, .is_exclusive = false};
    ASSERT_TRUE(RunTask(clients.back()->meta.Call(request, GetDeadline())).ok());
  }
  std::vector<Task<Result<CreateReply>>> calls;
  for (std::size_t index = 0; index < kCallCount; ++index) {
    const CreateRequest request{.path = {.path = fmt::format("/file{}", index)}};
    calls.push_back(clients[index % kClientCount]->meta.Call(request, GetDeadline()));
  }
  for (const Result<CreateReply>& reply : RunTask(WhenAll(std::move(calls)))) {
    ASSERT_TRUE(reply.ok()) << reply.status().message();
  }
  simulator_.RunFor(10s);
  const std::size_t executed_count = SumMetric("meta_call_latency_seconds_count{call=\"create\"}");
  EXPECT_LT(executed_count, kCallCount * 5 / 4);
}

TEST_F(MetadataOverloadTest, AConflictDoesNotSplitItsBatchIntoSingleTransactions) {
  constexpr std::size_t kFileCount = 1000;
  constexpr std::size_t kTakenNameStep = 100;
  StartServers(2);
  const auto client = StartClient("creator", 0);
  const auto other_client = StartClient("other", 1);
  const auto make_request = [](std::size_t index) {
    return CreateRequest{.path = {kRootDirectoryId, std::to_string(index)}};
  };
  ASSERT_TRUE(RunTask(client->meta.Call(make_request(kFileCount), GetDeadline())).ok());
  std::vector<Task<Result<CreateReply>>> calls;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    // The first service remembers that the name is absent.
    const LookupRequest lookup{.path = make_request(index).path};
    ASSERT_FALSE(RunTask(client->meta.Call(lookup, GetDeadline())).ok());
    calls.push_back(client->meta.Call(make_request(index), GetDeadline()));
  }
  for (std::size_t index = 0; index < kFileCount; index += kTakenNameStep)
    ASSERT_TRUE(RunTask(other_client->meta.Call(make_request(index), GetDeadline())).ok());
  constexpr std::string_view kWriteCount = "etcd_latency_seconds_count{direction=\"write\"}";
  const std::size_t initial_count = SumMetric(kWriteCount);
  const std::vector<Result<CreateReply>> replies = RunTask(WhenAll(std::move(calls)));
  for (std::size_t index = 0; index < kFileCount; ++index)
    EXPECT_EQ(replies[index].status().code(), index % kTakenNameStep == 0 ? EEXIST : 0) << index;
  EXPECT_LT(SumMetric(kWriteCount) - initial_count, kFileCount / 10);
  EXPECT_EQ(ListNames("/").size(), kFileCount + 1);
}

TEST_F(MetadataOverloadTest, AHeartbeatDoesNotWaitBehindCreates) {
  constexpr Duration kMaxTransactionTime = 100ms;
  StartServers(2);
  const HeartbeatRequest heartbeat = heartbeats_.extract(0).mapped();
  const auto server = StartClient("server", 0);
  std::vector<std::unique_ptr<ClientProcess>> clients;
  faults_.request_delay = 100ms;
  TaskScope creators;
  const auto create_files = [this](MetaClient& meta, int index) -> Task<> {
    for (int count = 0;; ++count) {
      const CreateRequest request{.path = {.path = fmt::format("/{}-{}", index, count)}};
      std::ignore = co_await meta.Call(request, GetDeadline());
    }
  };
  for (int index = 0; index < 2000; ++index) {
    if (index % 250 == 0) clients.push_back(StartClient(fmt::format("client{}", index), 0));
    creators.Spawn(create_files(clients.back()->meta, index));
  }
  Duration total_time{};
  for (int count = 0; count < 10; ++count) {
    const TimePoint start_time = simulator_.Now();
    ASSERT_TRUE(RunTask(server->meta.Call(heartbeat, GetDeadline())).ok());
    total_time += simulator_.Now() - start_time;
    simulator_.RunFor(100ms);
  }
  // A heartbeat takes three transactions.
  EXPECT_LT(total_time / 10 / 1ms, 3 * kMaxTransactionTime / 1ms);
}

TEST_F(MetadataOverloadTest, HeartbeatsShareTheirTransactions) {
  const std::size_t idle_count = CountTransactionsIn(5s);
  StartServers(256);
  simulator_.RunFor(2s);
  // Each service runs ten rounds a second, of three transactions.
  EXPECT_LE(CountTransactionsIn(5s) - idle_count, 5 * kServiceCount * 10 * 3 * 5 / 4);
}

}  // namespace
}  // namespace stripeflow::meta
