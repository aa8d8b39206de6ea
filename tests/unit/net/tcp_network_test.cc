#include "net/tcp_network.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include "base/scope_exit.h"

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
  EXPECT_THAT(network->Connect("localhost:1").status().message(),
              testing::HasSubstr("cannot look up localhost:1: cannot start the thread"));
}

}  // namespace
}  // namespace stripeflow
