#pragma once

#include "cluster/port_reservation.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {

// The calls of its one metadata service can be counted.
class CountedCallsFixture : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    cluster().Stop(Meta(0));
    cluster().Start(Meta(0), {"--metrics-listen", metrics_address_});
  }

  int GetCallCount(const std::string& call) const {
    const std::string name = fmt::format(R"(meta_call_latency_seconds_count{{call="{}"}} )", call);
    const std::string text =
        RunCommand({"curl", "--silent", "--noproxy", "*", metrics_address_ + "/metrics"}).output;
    return std::stoi(text.substr(text.find(name) + name.size()));
  }

 private:
  const std::string metrics_address_ = GetValue(PortReservation().ReserveAddresses(1)).front();
};

}  // namespace stripeflow::test
