#include <gtest/gtest.h>

#include <array>

#include "simulator/simulator.h"

namespace stripeflow::simulator {
namespace {

// Sends `outgoing` and collects what arrives, driven by edge-triggered events alone.
struct Peer {
  void Attach(std::unique_ptr<Socket> new_socket) {
    socket = std::move(new_socket);
    socket->SetEventHandler([this](bool is_readable, bool is_writable) {
      if (is_writable) Flush();
      if (is_readable) Drain();
    });
  }
  void Send(ByteView bytes) {
    outgoing.insert(outgoing.end(), bytes.begin(), bytes.end());
    Flush();
  }
  void Flush() {
    const iovec buffer{outgoing.data(), outgoing.size()};
    const Result<std::size_t> size = socket->Write({&buffer, 1});
    if (size.ok()) outgoing.erase(outgoing.begin(), outgoing.begin() + *size);
  }
  void Drain() {
    std::array<std::byte, 1000> bytes{};
    const iovec buffer{bytes.data(), bytes.size()};
    while (true) {
      const Result<std::size_t> size = socket->Read({&buffer, 1});
      error_code = size.status().code();
      if (!size.ok()) return;
      incoming.insert(incoming.end(), bytes.begin(), bytes.begin() + *size);
      if (*size < bytes.size()) return;
    }
  }

  std::unique_ptr<Socket> socket;
  ByteVector outgoing;
  ByteVector incoming;
  int error_code = 0;
};

class FabricTest : public testing::Test {
 protected:
  FabricTest() {
    listener_ = *server_process_.network().Listen(
        "server:1", [this](std::unique_ptr<Socket> socket) { server_.Attach(std::move(socket)); });
    client_.Attach(*client_process_.network().Connect("server:1", SegmentLimit::kPathMtu));
    simulator_.RunFor(1s);
  }

  Simulator simulator_{1};
  Fabric& fabric_ = simulator_.fabric();
  const ByteVector data_ = simulator_.random().GenerateBytes(100 * kKiB);
  Process server_process_{simulator_, "server"};
  Process client_process_{simulator_, "client"};
  std::unique_ptr<Listener> listener_;
  Peer server_;
  Peer client_;
};

TEST_F(FabricTest, DeliversInOrderThroughSmallBuffersAndShortTransfers) {
  fabric_.options().socket_buffer_size = 3000;
  fabric_.options().short_transfer_probability = 0.5;
  client_.Send(data_);
  simulator_.RunFor(1s);
  EXPECT_EQ(server_.incoming, data_);
}

TEST_F(FabricTest, PausedReceiverBlocksTheSenderAtTheBufferSize) {
  fabric_.options().socket_buffer_size = 3000;
  server_process_.Pause();
  client_.Send(data_);
  simulator_.RunFor(1s);
  EXPECT_EQ(client_.outgoing.size(), data_.size() - 3000);
}

TEST_F(FabricTest, OneWayPartitionDelaysOneDirection) {
  fabric_.PartitionOneWay("client", "server");
  client_.Send(data_);
  server_.Send(data_);
  simulator_.RunFor(1s);
  EXPECT_TRUE(server_.incoming.empty());
  EXPECT_EQ(client_.incoming, data_);
  fabric_.Heal("client", "server");
  simulator_.RunFor(1s);
  EXPECT_EQ(server_.incoming, data_);
}

TEST_F(FabricTest, HeldBytesArriveAfterTheSenderClosed) {
  fabric_.HoldBytes("client", "server");
  client_.Send(data_);
  simulator_.RunFor(1s);
  client_.socket.reset();
  simulator_.RunFor(1s);
  EXPECT_TRUE(server_.incoming.empty());
  fabric_.ReleaseBytes("client", "server");
  simulator_.RunFor(1s);
  EXPECT_EQ(server_.incoming, data_);
  EXPECT_EQ(server_.error_code, ECONNRESET);
}

TEST_F(FabricTest, BandwidthLimitsTheRate) {
  fabric_.SetBandwidth("server", data_.size() / 2);
  const TimePoint start = simulator_.Now();
  client_.Send(data_);
  ASSERT_TRUE(simulator_.RunUntil([&] { return server_.incoming == data_; }));
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(simulator_.Now() - start), 2s);
}

TEST_F(FabricTest, DroppedConnectionFailsBothSides) {
  fabric_.DropConnections("server", "client");
  simulator_.RunFor(1s);
  EXPECT_EQ(client_.error_code, ECONNRESET);
  EXPECT_EQ(server_.error_code, ECONNRESET);
}

TEST_F(FabricTest, PowerLossIsSilentUntilTheHostReturns) {
  server_process_.CutPower();
  server_.socket.reset();
  client_.Send(data_);
  simulator_.RunFor(10s);
  EXPECT_EQ(client_.error_code, 0);
  const Process restarted(simulator_, "server");
  simulator_.RunFor(1s);
  EXPECT_EQ(client_.error_code, ECONNRESET);
}

TEST_F(FabricTest, ConnectionWithoutListenerIsRefused) {
  Peer peer;
  peer.Attach(*client_process_.network().Connect("server:2", SegmentLimit::kPathMtu));
  simulator_.RunFor(1s);
  EXPECT_EQ(peer.error_code, ECONNREFUSED);
}

}  // namespace
}  // namespace stripeflow::simulator
