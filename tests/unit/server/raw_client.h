#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/async.h"
#include "net/channel.h"
#include "protocol/data_messages.h"
#include "simulator/simulator.h"

namespace stripeflow {

inline constexpr std::size_t kTestChunkSize = 16 * kKiB;
inline constexpr std::uint32_t kTestTimeoutMs = 120'000;
inline constexpr const char* kServerAddress = "server:7000";

// One stream on which a test sends any frame, in any order.
class RawStream final : private StreamHandler {
 public:
  explicit RawStream(Channel& channel);
  ~RawStream() override { channel_.CloseStream(id_); }

  template <typename Message>
  void Send(const Message& message, Payload payload = {}) {
    channel_.Send(id_, message, std::move(payload));
  }
  // Sends `data` at local `offset` of server 0.
  void SendFragment(Version version, std::uint64_t offset, const std::string& data);

  // Returns the next frame. Busy is EBUSY, and any other type is EPROTO.
  template <typename Message>
  Task<Result<Message>> Receive(std::string* payload = nullptr) {
    return Channel::DecodeReply<Message>(ReceiveBody(Message::kType, payload));
  }
  bool has_frame() const { return !frames_.empty(); }
  const std::optional<Status>& error() const { return error_; }

 private:
  struct ReceivedFrame {
    MessageType type = 0;
    ByteVector body;
    std::string payload;
  };

  Task<Result<ByteVector>> ReceiveBody(MessageType type, std::string* payload);
  PayloadBuffers GetPayloadBuffers(const Frame& frame) override;
  void OnFrame(const Frame& frame) override;
  void OnError(const Status& error) override;

  Channel& channel_;
  const StreamId id_;
  std::string payload_;
  std::deque<ReceivedFrame> frames_;
  std::optional<Status> error_;
  Condition changed_;
};

// A process that speaks the data protocol to one server, without the client library's retries.
class RawClient {
 public:
  RawClient(simulator::Simulator& simulator, std::string host, const Credentials& credentials,
            std::string address = kServerAddress);

  simulator::Process& process() { return process_; }
  Channel& channel() { return channel_; }

  template <typename Request>
  Task<Result<typename Request::Reply>> Call(const Request& request) {
    return channel_.Call(request, process_.loop().Now() + kTestTimeoutMs * 1ms);
  }
  // One well-behaved flow.
  Task<Result<WriteAck>> Write(WriteRequest request, std::uint64_t offset, std::string data);
  // Verifies each piece's checksum. Holes are zeros.
  Task<Result<std::string>> Read(FileId file, std::vector<Extent> extents);

 private:
  simulator::Process process_;
  Channel channel_;
};

Fragment MakeFragment(Version version, std::uint64_t offset, const std::string& data);
Payload MakePayload(const std::string& data);
WriteRequest MakeWriteRequest(FileId file, std::size_t size);
ReadRequest MakeReadRequest(FileId file, Extent extent, std::uint32_t credit_count);

}  // namespace stripeflow
