// Measures the calls that miss one server, before and while that server is paused. Each client also
// has a write pending on the paused server, in the same file. The cluster is $STRIPEFLOW_CONFIG.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <future>
#include <random>

#include "base/event_loop.h"
#include "base/result.h"
#include "base/scope_exit.h"
#include "stripeflow/client.h"

namespace stripeflow {
namespace {

constexpr const char* kPath = "/isolation-benchmark";
constexpr std::uint64_t kRowsPerClient = 1 << 20;

struct Options {
  std::uint32_t server_id = 0;
  pid_t server_pid = 0;
  std::size_t client_count = 64;
  int seconds = 5;
};

// One client, which writes whole stripe units in its own range of the file and reads them back.
class Writer {
 public:
  Writer(File file, const FileAttributes& layout, std::size_t index, std::uint32_t avoided_server)
      : file_(std::move(file)),
        stripe_count_(layout.stripe_count),
        avoided_index_(std::ranges::find(layout.servers, avoided_server) - layout.servers.begin()),
        next_unit_(index * kRowsPerClient * stripe_count_ + index % stripe_count_),
        data_(layout.stripe_size) {
    std::mt19937 random(index);
    for (std::byte& byte : data_) byte = static_cast<std::byte>(random());
  }

  // Returns the latency of each write with its read.
  Result<std::vector<Duration>> Run(Duration duration) {
    const Operation pending = file_.WriteAsync({{avoided_index_ * data_.size(), data_}});
    const ScopeExit cancel([&pending] {
      pending.Cancel();
      static_cast<void>(pending.Wait());
    });
    std::vector<Duration> latencies;
    const TimePoint end_time = std::chrono::steady_clock::now() + duration;
    for (TimePoint now = end_time - duration; now < end_time; now += latencies.back()) {
      SF_RETURN_IF_ERROR(TransferNextUnit());
      latencies.push_back(std::chrono::steady_clock::now() - now);
    }
    return latencies;
  }

 private:
  Status TransferNextUnit() {
    if (next_unit_ % stripe_count_ == avoided_index_) ++next_unit_;
    const std::uint64_t offset = next_unit_++ * data_.size();
    SF_RETURN_IF_ERROR(file_.Write(offset, data_));
    ByteVector read(data_.size());
    SF_RETURN_IF_ERROR(file_.Read(offset, read));
    return read == data_ ? Status() : MakeError(EIO, "data mismatch at offset={}", offset);
  }

  File file_;
  std::uint64_t stripe_count_;
  std::uint64_t avoided_index_;
  std::uint64_t next_unit_;
  ByteVector data_;
};

Status MeasurePhase(const char* name, std::vector<Writer>& writers, int seconds) {
  std::vector<std::future<Result<std::vector<Duration>>>> runs;
  runs.reserve(writers.size());
  for (Writer& writer : writers) {
    runs.push_back(std::async(std::launch::async, &Writer::Run, &writer, seconds * 1s));
  }
  std::vector<Duration> latencies;
  for (auto& run : runs) {
    SF_ASSIGN_OR_RETURN(const std::vector<Duration> part, run.get());
    latencies.insert(latencies.end(), part.begin(), part.end());
  }
  std::ranges::sort(latencies);
  const auto get_ms = [&](std::size_t percent) {
    return latencies[(latencies.size() - 1) * percent / 100] / 1us / 1000.0;
  };
  fmt::print("{}: {} units/s, p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", name,
             latencies.size() / seconds, get_ms(50), get_ms(99), get_ms(100));
  return {};
}

Status RunBenchmark(const Options& options) {
  SF_ASSIGN_OR_RETURN(const Client owner, Client::Connect());
  SF_RETURN_IF_ERROR(owner.Open(kPath, {.can_write = true, .creates = true, .is_exclusive = true}));
  const ScopeExit remove_file([&owner] { static_cast<void>(owner.Unlink(kPath)); });
  SF_ASSIGN_OR_RETURN(const FileAttributes layout, owner.Stat(kPath));
  if (layout.stripe_count < 2) return MakeError(EINVAL, "the cluster needs two servers or more");
  std::vector<Writer> writers;
  for (std::size_t index = 0; index < options.client_count; ++index) {
    SF_ASSIGN_OR_RETURN(const Client client, Client::Connect());
    SF_ASSIGN_OR_RETURN(File file, client.Open(kPath, {.can_write = true}));
    writers.emplace_back(std::move(file), layout, index, options.server_id);
  }
  SF_RETURN_IF_ERROR(MeasurePhase("healthy", writers, options.seconds));
  if (::kill(options.server_pid, SIGSTOP) != 0) return MakeSystemError("pausing the server");
  const ScopeExit resume([&options] { ::kill(options.server_pid, SIGCONT); });
  return MeasurePhase("paused", writers, options.seconds);
}

}  // namespace
}  // namespace stripeflow

int main(int argc, char** argv) {
  stripeflow::Options options;
  CLI::App app("Measures the calls that miss a paused server");
  app.add_option("--server-id", options.server_id)->required();
  app.add_option("--server-pid", options.server_pid)->required()->check(CLI::PositiveNumber);
  app.add_option("--clients", options.client_count)->check(CLI::Range(1, 1000));
  app.add_option("--seconds", options.seconds, "For each phase")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const stripeflow::Status status = stripeflow::RunBenchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
