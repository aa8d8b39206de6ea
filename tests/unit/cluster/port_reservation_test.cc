#include "cluster/port_reservation.h"

#include <set>

#include "net/tcp_network.h"
#include "support/test_helpers.h"

namespace stripeflow::test {
namespace {

TEST(PortReservationTest, AReservationNeverRepeatsAPort) {
  // Independent random choices of this many ports would collide 22 times on average.
  const std::vector<std::string> addresses = GetValue(PortReservation().ReserveAddresses(1000));
  EXPECT_EQ(std::set(addresses.begin(), addresses.end()).size(), addresses.size());
}

TEST(PortReservationTest, OnlyAListenerOnTheSameAddressTakesAPort) {
  PortReservation reservation;
  const std::string address = GetValue(reservation.ReserveAddresses(1)).front();
  const std::string port = address.substr(address.rfind(':'));
  const auto loop = GetValue(EpollLoop::Create());
  const auto network = CreateTcpNetwork(*loop);
  const auto listen = [&](const std::string& listen_address) {
    return GetValue(network->Listen(listen_address, [](std::unique_ptr<Socket>) {}));
  };

  const auto other_cluster = listen(PortReservation().host() + port);
  EXPECT_TRUE(PortReservation(reservation.host()).ReclaimAddress(address));
  const auto listener = listen(address);
  EXPECT_FALSE(PortReservation(reservation.host()).ReclaimAddress(address));
}

}  // namespace
}  // namespace stripeflow::test
