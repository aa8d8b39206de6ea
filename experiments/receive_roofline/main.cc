// Measures the roofline of one storage server over loopback. See journal/server-roofline.md.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <random>

#include "receiver.h"

namespace roofline {
namespace {

struct SocketPair {
  int client;
  int server;
};

std::vector<SocketPair> ConnectPairs(std::size_t count) {
  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, 0, {::htonl(INADDR_LOOPBACK)}, {}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  Require(::bind(listener, generic_address, size) == 0 && ::listen(listener, 1) == 0 &&
              ::getsockname(listener, generic_address, &size) == 0,
          "listen");
  std::vector<SocketPair> pairs(count);
  for (SocketPair& pair : pairs) {
    pair.client = ::socket(AF_INET, SOCK_STREAM, 0);
    Require(::connect(pair.client, generic_address, size) == 0, "connect");
    pair.server = ::accept(listener, nullptr, nullptr);
    Require(pair.server >= 0, "accept");
    const int enabled = 1;
    for (const int socket : {pair.client, pair.server}) {
      ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    }
  }
  return pairs;
}

// A synchronous writer. `call` holds the request followed by the data.
void RunClient(const Options& options, int socket, const std::vector<char>& call) {
  char reply[kMessageSize];
  const auto exchange = [&](std::size_t offset, std::size_t size) {
    return ::send(socket, call.data() + offset, size, MSG_NOSIGNAL) > 0 &&
           ::recv(socket, reply, sizeof(reply), MSG_WAITALL) > 0;
  };
  for (bool is_open = true; is_open;) {
    is_open = options.is_inline
                  ? exchange(0, call.size())
                  : exchange(0, kMessageSize) && exchange(kMessageSize, call.size() - kMessageSize);
  }
}

void PrintResult(const Options& options, std::vector<std::unique_ptr<Receiver>>& receivers,
                 const std::vector<double>& network_cpu_seconds) {
  double unit_count = 0;
  double system_call_count = 0;
  double network_seconds = 0;
  double disk_seconds = 0;
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    unit_count += static_cast<double>(receivers[index]->unit_count());
    system_call_count += static_cast<double>(receivers[index]->system_call_count());
    network_seconds += network_cpu_seconds[index];
    disk_seconds += receivers[index]->GetDiskThreadCpuSeconds();
  }
  const double gigabytes = unit_count * static_cast<double>(options.unit_size) * 1e-9;
  const double call_count = unit_count / static_cast<double>(options.units_per_call);
  std::printf(
      "gb_per_s=%.3f network_cpu_s_per_gb=%.3f disk_cpu_s_per_gb=%.3f system_calls_per_unit=%.2f "
      "mean_call_us=%.1f\n",
      gigabytes / options.seconds, network_seconds / gigabytes, disk_seconds / gigabytes,
      system_call_count / unit_count,
      options.seconds * 1e6 * static_cast<double>(options.connection_count) / call_count);
}

void RunExperiment(const Options& options) {
  const std::vector<SocketPair> pairs = ConnectPairs(options.connection_count);
  std::vector<std::unique_ptr<Receiver>> receivers;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    std::vector<int> sockets;
    for (std::size_t pair = index; pair < pairs.size(); pair += options.thread_count) {
      sockets.push_back(pairs[pair].server);
    }
    const auto create = options.engine == "epoll" ? CreateEpollReceiver : CreateUringReceiver;
    receivers.push_back(create(options, sockets, index));
  }
  std::vector<char> call(kMessageSize + options.unit_size * options.units_per_call);
  std::ranges::generate(call, std::mt19937(std::random_device()()));
  std::vector<std::jthread> clients;
  for (const SocketPair& pair : pairs) {
    clients.emplace_back([&, socket = pair.client] { RunClient(options, socket, call); });
  }

  std::atomic<bool> is_stopping = false;
  std::vector<double> network_cpu_seconds(receivers.size());
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    threads.emplace_back([&, index] {
      receivers[index]->Run(is_stopping);
      network_cpu_seconds[index] = ReadCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    });
  }
  std::this_thread::sleep_for(std::chrono::duration<double>(options.seconds));
  is_stopping = true;
  threads.clear();
  PrintResult(options, receivers, network_cpu_seconds);
  for (const SocketPair& pair : pairs) ::shutdown(pair.client, SHUT_RDWR);
}

}  // namespace
}  // namespace roofline

int main(int argument_count, char** arguments) {
  roofline::Options options;
  CLI::App parser("Receive, checksum and write units as cheaply as possible");
  parser.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  parser.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  parser.add_option("--unit-size", options.unit_size)->check(CLI::Range(1, 1 << 20));
  parser.add_option("--units-per-call", options.units_per_call)->check(CLI::PositiveNumber);
  parser.add_flag("--inline", options.is_inline, "Send data without waiting for READY");
  parser.add_option("--engine", options.engine)->check(CLI::IsMember({"epoll", "io_uring"}));
  parser.add_option("--path", options.path, "Prefix of new temporary files; omit for no disk");
  parser.add_option("--file-size", options.file_size, "Bytes for each thread, written cyclically");
  parser.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(parser, argument_count, arguments);

  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  roofline::RunExperiment(options);
}
