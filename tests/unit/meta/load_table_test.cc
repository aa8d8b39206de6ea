#include "meta/quota/load_table.h"

#include <gmock/gmock.h>

#include <sstream>

namespace stripeflow::meta {
namespace {

struct MetricSummary {
  std::size_t series_count = 0;
  double total = 0;
};

MetricSummary SummarizeRequestMetric(const LoadTable& table) {
  MetricList list("healthy");
  table.AddMetrics(list);
  MetricSummary summary;
  std::istringstream text(list.Serialize());
  for (std::string line; std::getline(text, line);) {
    if (!line.starts_with("stripeflow_job_requests_total{")) continue;
    ++summary.series_count;
    summary.total += std::stod(line.substr(line.rfind(' ')));
  }
  return summary;
}

TEST(LoadTableTest, RatesAddUpOverMountsAndEndWithTheirReports) {
  LoadTable table;
  const TimePoint now;
  const JobLoad load{7, "model", {.written_byte_count = 1000}};
  ASSERT_TRUE(table.AddReport({1, 1000, {load}}, now).ok());
  ASSERT_TRUE(table.AddReport({1, 1000, {load}}, now).ok());
  ASSERT_TRUE(table.AddReport({2, 2000, {load}}, now).ok());
  EXPECT_EQ(table.GetRates(now).loads.at(0).amount.written_byte_count, 1500);
  EXPECT_THAT(table.GetRates(now + 3s).loads, testing::IsEmpty());
  EXPECT_EQ(table.AddReport({1, 0, {load}}, now).code(), EINVAL);
}

TEST(LoadTableTest, LightCommandsGetNoSeriesOfTheirOwn) {
  LoadTable table;
  for (std::uint32_t uid = 0; uid < 20; ++uid) {
    ASSERT_TRUE(table.AddReport({1, 1000, {{uid, "ls", {.request_count = 99}}}}, TimePoint()).ok());
  }
  EXPECT_EQ(SummarizeRequestMetric(table).series_count, 1);
  EXPECT_EQ(SummarizeRequestMetric(table).total, 20 * 99);
}

TEST(LoadTableTest, TheNumberOfSeriesIsBoundedAndNoRequestIsLost) {
  LoadTable table;
  const TimePoint now;
  for (std::uint32_t index = 0; index < 20'000; ++index) {
    const JobLoad load{index / 50, std::to_string(index), {.request_count = 100}};
    ASSERT_TRUE(table.AddReport({index % 1000, 1000, {load}}, now).ok());
  }
  const MetricSummary summary = SummarizeRequestMetric(table);
  EXPECT_EQ(summary.series_count, LoadTable::kMaxJobCount + LoadTable::kMaxUserCount + 1);
  EXPECT_EQ(summary.total, 2'000'000);
  EXPECT_EQ(table.GetRates(now).loads.size(), kMaxLoadEntryCount);

  ASSERT_TRUE(table.AddReport({1, 1000, {{999, "late", {.request_count = 100}}}}, now + 6min).ok());
  EXPECT_EQ(SummarizeRequestMetric(table).series_count, 1);
}

TEST(LoadTableTest, ABatchJobTakesTheSeriesOfACommandAtEachLimit) {
  LoadTable table;
  const auto add_report = [&](std::uint32_t uid, const std::string& job, bool is_batch_job) {
    ASSERT_TRUE(
        table.AddReport({1, 1000, {{uid, job, {.request_count = 100}, is_batch_job}}}, TimePoint())
            .ok());
  };
  for (std::uint32_t index = 0; index < 2000; ++index)
    add_report(index / 20, fmt::format("command{}", index), false);
  // User 0 has reached its own limit, user 50 that of all jobs, and user 500 that of all users.
  for (const std::uint32_t uid : {0, 50, 500}) add_report(uid, fmt::format("batch{}", uid), true);
  for (std::uint32_t index = 0; index < 20; ++index)
    add_report(0, fmt::format("later{}", index), true);
  MetricList list("healthy");
  table.AddMetrics(list);
  const std::string text = list.Serialize();
  for (const char* job : {"batch0", "batch50", "batch500", "later8"}) {
    EXPECT_THAT(text, testing::HasSubstr(fmt::format("job_name=\"{}\"", job)));
  }
  EXPECT_THAT(text, testing::Not(testing::HasSubstr("later9")));
  EXPECT_LE(SummarizeRequestMetric(table).series_count,
            LoadTable::kMaxJobCount + LoadTable::kMaxUserCount + 1);
}

}  // namespace
}  // namespace stripeflow::meta
