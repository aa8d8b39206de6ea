#include "simulation/random_run/fault_injector.h"

namespace stripeflow::simulation {

// Steps the wall clock of one host or of all. The offsets outlast the faults, since no progress may
// depend on them.
Task<> FaultInjector::StepClocks() {
  while (!is_stopped_) {
    Duration offset = random_.GenerateSkewed(1ms, Duration(std::chrono::years(1)));
    if (random_.Draw(0.5)) offset = -offset;
    cluster_.coverage.Add("fault.step_clock");
    for (Node* node : random_.Draw(0.2) ? cluster_.ListNodes() : std::vector{&ChooseNode()})
      node->SetClockOffset(offset);
    co_await SleepFor(loop_, random_.GenerateBetween(0s, plan_.duration / 8));
  }
}

}  // namespace stripeflow::simulation
