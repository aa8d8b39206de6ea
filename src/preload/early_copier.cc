#include "preload/early_copier.h"

#include <algorithm>

#include "preload/caller_memory.h"

namespace stripeflow::preload {

std::optional<bool> EarlyCopier::CopyFilledBlocks(std::size_t start) {
  const SharedBufferHeader& header = *buffer_.header;
  if (header.are_blocks_invalid) return false;
  const std::size_t end_number = std::min(target_.iov_len / kTransferBlockSize,
                                          start / kTransferBlockSize + kTrackedBlockCount);
  const auto is_new = [&](std::size_t number) {
    const std::size_t index = number % kTrackedBlockCount;
    return number < end_number && !is_copied_[index] && header.filled_blocks[index] == number + 1;
  };
  bool has_copied = false;
  // The mount may already be reusing the part of a block that lies before `start`.
  for (std::size_t number = (start + kTransferBlockSize - 1) / kTransferBlockSize;
       number < end_number; ++number) {
    const std::size_t first_number = number;
    for (; is_new(number); ++number) is_copied_[number % kTrackedBlockCount] = true;
    if (number == first_number) continue;
    if (!CopyRange(first_number * kTransferBlockSize, number * kTransferBlockSize)) {
      return std::nullopt;
    }
    has_copied = true;
  }
  return has_copied;
}

bool EarlyCopier::CopyReadyRange(std::size_t start, std::size_t end) {
  // The mount sets it before it changes a block, and so before that block is ready.
  if (buffer_.header->are_blocks_invalid) is_copied_ = {};
  std::size_t missing_start = start;
  while (start < end) {
    const std::size_t number = start / kTransferBlockSize;
    const std::size_t block_end = (number + 1) * kTransferBlockSize;
    if (is_copied_[number % kTrackedBlockCount]) {
      if (!CopyRange(missing_start, start)) return false;
      missing_start = block_end;
      is_copied_[number % kTrackedBlockCount] = end < block_end;
    }
    start = block_end;
  }
  return CopyRange(missing_start, end);
}

bool EarlyCopier::CopyRange(std::size_t start, std::size_t end) const {
  CallerMemory memory({&target_, 1}, /*is_source=*/false, /*skipped_size=*/start);
  return memory.CopyNext({buffer_.data(), buffer_.capacity}, start, end);
}

}  // namespace stripeflow::preload
