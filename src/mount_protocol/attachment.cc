#include "mount_protocol/attachment.h"

#include <ctime>

namespace stripeflow {
namespace {

std::int64_t ReadClockNs(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

std::int64_t ReadBootClockNs() { return ReadClockNs(CLOCK_BOOTTIME); }

std::int64_t ReadUnixClockNs() { return ReadClockNs(CLOCK_REALTIME); }

}  // namespace stripeflow
