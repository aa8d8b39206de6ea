#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>

namespace stripeflow::test {

// An expected failure. One attempt can miss a race, so the test is then repeated in a new process.
// It fails if no attempt shows the bug, so that a fix is noticed.
inline void ExpectKnownFailure(std::int64_t actual, std::int64_t failure, std::int64_t success) {
  constexpr int kMaxAttemptCount = 8;
  if (actual != success) {
    EXPECT_EQ(actual, failure);
    return;
  }
  if (::geteuid() != 0) GTEST_SKIP() << "the known bug did not show, and may need root";
  const char* variable = std::getenv("STRIPEFLOW_TEST_ATTEMPT");
  const int attempt = variable != nullptr ? std::stoi(variable) : 1;
  ASSERT_LT(attempt, kMaxAttemptCount)
      << "the known bug did not show; if it is fixed, make this a plain test";
  const ::testing::TestInfo& test = *::testing::UnitTest::GetInstance()->current_test_info();
  const std::string command =
      fmt::format("STRIPEFLOW_TEST_ATTEMPT={} /proc/{}/exe --gtest_filter={}.{}", attempt + 1,
                  ::getpid(), test.test_suite_name(), test.name());
  EXPECT_EQ(std::system(command.c_str()), 0);
}

}  // namespace stripeflow::test
