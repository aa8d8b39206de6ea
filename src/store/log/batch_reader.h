#pragma once

#include "store/io/log_device.h"

namespace stripeflow {

// For a start that would have to discard records because the batch at `cursor` is unreadable.
Status MakeUnreadableBatchError(const LogCursor& cursor);

// Reads batch headers in log order, several at a time where batches are small. The part of the log
// that it reads must not change meanwhile.
class BatchReader {
 public:
  BatchReader(LogDevice& device, const LogGeometry& geometry, bool reads_ahead = true)
      : device_(device), geometry_(geometry), reads_ahead_(reads_ahead) {}

  // Returns nullopt unless an intact header of this log and generation is at `cursor`. It does not
  // compare `previous_position`.
  Task<Result<std::optional<LogBatch>>> ReadBatch(LogCursor cursor);
  // The same for a header of any generation.
  Task<Result<std::optional<LogBatch>>> ReadAnyBatch(std::uint32_t segment, std::uint32_t offset);
  // Whether a header of this log is at `cursor`, in full but with flipped bits. For recovery only.
  Task<Result<bool>> IsHeaderDamaged(LogCursor cursor);
  // Returns the unverified bytes from `begin` up to `end` of `segment`.
  Task<Result<SharedBytes>> ReadBytes(std::uint32_t segment, std::uint32_t begin,
                                      std::uint32_t end);
  // The same with zeros for bad blocks.
  Task<Result<SharedBytes>> SalvageBytes(std::uint32_t segment, std::uint32_t begin,
                                         std::uint32_t end);

 private:
  LogDevice& device_;
  const LogGeometry geometry_;
  const bool reads_ahead_;
  SharedBytes window_;
  std::uint64_t window_offset_ = 0;
  std::size_t read_size_ = 0;
  std::uint32_t previous_batch_size_ = 0;
};

}  // namespace stripeflow
