#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <string>

#include "base/result.h"

// Lets "stripeflow check" step the wall clocks of its processes without setting the machine's.
namespace stripeflow {

// Names the file of ClockOffsets that the process obeys.
inline constexpr const char* kClockOffsetsVariable = "STRIPEFLOW_CLOCK_OFFSETS";

struct ClockOffsets {
  std::atomic<std::int64_t>& GetOffsetNs(pid_t pid) { return offsets_ns[pid % offsets_ns.size()]; }

  std::array<std::atomic<std::int64_t>, 512> offsets_ns;
};

// The mapping is shared, and lasts until the process ends. With `creates`, `path` must not exist.
Result<ClockOffsets*> MapClockOffsets(const std::string& path, bool creates);

// Returns 0 unless kClockOffsetsVariable named a valid file at the first call.
std::int64_t GetInjectedClockOffsetNs();

}  // namespace stripeflow
