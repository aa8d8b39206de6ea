#pragma once

#include <sys/uio.h>

#include <bitset>
#include <optional>

#include "preload/buffer_table.h"

namespace stripeflow::preload {

// Copies a read out of its shared buffer block by block, in the order in which the servers deliver
// them. The pieces of a read are ready only when their slowest server is, and so almost together.
class EarlyCopier {
 public:
  EarlyCopier(const SharedBuffer& buffer, iovec target) : buffer_(buffer), target_(target) {}

  // Copies the blocks at or after `start` that the mount has filled since the last call. Returns
  // whether there was any, or nullopt for an invalid address.
  std::optional<bool> CopyFilledBlocks(std::size_t start);
  // Copies what is missing of a range that is ready and follows the previous one. Returns false
  // for an invalid address.
  bool CopyReadyRange(std::size_t start, std::size_t end);

 private:
  bool CopyRange(std::size_t start, std::size_t end) const;

  const SharedBuffer& buffer_;
  const iovec target_;
  // By block number, modulo its size, from the end of the last ready range on.
  std::bitset<kTrackedBlockCount> is_copied_;
};

}  // namespace stripeflow::preload
