#pragma once

#include <memory>
#include <vector>

#include "net/connection.h"
#include "net/socket_shard.h"

namespace stripeflow {

// The part of an accepted connection that runs on a socket loop: the handshake, framing, payload
// checksums and stall detection. It only borrows payloads and buffers, and reports when it has
// stopped using them.
class AcceptedConnection final : private Connection::Handler {
 public:
  // Its methods run as events of the shard, on the main loop.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void OnAuthenticated(std::optional<ServiceIdentity> guest) = 0;
    // The payload is in the posted buffer at `payload_address`, or was discarded if that is null.
    virtual void OnFrame(Frame frame, const std::byte* payload_address) = 0;
    virtual void OnBufferRevoked(const std::byte* address) = 0;
    // The socket has accepted the next `count` frames that have a payload.
    virtual void OnPayloadsSent(std::size_t count) = 0;
    virtual void OnFailure(const Status& error) = 0;
  };

  struct Options {
    SecretKey cluster_key{};
    std::size_t max_backlog_size = 0;
  };

  // A connection fails after this many whole intervals between CheckProgress calls without
  // progress.
  static constexpr int kStallCheckCount = 4;

  AcceptedConnection(SocketShard& shard, Listener& listener, const Options& options,
                     Challenge challenge);

  // Sends the Challenge. The other methods do nothing before it, and after Close or a failure.
  void Start(std::unique_ptr<Socket> socket);
  void Close();
  // See Socket::DiscardOnClose.
  void DiscardOnClose();
  std::size_t GetUndeliveredSize() const;
  void SendFrame(StreamId id, MessageType type, ByteView body, Payload payload);
  // See Session::PostBuffer and Session::RevokeBuffers.
  void PostBuffer(StreamId id, MutableByteView buffer);
  void RevokeBuffers(StreamId id, bool expects_late_data);
  // Counting checks instead of time keeps a pause of this process from closing its connections.
  void CheckProgress();

 private:
  struct PostedBuffer {
    StreamId stream_id = 0;
    MutableByteView data;
  };
  struct StallDetector {
    bool IsStalled(bool is_waiting, std::uint64_t total_size);
    std::uint64_t last_total_size = 0;
    int check_count = 0;
  };

  PayloadBuffers GetPayloadBuffers(const Frame& frame) override;
  void OnFrame(const Frame& frame) override;
  void OnSent() override;
  void OnTransfer() override { UpdateAccounts(); }
  void OnFailure(const Status& error) override;
  Status Authenticate(const Frame& frame);
  void ReportRevokedBuffer(const std::byte* address);
  void UpdateAccounts();
  void Evict();

  SocketShard& shard_;
  Listener& listener_;
  std::shared_ptr<Connection> connection_;
  bool is_authenticated_ = false;

  std::vector<PostedBuffer> posted_buffers_;
  const std::byte* receiving_address_ = nullptr;
  // Revoked buffers. The peer may have sent their data before it learned of that.
  std::uint64_t late_credit_count_ = 0;
  // For each unsent frame with a payload, the total sent size at its end.
  std::vector<std::uint64_t> payload_ends_;

  const Options options_;
  Challenge challenge_;
  StallDetector receive_stall_;
  StallDetector send_stall_;
  FrameBudget::Account receive_account_{shard_.frame_budget(), [this] { Evict(); }};
  FrameBudget::Account send_account_{shard_.frame_budget(), [this] { Evict(); }};
};

}  // namespace stripeflow
