#pragma once

#include <deque>
#include <memory>
#include <string>

#include "simulator/fabric.h"

namespace stripeflow::simulator {

// The kernel's state for one side of a simulated connection. It outlives its socket until the bytes
// that it sent have arrived.
class Endpoint : public std::enable_shared_from_this<Endpoint> {
 public:
  // Returns the connecting side of a new connection.
  static std::shared_ptr<Endpoint> Connect(Fabric& fabric, const std::string& local_address,
                                           const std::string& remote_address,
                                           SegmentLimit segment_limit);
  Endpoint(Fabric& fabric, std::string address);

  // `on_event` runs outside any process and must not call this endpoint.
  void SetEventHandler(Function<void(bool is_readable, bool is_writable)> on_event);
  Result<std::size_t> Read(std::span<const iovec> buffers);
  Result<std::size_t> Write(std::span<const iovec> buffers);
  void Close();
  const std::string& GetPeerAddress() const { return peer_->address_; }
  std::size_t GetUndeliveredSize() const;

  bool Connects(const Fabric::Host* local, const Fabric::Host* remote) const;
  void SetHeld(bool is_held);
  void ScheduleDelivery();
  void ResetConnection(int error_code);
  void LosePower();

 private:
  enum class SegmentType : std::uint8_t { kConnect, kAccept, kData, kClose };
  struct Segment {
    SegmentType type = SegmentType::kData;
    TimePoint arrival_time;
    ByteVector bytes;
  };

  std::size_t ChooseTransferSize(std::size_t possible_size);
  void Send(SegmentType type, ByteVector bytes = {});
  bool CanDeliver() const;
  void Deliver();
  void Receive(Segment segment);
  void ReleaseSendBuffer(std::size_t size);
  void Fail(int error_code);
  void Notify(bool is_readable, bool is_writable) const;
  void RemoveIfFinished();

  Fabric& fabric_;
  const std::uint64_t id_;
  const std::string address_;
  Fabric::Host& host_;
  Endpoint* peer_ = nullptr;  // Null once the connection is removed from the fabric.
  Function<void(bool, bool)> on_event_;

  SegmentLimit segment_limit_ = SegmentLimit::kPathMtu;
  bool is_connected_ = false;
  bool is_open_ = false;  // A socket refers to this endpoint.
  bool is_close_sent_ = false;
  int error_code_ = 0;  // Reported after the received bytes.

  bool is_held_ = false;
  bool is_delivery_scheduled_ = false;
  bool is_write_blocked_ = false;
  std::size_t unread_size_ = 0;  // Sent, but not yet read by the peer.
  std::deque<Segment> sent_segments_;

  std::deque<ByteVector> received_segments_;
  std::size_t received_size_ = 0;
  std::size_t read_offset_ = 0;  // In the first received segment.
};

}  // namespace stripeflow::simulator
