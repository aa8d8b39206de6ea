#pragma once

#include <list>
#include <memory>
#include <vector>

#include "net/accepted_connection.h"
#include "net/service.h"

namespace stripeflow {

// The Session of a Service: the part of an accepted connection that runs on the main loop. It
// drives its AcceptedConnection through commands, and holds the owners of the payloads and buffers
// that the connection borrows, so that they are only ever released on the main loop.
class AcceptedSession final : public Session,
                              private AcceptedConnection::Listener,
                              public std::enable_shared_from_this<AcceptedSession> {
 public:
  using Pointer = std::shared_ptr<AcceptedSession>;

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void OnFrame(const Pointer& session, const Frame& frame) = 0;
    virtual void OnClose(const Pointer& session, const Status& reason) = 0;
    // The last command and event of a closed session have run. Keep the session until then.
    virtual void OnRelease(const AcceptedSession& session) = 0;
  };

  // `owner` and `shard` must outlive the session, or its Abort.
  AcceptedSession(Owner& owner, SocketShard& shard, const ServiceOptions& options,
                  Challenge challenge, std::uint64_t id);

  // Call it first. The owner may be called before it returns.
  void Start(std::unique_ptr<Socket> socket);
  // Closes the session and releases what it holds, without telling the owner. Stop the shard first.
  void Abort();
  void CheckProgress();
  bool is_authenticated() const { return is_authenticated_; }
  const std::optional<ServiceIdentity>& guest() const { return guest_; }

  std::uint64_t id() const override { return id_; }
  bool is_open() const override { return is_open_; }
  std::string GetPeerAddress() const override { return peer_address_; }
  std::size_t GetUnsentSize() const override;
  std::uint64_t total_payload_size() const override { return total_payload_size_; }
  void MeasureUndeliveredSize(Function<void(std::size_t)> on_result) override;
  void Close(const Status& reason) override;
  void Reset(const Status& reason) override;
  void PostBuffer(StreamId id, MutableByteView buffer, std::shared_ptr<void> owner) override;
  void RevokeBuffers(StreamId id, bool expects_late_data) override;
  void SendFrame(StreamId id, MessageType type, ByteVector body, Payload payload) override;

  std::size_t call_count = 0;  // Maintained by the owner.

 private:
  struct LentBuffer {
    const std::byte* address = nullptr;
    std::shared_ptr<void> owner;
  };

  void OnAuthenticated(std::optional<ServiceIdentity> guest) override;
  void OnFrame(Frame frame, const std::byte* payload_address) override;
  void OnBufferRevoked(const std::byte* address) override { TakeBuffer(address); }
  void OnPayloadsSent(std::size_t count) override;
  void OnFailure(const Status& error) override { Close(error); }

  std::shared_ptr<void> TakeBuffer(const std::byte* address);
  void ReleaseLentMemory();

  Owner& owner_;
  SocketShard& shard_;
  const std::uint64_t id_;
  bool is_open_ = true;
  bool is_authenticated_ = false;
  std::optional<ServiceIdentity> guest_;
  std::uint64_t total_payload_size_ = 0;
  std::vector<LentBuffer> lent_buffers_;
  std::list<Payload> lent_payloads_;
  std::string peer_address_;
  // Used only by commands.
  AcceptedConnection connection_;
};

}  // namespace stripeflow
