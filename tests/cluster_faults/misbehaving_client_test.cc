#include <netinet/in.h>

#include <deque>
#include <fstream>
#include <sstream>

#include "base/crc32c.h"
#include "check/child_process.h"
#include "cluster/cluster_monitor.h"
#include "cluster_faults/sanitizers.h"
#include "net/socket_address.h"
#include "net/tcp_network.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

constexpr std::size_t kClientCount = 500;
constexpr std::size_t kFlowCountPerClient = 4;
constexpr std::uint32_t kChunkSize = 64 * kKiB;
constexpr std::uint32_t kFlowSize = kMaxFlowChunkCount * kChunkSize;
constexpr std::uint32_t kTimeoutMs = 600'000;
// The clients ask for 60 times as much.
constexpr std::uint64_t kMaxServerMemory = 512 * kMiB;

// The bytes in the queues of the TCP connections whose local end is `address`; see proc_net(5).
std::uint64_t GetSocketMemorySize(const std::string& address) {
  const SocketAddress resolved = GetValue(ResolveAddress(address, /*allows_lookup=*/false));
  const auto& own = *reinterpret_cast<const sockaddr_in*>(resolved.get());
  const std::string own_text =
      fmt::format("{:08X}:{:04X}", own.sin_addr.s_addr, ntohs(own.sin_port));
  std::uint64_t size = 0;
  std::ifstream table("/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    std::string ignored;
    std::string local_text;
    char colon = 0;
    std::uint64_t unsent_size = 0;
    std::uint64_t received_size = 0;
    std::istringstream(line) >> ignored >> local_text >> ignored >> ignored >> std::hex >>
        unsent_size >> colon >> received_size;
    if (local_text == own_text) size += unsent_size + received_size;
  }
  return size;
}

// Discards what it receives, and counts the failed streams.
class DiscardingHandler final : public StreamHandler {
 public:
  PayloadBuffers GetPayloadBuffers(const Frame& frame) override {
    return {std::span(payload_).first(frame.payload_size)};
  }
  void OnFrame(const Frame& /*frame*/) override {}
  void OnError(const Status& /*error*/) override { ++error_count_; }
  std::size_t error_count() const { return error_count_; }

 private:
  ByteVector payload_{kMaxPayloadSize};
  std::size_t error_count_ = 0;
};

// Hundreds of connections to one real server. They are paused whenever `loop_` does not run.
class MisbehavingClientTest : public ::testing::Test {
 protected:
  MisbehavingClientTest() { EXPECT_TRUE(IsOk(file_.Write(0, data_))); }

  Channel& AddChannel() { return channels_.emplace_back(loop_, *network_, credentials_, address_); }

  template <typename Predicate>
  void RunLoopUntil(Predicate predicate) {
    ASSERT_TRUE(WaitUntil(
        [&] {
          loop_.Defer([&] { loop_.Stop(); });
          loop_.Run();
          return predicate();
        },
        2min, 0s));
  }

  template <typename Message>
  void SendFromAllClients(const Message& message, const Payload& payload = {}) {
    while (channels_.size() < kClientCount) {
      ASSERT_TRUE(IsOk(loop_.RunTask(AddChannel().Call(PingRequest{}, loop_.Now() + 1min))));
    }
    for (Channel& channel : channels_) {
      for (std::size_t index = 0; index < kFlowCountPerClient; ++index) {
        channel.Send(channel.OpenStream(handler_), message, payload);
      }
    }
    RunLoopUntil([&] { return std::ranges::none_of(channels_, &Channel::GetUnsentSize); });
  }

  // Each call waits behind the other clients' flows at most until those lose their buffers.
  void ExpectProgressInBoundedMemory() {
    const pid_t pid = cluster_.FindPid(Server(0)).value_or(0);
    for (std::uint64_t index = 1; index <= 5; ++index) {
      ByteVector actual(data_.size());
      const TimePoint start_time = std::chrono::steady_clock::now();
      ASSERT_TRUE(IsOk(file_.Write(index * data_.size(), data_)));
      ASSERT_EQ(GetValue(file_.Read((index - 1) * data_.size(), actual)), data_.size());
      ASSERT_TRUE(actual == data_);
      const std::uint64_t memory_size = check::GetResidentSize(pid) + GetSocketMemorySize(address_);
      fmt::print("write and read: {} ms; server memory: {} MiB\n",
                 (std::chrono::steady_clock::now() - start_time) / 1ms, memory_size / kMiB);
      EXPECT_TRUE(kIsSanitized || memory_size < kMaxServerMemory) << memory_size;
    }
    EXPECT_EQ(cluster_.FindPid(Server(0)), pid);
  }

  ServerStatus GetServerStatus() {
    return GetValue(monitor_->TakeSnapshot(1min).servers[0].status);
  }

  const TestCluster cluster_{{"--servers", "1", "--redundancy", "none"}};
  // Below the 20 s after which the server closes a stalled connection anyway.
  const File file_ = GetValue(cluster_.Connect({.timeout = kIsSanitized ? 2min : 15s})
                                  .Open("/file", {.can_write = true, .creates = true}));
  const ByteVector data_ = GenerateBytes(kFlowSize, 1);
  const std::unique_ptr<ClusterMonitor> monitor_ =
      GetValue(ClusterMonitor::Create(cluster_.GetConfigPath()));
  const std::string address_ = cluster_.GetStatus()["servers"][0]["address"];
  Credentials credentials_{.secret = GetValue(ReadKeyFile(monitor_->config().key_file))};
  const std::unique_ptr<EpollLoop> owned_loop_ = GetValue(EpollLoop::Create());
  EpollLoop& loop_ = *owned_loop_;
  const std::unique_ptr<Network> network_ = CreateTcpNetwork(loop_);
  DiscardingHandler handler_;
  std::deque<Channel> channels_;
};

TEST_F(MisbehavingClientTest, WritersThatPauseWithCreditsDoNotStopOthers) {
  SendFromAllClients(WriteRequest{.file = file_.id(),
                                  .chunk_count = kMaxFlowChunkCount,
                                  .byte_count = kFlowSize,
                                  .timeout_ms = kTimeoutMs});
  ExpectProgressInBoundedMemory();
  EXPECT_GT(GetServerStatus().revoked_credit_count, 0);
}

TEST_F(MisbehavingClientTest, ReadersThatStopReadingDoNotStopOthers) {
  SendFromAllClients(ReadRequest{file_.id(), {{0, kFlowSize}}, kMaxFlowChunkCount, kTimeoutMs});
  ExpectProgressInBoundedMemory();
  EXPECT_TRUE(WaitUntil([&] { return GetServerStatus().reads.buffer_used_bytes == 0; }));
}

TEST_F(MisbehavingClientTest, DataWithoutCreditClosesItsConnectionAndIsNotStored) {
  const ByteVector chunk = GenerateBytes(kChunkSize, 2);
  const Fragment fragment{
      .version = MakeStamp(1, 2), .extents = {{0, kChunkSize}}, .crc = ComputeCrc32c(chunk)};
  SendFromAllClients(FragmentData{fragment}, {ShareBytes(ByteVector(chunk))});
  ExpectProgressInBoundedMemory();
  RunLoopUntil([&] { return handler_.error_count() == kClientCount * kFlowCountPerClient; });
}

TEST_F(MisbehavingClientTest, ClientWithoutTheKeyGetsNoAnswer) {
  const TimePoint deadline = loop_.Now() + 1min;
  const SizeRequest request{file_.id()};
  EXPECT_EQ(GetValue(loop_.RunTask(AddChannel().Call(request, deadline))).size, kFlowSize);
  credentials_.secret[0] ^= std::byte{1};
  EXPECT_EQ(loop_.RunTask(AddChannel().Call(request, deadline)).status().code(), EACCES);
  EXPECT_EQ(loop_.RunTask(AddChannel().Call(StatusRequest{}, deadline)).status().code(), EACCES);
}

}  // namespace
}  // namespace stripeflow::test
