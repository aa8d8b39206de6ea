#include "monitoring/metrics_endpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include "net/epoll_loop.h"
#include "server/server_metrics.h"

namespace stripeflow {
namespace {

using testing::HasSubstr;

class MetricsEndpointTest : public testing::Test {
 protected:
  httplib::Response Get(const std::string& path) {
    httplib::Response response;
    std::thread client([&] {
      if (const auto result = httplib::Client(endpoint_->address()).Get(path)) response = *result;
      loop_->Stop();
    });
    loop_->Run();
    client.join();
    return response;
  }

  const std::unique_ptr<EpollLoop> loop_ = *EpollLoop::Create();
  ServerMetrics metrics_;
  const std::unique_ptr<MetricsEndpoint> endpoint_ =
      *MetricsEndpoint::Create(*loop_, "127.0.0.1:0", [this] { return ListMetrics(metrics_); });
};

TEST_F(MetricsEndpointTest, HealthFollowsState) {
  metrics_.status.state = ServerState::kRebuilding;
  EXPECT_EQ(Get("/health").status, 503);
  EXPECT_EQ(Get("/health").body, "rebuilding\n");
  metrics_.status.state = ServerState::kHealthy;
  EXPECT_EQ(Get("/health").status, 200);
  EXPECT_EQ(Get("/other").status, 404);
}

TEST_F(MetricsEndpointTest, BlockedLoopIsUnhealthy) {
  metrics_.status.state = ServerState::kHealthy;
  const auto result = httplib::Client(endpoint_->address()).Get("/health");
  ASSERT_TRUE(result);
  EXPECT_EQ(result->status, 503);
}

TEST_F(MetricsEndpointTest, ExportsCountersAndCumulativeHistograms) {
  metrics_.status.server_id = 3;
  metrics_.status.reads.busy_count = 7;
  metrics_.write_latencies.Record(1ms);
  metrics_.write_latencies.Record(2min);
  const std::string text = Get("/metrics").body;
  EXPECT_THAT(text, HasSubstr("# TYPE stripeflow_flows_busy_total counter\n"));
  EXPECT_THAT(text, HasSubstr(R"(stripeflow_flows_busy_total{server="3",direction="read"} 7)"));
  EXPECT_THAT(text, HasSubstr(R"(_bucket{server="3",direction="write",le="1"} 1)"));
  EXPECT_THAT(text, HasSubstr(R"(_bucket{server="3",direction="write",le="+Inf"} 2)"));
}

TEST_F(MetricsEndpointTest, PortInUseIsAnError) {
  const auto second =
      MetricsEndpoint::Create(*loop_, endpoint_->address(), [] { return MetricList("starting"); });
  EXPECT_EQ(second.status().code(), EADDRINUSE);
}

}  // namespace
}  // namespace stripeflow
