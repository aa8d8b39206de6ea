#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class MetadataOverloadTest : public MetaFixture {
 protected:
  // Returns the number of create requests that all services have executed.
  std::size_t CountExecutedCreates() const {
    constexpr std::string_view kSample = "meta_call_latency_seconds_count{call=\"create\"}";
    std::size_t count = 0;
    for (const ServiceProcess& process : services_) {
      const std::string metrics = process.service->CollectMetrics().Serialize();
      count += std::stoul(metrics.substr(metrics.find(kSample)).substr(kSample.size()));
    }
    return count;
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
  const std::size_t executed_count = CountExecutedCreates();
  EXPECT_LT(executed_count, kCallCount * 5 / 4);
}

}  // namespace
}  // namespace stripeflow::meta
