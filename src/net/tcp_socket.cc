#include "net/tcp_socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

namespace stripeflow {
namespace {

struct SocketOption {
  int level;
  int name;
  int value;
};

constexpr std::array<SocketOption, 6> kSocketOptions = {{
    {IPPROTO_TCP, TCP_NODELAY, 1},
    // Bounds the kernel memory of a peer that stops reading, and the data ahead of a control frame.
    {IPPROTO_TCP, TCP_NOTSENT_LOWAT, 256 * kKiB},
    // A peer whose host is gone is detected within a minute, whether or not data is in flight.
    {SOL_SOCKET, SO_KEEPALIVE, 1},
    {IPPROTO_TCP, TCP_KEEPIDLE, 30},
    {IPPROTO_TCP, TCP_KEEPINTVL, 5},
    {IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000},
}};

// TCP_RTO_MAX_MS, which Linux has since 6.15. Without it, the retransmission timeout doubles up to
// 120 s, so a connection stays silent for about as long again as its link was down or congested.
constexpr SocketOption kMaxRetransmissionTimeout = {IPPROTO_TCP, 44, 2'000};

bool SetOption(int descriptor, const SocketOption& option) {
  return ::setsockopt(descriptor, option.level, option.name, &option.value, sizeof(int)) == 0;
}

// BBR takes a busy receiver for a slow link, and then pauses for tens of milliseconds after each
// large segment (journal/loopback-stalls.md). Loopback has no congestion, so it uses Reno, which
// does not pace and which every process may select. Other paths keep the site's algorithm.
void AvoidPacingStalls(int descriptor, const SocketAddress& address) {
  if (!address.IsLoopback()) return;
  constexpr std::string_view kAlgorithm = "reno";
  // Only speed depends on it, and some sandboxes do not have the option.
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

msghdr MakeMessage(std::span<const iovec> buffers) {
  msghdr message{};
  message.msg_iov = const_cast<iovec*>(buffers.data());
  message.msg_iovlen = buffers.size();
  return message;
}

Result<std::size_t> ConvertResult(ssize_t result, std::string_view operation) {
  if (result >= 0) return static_cast<std::size_t>(result);
  if (errno == EAGAIN) return std::size_t{0};
  return MakeSystemError(operation);
}

}  // namespace

Result<FileDescriptor> OpenTcpSocket(const SocketAddress& address) {
  FileDescriptor descriptor(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) return MakeSystemError("socket");
  for (const SocketOption& option : kSocketOptions) {
    if (!SetOption(descriptor.get(), option)) return MakeSystemError("setsockopt");
  }
  if (!SetOption(descriptor.get(), kMaxRetransmissionTimeout) && errno != ENOPROTOOPT) {
    return MakeSystemError("setsockopt");
  }
  AvoidPacingStalls(descriptor.get(), address);
  return descriptor;
}

Result<FileDescriptor> OpenListeningSocket(const std::string& address) {
  constexpr int kListenBacklog = 65535;  // The kernel clamps it to net.core.somaxconn.
  SF_ASSIGN_OR_RETURN(const SocketAddress local, ResolveAddress(address, /*allows_lookup=*/true));
  SF_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenTcpSocket(local));
  if (!SetOption(descriptor.get(), {SOL_SOCKET, SO_REUSEADDR, 1}) ||
      ::bind(descriptor.get(), local.get(), local.size) != 0 ||
      ::listen(descriptor.get(), kListenBacklog) != 0) {
    const int code = errno;
    return MakeSystemError(fmt::format("cannot listen on {}", address), code);
  }
  return descriptor;
}

std::string GetLocalAddress(const FileDescriptor& socket) {
  SocketAddress address;
  ::getsockname(socket.get(), address.get(), &address.size);
  return address.ToString();
}

TcpSocket::TcpSocket(EpollLoop& loop, std::string peer_address)
    : loop_(loop), peer_address_(std::move(peer_address)) {}

TcpSocket::~TcpSocket() {
  if (watch_ != 0) loop_.Unwatch(descriptor_.get(), watch_);
}

void TcpSocket::Connect(const Result<SocketAddress>& address, SegmentLimit segment_limit) {
  if (Status status = StartConnecting(address, segment_limit); !status.ok())
    Fail(std::move(status));
}

Status TcpSocket::StartConnecting(const Result<SocketAddress>& address,
                                  SegmentLimit segment_limit) {
  SF_RETURN_IF_ERROR(address);
  SF_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenTcpSocket(*address));
  // The SYN announces the limit to the peer.
  if (segment_limit == SegmentLimit::kSmall &&
      !SetOption(descriptor.get(), {IPPROTO_TCP, TCP_MAXSEG, kSmallSegmentSize})) {
    return MakeSystemError("setsockopt");
  }
  if (::connect(descriptor.get(), address->get(), address->size) != 0 && errno != EINPROGRESS) {
    return MakeSystemError("connect");
  }
  Attach(std::move(descriptor));
  return {};
}

void TcpSocket::Attach(FileDescriptor descriptor) {
  descriptor_ = std::move(descriptor);
  const auto watch = loop_.Watch(
      descriptor_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, [this](std::uint32_t events) {
        has_peer_closed_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
        Notify(has_peer_closed_ || (events & EPOLLIN) != 0, (events & EPOLLOUT) != 0);
      });
  if (!watch.ok()) return Fail(watch.status());
  watch_ = *watch;
}

FileDescriptor TcpSocket::Detach() {
  if (watch_ != 0) loop_.Unwatch(descriptor_.get(), std::exchange(watch_, 0));
  return std::move(descriptor_);
}

void TcpSocket::Fail(Status error) {
  error_ = std::move(error);
  DeferReadEvent();
}

// Posted, because Read may run on a helper thread.
void TcpSocket::DeferReadEvent() {
  loop_.Post(lifetime_.Bind([this] { Notify(/*is_readable=*/true, /*is_writable=*/false); }));
}

void TcpSocket::SetEventHandler(Function<void(bool, bool)> handler) {
  handler_ = std::make_shared<Function<void(bool, bool)>>(std::move(handler));
}

void TcpSocket::Notify(bool is_readable, bool is_writable) {
  // The copy keeps the handler alive if it destroys this socket.
  if (const auto handler = handler_) (*handler)(is_readable, is_writable);
}

Result<std::size_t> TcpSocket::Read(std::span<const iovec> buffers) {
  SF_RETURN_IF_ERROR(error_);
  if (!descriptor_.is_valid()) return std::size_t{0};
  msghdr message = MakeMessage(buffers);
  const ssize_t result = ::recvmsg(descriptor_.get(), &message, 0);
  if (result == 0) return MakeError(ECONNRESET, "connection closed by the peer");
  // The end of the stream has no edge of its own when it arrives together with the last bytes.
  if (result > 0 && has_peer_closed_) DeferReadEvent();
  return ConvertResult(result, "receive");
}

Result<std::size_t> TcpSocket::Write(std::span<const iovec> buffers) {
  SF_RETURN_IF_ERROR(error_);
  if (!descriptor_.is_valid()) return std::size_t{0};
  const msghdr message = MakeMessage(buffers);
  return ConvertResult(::sendmsg(descriptor_.get(), &message, MSG_NOSIGNAL), "send");
}

// After a failure the connection merely closes in order.
void TcpSocket::DiscardOnClose() {
  const linger option{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(descriptor_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

std::size_t TcpSocket::GetUnacknowledgedSize() const {
  int size = 0;
  return ::ioctl(descriptor_.get(), SIOCOUTQ, &size) == 0 ? size : 0;
}

}  // namespace stripeflow
