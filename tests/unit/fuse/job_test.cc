#include "mount_protocol/job.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

using namespace std::string_literals;

TEST(JobTest, ParsesOnlyWellFormedVariables) {
  const JobSettings settings = ParseJobSettings(
      "STRIPEFLOW_JOBS=1\0STRIPEFLOW_JOB=0123456789abcdef\0STRIPEFLOW_WRITE_BEHIND=1"s);
  EXPECT_EQ(settings.job_id, "0123456789abcdef");
  EXPECT_TRUE(settings.uses_write_behind);
  EXPECT_EQ(ParseJobSettings("STRIPEFLOW_JOB=0123456789abcdeg").job_id, "");
  EXPECT_EQ(ParseJobSettings("STRIPEFLOW_JOB=" + std::string(200, 'a')).job_id, "");
  EXPECT_FALSE(ParseJobSettings("STRIPEFLOW_WRITE_BEHIND=0\0STRIPEFLOW_JOB"s).uses_write_behind);
}

TEST(JobTest, AReportReachesOnlyItsJobAndNeverBlocks) {
  Result<JobListener> listener = JobListener::Create();
  Result<JobListener> other_listener = JobListener::Create();
  ASSERT_TRUE(listener.ok() && other_listener.ok());
  for (int index = 0; index < 5000; ++index) {
    ReportJobFailure(listener->job_id(), std::to_string(index));
  }
  EXPECT_EQ(listener->ReceiveReport(), "0");
  EXPECT_EQ(other_listener->ReceiveReport(), std::nullopt);
}

}  // namespace
}  // namespace stripeflow
