#pragma once

#include <cstdint>
#include <vector>

namespace stripeflow {

// Cuts `total_size` bytes into consecutive transfers whose sizes are log-uniform from `min_size` to
// `max_size`. The sizes depend only on the arguments, so all hosts agree on them. They repeat after
// a few thousand transfers, which keeps memory independent of `total_size`.
class TransferMap {
 public:
  TransferMap(std::uint64_t min_size, std::uint64_t max_size, std::uint64_t total_size,
              std::uint64_t seed);

  std::uint64_t count() const { return count_; }
  // `index` may equal count().
  std::uint64_t GetOffset(std::uint64_t index) const;

 private:
  // The offsets of one period's transfers, and its size.
  std::vector<std::uint64_t> offsets_;
  std::uint64_t total_size_;
  std::uint64_t count_;
};

}  // namespace stripeflow
