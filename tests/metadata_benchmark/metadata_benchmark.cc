// Creates and unlinks empty files with many calls in flight, and prints the time of each phase.
// With
// --checkpoint it makes a mount's calls for files that are created and renamed, and leaves the
// files. The cluster is $STRIPEFLOW_CONFIG.
#include <CLI/CLI.hpp>

#include "config/client_config.h"
#include "meta_client/meta_client.h"
#include "net/tcp_network.h"
#include "protocol/meta_create_messages.h"

namespace stripeflow {
namespace {

constexpr Duration kTimeout = 2min;
// As many as one host's ranks would share.
constexpr std::size_t kCallsPerClient = 128;

struct Options {
  std::size_t file_count = 4000;
  std::size_t concurrency = 4000;
  std::size_t round_count = 1;
  std::string checkpoint_path;
  bool shares_directory = false;
};

Task<Status> CreateFile(MetaClient& client, PathReference path) {
  const CreateRequest request{.path = std::move(path)};
  co_return (co_await client.Call(request, client.loop().Now() + kTimeout)).status();
}

Task<Status> UnlinkFile(MetaClient& client, PathReference path) {
  const RemoveRequest request{.path = std::move(path)};
  co_return (co_await client.Remove(request, client.loop().Now() + kTimeout)).status();
}

Task<Status> RunPhase(std::deque<MetaClient>& clients, Options options, const char* name,
                      Task<Status> (*call)(MetaClient&, PathReference)) {
  const EventLoop& loop = clients[0].loop();
  const TimePoint start_time = loop.Now();
  Status failure;
  const auto call_one = [&](std::size_t index) -> Task<> {
    const PathReference path{.path = fmt::format("/metadata-benchmark-{}", index)};
    if (!failure.ok()) co_return;
    const Status status = co_await call(clients[index % clients.size()], path);
    if (!status.ok()) failure = status;
  };
  co_await ForEachConcurrently(options.file_count, options.concurrency, call_one);
  fmt::print("{} {} files: {:.2f} s\n", name, options.file_count,
             std::chrono::duration<double>(loop.Now() - start_time).count());
  co_return failure;
}

Task<Result<FileId>> MakeDirectory(MetaClient& client, PathReference path) {
  const CreateRequest request{
      .path = std::move(path), .type = FileType::kDirectory, .mode = 0755, .caller = Caller()};
  SF_CO_ASSIGN_OR_RETURN(const CreateReply reply,
                         co_await client.Call(request, client.loop().Now() + kTimeout));
  co_return reply.file.id;
}

Task<Status> CreateAndRenameFile(MetaClient& client, FileId directory, std::string name) {
  const TimePoint deadline = client.loop().Now() + kTimeout;
  const PrepareCreateRequest prepare{directory, name + ".tmp"};
  SF_CO_ASSIGN_OR_RETURN(const auto prepared, co_await client.Call(prepare, deadline));
  CreateRequest create{
      .path = {directory, prepare.name}, .caller = Caller(), .reservation = prepared.reservation};
  Result<CreateReply> created = co_await client.Call(create, deadline);
  if (created.status().code() == kPreconditionError) {
    create.reservation.reset();
    created = co_await client.Call(create, deadline);
  }
  SF_CO_RETURN_IF_ERROR(created);
  const RenameRequest rename{
      .source = create.path, .target = {directory, std::move(name)}, .caller = Caller()};
  co_return (co_await client.Rename(rename, deadline)).status();
}

Task<Status> WriteCheckpoint(std::deque<MetaClient>& clients, Options options) {
  const EventLoop& loop = clients[0].loop();
  const TimePoint start_time = loop.Now();
  const PathReference root_path{.path = options.checkpoint_path};
  SF_CO_ASSIGN_OR_RETURN(const FileId root, co_await MakeDirectory(clients[0], root_path));
  const auto run_rank = [&](std::size_t rank) -> Task<Status> {
    MetaClient& client = clients[rank % clients.size()];
    FileId directory = root;
    if (!options.shares_directory) {
      const PathReference path{root, fmt::format("rank-{}", rank)};
      SF_CO_ASSIGN_OR_RETURN(directory, co_await MakeDirectory(client, path));
    }
    for (std::size_t index = rank; index < options.file_count; index += options.concurrency) {
      SF_CO_RETURN_IF_ERROR(
          co_await CreateAndRenameFile(client, directory, fmt::format("file-{}", index)));
    }
    co_return Status();
  };
  std::vector<Task<Status>> ranks;
  while (ranks.size() < options.concurrency) ranks.push_back(run_rank(ranks.size()));
  const std::vector<Status> results = co_await WhenAll(std::move(ranks));
  for (const Status& result : results) SF_CO_RETURN_IF_ERROR(result);
  fmt::print("checkpoint {} files: {:.2f} s\n", options.file_count,
             ToSeconds(loop.Now() - start_time));
  co_return Status();
}

Status Run(const Options& options) {
  SF_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(""));
  SF_ASSIGN_OR_RETURN(const SecretKey key, ReadKeyFile(config.key_file));
  SF_ASSIGN_OR_RETURN(const auto loop, EpollLoop::Create());
  const auto network = CreateTcpNetwork(*loop);
  std::deque<MetaClient> clients;
  while (clients.size() * kCallsPerClient < options.concurrency) {
    clients.emplace_back(*loop, *network, Credentials{.secret = key}, config.meta_addresses);
    clients.back().SelectService(clients.size());
  }
  if (!options.checkpoint_path.empty()) return loop->RunTask(WriteCheckpoint(clients, options));
  for (std::size_t round = 0; round < options.round_count; ++round) {
    SF_RETURN_IF_ERROR(loop->RunTask(RunPhase(clients, options, "create", CreateFile)));
    SF_RETURN_IF_ERROR(loop->RunTask(RunPhase(clients, options, "unlink", UnlinkFile)));
  }
  return {};
}

}  // namespace
}  // namespace stripeflow

int main(int argc, char** argv) {
  stripeflow::Options options;
  CLI::App application("Times concurrent creates and unlinks");
  application.add_option("--files", options.file_count, "Files in each round");
  application.add_option("--concurrency", options.concurrency, "Calls in flight")
      ->check(CLI::PositiveNumber);
  application.add_option("--rounds", options.round_count, "Repetitions of both phases");
  application.add_option("--checkpoint", options.checkpoint_path, "A new directory for the files");
  application.add_flag("--shared-directory", options.shares_directory,
                       "With --checkpoint: no directory for each rank");
  CLI11_PARSE(application, argc, argv);
  const stripeflow::Status status = stripeflow::Run(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
