#include "net/tcp_network.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>

#include "base/scope_exit.h"
#include "net/tcp_socket.h"

namespace stripeflow {
namespace {

// A stack larger than the address space makes every new thread fail, also for root.
void SetDefaultStackSize(std::size_t size) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, size);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  pthread_attr_destroy(&attributes);
}

std::size_t GetDefaultStackSize() {
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  std::size_t size = 0;
  pthread_attr_getstacksize(&attributes, &size);
  pthread_attr_destroy(&attributes);
  return size;
}

TEST(TcpNetworkTest, LookupWithoutAThreadIsAnError) {
  const std::unique_ptr<EpollLoop> loop = *EpollLoop::Create();
  const std::unique_ptr<Network> network = CreateTcpNetwork(*loop);
  const ScopeExit restore_size([size = GetDefaultStackSize()] { SetDefaultStackSize(size); });
  SetDefaultStackSize(std::size_t{1} << 60);
  EXPECT_THAT(network->Connect("localhost:1", SegmentLimit::kPathMtu).status().message(),
              testing::HasSubstr("cannot look up localhost:1: cannot start the thread"));
}

int GetMaxSegmentSize(const FileDescriptor& socket) {
  int size = 0;
  socklen_t option_size = sizeof(size);
  EXPECT_EQ(::getsockopt(socket.get(), IPPROTO_TCP, TCP_MAXSEG, &size, &option_size), 0);
  return size;
}

// Neither socket is bound or connected.
TEST(TcpNetworkTest, OnlyThePathLimitsTheSegmentSize) {
  const FileDescriptor plain_socket(::socket(AF_INET, SOCK_STREAM, 0));
  const SocketAddress address = *ResolveAddress("0.0.0.0:0", /*allows_lookup=*/false);
  EXPECT_EQ(GetMaxSegmentSize(*OpenTcpSocket(address)), GetMaxSegmentSize(plain_socket));
}

TEST(TcpNetworkTest, SmallSegmentLimitReachesThePeer) {
  const std::unique_ptr<EpollLoop> loop = *EpollLoop::Create();
  const FileDescriptor listener = *OpenListeningSocket("127.0.0.1:0");
  const std::unique_ptr<Network> network = CreateTcpNetwork(*loop);
  const auto socket = *network->Connect(GetLocalAddress(listener), SegmentLimit::kSmall);
  pollfd event{.fd = listener.get(), .events = POLLIN};
  ASSERT_EQ(::poll(&event, 1, /*timeout=*/-1), 1);
  const FileDescriptor accepted(::accept(listener.get(), nullptr, nullptr));
  EXPECT_LE(GetMaxSegmentSize(accepted), kSmallSegmentSize);
}

}  // namespace
}  // namespace stripeflow
