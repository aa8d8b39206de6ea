// Sends well-formed requests with arbitrary values, in any order, to a storage server and a
// metadata service of a simulated cluster. Neither may crash, hang or allocate without bound.

#include <spdlog/spdlog.h>

#include "base/crc32c.h"
#include "fuzz/input_reader.h"
#include "fuzz/request_types.h"
#include "simulation/cluster/cluster.h"

namespace stripeflow::fuzz {
namespace {

using simulation::Cluster;
using simulation::ClusterConfig;

const std::uint32_t kChunkSize = ClusterConfig().chunk_size;

// A connection with a few streams, whose replies are discarded.
class Sender final : private StreamHandler {
 public:
  Sender(simulator::Process& process, const SecretKey& key, const std::string& address)
      : channel_(process.loop(), process.network(), {.secret = key}, address) {}

  template <typename Requests>
  void SendNext(InputReader& input) {
    StreamId& stream = streams_[input.TakeByte() % streams_.size()];
    VisitType<Requests>(input.TakeByte(), [&]<typename Message>(const Message&) {
      auto message = input.Take<Message>();
      Payload payload;
      if constexpr (std::is_same_v<Message, FragmentData>) {
        payload = MakePayload(message.fragment.GetSize(), message.fragment.crc);
      } else if constexpr (std::is_same_v<Message, ParityData>) {
        payload = MakePayload(message.group.GetSize(), message.group.crc);
      } else if (!std::is_same_v<Message, Credit> && !std::is_same_v<Message, Cancel>) {
        stream = channel_.OpenStream(*this);
      }
      channel_.Send(stream, message, std::move(payload));
    });
  }

 private:
  // Adds the payload's checksum to `crc`, so that a fuzzed 0 is correct.
  static Payload MakePayload(std::uint64_t size, std::uint32_t& crc) {
    ByteVector bytes(std::min<std::uint64_t>(size, 2 * kChunkSize), std::byte{1});
    crc += ComputeCrc32c(bytes);
    return {ShareBytes(std::move(bytes))};
  }
  void OnFrame(const Frame& /*frame*/) override {}
  void OnError(const Status& /*error*/) override {}

  Channel channel_;
  std::array<StreamId, 2> streams_{};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(/*seed=*/1, {.server_count = 3, .meta_count = 1, .client_count = 1});
  SF_CHECK(cluster.RunUntilHealthy());
  simulation::CheckedClient& client = cluster.clients().front()->client();
  simulation::TrackedFile& file = **cluster.Run(client.Create("/f", kChunkSize, 0, 1min));
  SF_CHECK(cluster.Run(client.Write(file, {{0, 3 * kChunkSize}}, 1min)).ok());

  simulator::Process process(cluster.simulator, "fuzzer");
  Sender server(process, cluster.cluster_key, cluster.servers().front()->options().listen_address);
  Sender meta(process, cluster.cluster_key, cluster.meta_addresses.front());
  const FileId id = file.id();
  // The id is repeated because nearly every request has one.
  const std::vector<std::uint64_t> known_integers = {
      id, id, id, id, kChunkSize, MakeStamp(1, 1), MakeStamp(1, 2), MakeStamp(2, 0)};
  for (InputReader input(data, size, known_integers); !input.is_empty();) {
    if (input.TakeByte() % 4 == 0) {
      meta.SendNext<MetaRequests>(input);
    } else {
      server.SendNext<ServerRequests>(input);
    }
    cluster.simulator.RunFor(input.Take<bool>() ? 3ms : 0ms);
  }
  cluster.simulator.RunFor(2 * kHeartbeatInterval);
  return 0;
}

}  // namespace stripeflow::fuzz
