#include "check/expectation.h"

#include <algorithm>
#include <cstring>

namespace stripeflow::check {
namespace {

constexpr std::uint64_t kBlockSize = 4 * kKiB;

// Whether `value` is get_value(size) for an allowed size. `get_value` must be monotonic.
template <typename GetValue>
bool MatchesAllowedSize(const Expectation& expectation, std::uint64_t value, GetValue get_value) {
  if (expectation.allows_intermediate_sizes) {
    return get_value(expectation.sizes.front()) <= value &&
           value <= get_value(expectation.sizes.back());
  }
  return std::ranges::any_of(expectation.sizes,
                             [&](std::uint64_t size) { return get_value(size) == value; });
}

std::string DescribeSizes(const Expectation& expectation) {
  if (expectation.allows_intermediate_sizes) {
    return fmt::format("from {} to {}", expectation.sizes.front(), expectation.sizes.back());
  }
  return fmt::format("one of {{{}}}", fmt::join(expectation.sizes, ", "));
}

std::uint64_t CountBytesBelow(const Expectation& expectation, std::uint64_t size) {
  std::uint64_t count = 0;
  for (const auto& [range, write_ids] : expectation.ranges) {
    count += std::clamp(size, range.offset, range.end()) - range.offset;
  }
  return count;
}

// Returns the index of the first byte of `block` that none of `write_ids` stores there.
std::optional<std::size_t> FindForeignByte(const std::vector<WriteId>& write_ids,
                                           std::uint64_t offset, std::string_view block) {
  std::array<std::byte, kBlockSize> pattern;
  for (const WriteId id : write_ids) {
    FillPattern(id, offset, std::span(pattern).first(block.size()));
    if (std::memcmp(pattern.data(), block.data(), block.size()) == 0) return std::nullopt;
  }
  std::vector<bool> is_allowed(block.size());
  for (const WriteId id : write_ids) {
    FillPattern(id, offset, std::span(pattern).first(block.size()));
    for (std::size_t index = 0; index < block.size(); ++index) {
      if (pattern[index] == static_cast<std::byte>(block[index])) is_allowed[index] = true;
    }
  }
  const auto foreign = std::find(is_allowed.begin(), is_allowed.end(), false);
  if (foreign == is_allowed.end()) return std::nullopt;
  return foreign - is_allowed.begin();
}

// Names the source of `data`, which starts at `offset`, from its first aligned word.
std::string DescribeSource(std::uint64_t offset, std::string_view data) {
  std::uint64_t skipped_size = -offset % kWordSize;
  if (IsInLastWordOfSector(offset + skipped_size)) skipped_size += kWordSize;
  std::uint64_t word = 0;
  if (data.size() < skipped_size + kWordSize) return "too few bytes to name their write";
  std::memcpy(&word, data.data() + skipped_size, kWordSize);
  const WriteId id = DecodeWriteId(offset + skipped_size, word);
  return id == kHoleId ? "zeros" : fmt::format("the data of write id={}", id);
}

std::optional<std::string> FindRangeViolation(const ExpectedRange& expected,
                                              std::string_view data) {
  for (std::uint64_t start = 0; start < data.size(); start += kBlockSize) {
    const auto index = FindForeignByte(expected.write_ids, expected.range.offset + start,
                                       data.substr(start, kBlockSize));
    if (!index) continue;
    const std::uint64_t offset = expected.range.offset + start + *index;
    return fmt::format("offset={} has {}; expected in [{},{}): write id {} ({} is a hole)", offset,
                       DescribeSource(offset, data.substr(start + *index)), expected.range.offset,
                       expected.range.end(), fmt::join(expected.write_ids, " or "), kHoleId);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> FindSizeViolation(const Expectation& expectation, std::uint64_t size) {
  if (MatchesAllowedSize(expectation, size, std::identity())) return std::nullopt;
  return fmt::format("size={}; expected {}", size, DescribeSizes(expectation));
}

std::optional<std::string> FindReadViolation(const Expectation& expectation,
                                             std::string_view data) {
  const auto count_bytes = [&](std::uint64_t size) { return CountBytesBelow(expectation, size); };
  if (!MatchesAllowedSize(expectation, data.size(), count_bytes)) {
    return fmt::format("byte_count={} contradicts the size, which is {}", data.size(),
                       DescribeSizes(expectation));
  }
  for (const ExpectedRange& expected : expectation.ranges) {
    const std::string_view part = data.substr(0, expected.range.size);
    if (auto violation = FindRangeViolation(expected, part)) return violation;
    data.remove_prefix(part.size());
  }
  return std::nullopt;
}

std::vector<ExpectedRange> FindWinners(const Expectation& expectation, std::string_view data) {
  std::vector<ExpectedRange> winners;
  for (const auto& [range, write_ids] : expectation.ranges) {
    const std::string_view part = data.substr(0, range.size);
    data.remove_prefix(part.size());
    // A shorter part may match another write by chance.
    if (write_ids.size() < 2 || part.size() < 2 * kWordSize) continue;
    for (const WriteId id : write_ids) {
      ExpectedRange winner{{range.offset, part.size()}, {id}};
      // Zeros do not tell which truncate made them.
      if (id != kHoleId && !FindRangeViolation(winner, part)) winners.push_back(std::move(winner));
    }
  }
  return winners;
}

}  // namespace stripeflow::check
