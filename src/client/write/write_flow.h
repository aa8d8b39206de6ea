#pragma once

#include "client/connections/client_flow.h"

namespace stripeflow::client {

// One attempt of a write flow: request, Ready, one chunk for each credit, WriteAck. A subclass
// supplies the chunks.
class WriteFlow : public ClientFlow {
 protected:
  explicit WriteFlow(ServerRequest& request)
      : ClientFlow(request, request.call().servers().write_loads()) {}

  // Waits for the window, runs the flow and returns its acknowledgement.
  Task<Result<WriteAck>> Transfer(WriteRequest message, TimePoint start_time);

  // Runs at Ready. An error cancels the flow, which returns its credits.
  virtual Status CheckReady() { return {}; }
  virtual void SendChunk(std::size_t chunk_index) = 0;

 private:
  Status HandleFrame(const Frame& frame) final;
  void UseCredits(std::uint32_t credit_count);

  std::size_t chunk_count_ = 0;
  std::size_t sent_count_ = 0;
  bool is_ready_ = false;
  TimePoint last_send_time_;
  WriteAck ack_;
};

// Returns a payload that refers to `buffers` without owning them.
Payload BorrowPayload(std::span<const ByteView> buffers);

}  // namespace stripeflow::client
