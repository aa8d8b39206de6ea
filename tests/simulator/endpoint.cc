#include "simulator/endpoint.h"

#include <algorithm>
#include <cstring>

namespace stripeflow::simulator {
namespace {

constexpr std::size_t kMaxSegmentSize = 64 * kKiB;
constexpr std::size_t kSmallMtu = 1400;

std::size_t GetTotalSize(std::span<const iovec> buffers) {
  std::size_t size = 0;
  for (const iovec& buffer : buffers) size += buffer.iov_len;
  return size;
}

// Hands out consecutive parts of a list of buffers.
class BufferCursor {
 public:
  explicit BufferCursor(std::span<const iovec> buffers) : buffers_(buffers) {}

  MutableByteView Take(std::size_t max_size) {
    while (current_.empty()) {
      current_ = {static_cast<std::byte*>(buffers_.front().iov_base), buffers_.front().iov_len};
      buffers_ = buffers_.subspan(1);
    }
    const MutableByteView part = current_.first(std::min(max_size, current_.size()));
    current_ = current_.subspan(part.size());
    return part;
  }

 private:
  std::span<const iovec> buffers_;
  MutableByteView current_;
};

}  // namespace

std::shared_ptr<Endpoint> Endpoint::Connect(Fabric& fabric, const std::string& local_address,
                                            const std::string& remote_address,
                                            SegmentLimit segment_limit) {
  auto local = std::make_shared<Endpoint>(fabric, local_address);
  const auto remote = std::make_shared<Endpoint>(fabric, remote_address);
  local->peer_ = remote.get();
  remote->peer_ = local.get();
  local->segment_limit_ = remote->segment_limit_ = segment_limit;
  fabric.endpoints_.emplace(local->id_, local);
  fabric.endpoints_.emplace(remote->id_, remote);
  local->is_open_ = true;
  local->Send(SegmentType::kConnect);
  return local;
}

Endpoint::Endpoint(Fabric& fabric, std::string address)
    : fabric_(fabric),
      id_(++fabric.last_endpoint_id_),
      address_(std::move(address)),
      host_(fabric.hosts_[address_.substr(0, address_.rfind(':'))]) {}

void Endpoint::SetEventHandler(Function<void(bool, bool)> on_event) {
  on_event_ = std::move(on_event);
  if (is_connected_ || error_code_ != 0) Notify(received_size_ > 0 || error_code_ != 0, true);
}

std::size_t Endpoint::ChooseTransferSize(std::size_t possible_size) {
  Random& random = fabric_.scheduler_.random();
  if (possible_size == 0 || !random.Draw(fabric_.options_.short_transfer_probability)) {
    return possible_size;
  }
  return random.GenerateBetween(1, possible_size);
}

Result<std::size_t> Endpoint::Read(std::span<const iovec> buffers) {
  if (received_size_ == 0 && error_code_ != 0) return MakeSystemError("read", error_code_);
  const std::size_t requested_size = GetTotalSize(buffers);
  const std::size_t size = ChooseTransferSize(std::min(requested_size, received_size_));
  BufferCursor cursor(buffers);
  for (std::size_t remaining_size = size; remaining_size > 0;) {
    const ByteView source = ByteView(received_segments_.front()).subspan(read_offset_);
    const MutableByteView target = cursor.Take(std::min(remaining_size, source.size()));
    std::memcpy(target.data(), source.data(), target.size());
    remaining_size -= target.size();
    read_offset_ += target.size();
    if (target.size() == source.size()) {
      received_segments_.pop_front();
      read_offset_ = 0;
    }
  }
  received_size_ -= size;
  peer_->ReleaseSendBuffer(size);
  if (size < requested_size && (received_size_ > 0 || error_code_ != 0)) Notify(true, false);
  return size;
}

Result<std::size_t> Endpoint::Write(std::span<const iovec> buffers) {
  if (error_code_ != 0) return MakeSystemError("write", error_code_);
  if (!is_connected_) return std::size_t{0};
  const std::size_t requested_size = GetTotalSize(buffers);
  const std::size_t buffer_size = fabric_.options_.socket_buffer_size;
  const std::size_t free_size = buffer_size - std::min(buffer_size, unread_size_);
  const std::size_t size = ChooseTransferSize(std::min(requested_size, free_size));
  BufferCursor cursor(buffers);
  for (std::size_t sent_size = 0; sent_size < size;) {
    const std::size_t segment_size = std::min(kMaxSegmentSize, size - sent_size);
    ByteVector bytes;
    bytes.reserve(segment_size);
    while (bytes.size() < segment_size) {
      const ByteView part = cursor.Take(segment_size - bytes.size());
      bytes.insert(bytes.end(), part.begin(), part.end());
    }
    sent_size += segment_size;
    Send(SegmentType::kData, std::move(bytes));
  }
  unread_size_ += size;
  if (size < requested_size) {
    is_write_blocked_ = size == free_size;
    if (!is_write_blocked_) Notify(false, true);
  }
  return size;
}

void Endpoint::Close() {
  is_open_ = false;
  on_event_ = nullptr;
  peer_->ReleaseSendBuffer(std::exchange(received_size_, 0));
  received_segments_.clear();
  if (error_code_ == 0) Send(SegmentType::kClose);
  RemoveIfFinished();
}

std::size_t Endpoint::GetUndeliveredSize() const {
  std::size_t size = 0;
  for (const Segment& segment : sent_segments_) size += segment.bytes.size();
  return size;
}

bool Endpoint::Connects(const Fabric::Host* local, const Fabric::Host* remote) const {
  return (local == nullptr || local == &host_) && (remote == nullptr || remote == &peer_->host_);
}

void Endpoint::SetHeld(bool is_held) {
  is_held_ = is_held;
  ScheduleDelivery();
}

void Endpoint::ResetConnection(int error_code) {
  if (peer_ == nullptr) return;
  for (Endpoint* endpoint : {this, peer_}) {
    endpoint->sent_segments_.clear();
    endpoint->Fail(error_code);
  }
  RemoveIfFinished();
}

void Endpoint::LosePower() {
  if (peer_ == nullptr) return;
  sent_segments_.clear();
  is_close_sent_ = false;
  error_code_ = ENETDOWN;
  fabric_.scheduler_.ScheduleAfter(fabric_.options_.keepalive_timeout, [self = shared_from_this()] {
    self->ResetConnection(ETIMEDOUT);
  });
}

void Endpoint::Send(SegmentType type, ByteVector bytes) {
  if (type == SegmentType::kClose && std::exchange(is_close_sent_, true)) return;
  // A slow link delivers some bytes each second, so the receiver does not find it silent.
  for (const std::uint64_t limit : {host_.bytes_per_second, peer_->host_.bytes_per_second}) {
    while (limit != 0 && bytes.size() > limit) {
      const auto end = bytes.begin() + static_cast<std::ptrdiff_t>(limit);
      Send(type, ByteVector(bytes.begin(), end));
      bytes.erase(bytes.begin(), end);
    }
  }
  TimePoint arrival_time = fabric_.ComputeArrivalTime(host_, peer_->host_, bytes.size());
  if (type == SegmentType::kConnect) arrival_time += host_.connect_delay;
  sent_segments_.push_back({type, arrival_time, std::move(bytes)});
  ScheduleDelivery();
}

bool Endpoint::CanDeliver() const {
  if (sent_segments_.empty() || is_held_ || !Fabric::IsReachable(host_, peer_->host_)) return false;
  static_assert(kSmallSegmentSize <= kSmallMtu);
  return sent_segments_.front().bytes.size() <= kSmallMtu ||
         segment_limit_ == SegmentLimit::kSmall || !host_.small_mtu_hosts.contains(&peer_->host_);
}

void Endpoint::ScheduleDelivery() {
  if (is_delivery_scheduled_ || !CanDeliver()) return;
  is_delivery_scheduled_ = true;
  fabric_.scheduler_.ScheduleAt(sent_segments_.front().arrival_time,
                                [self = shared_from_this()] { self->Deliver(); });
}

void Endpoint::Deliver() {
  while (CanDeliver() && sent_segments_.front().arrival_time <= fabric_.scheduler_.Now()) {
    Segment segment = std::move(sent_segments_.front());
    sent_segments_.pop_front();
    peer_->Receive(std::move(segment));
  }
  is_delivery_scheduled_ = false;
  ScheduleDelivery();
  RemoveIfFinished();
}

void Endpoint::Receive(Segment segment) {
  if (segment.type == SegmentType::kClose) return Fail(ECONNRESET);
  if (segment.type == SegmentType::kConnect) {
    const auto acceptor = fabric_.acceptors_.find(address_);
    if (acceptor == fabric_.acceptors_.end()) return ResetConnection(ECONNREFUSED);
    is_open_ = is_connected_ = true;
    error_code_ = 0;
    Send(SegmentType::kAccept);
    return acceptor->second(shared_from_this());
  }
  if (!is_open_) {
    peer_->ReleaseSendBuffer(segment.bytes.size());
    return Send(SegmentType::kClose);
  }
  if (segment.type == SegmentType::kAccept) {
    is_connected_ = true;
    return Notify(false, true);
  }
  host_.received_size += segment.bytes.size();
  ++host_.received_segment_count;
  received_size_ += segment.bytes.size();
  received_segments_.push_back(std::move(segment.bytes));
  Notify(true, false);
}

void Endpoint::ReleaseSendBuffer(std::size_t size) {
  unread_size_ -= size;
  if (size > 0 && std::exchange(is_write_blocked_, false)) Notify(false, true);
}

void Endpoint::Fail(int error_code) {
  if (error_code_ == 0) error_code_ = error_code;
  Notify(true, true);
}

void Endpoint::Notify(bool is_readable, bool is_writable) const {
  if (on_event_) on_event_(is_readable, is_writable);
}

void Endpoint::RemoveIfFinished() {
  if (peer_ == nullptr || is_open_ || peer_->is_open_) return;
  if (!sent_segments_.empty() || !peer_->sent_segments_.empty()) return;
  // Every caller holds a reference to this endpoint or to its peer.
  const auto self = shared_from_this();
  peer_->peer_ = nullptr;
  fabric_.endpoints_.erase(std::exchange(peer_, nullptr)->id_);
  fabric_.endpoints_.erase(id_);
}

}  // namespace stripeflow::simulator
