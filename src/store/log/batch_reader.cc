#include "store/log/batch_reader.h"

#include <bit>
#include <cstring>

namespace stripeflow {
namespace {

// Enough for the header of a large batch.
constexpr std::size_t kMinReadSize = 16 * kKiB;
constexpr std::size_t kReadAheadSize = 256 * kKiB;
// Other data is this close to the secret `log_id` with a probability below 1e-9.
constexpr int kMaxFlippedBitCount = 8;

}  // namespace

Status MakeUnreadableBatchError(const LogCursor& cursor) {
  return MakeError(EIO,
                   "the batch in segment={} at offset={} is unreadable. Start again once the disk "
                   "works; with parity, an empty directory is rebuilt",
                   cursor.segment, cursor.offset);
}

Task<Result<std::optional<LogBatch>>> BatchReader::ReadBatch(LogCursor cursor) {
  SF_CO_ASSIGN_OR_RETURN(std::optional<LogBatch> batch,
                         co_await ReadAnyBatch(cursor.segment, cursor.offset));
  if (batch && batch->header.start.generation != cursor.generation) batch.reset();
  co_return batch;
}

Task<Result<std::optional<LogBatch>>> BatchReader::ReadAnyBatch(std::uint32_t segment,
                                                                std::uint32_t offset) {
  const std::uint32_t max_size = geometry_.segment_size - offset;
  SF_CO_ASSIGN_OR_RETURN(SharedBytes bytes,
                         co_await SalvageBytes(segment, offset, offset + kBlockSize));
  const std::size_t envelope_size = GetEnvelopeSize(bytes.view);
  if (envelope_size > std::min<std::size_t>(max_size, kMaxBatchSize)) co_return std::nullopt;
  SF_CO_ASSIGN_OR_RETURN(bytes, co_await SalvageBytes(segment, offset, offset + envelope_size));
  std::optional<LogBatch> batch = DecodeBatch(bytes.view, max_size);
  if (!batch || batch->header.log_id != geometry_.log_id ||
      batch->header.start.segment != segment || batch->header.start.offset != offset) {
    co_return std::nullopt;
  }
  previous_batch_size_ = batch->size;
  co_return batch;
}

Task<Result<bool>> BatchReader::IsHeaderDamaged(LogCursor cursor) {
  SF_CO_ASSIGN_OR_RETURN(const std::optional<LogBatch> batch,
                         co_await ReadAnyBatch(cursor.segment, cursor.offset));
  SF_CO_ASSIGN_OR_RETURN(
      const SharedBytes block,
      co_await SalvageBytes(cursor.segment, cursor.offset, cursor.offset + kBlockSize));
  std::uint64_t log_id = 0;
  std::memcpy(&log_id, &block.view[kEnvelopePrefixSize], sizeof(log_id));
  const std::size_t size = GetEnvelopeSize(block.view);
  const bool is_truncated =
      size <= geometry_.segment_size - cursor.offset &&
      geometry_.GetDiskOffset(cursor.segment, cursor.offset) + size > device_.GetInitialSize();
  co_return !batch && !is_truncated &&
      std::popcount(log_id ^ geometry_.log_id) <= kMaxFlippedBitCount;
}

Task<Result<SharedBytes>> BatchReader::SalvageBytes(std::uint32_t segment, std::uint32_t begin,
                                                    std::uint32_t end) {
  Result<SharedBytes> bytes = co_await ReadBytes(segment, begin, end);
  if (bytes.ok()) co_return bytes;
  co_return co_await device_.ReadRangeSkippingBadBlocks(geometry_.GetDiskOffset(segment, begin),
                                                        end - begin);
}

Task<Result<SharedBytes>> BatchReader::ReadBytes(std::uint32_t segment, std::uint32_t begin,
                                                 std::uint32_t end) {
  const std::uint64_t offset = geometry_.GetDiskOffset(segment, begin);
  const std::size_t size = end - begin;
  if (offset < window_offset_ || offset + size > window_offset_ + window_.view.size()) {
    // It grows while the batches are small, so that a short log costs a slow disk little.
    read_size_ = std::clamp(previous_batch_size_ < kReadAheadSize ? 4 * read_size_ : 0,
                            kMinReadSize, kReadAheadSize);
    const std::size_t ahead_size =
        reads_ahead_ ? std::min<std::size_t>(read_size_, geometry_.segment_size - begin) : 0;
    Result<SharedBytes> window = co_await device_.ReadRange(offset, std::max(size, ahead_size));
    if (!window.ok() && ahead_size > size) co_return co_await device_.ReadRange(offset, size);
    SF_CO_ASSIGN_OR_RETURN(window_, std::move(window));
    window_offset_ = offset;
  }
  co_return SharedBytes{window_.view.subspan(offset - window_offset_, size), window_.owner};
}

}  // namespace stripeflow
