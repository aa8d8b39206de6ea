#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/async.h"
#include "base/scope_exit.h"
#include "net/channel.h"
#include "net/frame_header.h"
#include "net/handshake.h"
#include "net/send_queue.h"
#include "net/service.h"
#include "net/socket_address.h"
#include "net/tcp_network.h"
#include "net/threaded_tcp_network.h"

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

std::weak_ptr<ByteVector> PostVector(Session& session, StreamId stream, std::size_t size) {
  const auto buffer = std::make_shared<ByteVector>(size);
  session.PostBuffer(stream, *buffer, buffer);
  return buffer;
}

struct IgnoringHandler : StreamHandler {
  void OnFrame(const Frame& /*frame*/) override {}
  void OnError(const Status& /*error*/) override {}
};

// A thread starts within 20 ms of any activity. Every 50 ms, the variants then double the number of
// threads, keep it, or stop the thread.
constexpr NetworkThreadOptions kPermanentThreads = {3, /*start_percent=*/0, /*stop_percent=*/0,
                                                    /*saturation_percent=*/0};
constexpr NetworkThreadOptions kSharedThread = {3, /*start_percent=*/0, /*stop_percent=*/0,
                                                /*saturation_percent=*/1000};
constexpr NetworkThreadOptions kAlternatingThreads = {3, /*start_percent=*/0,
                                                      /*stop_percent=*/1000};
constexpr NetworkThreadOptions kUnstartedThreads = {3, /*start_percent=*/1000};

const std::size_t kBudgetBodyCount = ServiceOptions().frame_budget_size / kMaxBodySize;

class TransportTest : public ::testing::TestWithParam<NetworkThreadOptions> {
 protected:
  void SetUp() override { StartService("127.0.0.1:0"); }

  void StartService(const std::string& address) {
    service_ = *Service::Create(*loop_, *network_,
                                {.listen_address = address,
                                 .cluster_key = key_,
                                 .identity = {7, 1},
                                 .max_session_count = max_session_count_,
                                 .stall_timeout = stall_timeout_});
    service_->HandleCalls<EchoRequest>(
        [this](CallContext& context, EchoRequest request) -> Task<Result<EchoRequest>> {
          last_session_ = context.session;
          co_await SleepFor(*loop_, request.delay_ms * 1ms);
          context.reply_payload.push_back(ShareBytes(MakeBytes(request.payload_size)));
          co_return request;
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

  // Returns the service's side of `channel`.
  SessionPtr GetSession(Channel& channel) {
    EXPECT_TRUE(Call(channel, EchoRequest{}).ok());
    return last_session_.lock();
  }

  Task<bool> WaitUntil(Function<bool()> predicate) {
    const TimePoint deadline = GetDeadline();
    while (!predicate() && loop_->Now() < deadline) co_await SleepFor(*loop_, 1ms);
    co_return predicate();
  }

  // Returns early if the service closes the connection.
  void SendBytes(Socket& socket, ByteView bytes) {
    EXPECT_TRUE(loop_->RunTask(WaitUntil([&] {
      const iovec output{const_cast<std::byte*>(bytes.data()), bytes.size()};
      const Result<std::size_t> sent_size = socket.Write({&output, 1});
      bytes = sent_size.ok() ? bytes.subspan(*sent_size) : ByteView();
      return bytes.empty();
    })));
  }

  template <typename Message>
  void SendMessage(Socket& socket, const Message& message) {
    SendQueue queue;
    queue.Push(Message::kType, 0, Encode(message), {});
    EXPECT_EQ(queue.WriteTo(socket).size, queue.size());
  }

  // Returns a socket that has answered the Challenge.
  std::unique_ptr<Socket> ConnectRawSocket() {
    auto socket = *network_->Connect(service_->GetAddress(), SegmentLimit::kPathMtu);
    ByteVector frame(kFrameHeaderSize + Encode(Challenge{}).size());
    MutableByteView unfilled = frame;
    EXPECT_TRUE(loop_->RunTask(WaitUntil([&] {
      const iovec input{unfilled.data(), unfilled.size()};
      if (!unfilled.empty()) unfilled = unfilled.subspan(*socket->Read({&input, 1}));
      return unfilled.empty();
    })));
    const Challenge challenge = *Decode<Challenge>(ByteView(frame).subspan(kFrameHeaderSize));
    SendMessage(*socket, Response{.proof = ComputeProofs(key_, challenge, {}).client});
    return socket;
  }

  // Each stalled session holds at least kMaxBodySize, and `stall_timeout_` closes none of them.
  void ExpectLargeCallBesideStalledSessions() {
    ASSERT_TRUE(
        loop_->RunTask(WaitUntil([&] { return service_->GetSessionCount() <= kBudgetBodyCount; })));
    const auto channel = Connect({key_});
    EXPECT_TRUE(Call(*channel, EchoRequest{}).ok());
    const EchoRequest large{std::string(kMaxBodySize - kKiB, 'x')};
    EXPECT_TRUE(Call(*channel, large).ok());
  }

  // Sends `bytes` on a raw socket and returns whether the service then closes it.
  bool IsClosedAfterSending(ByteView bytes) {
    const auto socket = *network_->Connect(service_->GetAddress(), SegmentLimit::kPathMtu);
    SendBytes(*socket, bytes);
    return loop_->RunTask(WaitUntil([&] {
      std::array<std::byte, 256> scratch;
      const iovec input{scratch.data(), scratch.size()};
      return !socket->Read({&input, 1}).ok();
    }));
  }

  std::unique_ptr<EpollLoop> loop_ = *EpollLoop::Create();
  std::unique_ptr<Network> network_ = CreateThreadedTcpNetwork(*loop_, GetParam());
  SecretKey key_{std::byte{1}};
  std::size_t max_session_count_ = ServiceOptions().max_session_count;
  Duration stall_timeout_ = 10min;
  std::weak_ptr<Session> last_session_;
  std::unique_ptr<Service> service_;
};

TEST_P(TransportTest, ConcurrentCallsOfEverySizeGetTheirOwnReplies) {
  std::vector<std::unique_ptr<Channel>> channels(40);
  for (auto& channel : channels) channel = Connect({key_});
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
  const auto reply = Call(*Connect({SecretKey{}}), EchoRequest{});
  EXPECT_EQ(reply.status().code(), EACCES);
  EXPECT_THAT(reply.status().message(), HasSubstr("authentication failed"));
}

TEST_P(TransportTest, SilentPeersThatKeepConnectingDoNotKeepAClientOut) {
  max_session_count_ = 32;
  StartService("127.0.0.1:0");
  std::vector<std::unique_ptr<Socket>> sockets;
  std::vector<std::unique_ptr<Channel>> channels;
  while (channels.size() < 4) {
    for (std::size_t count = 0; count < max_session_count_; ++count) {
      sockets.push_back(*network_->Connect(service_->GetAddress(), SegmentLimit::kPathMtu));
      ASSERT_TRUE(loop_->RunTask(WaitUntil([&, has_answer = false]() mutable {
        std::byte first_byte{};
        const iovec input{&first_byte, 1};
        const Result<std::size_t> size = sockets.back()->Read({&input, 1});
        return has_answer = has_answer || !size.ok() || *size != 0;
      })));
    }
    channels.push_back(Connect({key_}));
    ASSERT_EQ(Call(*channels.back(), EchoRequest{}).status().message(), "");
  }
}

TEST_P(TransportTest, AnotherServerAtTheAddressIsAConnectionError) {
  EXPECT_TRUE(IsConnectionError(Call(*Connect({key_}, 8), EchoRequest{}).status()));
}

TEST_P(TransportTest, GuestSharesThePortAndEndsAlone) {
  std::unique_ptr<Service> guest = *service_->CreateGuest();
  guest->HandleCalls<EchoRequest>([](CallContext&, EchoRequest) -> Task<Result<EchoRequest>> {
    co_return EchoRequest{.text = "guest"};
  });
  const auto host_channel = Connect({key_});
  const auto guest_channel = Connect({key_}, 8);
  EXPECT_TRUE(IsConnectionError(Call(*guest_channel, EchoRequest{}).status()));
  guest->SetIdentity({8, 3});
  EXPECT_EQ(Call(*guest_channel, EchoRequest{.text = "host"})->text, "guest");
  EXPECT_EQ(guest_channel->GetIdentity(), (ServiceIdentity{8, 3}));
  EXPECT_EQ(Call(*host_channel, EchoRequest{.text = "host"})->text, "host");
  guest.reset();
  EXPECT_TRUE(IsConnectionError(Call(*guest_channel, EchoRequest{}).status()));
  EXPECT_TRUE(Call(*host_channel, EchoRequest{}).ok());
}

TEST_P(TransportTest, ChannelReconnectsAfterRestartAndResolvesHostNames) {
  const std::string address = service_->GetAddress();
  Channel channel(*loop_, *network_, {key_}, "localhost" + address.substr(address.find(':')));
  ASSERT_TRUE(Call(channel, EchoRequest{}).ok());
  service_.reset();
  EXPECT_TRUE(IsConnectionError(Call(channel, EchoRequest{}).status()));
  StartService(address);
  EXPECT_TRUE(Call(channel, EchoRequest{}).ok());
}

TEST_P(TransportTest, TimeoutLeavesTheConnectionUsable) {
  const auto channel = Connect({key_});
  const EchoRequest slow{.delay_ms = 600'000};
  EXPECT_EQ(loop_->RunTask(channel->Call(slow, loop_->Now() + 20ms)).status().code(), ETIMEDOUT);
  EXPECT_EQ(Call(*channel, EchoRequest{"next"})->text, "next");
}

TEST_P(TransportTest, ClosedStreamNoLongerRefersToItsPayload) {
  const ByteVector expected = MakeBytes(kMaxPayloadSize);
  ByteVector source = expected;
  const auto channel = Connect({key_});
  const SessionPtr session = GetSession(*channel);
  IgnoringHandler handler;
  const StreamId stream = channel->OpenStream(handler);
  int received_count = 0;
  service_->HandleFrames(
      Upload::kType,
      [&](const SessionPtr&, const Frame& frame) {
        ++received_count;
        EXPECT_TRUE(*static_cast<ByteVector*>(frame.buffer_owner.get()) == expected);
      },
      /*accepts_payload=*/true);
  constexpr int kSentCount = 100;
  for (int index = 0; index < kSentCount; ++index) PostVector(*session, stream, expected.size());
  ASSERT_TRUE(Call(*channel, EchoRequest{}).ok());
  for (int index = 0; index < kSentCount; ++index) channel->Send(stream, Upload{}, {{source}});
  // This follows the first flush, which ends inside a frame.
  loop_->Defer([&] {
    channel->CloseStream(stream);
    std::fill(source.begin(), source.end(), std::byte{0});
  });
  EXPECT_TRUE(Call(*channel, EchoRequest{}).ok());
  EXPECT_GT(received_count, 0);
  EXPECT_LT(received_count, kSentCount);
}

TEST_P(TransportTest, RevokedBufferAllowsOneDiscardedPayload) {
  const auto channel = Connect({key_});
  const SessionPtr session = GetSession(*channel);
  IgnoringHandler handler;
  const StreamId stream = channel->OpenStream(handler);
  std::vector<bool> has_buffers;
  service_->HandleFrames(
      Upload::kType,
      [&](const SessionPtr&, const Frame& frame) {
        has_buffers.push_back(frame.buffer_owner != nullptr);
      },
      /*accepts_payload=*/true);
  const std::weak_ptr<ByteVector> buffer = PostVector(*session, stream, kKiB);
  session->RevokeBuffers(stream, /*expects_late_data=*/true);
  ASSERT_TRUE(loop_->RunTask(WaitUntil([&] { return buffer.expired(); })));

  channel->Send(stream, Upload{}, {ShareBytes(MakeBytes(kKiB))});
  EXPECT_TRUE(Call(*channel, EchoRequest{}).ok());
  channel->Send(stream, Upload{}, {ShareBytes(MakeBytes(kKiB))});
  EXPECT_TRUE(IsConnectionError(Call(*channel, EchoRequest{}).status()));
  EXPECT_THAT(has_buffers, ::testing::ElementsAre(false));
}

TEST_P(TransportTest, FramesKeepTheirOrderAndOwnersAreReleasedOnTheLoop) {
  struct CountingHandler : IgnoringHandler {
    void OnFrame(const Frame& frame) override {
      EXPECT_EQ(Decode<EchoRequest>(frame.body)->payload_size, reply_count++);
    }
    std::uint32_t reply_count = 0;
  } handler;
  std::uint32_t released_count = 0;
  const auto count_release = [&, loop_thread = std::this_thread::get_id()] {
    EXPECT_EQ(std::this_thread::get_id(), loop_thread);
    ++released_count;
  };
  service_->HandleFrames(Upload::kType, [&](const SessionPtr& session, const Frame& frame) {
    const auto owner = std::make_shared<ScopeExit<decltype(count_release)>>(count_release);
    session->SendReply(frame.stream_id, *Decode<EchoRequest>(frame.body), {{AsBytes("x"), owner}});
  });
  const auto channel = Connect({key_});
  const StreamId stream = channel->OpenStream(handler);
  std::uint32_t sent_count = 0;
  // Long enough for alternating threads to start and stop several times.
  const TimePoint end_time = loop_->Now() + 500ms;
  ASSERT_TRUE(loop_->RunTask(WaitUntil([&] {
    while (loop_->Now() < end_time && sent_count < handler.reply_count + 20'000) {
      channel->SendFrame(stream, Upload::kType, Encode(EchoRequest{.payload_size = sent_count++}),
                         {});
    }
    return handler.reply_count == sent_count && released_count == sent_count;
  })));
}

TEST_P(TransportTest, DestroyedServiceReleasesItsBuffersAtOnce) {
  const auto channel = Connect({key_});
  const SessionPtr session = GetSession(*channel);
  const std::weak_ptr<ByteVector> buffer = PostVector(*session, 1, kKiB);
  ASSERT_TRUE(Call(*channel, EchoRequest{.delay_ms = 30}).ok());
  service_.reset();
  EXPECT_TRUE(buffer.expired());
  EXPECT_FALSE(session->is_open());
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

TEST_P(TransportTest, IncompleteBodiesShareOneBudget) {
  const ByteVector body(kMaxBodySize - 1);
  const FrameHeader header{.type = EchoRequest::kType, .body_size = kMaxBodySize};
  std::vector<std::unique_ptr<Socket>> sockets;
  while (sockets.size() < 2 * kBudgetBodyCount) {
    Socket& socket = *sockets.emplace_back(ConnectRawSocket());
    SendBytes(socket, std::as_bytes(std::span(&header, 1)));
    SendBytes(socket, body);
  }
  ExpectLargeCallBesideStalledSessions();
}

TEST_P(TransportTest, UnreadRepliesShareOneBudget) {
  std::size_t request_count = 0;
  // The socket buffers take less than two of the three replies.
  service_->HandleFrames(Upload::kType, [&](const SessionPtr& session, const Frame& frame) {
    ++request_count;
    for (int index = 0; index < 3; ++index) {
      session->SendFrame(frame.stream_id, kReplyType, ByteVector(kMaxBodySize), {});
    }
  });
  std::vector<std::unique_ptr<Socket>> sockets;
  while (sockets.size() < 2 * kBudgetBodyCount) {
    SendMessage(*sockets.emplace_back(ConnectRawSocket()), Upload{});
  }
  ASSERT_TRUE(loop_->RunTask(WaitUntil([&] { return request_count == sockets.size(); })));
  ExpectLargeCallBesideStalledSessions();
}

TEST_P(TransportTest, LargeCallsInProgressAreBoundedAndDoNotDisplaceSmallOnes) {
  const auto channel = Connect({key_});
  const EchoRequest large{.text = std::string(kMaxBodySize - Encode(EchoRequest{}).size(), 'x')};
  const std::size_t max_count = ServiceOptions().max_total_request_size / kMaxBodySize;
  IgnoringHandler handler;
  for (std::size_t index = 0; index < max_count; ++index) {
    ASSERT_TRUE(Call(*channel, large).ok());
    channel->Send(channel->OpenStream(handler),
                  EchoRequest{.text = large.text, .delay_ms = 600'000});
  }
  EXPECT_EQ(Call(*channel, large).status().code(), EBUSY);
  EXPECT_TRUE(Call(*channel, EchoRequest{}).ok());
}

INSTANTIATE_TEST_SUITE_P(ThreadModes, TransportTest,
                         ::testing::Values(NetworkThreadOptions(), kUnstartedThreads,
                                           kPermanentThreads, kSharedThread, kAlternatingThreads));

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
