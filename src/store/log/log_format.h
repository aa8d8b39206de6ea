#pragma once

#include <optional>
#include <vector>

#include "store/io/block_buffer.h"
#include "store/log/data_hasher.h"

// The layout of the log: a chain of batches in fixed-size segments. See
// docs/internals/disk-format.md.
namespace stripeflow {

// The disk offset of segment 0. The superblock precedes it.
inline constexpr std::uint64_t kFirstSegmentOffset = 1 * kMiB;

inline constexpr std::uint64_t kMaxSegmentCount = 1 << 24;
// No batch is larger.
inline constexpr std::size_t kMaxBatchSize = 8 * kMiB;

// Where a batch starts, and which batch it follows.
struct LogCursor {
  // Counts the segments that the log has entered, so it differs for each use of `segment`.
  std::uint64_t generation = 1;
  std::uint32_t segment = 0;
  std::uint32_t offset = 0;
  LogPosition previous_position = 0;
  bool operator==(const LogCursor&) const = default;
  SF_FIELDS(generation, segment, offset, previous_position)
};

struct LogEntry {
  Record record;
  std::uint32_t data_size = 0;
  // Whether the data has blocks of its own. Otherwise it is packed behind the header.
  bool is_aligned = false;
  // Set by the cleaner: the entry moves the record's data, provided that it is still at `source`.
  std::optional<DataAddress> source;
  SF_FIELDS(record, data_size, is_aligned, source)
};

// Whether the entry agrees with its record, and every fragment has an extent.
bool IsWellFormed(const LogEntry& entry);

struct BatchHeader {
  std::uint64_t log_id = 0;
  LogCursor start;
  // The start of the next batch. Its `previous_position` is the position of this one.
  LogCursor next;
  // Every batch up to this position was flushed before this one was written.
  LogPosition flushed_position = 0;
  std::vector<LogEntry> entries;
  SF_FIELDS(log_id, start, next, flushed_position, entries)

  LogPosition position() const { return next.previous_position; }
};

struct LogBatch {
  BatchHeader header;
  // One for each entry; `size` is 0 for an entry without data.
  std::vector<DataAddress> addresses;
  // On disk, in whole blocks.
  std::uint32_t size = 0;
  // Of the data as it was written, even if the cleaner moved it damaged. See ExtendBatchHash.
  // Nullopt for a batch of disk format 1 or 2.
  std::optional<std::uint64_t> data_hash;
};

// LogBatch::data_hash starts as 0, and is extended with the hash of each entry that has data.
std::uint64_t ExtendBatchHash(std::uint64_t batch_hash, std::uint32_t entry_hash);

// Computes the size of a batch while its entries are chosen.
class BatchSizer {
 public:
  BatchSizer();

  // `encoded_size` is that of `entry`.
  void Add(const LogEntry& entry, std::size_t encoded_size);
  std::size_t GetSize() const { return RoundUp(packed_size_, kBlockSize) + aligned_size_; }

 private:
  std::size_t packed_size_;
  std::size_t aligned_size_ = 0;
};

// A batch that is ready to be written.
struct EncodedBatch {
  LogBatch batch;
  // The header and the packed data. The data of the aligned entries follows it on disk.
  BlockBuffer head;
};

// `data` has one element for each entry.
EncodedBatch EncodeBatch(BatchHeader header, const std::vector<SharedBytes>& data,
                         const DataHasher& hasher);
// Returns nullopt unless `bytes` start with an intact header of a batch of at most `max_size`.
std::optional<LogBatch> DecodeBatch(ByteView bytes, std::size_t max_size);

// An envelope is the CRC32C of the rest, the size of the payload, and the payload.
inline constexpr std::size_t kEnvelopePrefixSize = 8;
// `output` must have room for the envelope. Returns the size of the envelope.
std::size_t WriteEnvelope(ByteView payload, MutableByteView output);
// The size that the envelope at the start of `bytes` claims to have. It is not verified.
std::size_t GetEnvelopeSize(ByteView bytes);
// Returns the payload, or nullopt if the envelope is incomplete or damaged.
std::optional<ByteView> OpenEnvelope(ByteView bytes);

// The size and checksum that the data of `record` must have, or nullopt if it has no data.
struct DataDescription {
  std::uint64_t size = 0;
  std::uint32_t crc = 0;
};
std::optional<DataDescription> DescribeData(const Record& record);

// The space that a stored record is charged: an upper bound of its data and its log entry.
std::uint64_t GetCharge(const Fragment& fragment);
std::uint64_t GetCharge(const ParityGroup& group);
// The most by which the charge of a fragment exceeds its size.
inline constexpr std::uint64_t kMaxFragmentOverhead = 2176;
// 0 for a record without data.
std::uint64_t GetCharge(const Record& record);

}  // namespace stripeflow
