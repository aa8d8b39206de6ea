#include "fuse/block_publisher.h"

#include <algorithm>

namespace stripeflow::mount {

BlockPublisher::BlockPublisher(const SharedBuffer& buffer, std::uint64_t transfer_size)
    : buffer_(buffer), filled_sizes_(DivideRoundingUp(transfer_size, kTransferBlockSize)) {
  buffer_.ResetBlocks();
}

void BlockPublisher::PieceObserver::RecordFilled(ByteView bytes) {
  const ByteView ring = publisher_.buffer_.data();
  const auto index = static_cast<std::size_t>(bytes.data() - ring.data());
  std::uint64_t start =
      piece_start_ + (index + ring.size() - piece_start_ % ring.size()) % ring.size();
  for (const std::uint64_t end = start + bytes.size(); start < end;) {
    const std::size_t block_number = start / kTransferBlockSize;
    const std::size_t size = std::min(end, (block_number + 1) * kTransferBlockSize) - start;
    std::uint32_t& filled_size = publisher_.filled_sizes_.at(block_number);
    filled_size += size;
    if (filled_size == kTransferBlockSize) publisher_.buffer_.SetBlockFilled(block_number);
    start += size;
  }
}

}  // namespace stripeflow::mount
