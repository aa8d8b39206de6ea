#include "unit/store/restart_model.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>

#include "base/crc32c.h"
#include "simulator/sequential_disk.h"
#include "simulator/simulator.h"
#include "store/log/log_reader.h"

namespace stripeflow::store_test {
namespace {

constexpr std::uint32_t kChunkSize = kDefaultChunkSize;
constexpr std::uint32_t kSegmentSize = 8 * kMiB;
constexpr std::uint32_t kBatchChunkCount = 31;
constexpr std::uint32_t kBatchSize = 2 * kBlockSize + kBatchChunkCount * kChunkSize;
constexpr std::size_t kPoolChunkCount = 896;

// Holds only zeros, and serves reads in the order of their arrival.
class ModelDisk final : public simulator::SequentialDisk {
 public:
  ModelDisk(EventLoop& loop, DiskKind model, std::size_t quota_size)
      : loop_(loop),
        model_(model),
        quota_size_(quota_size),
        time_(loop.Now() - 1ms * (loop.GenerateRandom() % 100)) {}

  void Read(std::uint64_t /*offset*/, std::vector<MutableByteView> buffers, Callback inspect,
            Completion on_done) override {
    std::size_t size = 0;
    for (const MutableByteView buffer : buffers) {
      std::fill(buffer.begin(), buffer.end(), std::byte{0});
      size += buffer.size();
    }
    inspect();
    reads_.Spawn(CompleteAt(ReserveTime(size) + 300us, std::move(on_done)));
  }
  void Write(std::uint64_t, std::vector<ByteView>, Completion) override { SF_CHECK(false); }
  void Flush(Completion) override { SF_CHECK(false); }
  void Allocate(std::uint64_t, std::uint64_t, Completion) override { SF_CHECK(false); }
  void set_model(DiskKind model) { model_ = model; }

 private:
  TimePoint ReserveTime(std::size_t size) {
    if (model_ == DiskKind::kSeeking) {
      return time_ = std::max(time_, loop_.Now()) + 2ms + Duration(10ms) * size / kMiB;
    }
    while (loop_.Now() >= time_ + 100ms || used_size_ >= quota_size_ ||
           (model_ == DiskKind::kArray && operation_count_ == 40)) {
      time_ += 100ms;
      used_size_ -= std::min<std::size_t>(used_size_, quota_size_);
      operation_count_ = 0;
    }
    used_size_ += size;
    ++operation_count_;
    return std::max(time_, loop_.Now());
  }
  Task<> CompleteAt(TimePoint time, Completion on_done) {
    co_await SleepUntil(loop_, time);
    on_done(Status());
  }

  EventLoop& loop_;
  DiskKind model_;
  const std::size_t quota_size_;
  TimePoint time_;  // The start of the quota's period, or the end of the last operation.
  std::size_t used_size_ = 0;
  std::size_t operation_count_ = 0;
  TaskScope reads_;
};

DataAddress GetChunkAddress(std::size_t chunk_index) {
  static const std::uint32_t kCrc = ComputeCrc32c(ByteVector(kChunkSize));
  const auto batch_index = static_cast<std::uint32_t>(chunk_index / kBatchChunkCount);
  const std::uint32_t segment = batch_index / (kSegmentSize / kBatchSize);
  const std::uint32_t end = (batch_index % (kSegmentSize / kBatchSize) + 1) * kBatchSize;
  const std::uint32_t begin = end - kBatchChunkCount * kChunkSize;
  const auto offset = static_cast<std::uint32_t>(chunk_index % kBatchChunkCount * kChunkSize);
  return {segment + 1, segment, begin + offset, kChunkSize, kCrc, begin, end};
}

SegmentTable MakeSegmentTable(std::size_t chunk_count) {
  std::vector<SegmentUsage> usages;
  std::uint32_t segment = 0;
  for (; segment <= GetChunkAddress(chunk_count).segment; ++segment) {
    usages.push_back({.segment = segment, .generation = segment + 1, .live_size = kSegmentSize});
  }
  return {StoreOptions(), kSegmentSize, usages, {.generation = segment + 1, .segment = segment}};
}

// Returns the calls, numbered by writer and offset, in the order of their arrival.
std::vector<std::size_t> OrderWrites(const RestartWorkload& workload) {
  std::mt19937 engine;
  std::vector<std::size_t> writers(workload.writer_count);
  std::iota(writers.begin(), writers.end(), 0);
  if (!workload.is_shared_file) std::ranges::shuffle(writers, engine);
  std::vector<std::size_t> calls(workload.writer_count * workload.call_count_per_writer);
  std::vector<std::size_t> call_counts(workload.writer_count);
  for (std::size_t chunk_index = 0; chunk_index < calls.size();) {
    for (std::size_t rank = 0; rank < writers.size(); ++rank) {
      if (rank * workload.start_chunk_count > (chunk_index)*writers.size()) break;
      const std::size_t writer = writers[rank];
      std::size_t& call = call_counts[writer];
      if (call == workload.call_count_per_writer || engine() % 100 < workload.late_percent)
        continue;
      do {
        calls[chunk_index++] = writer * workload.call_count_per_writer + call++;
      } while (workload.is_rewritten && call < workload.call_count_per_writer &&
               call * kChunkSize % kRunSize != 0);
    }
  }
  return calls;
}

// Returns the addresses by writer and call.
std::vector<DataAddress> LayOutCheckpoint(const RestartWorkload& workload,
                                          std::size_t server_index) {
  std::vector<std::size_t> calls = OrderWrites(workload);
  std::mt19937 engine(server_index);
  for (auto begin = calls.begin(), end = begin; begin != calls.end(); begin = end) {
    end += std::min<std::ptrdiff_t>(1 + engine() % workload.max_round_size, calls.end() - begin);
    std::sort(begin, end);
  }
  std::vector<DataAddress> addresses(calls.size());
  for (std::size_t index = 0; index < calls.size(); ++index)
    addresses[calls[index]] = GetChunkAddress(index);
  return addresses;
}

struct ModelServer {
  ModelServer(EventLoop& loop, const RestartWorkload& workload, const SegmentTable& segments,
              std::size_t quota_size, std::size_t server_index)
      : addresses(LayOutCheckpoint(workload, server_index)),
        disk(loop, workload.is_limited_late ? DiskKind::kFlash : workload.disk, quota_size),
        device(loop, disk),
        reader(loop, device, {.segment_size = kSegmentSize}, segments,
               {.read_cache_size = workload.cache_size}),
        buffers(loop, kPoolChunkCount) {
    device.EnableProbes([] { return [] { return std::uint64_t{0}; }; });
  }

  const std::vector<DataAddress> addresses;
  ModelDisk disk;
  LogDevice device;
  LogReader reader;
  Semaphore buffers;
};

class RestartModel {
 public:
  RestartModel(EventLoop& loop, const RestartWorkload& workload)
      : loop_(loop),
        workload_(workload),
        call_count_(workload.writer_count * workload.call_count_per_writer),
        segments_(MakeSegmentTable(call_count_)) {
    while (servers_.size() < workload.server_count) {
      const bool is_last = servers_.size() + 1 == workload.server_count;
      servers_.emplace_back(loop, workload, segments_,
                            10 * kMiB * (is_last ? workload.slowest_percent : 100) / 100,
                            servers_.size());
    }
  }

  Task<RestartResult> Run() {
    for (ModelServer& server : servers_) {
      co_await server.device.Probe();
      server.disk.set_model(workload_.disk);
    }
    co_await SleepFor(loop_, 1s);
    const TimePoint start_time = loop_.Now();
    const auto run_reader = [this](std::size_t rank) { return RunReader(rank); };
    co_await ForEachConcurrently(workload_.reader_count, workload_.reader_count, run_reader);
    const auto size = static_cast<double>(call_count_ * kChunkSize);
    StoreStatistics statistics;
    servers_.front().device.ReportStatistics(statistics);
    co_return RestartResult{size / kMiB / ToSeconds(loop_.Now() - start_time),
                            statistics.read_bytes / size, max_latency_};
  }

 private:
  Task<> SleepUpTo(Duration max_delay) {
    if (max_delay != 0s)
      co_await SleepFor(loop_, Duration(loop_.GenerateRandom() % max_delay.count()));
  }

  Task<> RunReader(std::size_t rank) {
    co_await SleepUpTo(workload_.max_open_delay);
    const std::size_t end = call_count_ * (rank + 1) / workload_.reader_count;
    for (std::size_t index = call_count_ * rank / workload_.reader_count; index < end; ++index) {
      const std::size_t call = workload_.is_random ? loop_.GenerateRandom() % call_count_ : index;
      co_await SleepFor(loop_, AddJitter(loop_, 2ms));
      const TimePoint start_time = loop_.Now();
      const auto read = [&](std::size_t server) { return ReadChunk(servers_[server], call); };
      co_await ForEachConcurrently(servers_.size(), servers_.size(), read);
      max_latency_ = std::max(max_latency_, loop_.Now() - start_time);
    }
  }

  // Stands for a read flow.
  Task<> ReadChunk(ModelServer& server, std::size_t call) {
    const IoScheduler& scheduler = server.device.scheduler();
    co_await SleepUpTo(workload_.max_network_delay);
    Semaphore::Permit buffer;
    if (!scheduler.NeedsLargeReads()) buffer = co_await server.buffers.Acquire();
    if (scheduler.NeedsLargeReads()) {
      buffer.reset();
      Task<> prefetch = server.reader.Prefetch(PlanCall(server, call));
      co_await prefetch;
      buffer = co_await server.buffers.Acquire();
    }
    const auto data = co_await server.reader.ReadThroughCache(server.addresses[call], false);
    SF_CHECK(data.ok());
  }

  std::vector<PrefetchRange> PlanCall(const ModelServer& server, std::size_t call) const {
    const std::size_t file_call_count =
        workload_.is_shared_file ? call_count_ : workload_.call_count_per_writer;
    const std::size_t first_call = call - call % file_call_count;
    const Extent range = {(call - first_call) * kChunkSize, kChunkSize};
    const Extent lookup = GetPrefetchLookupRange(range);
    std::vector<StoredFragment> fragments;
    for (std::uint64_t offset = lookup.offset;
         offset < std::min(lookup.end(), file_call_count * kChunkSize); offset += kChunkSize) {
      fragments.push_back({{{.extents = {{offset, kChunkSize}}}},
                           server.addresses[first_call + offset / kChunkSize]});
    }
    return PlanPrefetch(std::move(fragments), range, !workload_.is_random);
  }

  EventLoop& loop_;
  const RestartWorkload workload_;
  const std::size_t call_count_;
  const SegmentTable segments_;
  std::deque<ModelServer> servers_;
  Duration max_latency_{};
};

}  // namespace

RestartResult SimulateRestart(const RestartWorkload& workload) {
  simulator::Simulator simulator(/*seed=*/1);
  simulator::Process process(simulator, "servers");
  RestartModel model(process.loop(), workload);
  return simulator.RunTask(model.Run());
}

}  // namespace stripeflow::store_test
