#include "cluster/port_reservation.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

// The series of the alerts, in the states that those describe. check-monitoring tests the rules.
class ProtectionMetricsTest : public ::testing::Test {
 protected:
  explicit ProtectionMetricsTest(const char* rebuild_delay = "1h")
      : cluster_({"--servers", "4", "--rebuild-delay", rebuild_delay}) {
    cluster_.Stop(Meta(0));
    cluster_.Start(Meta(0), {"--metrics-listen", meta_address_});
    cluster_.WaitUntilHealthy();
    const File file =
        GetValue(cluster_.Connect().Open("/file", {.can_write = true, .creates = true}));
    EXPECT_TRUE(IsOk(file.Write(0, GenerateBytes(kMiB, 1))));
  }

  // Returns -1 if the endpoint lacks `series`.
  static double FetchValue(const std::string& address, const std::string& series) {
    const std::string text =
        RunCommand({"curl", "--silent", "--noproxy", "*", address + "/metrics"}).output;
    const std::string prefix = "\nstripeflow_" + series + ' ';
    const std::size_t index = text.find(prefix);
    return index == std::string::npos ? -1 : std::stod(text.substr(index + prefix.size()));
  }
  bool WaitForValue(const std::string& series, double expected) const {
    return WaitUntil([&] { return FetchValue(meta_address_, series) == expected; }, 1min);
  }
  bool WaitForState(std::size_t id, const std::string& state) const {
    return WaitUntil([&] { return cluster_.GetStatus()["servers"][id]["state"] == state; });
  }

  PortReservation ports_;
  const std::string meta_address_ = GetValue(ports_.ReserveAddresses(1)).front();
  const TestCluster cluster_;
};

TEST_F(ProtectionMetricsTest, AFailedOverServerIsUnprotectedUntilItsReturn) {
  EXPECT_TRUE(WaitForValue("servers_live", 4));
  cluster_.Stop(Server(3));
  ASSERT_TRUE(WaitForState(3, "failed-over"));
  EXPECT_TRUE(WaitForValue("servers_live", 3));
  EXPECT_TRUE(WaitForValue("servers_unprotected", 1));
  cluster_.Up();
  EXPECT_TRUE(WaitForValue("servers_unprotected", 0));
}

class RebuildMetricsTest : public ProtectionMetricsTest {
 protected:
  RebuildMetricsTest() : ProtectionMetricsTest("1s") {}
};

TEST_F(RebuildMetricsTest, TheHostOfAnActingOwnerExportsItsRebuild) {
  cluster_.Stop(Server(3));
  ASSERT_TRUE(WaitForState(3, "rebuilt"));
  EXPECT_TRUE(WaitUntil(
      [&] {
        const nlohmann::json servers = cluster_.GetStatus()["servers"];
        return std::ranges::any_of(servers, [](const nlohmann::json& server) {
          const std::string address = server.value("metrics_address", "");
          return !address.empty() && FetchValue(address, R"(rebuilt_bytes_total{server="3"})") > 0;
        });
      },
      1min));
  EXPECT_TRUE(WaitForValue("servers_unprotected", 0));
}

}  // namespace
}  // namespace stripeflow::test
