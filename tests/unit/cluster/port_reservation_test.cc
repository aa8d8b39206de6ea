#include "cluster/port_reservation.h"

#include <set>

#include "net/tcp_network.h"
#include "support/test_helpers.h"

namespace stripeflow::test {
namespace {

TEST(PortReservationTest, ReservationsNeverShareAPort) {
  std::array<PortReservation, 2> reservations;
  std::set<std::string> addresses;
  // Independent random choices of this many ports would collide about 14 times.
  for (PortReservation& reservation : reservations) {
    for (const std::string& address : GetValue(reservation.ReserveAddresses(400))) {
      EXPECT_TRUE(addresses.insert(address).second) << address;
    }
  }
}

TEST(PortReservationTest, AListenerCanBindAReservedPort) {
  PortReservation reservation;
  const std::string address = GetValue(reservation.ReserveAddresses(1)).front();
  const auto loop = GetValue(EpollLoop::Create());
  const auto network = CreateTcpNetwork(*loop);
  EXPECT_TRUE(IsLoopbackPortFree(address));
  const auto listener = GetValue(network->Listen(address, [](std::unique_ptr<Socket>) {}));
  EXPECT_FALSE(IsLoopbackPortFree(address));
}

}  // namespace
}  // namespace stripeflow::test
