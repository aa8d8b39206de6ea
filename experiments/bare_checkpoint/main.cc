// The CPU time of a checkpoint that only generates, checksums, sends, verifies, writes and flushes
// its data: no versions, credits, parity, index or shared memory. See journal/cpu-per-unit.md.
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <csignal>
#include <cstdio>

#include "base/crc32c.h"
#include "bench/data_generator.h"

namespace stripeflow {
namespace {

constexpr std::size_t kUnitSize = 64 * kKiB;
constexpr std::size_t kMaxCommitUnitCount = 256;
const pid_t kFirstPid = ::getpid();

struct Options {
  std::size_t server_count = 64;
  std::size_t sender_count = 1000;
  std::size_t concurrent_call_count = 1;  // Of each sender. A call has one unit for each server.
  std::size_t round_count = 8;
  std::size_t file_size = 512 * kMiB;
  std::string directory = "/dev/shm";
};

struct Unit {
  std::array<std::byte, kUnitSize> data;
  std::uint32_t crc;
};

void Require(bool condition, const char* operation) {
  if (condition) return;
  std::perror(operation);
  // The other processes end with the first one.
  ::kill(kFirstPid, SIGTERM);
  std::_Exit(1);
}

// The options of Stripeflow's loopback connections.
int CreateSocket() {
  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  Require(::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0 &&
              ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4) == 0,
          "socket");
  return socket;
}

class Server {
 public:
  Server(const Options& options, int listener)
      : file_size_(options.file_size),
        listener_(listener),
        file_(::open(options.directory.c_str(), O_TMPFILE | O_WRONLY, 0600)) {
    Require(file_ >= 0, "open");
    const auto zeros = std::make_unique<Unit>();
    for (std::size_t size = 0; size < file_size_; size += kUnitSize) {
      Require(::write(file_, zeros->data.data(), kUnitSize) > 0, "write");
    }
    Watch(listener_);
  }

  [[noreturn]] void Run() {
    std::array<epoll_event, 256> events;
    while (true) {
      const int count = ::epoll_wait(epoll_, events.data(), events.size(), -1);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        event.data.fd == listener_ ? Watch(::accept(listener_, nullptr, nullptr))
                                   : Receive(event.data.fd);
      }
      Commit();
    }
  }

 private:
  struct Peer {
    std::unique_ptr<Unit> unit;
    std::size_t received_size = 0;
  };

  void Watch(int socket) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = socket}};
    Require(::epoll_ctl(epoll_, EPOLL_CTL_ADD, socket, &event) == 0, "epoll_ctl");
    peers_.resize(std::max<std::size_t>(peers_.size(), socket + 1));
  }

  void Receive(int socket) {
    Peer& peer = peers_[socket];
    while (received_.size() < kMaxCommitUnitCount) {
      if (free_units_.empty()) free_units_.push_back(std::make_unique<Unit>());
      if (!peer.unit) {
        peer.unit = std::move(free_units_.back());
        free_units_.pop_back();
      }
      const ssize_t size = ::recv(socket, reinterpret_cast<char*>(&*peer.unit) + peer.received_size,
                                  sizeof(Unit) - peer.received_size, MSG_DONTWAIT);
      if (size <= 0) break;
      peer.received_size = (peer.received_size + size) % sizeof(Unit);
      if (peer.received_size != 0) break;
      Require(ComputeCrc32c(peer.unit->data) == peer.unit->crc, "checksum");
      received_.push_back(std::move(peer.unit));
      ++acknowledgement_counts_[socket];
    }
    if (peer.unit && peer.received_size == 0) free_units_.push_back(std::move(peer.unit));
  }

  void Commit() {
    if (received_.empty()) return;
    std::vector<iovec> buffers;
    for (const auto& unit : received_) buffers.push_back({unit->data.data(), kUnitSize});
    const std::size_t size = buffers.size() * kUnitSize;
    if (offset_ + size > file_size_) offset_ = 0;
    Require(::pwritev(file_, buffers.data(), buffers.size(), offset_) == static_cast<long>(size) &&
                ::fdatasync(file_) == 0,
            "write");
    offset_ += size;
    static constexpr std::array<char, kMaxCommitUnitCount> kAcknowledgements{};
    for (const auto& [socket, count] : std::exchange(acknowledgement_counts_, {})) {
      Require(::send(socket, kAcknowledgements.data(), count, 0) > 0, "send");
    }
    std::ranges::move(received_, std::back_inserter(free_units_));
    received_.clear();
  }

  const std::size_t file_size_;
  const int listener_;
  const int file_;
  const int epoll_ = ::epoll_create1(0);
  std::size_t offset_ = 0;
  std::vector<Peer> peers_;  // By socket.
  std::vector<std::unique_ptr<Unit>> free_units_;
  std::vector<std::unique_ptr<Unit>> received_;
  std::map<int, std::size_t> acknowledgement_counts_;  // By socket.
};

// The first round, before the barrier, is not measured.
void RunSender(const Options& options, std::size_t index, std::span<const sockaddr_in> addresses,
               pthread_barrier_t& barrier) {
  std::vector<int> sockets;
  for (const sockaddr_in& address : addresses) {
    sockets.push_back(CreateSocket());
    Require(::connect(sockets.back(), reinterpret_cast<const sockaddr*>(&address),
                      sizeof(address)) == 0,
            "connect");
  }
  std::ranges::rotate(sockets, sockets.begin() + index % sockets.size());
  const DataGenerator generator(index);
  const std::size_t call_count = options.concurrent_call_count;
  std::vector<Unit> units(sockets.size() * call_count);
  std::vector<char> acknowledgements(call_count);
  std::uint64_t offset = 0;
  for (std::size_t round = 0; round <= options.round_count; ++round) {
    // An application has all its data before the call.
    for (Unit& unit : units) generator.Fill(offset += kUnitSize, unit.data);
    for (std::size_t server = 0; server < sockets.size(); ++server) {
      const std::span share = std::span(units).subspan(server * call_count, call_count);
      for (Unit& unit : share) unit.crc = ComputeCrc32c(unit.data);
      Require(::send(sockets[server], share.data(), share.size_bytes(), 0) > 0, "send");
    }
    for (const int socket : sockets) {
      Require(::recv(socket, acknowledgements.data(), call_count, MSG_WAITALL) > 0, "receive");
    }
    // The parent reads the clocks between the two waits.
    for (int step = 0; round == 0 && step < 2; ++step) ::pthread_barrier_wait(&barrier);
  }
  ::pthread_barrier_wait(&barrier);
}

template <typename Function>
pid_t StartProcess(Function function) {
  const pid_t pid = ::fork();
  Require(pid >= 0, "fork");
  if (pid != 0) return pid;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  function();
  while (true) ::pause();
}

double GetCpuSeconds(const std::vector<pid_t>& pids) {
  double seconds = 0;
  for (const pid_t pid : pids) {
    clockid_t clock{};
    timespec time{};
    Require(::clock_getcpuclockid(pid, &clock) == 0 && ::clock_gettime(clock, &time) == 0, "clock");
    seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
  }
  return seconds;
}

void RunExperiment(const Options& options) {
  auto& barrier = *static_cast<pthread_barrier_t*>(::mmap(nullptr, sizeof(pthread_barrier_t),
                                                          PROT_READ | PROT_WRITE,
                                                          MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pthread_barrierattr_t attributes{};
  ::pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  ::pthread_barrier_init(&barrier, &attributes, options.sender_count + 1);

  std::vector<sockaddr_in> addresses(options.server_count,
                                     {AF_INET, 0, {::htonl(INADDR_LOOPBACK)}, {}});
  std::vector<pid_t> servers;
  for (sockaddr_in& address : addresses) {
    const int listener = CreateSocket();
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    Require(::bind(listener, generic_address, size) == 0 && ::listen(listener, 65535) == 0 &&
                ::getsockname(listener, generic_address, &size) == 0,
            "listen");
    servers.push_back(StartProcess([&] { Server(options, listener).Run(); }));
  }
  std::vector<pid_t> senders;
  for (std::size_t index = 0; index < options.sender_count; ++index) {
    senders.push_back(StartProcess([&] { RunSender(options, index, addresses, barrier); }));
  }

  ::pthread_barrier_wait(&barrier);
  const double initial_server_seconds = GetCpuSeconds(servers);
  const double initial_sender_seconds = GetCpuSeconds(senders);
  const auto start_time = std::chrono::steady_clock::now();
  ::pthread_barrier_wait(&barrier);
  ::pthread_barrier_wait(&barrier);
  const std::chrono::duration<double> time = std::chrono::steady_clock::now() - start_time;
  const auto size = static_cast<double>(options.sender_count * options.concurrent_call_count *
                                        options.round_count * options.server_count * kUnitSize);
  std::printf("MiB/s, and CPU s/GB of servers and senders: %.0f %.2f %.2f\n",
              size / kMiB / time.count(),
              (GetCpuSeconds(servers) - initial_server_seconds) / size * 1e9,
              (GetCpuSeconds(senders) - initial_sender_seconds) / size * 1e9);
}

}  // namespace
}  // namespace stripeflow

int main(int argument_count, char** arguments) {
  stripeflow::Options options;
  CLI::App parser("Send, checksum and write a checkpoint as cheaply as possible");
  parser.add_option("--servers", options.server_count)->check(CLI::PositiveNumber);
  parser.add_option("--senders", options.sender_count)->check(CLI::PositiveNumber);
  parser.add_option("--concurrent-calls", options.concurrent_call_count, "Of each sender")
      ->check(CLI::PositiveNumber);
  parser.add_option("--rounds", options.round_count)->check(CLI::PositiveNumber);
  parser.add_option("--file-size", options.file_size, "Bytes for each server, written cyclically");
  parser.add_option("--directory", options.directory);
  CLI11_PARSE(parser, argument_count, arguments);
  stripeflow::RunExperiment(options);
}
