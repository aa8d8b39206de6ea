#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

// The parameter is whether the servers restart between the truncate and the fence.
using ChangeFenceTest = testing::TestWithParam<bool>;

// The client stops at each stage of its truncate, and its last request arrives after the fence.
TEST_P(ChangeFenceTest, NoFailedTruncateTakesEffectAfterIt) {
  const ByteVector data(100, std::byte{'x'});
  for (Duration delay{};; delay += 200us) {
    Scenario scenario({.redundancy = Redundancy::kNone, .has_failover = false});
    const FileHandle handle = scenario.CreateFile().handle;
    const EngineFilePtr file = *ClientEngine::OpenFile(handle);
    const auto get_deadline = [&] { return scenario.simulator.Now() + kLongTimeout; };
    const auto run_call = [&](auto call) {
      SF_EXPECT_OK(scenario.Wait(scenario.Start(std::move(call), 1)));
    };
    ClientEngine& engine = scenario.client(1).engine();
    const auto read_bytes = [&] {
      ByteVector bytes(data.size());
      run_call(engine.Read(file, {{0, bytes}}, get_deadline()));
      return bytes;
    };
    run_call(engine.Write(file, {{0, data}}, get_deadline()));
    const auto truncate = scenario.Start(
        scenario.client(0).engine().Truncate(*ClientEngine::OpenFile(handle), 0, get_deadline()));
    scenario.RunFor(delay);
    if (truncate->has_value()) break;
    for (const auto& meta : scenario.metas())
      scenario.fabric().HoldBytes(scenario.clients()[0]->host(), meta->host());
    scenario.RunFor(50ms);
    scenario.clients()[0]->SetPaused(true);
    if (GetParam()) {
      for (const auto& server : scenario.servers()) server->RequestStop();
      scenario.RunFor(1s);
      for (const auto& server : scenario.servers()) server->Start();
      ASSERT_TRUE(scenario.RunUntilHealthy());
    }
    run_call(engine.FenceChanges(file, {handle.layout.servers[0]}, get_deadline()));
    const ByteVector expected = read_bytes();
    scenario.fabric().HealAll();
    scenario.RunFor(1s);
    scenario.clients()[0]->Kill();
    ASSERT_TRUE(read_bytes() == expected) << "delay_us=" << delay / 1us;
  }
}

INSTANTIATE_TEST_SUITE_P(Restart, ChangeFenceTest, testing::Bool());

}  // namespace
}  // namespace stripeflow::simulation
