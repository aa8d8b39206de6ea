#include "meta_client/format_gate.h"

#include "net/latest_format.h"
#include "protocol/format_messages.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using FormatGateTest = MetaFixture;

TEST_F(FormatGateTest, OpensOnlyAfterTheUpgradeOfAnOlderCluster) {
  StartServers(1);
  ASSERT_TRUE(database_.Apply({.deletions = {{"/stripeflow/active_format_version"}}}).ok());
  FormatGate gate(client_->meta);
  EXPECT_FALSE(gate.IsActive(kWireFormatVersion));
  simulator_.RunFor(FormatGate::kRefreshInterval);
  EXPECT_TRUE(gate.IsActive(kWireFormatVersion));
  simulator_.RunFor(FormatGate::kRefreshInterval);
  ASSERT_EQ(GetCode(ActivateFormatRequest{kLatestFormatVersion, GetView().revision}), 0);
  EXPECT_FALSE(gate.IsActive(kLatestFormatVersion));
  simulator_.RunFor(1s);
  EXPECT_TRUE(gate.IsActive(kLatestFormatVersion));
}

}  // namespace
}  // namespace stripeflow::meta
