#include "check/clock_faults.h"

namespace stripeflow::check {
namespace {

constexpr std::uint64_t kMaxOffsetSeconds = std::chrono::days(365) / 1s;

Duration DrawOffset(Random& random) {
  const Duration offset = random.DrawLogUniform(1, kMaxOffsetSeconds) * 1s;
  return random.DrawUniform(0, 1) == 0 ? offset : -offset;
}

}  // namespace

Status SkewClocks(FaultContext& context) {
  context.recorder.RecordFault(context.fault_name, "each process");
  for (auto& offset_ns : context.cluster.clock_offsets().offsets_ns)
    offset_ns = DrawOffset(context.random).count();
  context.SleepRandomly();
  return {};
}

Status StepClocks(FaultContext& context) {
  const Duration offset = DrawOffset(context.random);
  context.recorder.RecordFault(context.fault_name, fmt::format("offset={}s", offset / 1s));
  for (auto& offset_ns : context.cluster.clock_offsets().offsets_ns) offset_ns = offset.count();
  context.SleepRandomly();
  return {};
}

}  // namespace stripeflow::check
