#include "fuse/io_uring/ring_call_tracker.h"

#include <gtest/gtest.h>

namespace stripeflow::mount {
namespace {

constexpr pid_t kThreadId = 1;

// The parameter is whether the kernel polls before each attempt.
class RingCallTrackerTest : public ::testing::TestWithParam<bool> {
 protected:
  // Returns whether a nonblocking attempt at offset 0 is a continuation.
  bool StartAttempt(pid_t thread_id = kThreadId) {
    if (GetParam()) tracker_.RecordPoll(thread_id, RingPoll::kAttempt);
    return tracker_.RecordRequest(thread_id, 0, GetParam()).is_continuation;
  }
  // Returns whether the wait after that attempt is deferred.
  bool FinishAndWait(std::uint64_t size, bool is_worker = false) {
    tracker_.RecordTransfer(kThreadId, {0, size}, /*may_be_nonblocking=*/true, is_worker);
    return tracker_.RecordPoll(kThreadId, RingPoll::kWait);
  }

  RingCallTracker tracker_;
};

INSTANTIATE_TEST_SUITE_P(Kernels, RingCallTrackerTest, ::testing::Bool());

TEST_P(RingCallTrackerTest, OnlyTheRequestAfterAWakeupIsAContinuation) {
  for (int call = 0; call < 2; ++call) {
    EXPECT_FALSE(StartAttempt());
    EXPECT_TRUE(FinishAndWait(100));
  }
  for (int call = 0; call < 2; ++call) {
    EXPECT_FALSE(tracker_.RecordPoll(kThreadId, RingPoll::kWakeup));
    EXPECT_FALSE(StartAttempt(kThreadId + 1));
    EXPECT_TRUE(StartAttempt());
  }
  EXPECT_FALSE(StartAttempt());
}

TEST_P(RingCallTrackerTest, AWorkerContinuesWithItsNextRequest) {
  EXPECT_FALSE(StartAttempt());
  EXPECT_FALSE(FinishAndWait(100, /*is_worker=*/true));
  EXPECT_TRUE(tracker_.RecordRequest(kThreadId, 0, GetParam()).is_continuation);
  EXPECT_FALSE(StartAttempt());
}

TEST_P(RingCallTrackerTest, ACallThatHasTransferredNothingCanBeRepeated) {
  EXPECT_FALSE(StartAttempt());
  EXPECT_FALSE(FinishAndWait(0));
  EXPECT_FALSE(StartAttempt());
}

}  // namespace
}  // namespace stripeflow::mount
