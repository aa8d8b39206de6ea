#include "check/pattern.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/crc32c.h"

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

// Without the inversions, the CRC of data that ends with its own CRC is 0, like that of zeros.
std::uint64_t ComputeStoredWord(WriteId id, std::uint64_t offset) {
  if (id % 2 == 0 || !IsInLastWordOfSector(offset)) return GetWord(id, offset);
  std::array<std::uint64_t, kSectorSize / kWordSize> words;
  for (std::size_t index = 0; index < words.size(); ++index) {
    words[index] = GetWord(id, offset - offset % kSectorSize + index * kWordSize);
  }
  const ByteView covered =
      std::as_bytes(std::span(words)).first(kSectorSize - sizeof(std::uint32_t));
  return (words.back() & UINT32_MAX) | std::uint64_t{~ComputeCrc32c(covered, UINT32_MAX)} << 32U;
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
    const std::uint64_t word = ComputeStoredWord(id, offset) >> (8 * skipped_size);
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
