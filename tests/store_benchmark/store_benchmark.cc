// Drives one store without a network, as one server's share of a checkpoint and its restart.
// The entries of journal/ on the store give the commands that were measured.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <random>

#include "base/async.h"
#include "base/crc32c.h"
#include "net/epoll_loop.h"
#include "store/data_directory.h"
#include "store/io/block_buffer.h"
#include "store/log/commit_record.h"

namespace stripeflow {
namespace {

constexpr StoreIdentity kIdentity;

struct Settings {
  std::string directory;
  std::vector<std::string> phases;
  StoreOptions store;
  std::size_t writer_count = 256;
  std::size_t reader_count = 0;
  std::size_t record_size = kDefaultChunkSize;
  std::size_t records_per_call = 1;
  std::size_t buffer_count = 1024;
  std::uint64_t total_size = 512 * kMiB;
  std::uint64_t jitter_us = 1000;
  bool is_index_only = false;
};

template <typename T>
T GetOrExit(Result<T> result) {
  if (result.ok()) return std::move(*result);
  fmt::print(stderr, "{}\n", result.status().message());
  std::exit(1);
}

rusage GetUsage() {
  rusage usage = {};
  getrusage(RUSAGE_SELF, &usage);
  return usage;
}

double GetCpuSeconds() {
  const rusage usage = GetUsage();
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

class Benchmark {
 public:
  Benchmark(EventLoop& loop, const Settings& settings)
      : loop_(loop),
        settings_(settings),
        call_size_(settings.record_size * settings.records_per_call),
        call_count_(settings.total_size / settings.writer_count / call_size_),
        data_(settings.record_size),
        buffers_(loop, settings.buffer_count) {
    std::mt19937 engine;
    for (std::byte& value : data_.view()) value = static_cast<std::byte>(engine());
    crc_ = ComputeCrc32c(data_.view().first(settings.record_size));
  }

  Task<Status> RunPhases() {
    const TimePoint start = loop_.Now();
    store_ =
        GetOrExit(co_await OpenDataDirectory(loop_, settings_.directory, settings_.store)).store;
    fmt::print("open: {:.3f} s\n", ToSeconds(loop_.Now() - start));
    SF_CO_RETURN_IF_ERROR(
        co_await store_->Start(kIdentity, GetIncarnation(store_->GetPosition()) + 1));
    checkpoint_ = store_->GetVariable(Variable::kEventRevision);
    // Moves the position into this incarnation, from which the next run derives its own.
    const Record first_record = SetVariable{Variable::kEventRevision, checkpoint_};
    co_await Append(first_record);
    for (const std::string& phase : settings_.phases) co_await MeasurePhase(phase);
    co_return Status();
  }

 private:
  Task<> MeasurePhase(std::string phase) {
    const StoreStatistics before = store_->GetStatistics();
    const double cpu_seconds = GetCpuSeconds();
    const TimePoint start = loop_.Now();
    latencies_.clear();
    co_await RunPhase(phase);
    if (latencies_.empty()) co_return;
    const double seconds = ToSeconds(loop_.Now() - start);
    const StoreStatistics after = store_->GetStatistics();
    const auto size = static_cast<double>(latencies_.size() * call_size_);
    std::ranges::sort(latencies_);
    fmt::print(
        "{}: {:.1f} MiB/s, {:.2f} s, p50 {:.2f} ms, max {:.0f} ms, written x{:.3f}, read x{:.3f}, "
        "{:.0f} flushes/s, {:.3f} CPU s/GB, peak RSS {} MiB\n",
        phase, size / kMiB / seconds, seconds, 1e3 * ToSeconds(latencies_[latencies_.size() / 2]),
        1e3 * ToSeconds(latencies_.back()), (after.written_bytes - before.written_bytes) / size,
        (after.read_bytes - before.read_bytes) / size,
        (after.flush_count - before.flush_count) / seconds,
        (GetCpuSeconds() - cpu_seconds) / size * 1e9, GetUsage().ru_maxrss / kKiB);
  }

  Task<> RunPhase(std::string phase) {
    std::vector<Task<>> tasks;
    if (phase == "write") {
      tasks.push_back(Append(SetVariable{Variable::kEventRevision, ++checkpoint_}));
      for (std::size_t rank = 0; rank < settings_.writer_count; ++rank)
        tasks.push_back(Write(rank));
    } else if (phase == "delete") {
      for (std::size_t rank = 0; rank < settings_.writer_count; ++rank) {
        tasks.push_back(Append(UpdateFile{GetFile(checkpoint_ - 1, rank), {.is_deleted = true}}));
      }
    } else {
      for (std::size_t rank = 0; rank < settings_.reader_count; ++rank) {
        tasks.push_back(Read(rank, phase == "random-read"));
      }
    }
    return WhenAll(std::move(tasks));
  }

  static FileId GetFile(std::uint64_t checkpoint, std::size_t rank) {
    return checkpoint << 32 | rank;
  }

  Task<> Append(Record record, SharedBytes data = {}) {
    GetOrExit(co_await CommitRecord(loop_, *store_, std::move(record), std::move(data)));
  }

  // Stands for the network and for the other servers of a call.
  Task<> Pause() {
    if (settings_.jitter_us == 0) co_return;
    co_await SleepFor(loop_, 1us * (loop_.GenerateRandom() % settings_.jitter_us));
  }

  Task<> WriteRecord(FileId file, std::uint64_t offset) {
    SharedBytes data{data_.view().first(settings_.record_size)};
    data.owner = std::make_shared<Semaphore::Permit>(co_await buffers_.Acquire());
    PutFragment put{file, {{.version = 1, .extents = {{offset, data.view.size()}}, .crc = crc_}}};
    if (settings_.is_index_only) {
      put.entry.state = FragmentState::kRemote;
      put.entry.fragment.crc = static_cast<std::uint32_t>(loop_.GenerateRandom());
      data = {};
    }
    co_await Append(std::move(put), std::move(data));
  }

  Task<> Write(std::size_t rank) {
    const FileId file = GetFile(checkpoint_, rank);
    for (std::uint64_t offset = 0; offset < call_count_ * call_size_; offset += call_size_) {
      co_await Pause();
      const TimePoint start = loop_.Now();
      std::vector<Task<>> writes;
      for (std::size_t index = 0; index < settings_.records_per_call; ++index) {
        writes.push_back(WriteRecord(file, offset + index * settings_.record_size));
      }
      co_await WhenAll(std::move(writes));
      UpdateFile mark{file, {.marks = {{.version = 1, .end = offset + call_size_}}}};
      co_await Append(std::move(mark));
      latencies_.push_back(loop_.Now() - start);
    }
  }

  Task<> ReadRecord(DataAddress address) {
    const Semaphore::Permit buffer = co_await buffers_.Acquire();
    GetOrExit(co_await store_->ReadData(address, IoPriority::kForeground));
  }

  // Each reader takes an equal, contiguous part of the concatenated files.
  Task<> Read(std::size_t rank, bool is_random) {
    const std::uint64_t total_count = call_count_ * settings_.writer_count;
    const std::uint64_t end = total_count * (rank + 1) / settings_.reader_count;
    for (std::uint64_t index = total_count * rank / settings_.reader_count; index < end; ++index) {
      const std::uint64_t call = is_random ? loop_.GenerateRandom() % total_count : index;
      co_await Pause();
      const TimePoint start = loop_.Now();
      std::vector<Extent> ranges = {{call % call_count_ * call_size_, call_size_}};
      const FileId file = GetFile(checkpoint_, call / call_count_);
      const RangeSnapshot found = GetOrExit(co_await store_->FindFragments(file, 0, ranges));
      SF_CHECK(found.fragments.size() == settings_.records_per_call);
      std::vector<Task<>> reads;
      for (const StoredFragment& stored : found.fragments)
        if (!settings_.is_index_only) reads.push_back(ReadRecord(stored.address));
      co_await WhenAll(std::move(reads));
      latencies_.push_back(loop_.Now() - start);
    }
  }

  EventLoop& loop_;
  const Settings settings_;
  const std::uint64_t call_size_;
  const std::uint64_t call_count_;
  const BlockBuffer data_;
  std::uint32_t crc_ = 0;
  Semaphore buffers_;
  std::uint64_t checkpoint_ = 0;
  std::vector<Duration> latencies_;
  std::unique_ptr<Store> store_;
};

void AddOptions(CLI::App& app, Settings& settings) {
  const CLI::AsSizeValue size(/*kb_is_1000=*/false);
  app.add_option("directory", settings.directory)->required();
  app.add_option("phases", settings.phases, "delete removes the checkpoint before the latest")
      ->check(CLI::IsMember({"write", "read", "random-read", "delete"}));
  app.add_option("--writers", settings.writer_count)->check(CLI::PositiveNumber);
  app.add_option("--readers", settings.reader_count, "Default: as many as writers");
  app.add_option("--record-size", settings.record_size)->transform(size);
  app.add_option("--records-per-call", settings.records_per_call)->check(CLI::PositiveNumber);
  app.add_option("--buffers", settings.buffer_count)->check(CLI::PositiveNumber);
  app.add_option("--total-size", settings.total_size)->transform(size);
  app.add_option("--jitter-us", settings.jitter_us, "The longest pause between two calls");
  app.add_flag("--index-only", settings.is_index_only, "Write location records instead of data");
  app.add_option("--capacity", settings.store.capacity)->transform(size);
  app.add_option("--read-cache-size", settings.store.read_cache_size)->transform(size);
}

}  // namespace
}  // namespace stripeflow

int main(int argc, char** argv) {
  stripeflow::Settings settings;
  CLI::App app(
      "Measures one store. It exits without Close, so the next run recovers from a crash.");
  stripeflow::AddOptions(app, settings);
  CLI11_PARSE(app, argc, argv);
  if (settings.reader_count == 0) settings.reader_count = settings.writer_count;
  const auto loop = stripeflow::GetOrExit(stripeflow::EpollLoop::Create());
  stripeflow::Benchmark benchmark(*loop, settings);
  const stripeflow::Status status = loop->RunTask(benchmark.RunPhases());
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
