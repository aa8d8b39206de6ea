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

TEST_F(MetaMetricsTest, AFullEtcdIsUnhealthy) {
  cluster_.Stop(Meta(0));
  cluster_.Start(Meta(0), {"--metrics-listen", address_});
  cluster_.Stop(Etcd(0));
  cluster_.Start(Etcd(0), {"--quota", "1MiB"});
  const Transaction write{.puts = {{"/filler", std::string(512 * kKiB, 'x')}}};
  const auto store = ConnectToEtcd(GetCertificateDirectory());
  EXPECT_TRUE(
      WaitUntil([&] { return loop_->RunTask(store->Execute(write)).status().code() == ENOSPC; }));
  EXPECT_TRUE(WaitForHealth("etcd-full\n503"));
}

}  // namespace
}  // namespace stripeflow::test
