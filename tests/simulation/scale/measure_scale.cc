// Prints what each kind of event costs a simulated cluster of a given size. See docs/scale.md.
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>

#include "base/mix_bits.h"
#include "base/task_group.h"
#include "simulation/cluster/cluster.h"

namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kStripeSize = 4 * kKiB;
constexpr std::size_t kConcurrentFileCount = 256;
constexpr Duration kCallTimeout = 2min;
constexpr Duration kIdleDuration = 20s;  // Longer than a lease.

struct Options {
  std::uint64_t seed = 1;
  std::uint32_t server_count = 64;
  std::uint32_t domain_size = 8;
  std::uint32_t files_per_server = 4;
  std::uint64_t file_size = 64 * kStripeSize;
  std::vector<std::string> phases = {"write", "restart", "power-loss", "start",
                                     "read",  "delete",  "idle"};
};

struct Counters {
  TimePoint time;
  std::chrono::steady_clock::time_point wall_time;
  std::uint64_t segment_count = 0;  // Received by the storage servers.
  std::uint64_t received_size = 0;
  std::uint64_t transaction_count = 0;
  std::uint64_t etcd_read_size = 0;
};

ClusterConfig MakeConfig(const Options& options) {
  ClusterConfig config = {.server_count = options.server_count,
                          .domain_count = options.server_count / options.domain_size,
                          .client_count = 1,
                          .lease_duration = 10s,
                          .version_lifetime = 15min,
                          .scan_page_size = 512};
  config.fabric.short_transfer_probability = 0;
  config.store.capacity = 256 * kMiB;
  return config;
}

class Measurement {
 public:
  explicit Measurement(const Options& options)
      : options_(options), cluster_(options.seed, MakeConfig(options)) {}

  Status Run() {
    fmt::print("{:<12}{:>12}{:>17}{:>12}{:>19}{:>15}{:>16}{:>8}\n", "phase", "simulated_s",
               "segments/server", "KiB/server", "etcd_transactions", "etcd_read_MiB",
               "RSS_KiB/server", "wall_s");
    SF_RETURN_IF_ERROR(MeasurePhase("start"));
    SF_RETURN_IF_ERROR(MeasurePhase("idle"));  // For the division into pools.
    for (const std::string& phase : options_.phases) SF_RETURN_IF_ERROR(MeasurePhase(phase));
    return {};
  }

 private:
  using FileStep = Task<Status> (Measurement::*)(std::size_t index);

  CheckedClient& client() { return cluster_.clients()[0]->client(); }
  TimePoint GetDeadline() const { return cluster_.simulator.Now() + kCallTimeout; }

  std::size_t GetCheckpointFileCount() const {
    return std::size_t{options_.files_per_server} * options_.server_count;
  }

  Counters ReadCounters() {
    Counters counters{cluster_.simulator.Now(), std::chrono::steady_clock::now()};
    simulator::Fabric& fabric = cluster_.simulator.fabric();
    for (const auto& server : cluster_.servers()) {
      counters.segment_count += fabric.GetReceivedSegmentCount(server->host());
      counters.received_size += fabric.GetReceivedSize(server->host());
    }
    for (const auto& meta : cluster_.metas()) {
      counters.transaction_count += meta->transaction_count();
      counters.etcd_read_size += meta->read_size();
    }
    return counters;
  }

  Status MeasurePhase(const std::string& phase) {
    const Counters start = ReadCounters();
    SF_RETURN_IF_ERROR(RunPhase(phase).WithContext(phase));
    if (const auto& violation = cluster_.history.violation()) return {EIO, *violation};
    const Counters end = ReadCounters();
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    const double server_count = options_.server_count;
    fmt::print("{:<12}{:>12.2f}{:>17.0f}{:>12.1f}{:>19}{:>15.1f}{:>16.0f}{:>8.0f}\n", phase,
               ToSeconds(end.time - start.time),
               (end.segment_count - start.segment_count) / server_count,
               (end.received_size - start.received_size) / server_count / kKiB,
               end.transaction_count - start.transaction_count,
               1.0 * (end.etcd_read_size - start.etcd_read_size) / kMiB,
               usage.ru_maxrss / server_count, ToSeconds(end.wall_time - start.wall_time));
    std::fflush(stdout);
    return {};
  }

  Status RunPhase(const std::string& phase) {
    if (phase == "write") return WriteFiles();
    if (phase == "read")
      return cluster_.Run(ForEachFile(&Measurement::VerifyFile, deleted_count_, files_.size()));
    if (phase == "delete") return DeleteFiles();
    if (phase == "lose-hosts") return LoseHosts();
    if (phase == "restart") cluster_.servers()[0]->Kill();
    if (phase == "power-loss") {
      for (const auto& server : cluster_.servers()) server->CutPower();
    }
    if (phase == "idle" || phase == "power-loss") {
      cluster_.RunFor(kIdleDuration);
      return {};
    }
    for (const auto& server : cluster_.servers()) server->Start();
    cluster_.RunUntilHealthy();
    return {};
  }

  Status WriteFiles() {
    const std::size_t first_index = files_.size();
    files_.resize(first_index + GetCheckpointFileCount());
    return cluster_.Run(ForEachFile(&Measurement::WriteFile, first_index, files_.size()));
  }

  // Deletes the oldest checkpoint. The servers collect their tombstones a few seconds later.
  Status DeleteFiles() {
    const std::size_t first_index = std::exchange(
        deleted_count_, std::min(deleted_count_ + GetCheckpointFileCount(), files_.size()));
    SF_RETURN_IF_ERROR(
        cluster_.Run(ForEachFile(&Measurement::DeleteFile, first_index, deleted_count_)));
    cluster_.RunFor(kIdleDuration);
    return {};
  }

  // Cuts the power of the first and the last domain, and waits until both have failed over.
  Status LoseHosts() {
    std::vector<ServerId> ids = cluster_.ListDomain(0);
    std::ranges::copy(cluster_.ListDomain(cluster_.config.domain_count - 1),
                      std::back_inserter(ids));
    for (const ServerId id : ids) cluster_.servers()[id]->CutPower();
    for (const TimePoint deadline = cluster_.simulator.Now() + 3 * cluster_.config.lease_duration;
         cluster_.simulator.Now() < deadline; cluster_.RunFor(250ms)) {
      const ClusterView view = cluster_.GetView();
      const auto has_failed_over = [&](ServerId id) {
        return view.IsActing(id) && view.FindServer(id)->is_live;
      };
      if (std::ranges::all_of(ids, has_failed_over)) return {};
    }
    return MakeError(ETIMEDOUT, "servers=[{}] have not failed over", fmt::join(ids, ","));
  }

  Task<Status> ForEachFile(FileStep step, std::size_t first_index, std::size_t end_index) {
    TaskGroup tasks(client().loop());
    for (std::size_t index = first_index; index < end_index; ++index) {
      SF_CO_RETURN_IF_ERROR(co_await tasks.Wait(kConcurrentFileCount - 1));
      tasks.Spawn((this->*step)(index));
    }
    co_return co_await tasks.Wait();
  }

  static PathReference GetPath(std::size_t index) { return {.path = fmt::format("/{}", index)}; }

  ByteVector GenerateContents(FileId file) const {
    ByteVector bytes(options_.file_size);
    simulator::Random(MixBits(file)).Fill(bytes);
    return bytes;
  }

  Task<Status> WriteFile(std::size_t index) {
    const CreateRequest request = {.path = GetPath(index), .stripe_size = kStripeSize};
    SF_CO_ASSIGN_OR_RETURN(const CreateReply reply,
                           co_await client().meta().Call(request, GetDeadline()));
    files_[index] = {.id = reply.file.id, .layout = reply.file.layout};
    SF_CO_ASSIGN_OR_RETURN(const EngineFilePtr file, ClientEngine::OpenFile(files_[index]));
    const ByteVector bytes = GenerateContents(reply.file.id);
    const std::vector<WriteExtent> extents = {{0, bytes}};
    co_return co_await client().engine().Write(file, extents, GetDeadline());
  }

  Task<Status> VerifyFile(std::size_t index) {
    SF_CO_ASSIGN_OR_RETURN(const EngineFilePtr file, ClientEngine::OpenFile(files_[index]));
    ByteVector bytes(options_.file_size + 1);
    const std::vector<ReadExtent> extents = {{0, bytes}};
    SF_CO_ASSIGN_OR_RETURN(const std::uint64_t size,
                           co_await client().engine().Read(file, extents, GetDeadline()));
    bytes.resize(size);
    if (bytes == GenerateContents(files_[index].id)) co_return Status();
    co_return MakeError(EIO, "file={} with size={} has wrong contents", files_[index].id, size);
  }

  Task<Status> DeleteFile(std::size_t index) {
    const RemoveRequest request = {.path = GetPath(index)};
    co_return (co_await client().meta().Remove(request, GetDeadline())).status();
  }

  const Options& options_;
  Cluster cluster_;
  std::vector<FileHandle> files_;
  std::size_t deleted_count_ = 0;  // The first of `files_`.
};

int RunMain(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Measures the cost of each phase in a simulated cluster");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--servers", options.server_count)->check(CLI::PositiveNumber);
  app.add_option("--domain-size", options.domain_size, "Servers in each failure domain")
      ->check(CLI::PositiveNumber);
  app.add_option("--files-per-server", options.files_per_server,
                 "In a checkpoint, which `write` adds");
  app.add_option("--file-size", options.file_size, "In bytes")->check(CLI::PositiveNumber);
  app.add_option("phases", options.phases)
      ->check(CLI::IsMember(
          {"idle", "write", "read", "delete", "restart", "lose-hosts", "power-loss", "start"}));
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::off);
  Measurement measurement(options);
  const Status status = measurement.Run();
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace stripeflow::simulation

int main(int argument_count, char** arguments) {
  return stripeflow::simulation::RunMain(argument_count, arguments);
}
