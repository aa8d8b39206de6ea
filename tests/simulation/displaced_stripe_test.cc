#include "simulation/scenario.h"

// The limits of the handoffs by which a full server gets back the room of other shards' data.
namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kCallSize = 8 * kStripeSize;

ClusterConfig MakeConfig(std::uint32_t domain_count) {
  ClusterConfig config = {.server_count = 8,
                          .domain_count = domain_count,
                          .rebuild_delay = 10min,
                          .reserve_policy = ReservePolicy::kOn};
  config.store.capacity = 8 * kMiB;
  return config;
}

void AppendUntilFull(Scenario& scenario, TrackedFile& file) {
  scenario.history.allowances().is_disk_full = true;
  std::uint64_t size = 0;
  while (scenario.Run(scenario.client().Write(file, {{size, kCallSize}}, 10s)).ok())
    size += kCallSize;
}

// Writes `file` until `server` has used `fraction` of its capacity.
void FillServer(Scenario& scenario, TrackedFile& file, ServerId server, double fraction) {
  const auto get_space = [&] { return scenario.servers()[server]->GetStatus().space; };
  const double end_size = fraction * get_space().capacity_bytes;
  for (std::uint64_t size = 0; get_space().used_bytes < end_size; size += kCallSize)
    scenario.Write(file, {size, kCallSize});
}

TEST(DisplacedStripeTest, AFullServerDoesNotPullItsStripesIntoItsReserve) {
  Scenario scenario(MakeConfig(4));
  scenario.RunFor(3s);
  FillServer(scenario, scenario.CreateFile("/previous"), 0, 0.4);
  TrackedFile& file = scenario.CreateFile("/next");
  const ServerId neighbor = scenario.ListDomain(0).back();
  scenario.Run(scenario.SetEvacuating(0, true));
  const auto is_rebuilt = [&] { return scenario.GetView().FindServer(0)->shard.is_rebuilt; };
  ASSERT_TRUE(scenario.RunUntil(is_rebuilt, 5min, "expected a rebuild"));
  AppendUntilFull(scenario, file);
  scenario.RunFor(20s);
  const ServerStatus status = scenario.servers()[neighbor]->GetStatus();
  EXPECT_GT(status.handoff.handed_off_bytes, 0U);
  EXPECT_LT(status.handoff.returned_bytes, status.handoff.handed_off_bytes / 4);
}

TEST(DisplacedStripeTest, DeletedHandoffsDisplaceNothing) {
  Scenario scenario(MakeConfig(8));
  scenario.RunFor(3s);
  TrackedFile& previous = scenario.CreateFile("/previous");
  scenario.servers()[0]->CutPower();
  FillServer(scenario, previous, 1, 0.6);
  SF_EXPECT_OK(scenario.Run(scenario.client().Move("/previous", kNoName, kLongTimeout)));
  scenario.RunFor(5s);
  scenario.servers()[0]->Start();
  ASSERT_TRUE(scenario.RunUntilHealthy());
  AppendUntilFull(scenario, scenario.CreateFile("/narrow", 3));
  std::uint64_t delegated_size = 0;
  std::uint64_t handed_off_size = 0;
  for (const auto& server : scenario.servers()) {
    delegated_size += server->GetStatus().handoff.delegated_bytes;
    handed_off_size += server->GetStatus().handoff.handed_off_bytes;
  }
  EXPECT_GT(delegated_size, kMiB);
  EXPECT_LE(handed_off_size, kCallSize);
}

}  // namespace
}  // namespace stripeflow::simulation
