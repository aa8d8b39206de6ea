// Damages the log of a crashed store and recovers it. Each acknowledged fragment must then read
// back correctly or give an error, unless the store reports that it has lost records.

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/crc32c.h"
#include "fuzz/input_reader.h"
#include "simulation/cluster/cluster_config.h"

namespace stripeflow::fuzz {
namespace {

constexpr FileId kFile = 2;
constexpr std::uint64_t kFragmentCount = 60;
constexpr std::uint64_t kBlockCount = 256;  // Covers all that WriteSample uses.

// One process with a store on a drive that holds `contents`.
struct Host {
  explicit Host(simulator::DriveContents contents) { drive.contents() = std::move(contents); }

  Status Open() {
    const simulation::ClusterConfig config;
    StoreOptions options = config.store;
    options.chunk_size = config.chunk_size;
    options.checkpoint_interval = 3s;
    EventLoop& loop = process.loop();
    SF_ASSIGN_OR_RETURN(store,
                        simulator.RunTask(OpenStore(loop, drive.OpenDevices(loop), options)));
    return {};
  }

  simulator::Simulator simulator{1};
  simulator::Process process{simulator, "server"};
  simulator::Drive drive{simulator};
  std::unique_ptr<Store> store;
};

ByteVector MakeData(std::uint64_t index) {
  ByteVector data(index % 2 == 0 ? kBlockSize : 1 + index * 50);
  simulation::FillPattern(index + 1, 0, data);
  return data;
}

Fragment MakeFragment(std::uint64_t index) {
  const ByteVector data = MakeData(index);
  return {.version = MakeStamp(1, index + 1),
          .extents = {{index * kBlockSize, data.size()}},
          .crc = ComputeCrc32c(data)};
}

// Some fragments are behind the last checkpoint, and recovery replays the others.
simulator::DriveContents WriteSample() {
  Host host({});
  SF_CHECK(host.Open().ok());
  SF_CHECK(host.simulator.RunTask(host.store->Start({.cluster_id = 1, .disk_id = 1}, 1)).ok());
  for (std::uint64_t index = 0; index < kFragmentCount; ++index) {
    host.store->Append({.record = PutFragment{kFile, {MakeFragment(index)}},
                        .data = ShareBytes(MakeData(index)),
                        .on_commit = [](Result<Commit> commit) { SF_CHECK(commit.ok()); }});
    if (index % 3 == 0) host.simulator.RunFor(200ms);
  }
  host.simulator.RunFor(1s);
  host.store.reset();
  return host.drive.contents();
}

void DamageLog(InputReader& input, simulator::BlockDevice& log) {
  const std::uint64_t offset = input.TakeByte() % kBlockCount * kBlockSize;
  ByteVector block(kBlockSize);
  switch (input.TakeByte() % 4) {
    case 0:  // A block of zeros.
      break;
    case 1:  // A misdirected write.
      log.Read(input.TakeByte() % kBlockCount * kBlockSize, block);
      break;
    default:
      log.Read(offset, block);
      const std::size_t position = input.Take<std::uint64_t>() % kBlockSize;
      const ByteView bytes = input.TakeBytes(std::min<std::size_t>(8, kBlockSize - position));
      std::ranges::copy(bytes, &block[position]);
  }
  log.Write(offset, block);
  log.Flush(log.last_write_id());
}

void CheckFragment(Host& host, std::uint64_t index) {
  const Fragment expected = MakeFragment(index);
  const auto stored = host.simulator.RunTask(host.store->GetFragment(kFile, expected.GetKey()));
  SF_CHECK(stored.ok());
  if (!stored->has_value()) {
    SF_CHECK(host.store->HasLostRecords());
    return;
  }
  SF_CHECK((*stored)->entry.fragment == expected);
  const Result<SharedBytes> data =
      host.simulator.RunTask(host.store->ReadData((*stored)->address, IoPriority::kForeground));
  SF_CHECK(data.ok() ? AsString(data->view) == AsString(MakeData(index))
                     : data.status().code() == EIO);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  static const simulator::DriveContents kSample = WriteSample();
  Host host(kSample);
  InputReader input(data, size);
  for (int count = input.TakeByte() % 8; count >= 0; --count) {
    DamageLog(input, host.drive.contents().log);
  }
  // A disk that appears to be empty is refused or rebuilt at registration.
  if (!host.Open().ok() || !host.store->GetIdentity()) return 0;
  for (std::uint64_t index = 0; index < kFragmentCount; ++index) CheckFragment(host, index);
  return 0;
}

}  // namespace stripeflow::fuzz
