#include "meta_client/format_gate.h"

#include "net/latest_format.h"
#include "net/service.h"
#include "protocol/format_messages.h"
#include "protocol/meta_path_messages.h"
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

TEST_F(FormatGateTest, AServiceOfTheReleaseBeforeFailsALaterMessageAtOnce) {
  simulator::Process process(simulator_, "old");
  const auto service = *Service::Create(process.loop(), process.network(), {"old:7000"});
  service->HandleCalls<GetActiveFormatRequest>(
      [](CallContext&, GetActiveFormatRequest) -> Task<Result<ActiveFormat>> {
        co_return ActiveFormat{kWireFormatVersion};
      });
  ClientProcess client(simulator_, "mount", {"old:7000"}, {});
  const LookupPathRequest request{.base = kRootDirectoryId, .names = {"file"}};
  std::vector<Task<Result<LookupPathReply>>> calls;
  while (calls.size() < 8) calls.push_back(client.meta.Call(request, GetDeadline()));
  for (const auto& reply : RunTask(WhenAll(std::move(calls))))
    EXPECT_EQ(reply.status().code(), EPROTONOSUPPORT);
}

}  // namespace
}  // namespace stripeflow::meta
