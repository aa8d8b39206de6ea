#pragma once

#include <vector>

#include "client/read_observer.h"
#include "fuse/shared_buffer.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

// Maintains SharedBufferHeader::filled_blocks for one read transfer.
class BlockPublisher {
 public:
  // The engine's read of the bytes of the transfer from `piece_start` on.
  class PieceObserver final : public ReadObserver {
   public:
    PieceObserver(BlockPublisher& publisher, std::uint64_t piece_start)
        : publisher_(publisher), piece_start_(piece_start) {}

    void RecordFilled(ByteView bytes) override;
    void Invalidate() override { publisher_.buffer_.InvalidateBlocks(); }

   private:
    BlockPublisher& publisher_;
    const std::uint64_t piece_start_;
  };

  BlockPublisher(const SharedBuffer& buffer, std::uint64_t transfer_size);

 private:
  const SharedBuffer& buffer_;
  std::vector<std::uint32_t> filled_sizes_;  // Of each block of the transfer.
};

}  // namespace stripeflow::mount
