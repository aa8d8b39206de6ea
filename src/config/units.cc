#include "config/units.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <limits>
#include <optional>
#include <span>

namespace stripeflow {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t factor;
};

constexpr std::uint64_t kTiB = 1024 * kGiB;
constexpr std::uint64_t kPiB = 1024 * kTiB;
constexpr std::uint64_t kSecond = 1'000'000'000;
constexpr std::uint64_t kMaxQuantity = std::numeric_limits<std::int64_t>::max();
// Ten years. Adding it to a time point cannot overflow.
constexpr std::uint64_t kMaxDuration = 3650 * 86400 * kSecond;
constexpr std::size_t kMaxFractionDigitCount = 18;

// The display units, in descending order.
constexpr auto kSizeUnits = std::to_array<Unit>(
    {{"PiB", kPiB}, {"TiB", kTiB}, {"GiB", kGiB}, {"MiB", kMiB}, {"KiB", kKiB}, {"B", 1}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"h", 3600 * kSecond},
                                                     {"min", 60 * kSecond},
                                                     {"s", kSecond},
                                                     {"ms", 1'000'000},
                                                     {"us", 1'000},
                                                     {"ns", 1}});

constexpr auto kSizeAliases = std::to_array<Unit>({{"", 1},
                                                   {"K", kKiB},
                                                   {"M", kMiB},
                                                   {"G", kGiB},
                                                   {"T", kTiB},
                                                   {"P", kPiB},
                                                   {"KB", 1'000},
                                                   {"MB", 1'000'000},
                                                   {"GB", 1'000'000'000},
                                                   {"TB", 1'000'000'000'000},
                                                   {"PB", 1'000'000'000'000'000}});
constexpr auto kDurationAliases =
    std::to_array<Unit>({{"", kSecond}, {"m", 60 * kSecond}, {"d", 86400 * kSecond}});

std::string_view TrimSpaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

std::optional<std::uint64_t> FindFactor(std::span<const Unit> units, std::string_view name) {
  const auto is_same_letter = [](unsigned char left, unsigned char right) {
    return std::tolower(left) == std::tolower(right);
  };
  for (const Unit& unit : units) {
    if (std::ranges::equal(unit.name, name, is_same_letter)) return unit.factor;
  }
  return std::nullopt;
}

// Parses "<digits>[.<digits>] [unit]" and rounds the product down to an integer.
Result<std::uint64_t> ParseQuantity(std::string_view text, std::span<const Unit> units,
                                    std::span<const Unit> aliases, std::uint64_t maximum) {
  text = TrimSpaces(text);
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  const std::size_t point_index = std::min(number.find('.'), number.size());
  const std::string_view fraction = number.substr(std::min(point_index + 1, number.size()));
  if (point_index == 0 || fraction.find('.') != std::string_view::npos) {
    return MakeError(EINVAL, "expected a non-negative number");
  }
  const std::string_view unit_name = TrimSpaces(text.substr(number.size()));
  std::optional<std::uint64_t> factor = FindFactor(units, unit_name);
  if (!factor) factor = FindFactor(aliases, unit_name);
  if (!factor) return MakeError(EINVAL, "unknown unit \"{}\"", unit_name);

  __uint128_t numerator = 0;
  __uint128_t denominator = 1;
  for (const char digit : fraction.substr(0, kMaxFractionDigitCount)) {
    numerator = numerator * 10 + (digit - '0');
    denominator *= 10;
  }
  if (*factor == 1 && numerator != 0) return MakeError(EINVAL, "a fraction needs a larger unit");
  const Result<std::uint64_t> whole = ParseUnsigned(number.substr(0, point_index));
  const __uint128_t total =
      whole.ok() ? __uint128_t{*whole} * *factor + numerator * *factor / denominator : 0;
  if (!whole.ok() || total > maximum) return MakeError(ERANGE, "the value is too large");
  return static_cast<std::uint64_t>(total);
}

std::string FormatExact(std::uint64_t value, std::span<const Unit> units) {
  if (value == 0) return "0";
  const Unit& unit = *std::ranges::find_if(
      units, [&](const Unit& candidate) { return value % candidate.factor == 0; });
  return fmt::format("{}{}", value / unit.factor, unit.name);
}

std::string FormatRounded(std::uint64_t value, std::span<const Unit> units) {
  for (const Unit& unit : units.first(units.size() - 1)) {
    if (value < unit.factor) continue;
    const double scaled = static_cast<double>(value) / static_cast<double>(unit.factor);
    const int precision = scaled < 10 ? 2 : static_cast<int>(scaled < 100);
    return fmt::format("{:.{}f} {}", scaled, precision, unit.name);
  }
  return fmt::format("{} {}", value, units.back().name);
}

}  // namespace

Result<std::uint64_t> ParseUnsigned(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc::result_out_of_range)
    return MakeError(ERANGE, "\"{}\" is too large", text);
  if (error != std::errc() || end != text.data() + text.size()) {
    return MakeError(EINVAL, "\"{}\" is not a non-negative integer", text);
  }
  return value;
}

Result<std::uint64_t> ParseSize(std::string_view text) {
  Result<std::uint64_t> size = ParseQuantity(text, kSizeUnits, kSizeAliases, kMaxQuantity);
  if (size.ok()) return size;
  return MakeError(size.status().code(), "\"{}\" is not a size such as 47008, 64KiB or 30TB: {}",
                   text, size.status().message());
}

Result<Duration> ParseDuration(std::string_view text) {
  const Result<std::uint64_t> count =
      ParseQuantity(text, kDurationUnits, kDurationAliases, kMaxDuration);
  if (count.ok()) return Duration(*count);
  return MakeError(count.status().code(),
                   "\"{}\" is not a duration such as 250ms, 30s or 15min: {}", text,
                   count.status().message());
}

std::string FormatSize(std::uint64_t size) { return FormatRounded(size, kSizeUnits); }

std::string FormatExactSize(std::uint64_t size) { return FormatExact(size, kSizeUnits); }

std::string FormatExactDuration(Duration duration) {
  return FormatExact(duration.count(), kDurationUnits);
}

std::string FormatDuration(Duration duration) {
  // Minutes and hours would hide the differences between benchmark results.
  return FormatRounded(std::max<std::int64_t>(duration.count(), 0),
                       std::span(kDurationUnits).subspan(2));
}

}  // namespace stripeflow
