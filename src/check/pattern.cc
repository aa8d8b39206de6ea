#include "check/pattern.h"

#include <algorithm>
#include <cstring>

namespace stripeflow::check {
namespace {

constexpr std::uint64_t kIndexFactor = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kInverseIndexFactor = 0xf1de83e19937733d;
static_assert(kIndexFactor * kInverseIndexFactor == 1);
constexpr std::uint64_t kIdFactor = 0xbf58476d1ce4e5b9;
constexpr std::uint64_t kInverseIdFactor = 0x96de1b173f119089;
static_assert(kIdFactor * kInverseIdFactor == 1);

std::uint64_t GetWord(WriteId id, std::uint64_t offset) {
  return id * kIdFactor + offset / kWordSize * kIndexFactor;
}

std::uint64_t GetKey(std::uint64_t word) { return word * kInverseIndexFactor; }

}  // namespace

void FillPattern(WriteId id, std::uint64_t offset, std::span<std::byte> data) {
  if (id == kHoleId) {
    std::memset(data.data(), 0, data.size());
    return;
  }
  while (!data.empty()) {
    const std::uint64_t skipped_size = offset % kWordSize;
    const std::uint64_t word = GetWord(id, offset) >> (8 * skipped_size);
    const std::uint64_t size = std::min<std::uint64_t>(kWordSize - skipped_size, data.size());
    // The constant size lets the compiler emit a single store.
    size == kWordSize ? std::memcpy(data.data(), &word, kWordSize)
                      : std::memcpy(data.data(), &word, size);
    data = data.subspan(size);
    offset += size;
  }
}

WriteId DecodeWriteId(std::uint64_t offset, std::uint64_t word) {
  return word == 0 ? kHoleId : (word - offset / kWordSize * kIndexFactor) * kInverseIdFactor;
}

PatternMatcher::PatternMatcher(const std::vector<WriteId>& ids, std::uint64_t end_offset)
    : word_count_(end_offset / kWordSize) {
  for (const WriteId id : ids) first_keys_.push_back(GetKey(GetWord(id, 0)));
  std::ranges::sort(first_keys_);
}

bool PatternMatcher::MatchesWord(std::uint64_t word) const {
  const auto next = std::ranges::upper_bound(first_keys_, GetKey(word));
  return next != first_keys_.begin() && GetKey(word) - *std::prev(next) < word_count_;
}

}  // namespace stripeflow::check
