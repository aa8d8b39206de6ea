#include "mount_protocol/job_advice.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace stripeflow {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::Optional;

JobUsage CreateUsage(std::uint64_t write_size, Duration wait_time) {
  JobUsage usage;
  for (int index = 0; index < 1000; ++index) usage.writes.AddCall(write_size);
  usage.GetWait(UsageKind::kWrite) = {64 * wait_time, wait_time};
  return usage;
}

TEST(JobAdviceTest, ALongJobOfSmallWritesIsToldOfTheOptionsThatItLacks) {
  const JobUsage usage = CreateUsage(8 * kKiB, 45s);
  EXPECT_THAT(
      AdviseOnJob(usage, 60s, {}),
      Optional(AllOf(HasSubstr("75%"), HasSubstr("--buffer-size"), HasSubstr("--write-behind"))));
  EXPECT_THAT(AdviseOnJob(usage, 60s, {.uses_write_behind = true}),
              Optional(Not(HasSubstr("--write-behind"))));
  EXPECT_THAT(AdviseOnJob(usage, 60s, {.has_buffer_size = true}),
              Optional(Not(HasSubstr("--buffer-size"))));
  EXPECT_EQ(AdviseOnJob(usage, 60s, {true, true}), std::nullopt);
}

TEST(JobAdviceTest, OtherJobsGetNoAdvice) {
  EXPECT_EQ(AdviseOnJob(CreateUsage(8 * kKiB, 9s), 10s, {}), std::nullopt);
  EXPECT_EQ(AdviseOnJob(CreateUsage(8 * kKiB, 10s), 60s, {}), std::nullopt);
  EXPECT_EQ(AdviseOnJob({}, 60s, {}), std::nullopt);
  JobUsage records = CreateUsage(4, 50s);
  for (int index = 0; index < 500; ++index) records.writes.AddCall(16 * kMiB);
  EXPECT_EQ(records.writes.GetMedianSize(), 4);
  EXPECT_EQ(AdviseOnJob(records, 60s, {}), std::nullopt);
}

}  // namespace
}  // namespace stripeflow
