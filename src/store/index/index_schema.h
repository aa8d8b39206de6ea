#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "store/index/index.h"
#include "store/log/log_format.h"

// The keys and values of the index. See docs/internals/disk-format.md.
namespace stripeflow {

// The first byte of a key. The comments give the rest of the key and the value.
enum class KeySpace : std::uint8_t {
  kHead = 1,  // -> IndexHead
  kVariable,  // variable -> integer
  kSegment,   // segment -> SegmentUsage
  kFile,      // file -> FileEntry
  kPurge,     // deleted file -> the key from which its records are still to be removed
  kRecord,    // file, RecordKind, ...
  kHome,      // home -> the highest `home_position` of its group members
  kSweep,     // -> the file id from which tombstones below the watermark are still to be removed
  kPeers,     // server / kPeerBlockSize -> the ServerPositions from PutPeerPositions
};

// A wide write raises the positions of all its servers, so they share index entries.
inline constexpr ServerId kPeerBlockSize = 32;

enum class RecordKind : std::uint8_t {
  kFragment = 1,  // FragmentKey -> StoredFragment
  kAlias,         // home, offset of the run, FragmentKey -> FragmentKey
  kGroup,         // group -> StoredGroup
  kMember,        // FragmentKey, group -> StoredMember
};

// Written with every update, so that any state which survives a crash names its log position.
struct IndexHead {
  std::uint64_t log_id = 0;
  LogCursor cursor;
  SF_FIELDS(log_id, cursor)
};

struct SegmentUsage {
  std::uint32_t segment = 0;
  std::uint64_t generation = 0;
  // The sum of the charges of the records whose data is here.
  std::uint64_t live_size = 0;
  SF_FIELDS(segment, generation, live_size)
};

struct FileEntry {
  FileState state;
  // The longest run of any fragment: how far before a range a search for overlaps must start.
  std::uint64_t max_run_size = 0;
  bool has_aliases = false;
  LogPosition position = 0;  // Of the latest record.
  // The total size of the fragments, hidden or not. Unknown for a file from disk format 1.
  std::optional<std::uint64_t> fragment_size = 0;
  SF_FIELDS(state, max_run_size, has_aliases, position, fragment_size)
};

// Groups the extents of `fragment` into short runs, gaps included. The fragment's own key covers
// the first run and an alias covers each other, so a sparse fragment does not widen every search.
std::vector<Extent> SplitIntoRuns(const Fragment& fragment);

namespace internal {

template <Scalar T>
void AppendKeyPart(std::string& key, T value) {
  for (int shift = 8 * (sizeof(T) - 1); shift >= 0; shift -= 8) {
    key.push_back(static_cast<char>(static_cast<std::uint64_t>(value) >> shift));
  }
}
inline void AppendKeyPart(std::string& key, const FragmentKey& fragment) {
  fragment.VisitFields([&](auto... fields) { (AppendKeyPart(key, fields), ...); });
}

}  // namespace internal

// Concatenates big-endian `parts` at their declared widths, so that keys sort like tuples.
template <typename... Parts>
std::string MakeKey(KeySpace space, const Parts&... parts) {
  std::string key;
  key.reserve(1 + (sizeof(Parts) + ... + 0));
  internal::AppendKeyPart(key, space);
  (internal::AppendKeyPart(key, parts), ...);
  return key;
}

template <typename... Parts>
std::string MakeRecordKey(FileId file, RecordKind kind, const Parts&... parts) {
  return MakeKey(KeySpace::kRecord, file, kind, parts...);
}

// The key of the data record that `record` puts.
std::string MakeDataKey(const Record& record);
// The smallest key that is greater than every key which starts with `prefix`.
std::string GetPrefixEnd(std::string prefix);
// The integer that follows the key space in `key`.
std::uint64_t ParseFirstKeyPart(std::string_view key);
// `key` is in KeySpace::kRecord.
RecordKind ParseRecordKind(std::string_view key);

template <typename T>
std::string EncodeValue(const T& value) {
  return std::string(AsString(Encode(value)));
}

// The size of the last field of T if an earlier disk format lacks it. It then decodes from zeros.
template <typename T>
inline constexpr std::size_t kAddedFieldSize = 0;
template <>
inline constexpr std::size_t kAddedFieldSize<FileEntry> = sizeof(bool);
template <>
inline constexpr std::size_t kAddedFieldSize<StoredFragment> = sizeof(DataAddress::hash);
template <>
inline constexpr std::size_t kAddedFieldSize<StoredGroup> = sizeof(DataAddress::hash);

template <typename T>
Result<T> DecodeValue(std::string_view bytes) {
  Result<T> value = Decode<T>(AsBytes(bytes));
  if (!value.ok()) value = Decode<T>(AsBytes(std::string(bytes).append(kAddedFieldSize<T>, '\0')));
  if (value.ok()) return value;
  return MakeError(EIO, "index: {}", value.status().message());
}

template <typename T>
Result<std::optional<T>> DecodeOptionalValue(const std::optional<std::string>& bytes) {
  if (!bytes) return std::optional<T>();
  SF_ASSIGN_OR_RETURN(T value, DecodeValue<T>(*bytes));
  return std::optional<T>(std::move(value));
}

template <typename T>
Result<std::optional<T>> GetValue(IndexSnapshot& snapshot, std::string_view key) {
  SF_ASSIGN_OR_RETURN(const std::optional<std::string> bytes, snapshot.Get(key));
  return DecodeOptionalValue<T>(bytes);
}

// Calls `visit(key, T)` from `begin` up to but excluding `end`, until it returns false.
template <typename T, typename Visit>
Status ScanValues(IndexSnapshot& snapshot, std::string_view begin, std::string_view end,
                  Visit visit) {
  Status decoding;
  SF_RETURN_IF_ERROR(snapshot.Scan(begin, end, [&](std::string_view key, std::string_view bytes) {
    Result<T> value = DecodeValue<T>(bytes);
    decoding = value.status();
    return value.ok() && visit(key, std::move(*value));
  }));
  return decoding;
}

}  // namespace stripeflow
