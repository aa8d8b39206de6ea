#pragma once

#include <cstdint>
#include <span>

// The data of a write is a function of its id and the file offset, so every aligned 8-byte word
// identifies the write that produced it.
namespace stripeflow::check {

using WriteId = std::uint64_t;
// Stands for the zeros of a hole.
inline constexpr WriteId kHoleId = 0;
inline constexpr std::uint64_t kWordSize = 8;

// Fills `data` with what write `id` stores from the file offset `offset`.
void FillPattern(WriteId id, std::uint64_t offset, std::span<std::byte> data);

// Returns the id of the write that stores `word` at `offset`, a multiple of kWordSize.
WriteId DecodeWriteId(std::uint64_t offset, std::uint64_t word);

}  // namespace stripeflow::check
