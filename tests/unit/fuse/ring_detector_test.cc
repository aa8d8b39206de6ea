#include "fuse/io_uring/ring_detector.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

namespace stripeflow::mount {
namespace {

TEST(RingDetectorTest, APollDuringTheProbeDoesNotDisablePolls) {
  static std::optional<RingDetector> detector;
  // Linux 6.12 advances the offset only without O_DIRECT.
  const auto probe_behavior = [](const KernelConnection& /*connection*/, int flags) {
    EXPECT_NE(detector->GetPollGuard(1, 1), nullptr) << "flags=" << flags;
    return std::optional(RingBehavior{.advances_offset = flags == 0, .polls_first = true});
  };
  detector.emplace().ProbeKernel({}, probe_behavior);
  EXPECT_EQ(detector->GetTransferGuard(1, 1, O_DIRECT, ::gettid()), nullptr);
  detector->GetPollGuard(1, 1)->RecordPoll(1, POLLIN, nullptr);
  EXPECT_EQ(detector->GetTransferGuard(1, 1, 0, ::gettid()), nullptr);
  EXPECT_NE(detector->GetTransferGuard(1, 1, O_DIRECT, ::gettid()), nullptr);
}

}  // namespace
}  // namespace stripeflow::mount
