#include "config/units.h"

#include "support/test_helpers.h"

namespace stripeflow::test {
namespace {

TEST(ParseSizeTest, AcceptsEveryDocumentedSpelling) {
  const std::map<std::string, std::uint64_t> expected_sizes = {
      {"0", 0},
      {"47008", 47008},
      {"64KiB", 64 * kKiB},
      {"1 MiB", kMiB},
      {"16g", 16 * kGiB},
      {"30TB", 30'000'000'000'000},
      {"1.5k", 1536},
      {" 2mib ", 2 * kMiB},
      {"7 B", 7},
      {"0.001kB", 1},
      {"8191PiB", std::uint64_t{8191} << 50}};
  for (const auto& [text, size] : expected_sizes)
    EXPECT_EQ(GetValue(ParseSize(text)), size) << text;
}

TEST(ParseSizeTest, NamesTheTextThatItRejects) {
  for (const char* text : {"", "-1", "MiB", "1.5", "1,000", "1.2.3k", "4 parsecs", "1e6", "0x10",
                           "8192PiB", "99999999999999999999", "1 MiB 2"}) {
    EXPECT_THAT(ParseSize(text).status().message(),
                ::testing::StartsWith(fmt::format("\"{}\"", text)));
  }
}

TEST(ParseDurationTest, ConvertsUnits) {
  EXPECT_EQ(GetValue(ParseDuration("250ms")), 250ms);
  EXPECT_EQ(GetValue(ParseDuration("1.5 s")), 1500ms);
  EXPECT_EQ(GetValue(ParseDuration("15min")), 15min);
  EXPECT_EQ(GetValue(ParseDuration("30")), 30s);
  EXPECT_EQ(ParseDuration("soon").status().code(), EINVAL);
  EXPECT_EQ(ParseDuration("999999d").status().code(), ERANGE);
}

TEST(FormatTest, ExactFormsParseToTheSameValue) {
  for (const std::uint64_t value : {0UL, 1UL, 47008UL, 65536UL, 3 * kGiB, 60'000'000'000UL}) {
    EXPECT_EQ(GetValue(ParseSize(FormatExactSize(value))), value);
    EXPECT_EQ(GetValue(ParseDuration(FormatExactDuration(Duration(value)))), Duration(value));
  }
}

TEST(FormatTest, RoundsToThreeDigits) {
  EXPECT_EQ(FormatSize(1023), "1023 B");
  EXPECT_EQ(FormatSize(3 * kGiB / 2), "1.50 GiB");
  EXPECT_EQ(FormatDuration(12345us), "12.3 ms");
  EXPECT_EQ(FormatDuration(5min), "300 s");
}

}  // namespace
}  // namespace stripeflow::test
