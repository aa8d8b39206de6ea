// Creates and unlinks empty files with many calls in flight, and prints the time of each phase. The
// cluster is $STRIPEFLOW_CONFIG.
#include <CLI/CLI.hpp>

#include "config/client_config.h"
#include "meta_client/meta_client.h"
#include "net/tcp_network.h"

namespace stripeflow {
namespace {

constexpr Duration kTimeout = 2min;
// As many as one host's ranks would share.
constexpr std::size_t kCallsPerClient = 128;

struct Options {
  std::size_t file_count = 4000;
  std::size_t concurrency = 4000;
  std::size_t round_count = 1;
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

Status Run(const Options& options) {
  SF_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(""));
  SF_ASSIGN_OR_RETURN(const SecretKey key, ReadKeyFile(config.key_file));
  SF_ASSIGN_OR_RETURN(const auto loop, EpollLoop::Create());
  const auto network = CreateTcpNetwork(*loop);
  std::deque<MetaClient> clients;
  while (clients.size() * kCallsPerClient < options.concurrency) {
    clients.emplace_back(*loop, *network, Credentials{.secret = key}, config.meta_addresses);
  }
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
  CLI11_PARSE(application, argc, argv);
  const stripeflow::Status status = stripeflow::Run(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
