#include "store/log/log_format.h"

#include <algorithm>

#include "base/crc32c.h"
#include "base/mix_bits.h"

namespace stripeflow {
namespace {

// A range of one file that is this long is worth a read of its own.
constexpr std::size_t kMinFileRangeSize = 256 * kKiB;
// Upper bounds of the encoded sizes, without the extents.
constexpr std::uint64_t kEntryCharge = 88;
constexpr std::uint64_t kMemberCharge = 64;
constexpr std::uint64_t kPlannedGroupCharge = 16;  // kMemberCharge includes it.
static_assert(kMaxFragmentOverhead >=
              kEntryCharge + kPlannedGroupCharge + kMaxFragmentExtentCount * sizeof(Extent));

std::uint32_t LoadInteger(ByteView bytes, std::size_t offset) {
  std::uint32_t value = 0;
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return value;
}

void StoreInteger(MutableByteView bytes, std::size_t offset, std::uint32_t value) {
  std::memcpy(bytes.data() + offset, &value, sizeof(value));
}

// Returns the end of the packed data, relative to the batch.
std::uint64_t GetPackedEnd(const BatchHeader& header, std::size_t envelope_size) {
  std::uint64_t end = envelope_size;
  for (const LogEntry& entry : header.entries) end += entry.is_aligned ? 0 : entry.data_size;
  return end;
}

bool HaveSameKind(const LogEntry& left, const LogEntry& right) {
  return left.record.index() == right.record.index();
}

bool AreConsecutiveInFile(const LogEntry& left, const LogEntry& right) {
  const auto* first = std::get_if<PutFragment>(&left.record);
  const auto* second = std::get_if<PutFragment>(&right.record);
  return first != nullptr && second != nullptr && first->file == second->file &&
         first->entry.fragment.extents.back().end() ==
             second->entry.fragment.extents.front().offset;
}

// Makes neighbours of each sequence of entries that `are_related` and have at least `min_size`.
// `indexes` name entries whose data is contiguous.
void AssignNeighbours(LogBatch& batch, const std::vector<std::size_t>& indexes,
                      bool (*are_related)(const LogEntry&, const LogEntry&), std::size_t min_size) {
  const std::vector<LogEntry>& entries = batch.header.entries;
  for (auto first = indexes.begin(), end = first; first != indexes.end(); first = end) {
    for (++end; end != indexes.end() && are_related(entries[end[-1]], entries[*end]);) ++end;
    const std::uint32_t begin_offset = batch.addresses[*first].offset;
    const std::uint32_t end_offset = batch.addresses[end[-1]].offset + entries[end[-1]].data_size;
    if (end_offset - begin_offset < min_size) continue;
    for (const std::size_t index : std::span(first, end)) {
      batch.addresses[index].neighbours_begin = begin_offset;
      batch.addresses[index].neighbours_end = end_offset;
    }
  }
}

void AssignNeighbours(LogBatch& batch, bool is_aligned) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < batch.addresses.size(); ++index) {
    const LogEntry& entry = batch.header.entries[index];
    if (entry.data_size != 0 && entry.is_aligned == is_aligned) indexes.push_back(index);
  }
  AssignNeighbours(batch, indexes, HaveSameKind, 0);
  AssignNeighbours(batch, indexes, AreConsecutiveInFile, kMinFileRangeSize);
}

// Assigns the addresses. Returns nullopt if the batch would exceed `max_size`.
std::optional<LogBatch> LayOutBatch(BatchHeader header, std::size_t envelope_size,
                                    std::size_t max_size) {
  LogBatch batch;
  batch.addresses.reserve(header.entries.size());
  std::uint64_t packed_end = envelope_size;
  std::uint64_t aligned_end = RoundUp(GetPackedEnd(header, envelope_size), kBlockSize);
  for (const LogEntry& entry : header.entries) {
    std::uint64_t& end = entry.is_aligned ? aligned_end : packed_end;
    batch.addresses.push_back({.generation = header.start.generation,
                               .segment = header.start.segment,
                               .offset = static_cast<std::uint32_t>(header.start.offset + end),
                               .size = entry.data_size,
                               .crc = DescribeData(entry.record).value_or(DataDescription{}).crc});
    end += entry.data_size;
  }
  if (aligned_end > max_size) return std::nullopt;
  batch.size = static_cast<std::uint32_t>(aligned_end);
  batch.header = std::move(header);
  for (const bool is_aligned : {false, true}) AssignNeighbours(batch, is_aligned);
  return batch;
}

// `max_size` is the distance from the batch to the end of its segment.
bool HasValidSuccessor(const LogBatch& batch, std::size_t max_size) {
  const LogCursor& start = batch.header.start;
  const LogCursor& next = batch.header.next;
  if (next.previous_position <= start.previous_position) return false;
  if (next.segment != start.segment) {
    return next.segment < kMaxSegmentCount && next.generation == start.generation + 1 &&
           next.offset == 0;
  }
  return next.generation == start.generation && next.offset == start.offset + batch.size &&
         batch.size < max_size;
}

// Reads the hashes that follow the header from disk format 3 on.
bool DecodeHashes(Decoder& decoder, LogBatch& batch) {
  if (decoder.remaining_size() == 0) return true;
  if (!decoder.Read(batch.data_hash.emplace())) return false;
  for (DataAddress& address : batch.addresses) {
    if (address.size != 0 && !decoder.Read(address.hash)) return false;
  }
  return decoder.remaining_size() == 0;
}

}  // namespace

std::uint64_t ExtendBatchHash(std::uint64_t batch_hash, std::uint32_t entry_hash) {
  return MixBits(batch_hash + entry_hash);
}

bool IsWellFormed(const LogEntry& entry) {
  const auto* put = std::get_if<PutFragment>(&entry.record);
  if (put != nullptr && put->entry.fragment.extents.empty()) return false;
  if (const auto* parity = std::get_if<PutGroup>(&entry.record)) {
    const auto has_no_extents = [](const GroupMember& member) {
      return member.fragment.extents.empty();
    };
    if (std::ranges::any_of(parity->group.members, has_no_extents)) return false;
  }
  const std::optional<DataDescription> data = DescribeData(entry.record);
  if (!data) return entry.data_size == 0 && !entry.source;
  if (entry.source && entry.source->size != entry.data_size) return false;
  return entry.data_size != 0 && entry.data_size == data->size &&
         (!entry.is_aligned || data->size % kBlockSize == 0);
}

BatchSizer::BatchSizer()
    : packed_size_(kEnvelopePrefixSize + Encode(BatchHeader{}).size() + sizeof(std::uint64_t)) {}

void BatchSizer::Add(const LogEntry& entry, std::size_t encoded_size) {
  packed_size_ += encoded_size + (entry.data_size != 0 ? sizeof(DataAddress::hash) : 0);
  (entry.is_aligned ? aligned_size_ : packed_size_) += entry.data_size;
}

EncodedBatch EncodeBatch(BatchHeader header, const std::vector<SharedBytes>& data,
                         const DataHasher& hasher) {
  std::uint64_t data_hash = 0;
  std::vector<std::uint32_t> hashes(data.size());
  for (std::size_t index = 0; index < data.size(); ++index) {
    if (data[index].view.empty()) continue;
    hashes[index] = hasher.ComputeHash(data[index].view);
    data_hash = ExtendBatchHash(data_hash, hashes[index]);
    // Damaged data moves with its original hash, so it stays detectable.
    const std::optional<DataAddress>& source = header.entries[index].source;
    if (source && source->hash != 0) hashes[index] = source->hash;
  }
  ByteVector payload = Encode(header);
  Encoder encoder(payload);
  encoder.Write(data_hash);
  for (const std::uint32_t hash : hashes) {
    if (hash != 0) encoder.Write(hash);
  }
  BlockBuffer head(GetPackedEnd(header, kEnvelopePrefixSize + payload.size()));
  const std::size_t envelope_size = WriteEnvelope(payload, head.view());
  MutableByteView remainder = head.view().subspan(envelope_size);
  for (std::size_t index = 0; index < data.size(); ++index) {
    const ByteView bytes = data[index].view;
    if (header.entries[index].is_aligned || bytes.empty()) continue;
    std::memcpy(remainder.data(), bytes.data(), bytes.size());
    remainder = remainder.subspan(bytes.size());
  }
  std::memset(remainder.data(), 0, remainder.size());
  LogBatch batch = *LayOutBatch(std::move(header), envelope_size, SIZE_MAX);
  batch.data_hash = data_hash;
  for (std::size_t index = 0; index < data.size(); ++index) {
    batch.addresses[index].hash = hashes[index];
  }
  return {std::move(batch), std::move(head)};
}

std::optional<LogBatch> DecodeBatch(ByteView bytes, std::size_t max_size) {
  const std::optional<ByteView> payload = OpenEnvelope(bytes);
  if (!payload) return std::nullopt;
  Decoder decoder(*payload);
  BatchHeader header;
  if (!decoder.Read(header) || !std::ranges::all_of(header.entries, IsWellFormed)) {
    return std::nullopt;
  }
  std::optional<LogBatch> batch = LayOutBatch(
      std::move(header), kEnvelopePrefixSize + payload->size(), std::min(max_size, kMaxBatchSize));
  if (!batch || !HasValidSuccessor(*batch, max_size)) return std::nullopt;
  return DecodeHashes(decoder, *batch) ? std::move(batch) : std::nullopt;
}

std::size_t WriteEnvelope(ByteView payload, MutableByteView output) {
  const std::size_t size = kEnvelopePrefixSize + payload.size();
  SF_CHECK(size <= output.size());
  StoreInteger(output, 4, static_cast<std::uint32_t>(payload.size()));
  std::ranges::copy(payload, output.begin() + kEnvelopePrefixSize);
  StoreInteger(output, 0, ComputeCrc32c(output.subspan(4, size - 4)));
  return size;
}

std::size_t GetEnvelopeSize(ByteView bytes) {
  return kEnvelopePrefixSize + (bytes.size() < kEnvelopePrefixSize ? 0 : LoadInteger(bytes, 4));
}

std::optional<ByteView> OpenEnvelope(ByteView bytes) {
  const std::size_t size = GetEnvelopeSize(bytes);
  if (size > bytes.size() || ComputeCrc32c(bytes.subspan(4, size - 4)) != LoadInteger(bytes, 0)) {
    return std::nullopt;
  }
  return bytes.subspan(kEnvelopePrefixSize, size - kEnvelopePrefixSize);
}

std::optional<DataDescription> DescribeData(const Record& record) {
  if (const auto* put = std::get_if<PutFragment>(&record)) {
    if (put->entry.state != FragmentState::kStored) return std::nullopt;
    return DataDescription{put->entry.fragment.GetSize(), put->entry.fragment.crc};
  }
  if (const auto* put = std::get_if<PutGroup>(&record)) {
    return DataDescription{put->group.GetSize(), put->group.crc};
  }
  return std::nullopt;
}

std::uint64_t GetCharge(const Fragment& fragment) {
  return fragment.GetSize() + kEntryCharge + fragment.extents.size() * sizeof(Extent) +
         (fragment.planned_group ? kPlannedGroupCharge : 0);
}

std::uint64_t GetCharge(const ParityGroup& group) {
  std::uint64_t charge = group.GetSize() + kEntryCharge;
  for (const GroupMember& member : group.members) {
    charge += kMemberCharge + member.fragment.extents.size() * sizeof(Extent);
    if (member.fragment.second_holder_hint != kNoServer) charge += sizeof(ServerId);
  }
  return charge;
}

std::uint64_t GetCharge(const Record& record) {
  if (const auto* put = std::get_if<PutGroup>(&record)) return GetCharge(put->group);
  return DescribeData(record) ? GetCharge(std::get<PutFragment>(record).entry.fragment) : 0;
}

}  // namespace stripeflow
