#pragma once

#include <memory>

#include "net/connection.h"
#include "net/service.h"

namespace stripeflow {

// The Session of a Service: authenticates its peer, then passes frames to the service.
class AcceptedSession final : public Session,
                              public Connection::Handler,
                              public std::enable_shared_from_this<AcceptedSession> {
 public:
  using Pointer = std::shared_ptr<AcceptedSession>;

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual const ServiceOptions& options() const = 0;
    virtual PayloadBuffers GetPayloadBuffers(const Pointer& session, const Frame& frame) = 0;
    virtual void OnFrame(const Pointer& session, const Frame& frame) = 0;
    virtual void OnClose(const Pointer& session, const Status& reason) = 0;
  };

  // A session is closed after this many whole intervals between CheckProgress calls without
  // progress.
  static constexpr int kStallCheckCount = 4;

  // `owner` must outlive the session, or close it first.
  AcceptedSession(EventLoop& loop, TransferBatcher& batcher, Owner& owner, std::uint64_t id,
                  std::unique_ptr<Socket> socket);

  // Counting checks instead of time keeps a pause of this process from closing its sessions.
  void CheckProgress();
  bool is_authenticated() const { return is_authenticated_; }

  std::uint64_t id() const override { return id_; }
  std::uint64_t ticket_id() const override { return ticket_id_; }
  bool is_open() const override { return connection_ != nullptr; }
  std::string GetPeerAddress() const override { return peer_address_; }
  std::size_t GetUnsentSize() const override;
  void Close(const Status& reason) override;
  void DiscardPayload() override;
  void SendFrame(StreamId id, MessageType type, ByteView body, Payload payload) override;

  std::size_t call_count = 0;  // Maintained by the owner.

 private:
  struct StallDetector {
    bool IsStalled(bool is_waiting, std::uint64_t total_size);
    std::uint64_t last_total_size = 0;
    int check_count = 0;
  };

  PayloadBuffers GetPayloadBuffers(const Frame& frame) override;
  void OnFrame(const Frame& frame) override;
  void OnFailure(const Status& error) override { Close(error); }
  Status Authenticate(const Frame& frame);

  Owner& owner_;
  std::uint64_t id_;
  std::string peer_address_;
  std::shared_ptr<Connection> connection_;
  Challenge challenge_;
  bool is_authenticated_ = false;
  std::uint64_t ticket_id_ = 0;
  StallDetector receive_stall_;
  StallDetector send_stall_;
};

}  // namespace stripeflow
