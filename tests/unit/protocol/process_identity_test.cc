#include "protocol/process_identity.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/event_loop.h"

namespace stripeflow {
namespace {

TEST(ReusedProcessIdTest, ALaterThreadWithTheIdIsNotTheProcess) {
  ProcessIdentity process = GetOwnProcessIdentity();
  // Start times have a resolution of 10 ms.
  std::this_thread::sleep_for(30ms);
  std::thread([&] {
    EXPECT_FALSE(HasExited(process));
    process.pid = ::gettid();
    EXPECT_TRUE(HasExited(process));
    // Release 0.5.0 records no start time.
    process.pid_namespace &= UINT32_MAX;
    EXPECT_FALSE(HasExited(process));
  }).join();
}

}  // namespace
}  // namespace stripeflow
