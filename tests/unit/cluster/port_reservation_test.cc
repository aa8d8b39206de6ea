#include "cluster/port_reservation.h"

#include <set>

#include "net/tcp_network.h"
#include "support/test_helpers.h"

namespace stripeflow::test {
namespace {

TEST(PortReservationTest, ReservationsNeverShareAPort) {
  std::array<PortReservation, 2> reservations;
  std::set<std::string> addresses;
  // Independent random choices of this many ports would collide 3.5 times on average.
  for (PortReservation& reservation : reservations) {
    for (const std::string& address : GetValue(reservation.ReserveAddresses(200))) {
      EXPECT_TRUE(addresses.insert(address).second) << address;
    }
  }
}

TEST(PortReservationTest, AListenerButNoOtherClusterCanTakeAReservedPort) {
  std::optional<PortReservation> reservation(std::in_place);
  const std::string address = GetValue(reservation->ReserveAddresses(1)).front();
  EXPECT_FALSE(PortReservation().ReclaimAddress(address));

  const auto loop = GetValue(EpollLoop::Create());
  const auto network = CreateTcpNetwork(*loop);
  auto listener = GetValue(network->Listen(address, [](std::unique_ptr<Socket>) {}));
  reservation.reset();
  EXPECT_FALSE(PortReservation().ReclaimAddress(address));
  listener.reset();
  EXPECT_TRUE(PortReservation().ReclaimAddress(address));
}

}  // namespace
}  // namespace stripeflow::test
