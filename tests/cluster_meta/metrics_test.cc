#include "cluster/port_reservation.h"
#include "cluster_meta/etcd_fixture.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;

class MetaMetricsTest : public EtcdFixture {
 protected:
  MetaMetricsTest() : EtcdFixture(1) {}

  std::string Fetch(const std::string& path) const {
    return RunCommand({"curl", "--silent", "--noproxy", "*", "--write-out", "%{http_code}",
                       address_ + path})
        .output;
  }
  bool WaitForHealth(const std::string& answer) const {
    return WaitUntil([&] { return Fetch("/health") == answer; });
  }

  const std::string address_ = GetValue(PortReservation().ReserveAddresses(1)).front();
};

TEST_F(MetaMetricsTest, HealthFollowsEtcdAndCallsAreCounted) {
  cluster_.Stop(Meta(0));
  cluster_.Pause(Etcd(0));
  cluster_.Start(Meta(0), {"--metrics-listen", address_});
  EXPECT_TRUE(WaitForHealth("starting\n503"));
  cluster_.Resume(Etcd(0));
  EXPECT_TRUE(WaitForHealth("healthy\n200"));

  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/a"})));
  const std::string metrics = Fetch("/metrics");
  EXPECT_THAT(metrics, HasSubstr("\nstripeflow_servers 2\n"));
  EXPECT_THAT(metrics, ::testing::ContainsRegex(
                           R"(meta_call_latency_seconds_count\{call="create"\} [1-9])"));
  EXPECT_THAT(metrics, HasSubstr(R"(meta_call_latency_seconds_count{call="rename"} 0)"));

  cluster_.Pause(Etcd(0));
  EXPECT_TRUE(WaitForHealth("no-etcd\n503"));
}

}  // namespace
}  // namespace stripeflow::test
