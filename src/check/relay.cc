#include "check/relay.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <vector>

#include "base/bytes.h"

namespace stripeflow::check {
namespace {

constexpr std::size_t kTransferSize = 128 * kKiB;
constexpr std::size_t kSlowTransferSize = 8 * kKiB;
constexpr std::chrono::milliseconds kPollInterval = 20ms;
// Few transfers are delayed, so that whole calls complete during one delay.
constexpr std::uint64_t kJitterPercent = 3;
constexpr std::uint64_t kMaxJitterMs = 100;

void EnableOption(int socket, int level, int option) {
  const int value = 1;
  ::setsockopt(socket, level, option, &value, sizeof(value));
}

FileDescriptor CreateSocket(int flags) {
  return FileDescriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | flags, 0));
}

}  // namespace

Result<std::unique_ptr<Relay>> Relay::Create(const std::string& listen_address,
                                             const std::string& target_address) {
  SF_ASSIGN_OR_RETURN(const SocketAddress own, ResolveAddress(listen_address, false));
  SF_ASSIGN_OR_RETURN(const SocketAddress target, ResolveAddress(target_address, false));
  FileDescriptor listener = CreateSocket(SOCK_NONBLOCK);
  EnableOption(listener.get(), SOL_SOCKET, SO_REUSEADDR);
  if (::bind(listener.get(), own.get(), own.size) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    return MakeSystemError("cannot listen on " + listen_address);
  }
  return std::unique_ptr<Relay>(new Relay(std::move(listener), target));
}

Relay::Relay(FileDescriptor listener, const SocketAddress& target_address)
    : listener_(std::move(listener)),
      target_address_(target_address),
      random_(std::random_device{}(), 0),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void Relay::Run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const LinkCondition condition = condition_;
    AcceptConnection();
    connections_.remove_if([&](Connection& connection) {
      auto& [client, target] = connection;
      return condition.drops_connections ||
             (!condition.blocks_requests && !Forward(client, target, condition)) ||
             (!condition.blocks_replies && !Forward(target, client, condition));
    });
    if (condition.is_slow) std::this_thread::sleep_for(kPollInterval);
    WaitForSockets(condition);
  }
}

void Relay::AcceptConnection() {
  FileDescriptor client(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!client.is_valid()) return;
  // A failure of the connect surfaces in Forward.
  FileDescriptor target = CreateSocket(SOCK_NONBLOCK);
  static_cast<void>(::connect(target.get(), target_address_.get(), target_address_.size));
  EnableOption(client.get(), IPPROTO_TCP, TCP_NODELAY);
  EnableOption(target.get(), IPPROTO_TCP, TCP_NODELAY);
  connections_.push_back({Endpoint{std::move(client)}, Endpoint{std::move(target)}});
}

void Relay::WaitForSockets(LinkCondition condition) const {
  std::vector<pollfd> requests = {{listener_.get(), POLLIN}};
  const TimePoint now = std::chrono::steady_clock::now();
  std::chrono::milliseconds timeout = kPollInterval;
  const auto add_request = [&](const Endpoint& source, const Endpoint& target) {
    if (source.send_time > now) {
      timeout =
          std::min(timeout, std::chrono::ceil<std::chrono::milliseconds>(source.send_time - now));
      return;
    }
    requests.push_back(source.buffer.empty() ? pollfd{source.socket.get(), POLLIN}
                                             : pollfd{target.socket.get(), POLLOUT});
  };
  for (const auto& [client, target] : connections_) {
    if (!condition.blocks_requests) add_request(client, target);
    if (!condition.blocks_replies) add_request(target, client);
  }
  ::poll(requests.data(), requests.size(), static_cast<int>(timeout.count()));
}

bool Relay::Forward(Endpoint& source, Endpoint& target, LinkCondition condition) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (source.buffer.empty()) {
    std::array<char, kTransferSize> bytes;
    const ssize_t count =
        ::recv(source.socket.get(), bytes.data(),
               condition.is_slow ? kSlowTransferSize : kTransferSize, MSG_DONTWAIT);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    source.buffer.assign(bytes.data(), count);
    if (condition.has_jitter && random_.DrawPercent(kJitterPercent)) {
      source.send_time = now + random_.DrawUniform(1, kMaxJitterMs) * 1ms;
    }
  }
  if (source.send_time > now) return true;
  const ssize_t count = ::send(target.socket.get(), source.buffer.data(), source.buffer.size(),
                               MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN;
  source.buffer.erase(0, count);
  return true;
}

}  // namespace stripeflow::check
