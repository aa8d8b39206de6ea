// Sends arbitrary frames and bytes to a service from a peer without the key. No handler may run,
// and the service must close the connection.

#include "fuzz/input_reader.h"
#include "net/frame_header.h"
#include "net/service.h"
#include "protocol/status_messages.h"
#include "simulator/simulator.h"

namespace stripeflow::fuzz {
namespace {

// A header with a correct checksum, so that its other fields are examined.
ByteVector TakeFrame(InputReader& input) {
  const ByteView body = input.TakeBytes(input.TakeByte());
  FrameHeader header = {.type = input.Take<MessageType>(),
                        .body_size = static_cast<std::uint32_t>(body.size()),
                        .stream_id = input.Take<StreamId>(),
                        .payload_size = input.Take<std::uint32_t>()};
  if (input.Take<bool>()) header.body_size = input.Take<std::uint32_t>();
  header.crc = header.ComputeCrc(body);
  ByteVector frame(sizeof(header));
  std::memcpy(frame.data(), &header, sizeof(header));
  frame.insert(frame.end(), body.begin(), body.end());
  if (input.Take<bool>()) frame[input.TakeByte() % frame.size()] = std::byte{input.TakeByte()};
  return frame;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  simulator::Simulator simulator(1);
  simulator::Process server(simulator, "server");
  simulator::Process peer(simulator, "peer");
  ServiceOptions options = {.listen_address = "server:1"};
  simulator.random().Fill(options.cluster_key);
  const auto service = *Service::Create(server.loop(), server.network(), options);
  service->HandleFrames(StatusRequest::kType,
                        [](const SessionPtr&, const Frame&) { std::abort(); });

  const std::unique_ptr<Socket> socket =
      *peer.network().Connect(options.listen_address, SegmentLimit::kPathMtu);
  simulator.RunFor(1ms);
  for (InputReader input(data, size); !input.is_empty();) {
    ByteVector frame = TakeFrame(input);
    for (MutableByteView rest = frame; !rest.empty();) {
      const iovec buffer = {rest.data(), rest.size()};
      const Result<std::size_t> sent_size = socket->Write({&buffer, 1});
      rest = rest.subspan(sent_size.ok() ? *sent_size : rest.size());
      simulator.RunFor(1ms);
    }
  }
  simulator.RunFor(3 * options.stall_timeout);
  SF_CHECK(service->GetSessionCount() == 0);
  return 0;
}

}  // namespace stripeflow::fuzz
