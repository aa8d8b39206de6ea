#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/async.h"
#include "net/channel.h"
#include "net/frame_header.h"
#include "net/service.h"
#include "net/socket_address.h"
#include "net/tcp_network.h"

namespace stripeflow {
namespace {

using ::testing::HasSubstr;

struct EchoRequest {
  static constexpr MessageType kType = 200;
  using Reply = EchoRequest;
  std::string text;
  std::uint32_t payload_size = 0;
  std::uint32_t delay_ms = 0;
  SF_FIELDS(text, payload_size, delay_ms)
};

struct PrivilegedRequest {
  static constexpr MessageType kType = 201;
  using Reply = EmptyReply;
  SF_FIELDS()
};

struct Upload {
  static constexpr MessageType kType = 202;
  SF_FIELDS()
};

ByteVector MakeBytes(std::size_t size) {
  std::mt19937 random(size);
  ByteVector bytes(size);
  for (std::byte& value : bytes) value = static_cast<std::byte>(random());
  return bytes;
}

struct IgnoringHandler : StreamHandler {
  void OnFrame(const Frame& /*frame*/) override {}
  void OnError(const Status& /*error*/) override {}
};

// Batches transfers whether or not the loop is saturated.
class AlwaysParallelNetwork final : public Network {
 public:
  explicit AlwaysParallelNetwork(EpollLoop& loop) : network_(CreateTcpNetwork(loop, 4)) {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           AcceptHandler on_accept) override {
    return network_->Listen(address, std::move(on_accept));
  }
  Result<std::unique_ptr<Socket>> Connect(const std::string& address) override {
    return network_->Connect(address);
  }
  bool NeedsParallelTransfers() const override { return true; }
  void RunInParallel(std::size_t count, const Function<void(std::size_t)>& transfer) override {
    network_->RunInParallel(count, transfer);
  }

 private:
  std::unique_ptr<Network> network_;
};

// The parameter selects parallel transfers.
class TransportTest : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override { StartService("127.0.0.1:0"); }

  void StartService(const std::string& address) {
    service_ = *Service::Create(*loop_, *network_,
                                {.listen_address = address,
                                 .cluster_key = key_,
                                 .identity = {7, 1},
                                 .stall_timeout = stall_timeout_});
    service_->HandleCalls<EchoRequest>(
        Access::kAnyTicket,
        [this](CallContext& context, EchoRequest request) -> Task<Result<EchoRequest>> {
          co_await SleepFor(*loop_, request.delay_ms * 1ms);
          context.reply_payload.push_back(ShareBytes(MakeBytes(request.payload_size)));
          co_return request;
        });
    service_->HandleCalls<PrivilegedRequest>(
        Access::kPrivileged, [](CallContext&, PrivilegedRequest) -> Task<Result<EmptyReply>> {
          co_return EmptyReply();
        });
  }

  std::unique_ptr<Channel> Connect(Credentials credentials, std::uint32_t server_id = 7) {
    return std::make_unique<Channel>(*loop_, *network_, credentials, service_->GetAddress(),
                                     server_id);
  }
  template <typename Request>
  Result<typename Request::Reply> Call(Channel& channel, const Request& request) {
    return loop_->RunTask(channel.Call(request, GetDeadline()));
  }
  TimePoint GetDeadline() const { return loop_->Now() + 30s; }

  Task<bool> WaitUntil(Function<bool()> predicate) {
    const TimePoint deadline = GetDeadline();
    while (!predicate() && loop_->Now() < deadline) co_await SleepFor(*loop_, 1ms);
    co_return predicate();
  }

  // Sends `bytes` on a raw socket and returns whether the service then closes it.
  bool IsClosedAfterSending(ByteView bytes) {
    const auto socket = *network_->Connect(service_->GetAddress());
    return loop_->RunTask(WaitUntil([&] {
      const iovec output{const_cast<std::byte*>(bytes.data()), bytes.size()};
      if (const auto sent = socket->Write({&output, 1}); sent.ok()) bytes = bytes.subspan(*sent);
      std::array<std::byte, 256> scratch;
      const iovec input{scratch.data(), scratch.size()};
      return !socket->Read({&input, 1}).ok();
    }));
  }

  std::unique_ptr<EpollLoop> loop_ = *EpollLoop::Create();
  std::unique_ptr<Network> network_ =
      GetParam() ? std::make_unique<AlwaysParallelNetwork>(*loop_) : CreateTcpNetwork(*loop_);
  SecretKey key_{std::byte{1}};
  Duration stall_timeout_ = 10min;
  std::unique_ptr<Service> service_;
};

TEST_P(TransportTest, ConcurrentCallsOfEverySizeGetTheirOwnReplies) {
  std::vector<std::unique_ptr<Channel>> channels(40);
  for (auto& channel : channels) channel = Connect({0, key_});
  std::mt19937 random(1);
  const auto check_echo = [&](std::size_t text_size, std::uint32_t payload_size) -> Task<bool> {
    const EchoRequest request{std::string(text_size, 'x'), payload_size};
    ByteVector payload;
    Channel& channel = *channels[random() % channels.size()];
    const auto reply = co_await channel.Call(request, GetDeadline(), &payload);
    co_return reply.ok() && reply->text == request.text&& payload == MakeBytes(payload_size);
  };
  std::vector<Task<bool>> calls;
  calls.reserve(200);
  for (int index = 0; index < 200; ++index) {
    calls.push_back(check_echo(random() % (1U << (index % 17)), random() % (1U << (index % 21))));
  }
  EXPECT_THAT(loop_->RunTask(WhenAll(std::move(calls))), ::testing::Each(true));
}

TEST_P(TransportTest, WrongKeyIsRefused) {
  const auto reply = Call(*Connect({0, SecretKey{}}), EchoRequest{});
  EXPECT_EQ(reply.status().code(), EACCES);
  EXPECT_THAT(reply.status().message(), HasSubstr("authentication failed"));
}

TEST_P(TransportTest, TicketCannotMakePrivilegedCalls) {
  Credentials ticket = IssueTicket(key_, 5);
  EXPECT_TRUE(Call(*Connect(ticket), EchoRequest{}).ok());
  EXPECT_EQ(Call(*Connect(ticket), PrivilegedRequest{}).status().code(), EACCES);
  ticket.ticket_id = 0;
  EXPECT_EQ(Call(*Connect(ticket), EchoRequest{}).status().code(), EACCES);
}

TEST_P(TransportTest, AnotherServerAtTheAddressIsAConnectionError) {
  EXPECT_TRUE(IsConnectionError(Call(*Connect({0, key_}, 8), EchoRequest{}).status()));
}

TEST_P(TransportTest, ChannelReconnectsAfterRestartAndResolvesHostNames) {
  const std::string address = service_->GetAddress();
  Channel channel(*loop_, *network_, {0, key_}, "localhost" + address.substr(address.find(':')));
  ASSERT_TRUE(Call(channel, EchoRequest{}).ok());
  service_.reset();
  EXPECT_TRUE(IsConnectionError(Call(channel, EchoRequest{}).status()));
  StartService(address);
  EXPECT_TRUE(Call(channel, EchoRequest{}).ok());
}

TEST_P(TransportTest, TimeoutLeavesTheConnectionUsable) {
  const auto channel = Connect({0, key_});
  const EchoRequest slow{.delay_ms = 600'000};
  EXPECT_EQ(loop_->RunTask(channel->Call(slow, loop_->Now() + 20ms)).status().code(), ETIMEDOUT);
  EXPECT_EQ(Call(*channel, EchoRequest{"next"})->text, "next");
}

TEST_P(TransportTest, ClosedStreamNoLongerRefersToItsPayload) {
  const ByteVector expected = MakeBytes(kMaxPayloadSize);
  ByteVector source = expected;
  ByteVector received(expected.size());
  const auto channel = Connect({0, key_});
  IgnoringHandler handler;
  const StreamId stream = channel->OpenStream(handler);
  int received_count = 0;
  service_->HandleFrames(
      Upload::kType, Access::kPrivileged,
      [&](const SessionPtr&, const Frame&) {
        ++received_count;
        EXPECT_TRUE(received == expected);
      },
      [&](const SessionPtr&, const Frame&) {
        channel->CloseStream(stream);
        std::fill(source.begin(), source.end(), std::byte{0});
        return PayloadBuffers{received};
      });
  constexpr int kSentCount = 100;
  for (int index = 0; index < kSentCount; ++index) channel->Send(stream, Upload{}, {{source}});
  ASSERT_TRUE(loop_->RunTask(WaitUntil([&] { return received_count > 0; })));
  EXPECT_TRUE(Call(*channel, EchoRequest{}).ok());
  EXPECT_LT(received_count, kSentCount);
}

TEST_P(TransportTest, OversizedFrameIsRefusedFromItsHeader) {
  const FrameHeader header{.type = 2, .body_size = 1U << 30};
  EXPECT_TRUE(IsClosedAfterSending(std::as_bytes(std::span(&header, 1))));
}

TEST_P(TransportTest, ForeignProtocolIsRefused) {
  EXPECT_TRUE(IsClosedAfterSending(AsBytes("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")));
}

TEST_P(TransportTest, StalledHandshakeIsClosed) {
  stall_timeout_ = 40ms;
  StartService("127.0.0.1:0");
  EXPECT_TRUE(IsClosedAfterSending(AsBytes("S")));
}

INSTANTIATE_TEST_SUITE_P(SerialAndParallel, TransportTest, ::testing::Bool());

TEST(AddressTest, NameOfLoopbackIsNotMadeNumeric) {
  EXPECT_EQ(MakeAddressNumeric("localhost:7"), "localhost:7");
  EXPECT_EQ(MakeAddressNumeric("10.1:0"), "10.0.0.1:0");
  EXPECT_EQ(MakeAddressNumeric(""), "");
}

TEST(AddressTest, MalformedAddressesAreRefused) {
  EXPECT_TRUE(ValidateAddress("[::1]:80").ok());
  EXPECT_TRUE(ValidateAddress("storage-1:65535").ok());
  for (const char* address : {"", "host", ":1", "host:", "host:65536", "::1:80", "tcp://host:1"}) {
    EXPECT_EQ(ValidateAddress(address).code(), EINVAL) << address;
  }
}

}  // namespace
}  // namespace stripeflow
