#include "monitoring/metrics_endpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include "net/epoll_loop.h"
#include "net/socket_address.h"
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

  FileDescriptor Connect(const std::string& source_address = "127.0.0.1:0") {
    const SocketAddress source = *ResolveAddress(source_address, /*allows_lookup=*/false);
    const SocketAddress target = *ResolveAddress(endpoint_->address(), /*allows_lookup=*/false);
    FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    EXPECT_EQ(::bind(socket.get(), source.get(), source.size), 0);
    EXPECT_EQ(::connect(socket.get(), target.get(), target.size), 0);
    return socket;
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

struct EndlessRequest {
  const char* name;
  std::string prefix;
  std::string repeated_text;
};

class EndlessRequestTest : public MetricsEndpointTest,
                           public testing::WithParamInterface<EndlessRequest> {};

TEST_P(EndlessRequestTest, IsCutOffAndOthersAreServed) {
  constexpr std::size_t kMaxSocketBufferSize = 64 * kMiB;
  const FileDescriptor socket = Connect();
  std::string text = GetParam().prefix;
  std::size_t sent_size = 0;
  while (sent_size < kMaxSocketBufferSize) {
    while (text.size() < 64 * kKiB) text += GetParam().repeated_text;
    if (::send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL) < 0) break;
    sent_size += std::exchange(text, "").size();
  }
  EXPECT_LT(sent_size, kMaxSocketBufferSize);
  EXPECT_EQ(Get("/metrics").status, 200);
}

INSTANTIATE_TEST_SUITE_P(
    Parts, EndlessRequestTest,
    testing::Values(EndlessRequest{"RequestLine", "GET /", "a"},
                    EndlessRequest{"HeaderValue", "GET /metrics HTTP/1.1\r\nName: ", "a"},
                    EndlessRequest{"HeaderCount", "GET /metrics HTTP/1.1\r\n", "Name: value\r\n"},
                    EndlessRequest{"ChunkedPost",
                                   "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
                                   "8\r\n12345678\r\n"},
                    EndlessRequest{"ChunkedGet",
                                   "GET /health HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
                                   "8\r\n12345678\r\n"},
                    EndlessRequest{"DeclaredBody",
                                   "PUT / HTTP/1.1\r\nContent-Length: 9999999999\r\n\r\n", "a"}),
    [](const auto& parameter) { return parameter.param.name; });

TEST_F(MetricsEndpointTest, IdleConnectionsOfOneAddressLeaveRoomForOthers) {
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < std::size_t{4} * MetricsEndpoint::kMaxConnectionCount) {
    sockets.push_back(Connect("127.0.0.2:0"));
  }
  EXPECT_EQ(Get("/metrics").status, 200);
}

TEST_F(MetricsEndpointTest, PortInUseIsAnError) {
  const auto second =
      MetricsEndpoint::Create(*loop_, endpoint_->address(), [] { return MetricList("starting"); });
  EXPECT_EQ(second.status().code(), EADDRINUSE);
}

}  // namespace
}  // namespace stripeflow
