#include "unit/server/raw_client.h"

#include "base/crc32c.h"

namespace stripeflow {

Fragment MakeFragment(Version version, std::uint64_t offset, const std::string& data) {
  return {
      .version = version, .extents = {{offset, data.size()}}, .crc = ComputeCrc32c(AsBytes(data))};
}

Payload MakePayload(const std::string& data) {
  const ByteView bytes = AsBytes(data);
  return {ShareBytes({bytes.begin(), bytes.end()})};
}

WriteRequest MakeWriteRequest(FileId file, std::size_t size) {
  return {.file = file,
          .chunk_count = static_cast<std::uint32_t>(DivideRoundingUp(size, kTestChunkSize)),
          .byte_count = static_cast<std::uint32_t>(size),
          .timeout_ms = kTestTimeoutMs};
}

ReadRequest MakeReadRequest(FileId file, Extent extent, std::uint32_t credit_count) {
  return {file, {extent}, credit_count, kTestTimeoutMs};
}

RawStream::RawStream(Channel& channel)
    : channel_(channel), id_(channel.OpenStream(*this)), changed_(channel.loop()) {}

void RawStream::SendFragment(Version version, std::uint64_t offset, const std::string& data) {
  Send(FragmentData{MakeFragment(version, offset, data)}, MakePayload(data));
}

Task<Result<ByteVector>> RawStream::ReceiveBody(MessageType type, std::string* payload) {
  while (frames_.empty() && !error_) co_await changed_.Wait();
  if (frames_.empty()) co_return *error_;
  ReceivedFrame frame = std::move(frames_.front());
  frames_.pop_front();
  if (frame.type != type) {
    co_return MakeError(frame.type == Busy::kType ? EBUSY : EPROTO,
                        "expected type={}, received type={}", type, frame.type);
  }
  if (payload != nullptr) *payload = std::move(frame.payload);
  co_return std::move(frame.body);
}

PayloadBuffers RawStream::GetPayloadBuffers(const Frame& frame) {
  payload_.resize(frame.payload_size);
  return {std::as_writable_bytes(std::span(payload_))};
}

void RawStream::OnFrame(const Frame& frame) {
  frames_.push_back(
      {frame.type, {frame.body.begin(), frame.body.end()}, std::exchange(payload_, {})});
  changed_.NotifyAll();
}

void RawStream::OnError(const Status& error) {
  error_ = error;
  changed_.NotifyAll();
}

RawClient::RawClient(simulator::Simulator& simulator, std::string host,
                     const Credentials& credentials, std::string address)
    : process_(simulator, std::move(host)),
      channel_(process_.loop(), process_.network(), credentials, std::move(address), 0) {}

Task<Result<WriteAck>> RawClient::Write(WriteRequest request, std::uint64_t offset,
                                        std::string data) {
  RawStream stream(channel_);
  stream.Send(request);
  SF_CO_ASSIGN_OR_RETURN(Ready ready, co_await stream.Receive<Ready>());
  for (std::size_t start = 0; start < data.size(); start += kTestChunkSize) {
    if (ready.credit_count == 0) {
      SF_CO_ASSIGN_OR_RETURN(const Credit credit, co_await stream.Receive<Credit>());
      ready.credit_count = credit.credit_count;
    }
    --ready.credit_count;
    stream.SendFragment(ready.grant.version, offset + start, data.substr(start, kTestChunkSize));
  }
  co_return co_await stream.Receive<WriteAck>();
}

Task<Result<std::string>> RawClient::Read(FileId file, std::vector<Extent> extents) {
  std::string data;
  for (const Extent& extent : extents) data.append(extent.size, '\0');
  RawStream stream(channel_);
  stream.Send(ReadRequest{file, extents, kMaxFlowChunkCount, kTestTimeoutMs});
  for (std::size_t start = 0; start < data.size(); start += kTestChunkSize) {
    std::string payload;
    SF_CO_ASSIGN_OR_RETURN(const ReadData chunk, co_await stream.Receive<ReadData>(&payload));
    if (!chunk.referrals.empty()) co_return MakeError(EREMOTE, "the chunk has referrals");
    std::string_view remainder = payload;
    for (const ReadPiece& piece : chunk.pieces) {
      const std::string_view bytes = remainder.substr(0, piece.size);
      if (piece.flow_offset < start || piece.flow_offset + piece.size > start + kTestChunkSize ||
          ComputeCrc32c(AsBytes(bytes)) != piece.crc) {
        co_return MakeError(EBADMSG, "invalid piece at flow_offset={}", piece.flow_offset);
      }
      data.replace(piece.flow_offset, piece.size, bytes);
      remainder.remove_prefix(piece.size);
    }
  }
  co_return data;
}

}  // namespace stripeflow
