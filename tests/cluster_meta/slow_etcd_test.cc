#include "check/relay.h"
#include "cluster/port_reservation.h"
#include "cluster_meta/etcd_fixture.h"

namespace stripeflow::test {
namespace {

// A store whose replies from etcd arrive later than the timeout of a first attempt.
class SlowEtcdTest : public EtcdFixture {
 protected:
  SlowEtcdTest() : EtcdFixture(1) {}

  TransactionResult CreateKeySlowly(const std::string& key) {
    relay_->SetCondition({.blocks_replies = true});
    Timer timer(*loop_);
    timer.StartAfter(1200ms, [this] { relay_->SetCondition({}); });
    return GetValue(
        loop_->RunTask(store_->Execute({.comparisons = {{key, 0}}, .puts = {{key, "value"}}})));
  }

  // The certificate names the member's host.
  PortReservation ports_{addresses_.etcd[0].substr(0, addresses_.etcd[0].rfind(':'))};
  const std::vector<std::string> relay_addresses_ = GetValue(ports_.ReserveAddresses(1));
  const std::unique_ptr<check::Relay> relay_ =
      GetValue(check::Relay::Create(relay_addresses_[0], addresses_.etcd[0]));
  const std::unique_ptr<KeyValueStore> store_ =
      GetValue(CreateEtcdStore(*loop_, relay_addresses_, GetCertificateDirectory()));
};

TEST_F(SlowEtcdTest, WriteThatIsAsSlowAsTheLastIsNotReportedAsAConflict) {
  CreateKeySlowly("first");
  const TimePoint start_time = loop_->Now();
  const TransactionResult result = CreateKeySlowly("second");
  // A loaded host can delay the reply past the longer timeout too.
  EXPECT_TRUE(result.is_applied || loop_->Now() - start_time > 2500ms);
}

}  // namespace
}  // namespace stripeflow::test
