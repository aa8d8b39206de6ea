#include "net/tcp_network.h"

#include <fcntl.h>
#include <sys/epoll.h>

#include "base/descriptor_limit.h"
#include "base/thread_pool.h"
#include "net/tcp_socket.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxLookupThreadCount = 4;
constexpr int kAcceptBatchSize = 128;
constexpr Duration kAcceptRetryDelay = 100ms;

// For the index's files and for outgoing connections. A store that cannot open a file fails.
constexpr std::uint64_t kReservedDescriptorCount = 1024;

// Whether the lowest free descriptor is below `percent` of the unreserved ones, which are the
// lowest numbers.
bool HasUnreservedDescriptor(int open_descriptor, std::uint32_t percent) {
  const std::uint64_t limit = GetDescriptorLimit();
  const FileDescriptor lowest(::fcntl(open_descriptor, F_DUPFD_CLOEXEC, 0));
  const std::uint64_t reserved_count = std::min(kReservedDescriptorCount, limit / 2);
  return lowest.is_valid() && lowest.get() * std::uint64_t{100} / percent + reserved_count < limit;
}

class TcpListener final : public Listener {
 public:
  TcpListener(EpollLoop& loop, FileDescriptor descriptor, Network::AcceptHandler on_accept)
      : loop_(loop), descriptor_(std::move(descriptor)), on_accept_(std::move(on_accept)) {}
  ~TcpListener() override {
    if (watch_ != 0) loop_.Unwatch(descriptor_.get(), watch_);
  }

  Status Start() {
    SF_ASSIGN_OR_RETURN(watch_, loop_.Watch(descriptor_.get(), EPOLLIN | EPOLLET,
                                            [this](std::uint32_t) { AcceptBatch(); }));
    return {};
  }

  std::string GetAddress() const override { return GetLocalAddress(descriptor_); }

  Status CheckDescriptorLimit(std::uint32_t percent) const override {
    if (HasUnreservedDescriptor(descriptor_.get(), percent)) return {};
    return MakeError(EMFILE, "the process is at its descriptor limit of {}", GetDescriptorLimit());
  }

 private:
  void AcceptBatch() {
    int count = 0;
    // Without descriptors or memory, connections wait in the backlog.
    for (; count < kAcceptBatchSize; ++count) {
      SocketAddress peer;
      FileDescriptor descriptor(
          ::accept4(descriptor_.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (descriptor.is_valid()) {
        auto socket = std::make_unique<TcpSocket>(loop_, peer.ToString());
        socket->Attach(std::move(descriptor));
        on_accept_(std::move(socket));
      } else if (errno == EAGAIN) {
        return;
      } else if (errno != ECONNABORTED) {
        break;
      }
    }
    const Duration delay = count == kAcceptBatchSize ? Duration() : kAcceptRetryDelay;
    retry_timer_.StartAfter(delay, [this] { AcceptBatch(); });
  }

  EpollLoop& loop_;
  FileDescriptor descriptor_;
  Network::AcceptHandler on_accept_;
  EpollLoop::WatchId watch_ = 0;
  Timer retry_timer_{loop_};
};

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(EpollLoop& loop) : loop_(loop) {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           AcceptHandler on_accept) override {
    SF_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenListeningSocket(address));
    auto listener =
        std::make_unique<TcpListener>(loop_, std::move(descriptor), std::move(on_accept));
    SF_RETURN_IF_ERROR(listener->Start());
    return listener;
  }

  Result<std::unique_ptr<Socket>> Connect(const std::string& address,
                                          SegmentLimit segment_limit) override {
    SF_RETURN_IF_ERROR(ValidateAddress(address));
    auto socket = std::make_unique<TcpSocket>(loop_, address);
    if (const auto numeric = ResolveAddress(address, /*allows_lookup=*/false); numeric.ok()) {
      socket->Connect(numeric, segment_limit);
    } else {
      SF_RETURN_IF_ERROR(lookups_.EnsureThread().WithContext("cannot look up " + address));
      StartLookup(address, segment_limit, *socket);
    }
    return socket;
  }

 private:
  void StartLookup(const std::string& address, SegmentLimit segment_limit, TcpSocket& socket) {
    const auto resolved = std::make_shared<std::optional<Result<SocketAddress>>>();
    lookups_.Run(
        [address, resolved] { *resolved = ResolveAddress(address, /*allows_lookup=*/true); },
        socket.lifetime().Bind(
            [&socket, resolved, segment_limit] { socket.Connect(**resolved, segment_limit); }));
  }

  EpollLoop& loop_;
  ThreadPool lookups_{loop_, "sf-lookup", kMaxLookupThreadCount};
};

}  // namespace

std::unique_ptr<Network> CreateTcpNetwork(EpollLoop& loop) {
  return std::make_unique<TcpNetwork>(loop);
}

Status ValidateAddress(const std::string& address) { return SplitAddress(address).status(); }

}  // namespace stripeflow
