#include "mount_protocol/job.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

using namespace std::string_literals;

TEST(JobTest, ParsesOnlyWellFormedVariables) {
  const std::string job_id = "0123456789abcdef" + std::string(kJobSecretSize, '7');
  const JobSettings settings = ParseJobSettings("STRIPEFLOW_JOBS=1\0STRIPEFLOW_JOB="s + job_id +
                                                "\0STRIPEFLOW_WRITE_BEHIND=1"s);
  EXPECT_EQ(settings.job_id, job_id);
  EXPECT_TRUE(settings.uses_write_behind);
  EXPECT_EQ(ParseJobSettings("STRIPEFLOW_JOB=g" + job_id.substr(1)).job_id, "");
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

// The socket's name is public, and the mount, which is root, sends to any id in an environment.
TEST(JobTest, ReportsWithoutTheSecretNeitherArriveNorDisplaceOthers) {
  Result<JobListener> listener = JobListener::Create();
  ASSERT_TRUE(listener.ok());
  for (std::size_t index = 0; index < 5000; ++index) {
    std::string wrong_id = listener->job_id();
    char& digit = wrong_id[kJobNameSize + index % kJobSecretSize];
    digit = digit == '0' ? '1' : '0';
    ReportJobFailure(wrong_id, "forged");
  }
  ReportJobFailure(listener->job_id(), "real");
  EXPECT_EQ(listener->ReceiveReport(), "real");
  EXPECT_EQ(listener->ReceiveReport(), std::nullopt);
}

}  // namespace
}  // namespace stripeflow
