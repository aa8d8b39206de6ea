#pragma once

#include <cstdint>
#include <span>
#include <vector>

// The data of a write is a function of its id and the file offset, so every aligned 8-byte word
// identifies the write that produced it.
namespace stripeflow::check {

using WriteId = std::uint64_t;
// Stands for the zeros of a hole.
inline constexpr WriteId kHoleId = 0;
inline constexpr std::uint64_t kWordSize = 8;
inline constexpr std::uint64_t kSectorSize = 512;

// The exception: with an odd id, this word ends with the sector's CRC32C, so that no CRC32C can
// distinguish such sectors from each other or from zeros.
constexpr bool IsInLastWordOfSector(std::uint64_t offset) {
  return offset % kSectorSize >= kSectorSize - kWordSize;
}

// Fills `data` with what write `id` stores from the file offset `offset`.
void FillPattern(WriteId id, std::uint64_t offset, std::span<std::byte> data);

// Returns the id of the write that stores `word` at `offset`, a multiple of kWordSize.
WriteId DecodeWriteId(std::uint64_t offset, std::uint64_t word);

// Recognizes the data of some writes without knowing its file offset.
class PatternMatcher {
 public:
  // Only data below the file offset `end_offset` is recognized.
  PatternMatcher(const std::vector<WriteId>& ids, std::uint64_t end_offset);

  // Whether one of the writes stores `word` at a multiple of kWordSize.
  bool MatchesWord(std::uint64_t word) const;

 private:
  // Ascending. The keys of a write's consecutive words are consecutive integers.
  std::vector<std::uint64_t> first_keys_;
  std::uint64_t word_count_;
};

}  // namespace stripeflow::check
