#include "simulation/oracle/file_oracle.h"

#include <algorithm>

namespace stripeflow::simulation {
namespace {

using Type = Mutation::Type;

// A byte equals that of another pattern by chance once in 128 times. Only a longer run identifies
// a write, and its first and last bytes may belong to its neighbours.
constexpr std::size_t kAmbiguousRunSize = 8;

bool Contains(const Extent& extent, std::uint64_t offset) {
  return extent.offset <= offset && offset < extent.end();
}

bool SetsByte(const Mutation& mutation, std::uint64_t offset) {
  if (mutation.type == Type::kTruncate) return mutation.size <= offset;
  return std::ranges::any_of(mutation.extents,
                             [&](const Extent& extent) { return Contains(extent, offset); });
}

PatternId GetPattern(const Mutation& mutation) {
  return mutation.type == Type::kWrite ? mutation.start : 0;
}

bool IsAcknowledgedBefore(const Mutation& mutation, const Query& query) {
  return mutation.is_acknowledged && mutation.end < query.start;
}

template <typename Entry>
std::string DescribeCandidates(const std::vector<Entry*>& candidates) {
  std::string text;
  for (const Mutation* candidate : candidates) {
    text += fmt::format(" #{}(size={})", candidate->start, candidate->size);
  }
  return text;
}

}  // namespace

FileOracle::FileOracle() {
  AddMutation({.type = Type::kTruncate, .end = 0, .is_acknowledged = true});
}

Mutation& FileOracle::AddMutation(Mutation mutation) {
  return entries_.emplace_back(Entry{std::move(mutation)});
}

Status FileOracle::CheckBytes(const Query& query, std::uint64_t offset, ByteView bytes) {
  for (const std::uint64_t boundary : ListBoundaries({offset, bytes.size()})) {
    SF_RETURN_IF_ERROR(CheckInterval(query, offset, bytes.first(boundary - offset)));
    bytes = bytes.subspan(boundary - offset);
    offset = boundary;
  }
  return {};
}

// Returns the ends of the intervals of `range` within which every byte has the same history.
std::vector<std::uint64_t> FileOracle::ListBoundaries(Extent range) const {
  std::vector<std::uint64_t> boundaries = {range.end()};
  const auto add = [&](const Extent& extent) {
    for (const std::uint64_t offset : {extent.offset, extent.end()}) {
      if (Contains(range, offset)) boundaries.push_back(offset);
    }
  };
  for (const Entry& entry : entries_) {
    if (entry.type == Type::kTruncate) add({entry.size, 0});
    std::ranges::for_each(entry.extents, add);
    std::ranges::for_each(entry.observations, add, &Observation::range);
  }
  std::ranges::sort(boundaries);
  boundaries.erase(std::unique(boundaries.begin(), boundaries.end()), boundaries.end());
  return boundaries;
}

std::vector<FileOracle::Entry*> FileOracle::ListByteCandidates(const Query& query,
                                                               std::uint64_t offset) {
  std::vector<Entry*> candidates;
  std::vector<const Entry*> later_effective_entries;
  for (std::size_t index = entries_.size(); index-- > 0;) {
    Entry* entry = &entries_[index];
    if (!SetsByte(*entry, offset)) continue;
    Tick read_time = kNever;
    for (const Observation& observation : entry->observations) {
      if (Contains(observation.range, offset)) read_time = std::min(read_time, observation.time);
    }
    const auto supersedes = [&](const Entry* later) {
      return std::min(entry->end, read_time) < later->start ||
             (entry->type == Type::kWrite && later->type == Type::kWrite &&
              entry->client_id == later->client_id);
    };
    const std::optional<Observation>& part = entry->truncated_part;
    const bool is_truncated = part && part->time < query.start && Contains(part->range, offset);
    if (!is_truncated && std::ranges::none_of(later_effective_entries, supersedes)) {
      candidates.push_back(entry);
    }
    if (IsAcknowledgedBefore(*entry, query) || (query.is_monotonic && read_time < query.start)) {
      later_effective_entries.push_back(entry);
    }
  }
  return candidates;
}

Status FileOracle::CheckInterval(const Query& query, std::uint64_t offset, ByteView bytes) {
  const std::vector<Entry*> candidates = ListByteCandidates(query, offset);
  while (!bytes.empty()) {
    Entry* source = nullptr;
    std::size_t run_size = 0;
    for (Entry* candidate : candidates) {
      const std::size_t match_size = MatchPattern(GetPattern(*candidate), offset, bytes);
      if (match_size > run_size) std::tie(source, run_size) = std::pair(candidate, match_size);
    }
    if (source == nullptr) {
      return MakeError(EILSEQ, "offset={} holds {}; expected one of{}", offset,
                       DescribeBytes(offset, bytes), DescribeCandidates(candidates));
    }
    if (source->type == Type::kWrite && !source->is_acknowledged &&
        run_size > 2 * kAmbiguousRunSize) {
      const Extent range = {offset + kAmbiguousRunSize, run_size - 2 * kAmbiguousRunSize};
      source->observations.push_back({range, query.end});
    }
    offset += run_size;
    bytes = bytes.subspan(run_size);
  }
  return {};
}

std::string FileOracle::DescribeBytes(std::uint64_t offset, ByteView bytes) const {
  if (bytes.front() == std::byte{0}) return "zero";
  for (const Entry& entry : entries_) {
    const std::size_t match_size = MatchPattern(GetPattern(entry), offset, bytes);
    if (SetsByte(entry, offset) && match_size >= std::min(bytes.size(), kAmbiguousRunSize)) {
      return fmt::format("write #{} for {} bytes", entry.start, match_size);
    }
  }
  return "garbage";
}

Status FileOracle::CheckSize(const Query& query, std::uint64_t minimum, std::uint64_t maximum) {
  const std::uint64_t lower_bound = ComputeMinimumSize(query);
  std::vector<Entry*> candidates = ListSizeCandidates(query);
  std::erase_if(candidates, [&](const Entry* entry) { return entry->size < lower_bound; });
  const auto matches = [&](const Entry* entry) {
    return minimum <= entry->size && entry->size <= maximum;
  };
  const auto match_count = std::ranges::count_if(candidates, matches);
  if (match_count == 0) {
    return MakeError(EILSEQ, "the size is from {} to {}; expected that of{}", minimum, maximum,
                     DescribeCandidates(candidates));
  }
  // A write extends the file only when all its bytes are in place.
  Entry& source = **std::ranges::find_if(candidates, matches);
  if (match_count == 1 && !source.is_acknowledged) {
    for (const Extent& extent : source.extents) source.observations.push_back({extent, query.end});
  }
  RecordTruncatedParts(query, maximum);
  return {};
}

void FileOracle::RecordTruncatedParts(const Query& query, std::uint64_t maximum_size) {
  // Some servers may not have applied a truncate that is not acknowledged.
  Tick unacknowledged_truncate_end = 0;
  for (const Entry& entry : entries_) {
    if (entry.type == Type::kTruncate && !IsAcknowledgedBefore(entry, query)) {
      unacknowledged_truncate_end = std::max(unacknowledged_truncate_end, entry.end);
    }
  }
  for (Entry& entry : entries_) {
    const std::uint64_t end =
        entry.truncated_part ? entry.truncated_part->range.offset : entry.size;
    if (entry.type == Type::kWrite && IsAcknowledgedBefore(entry, query) &&
        entry.start > unacknowledged_truncate_end && end > maximum_size) {
      entry.truncated_part = {{maximum_size, entry.size - maximum_size}, query.end};
    }
  }
}

// An acknowledged size holds, except against the truncates that may be ordered after it.
std::uint64_t FileOracle::ComputeMinimumSize(const Query& query) const {
  std::vector<const Entry*> truncates;
  for (const Entry& entry : entries_) {
    if (entry.type == Type::kTruncate) truncates.push_back(&entry);
  }
  std::uint64_t minimum_size = 0;
  for (const Entry& entry : entries_) {
    if (!IsAcknowledgedBefore(entry, query)) continue;
    std::uint64_t size = entry.size;
    for (const Entry* truncate : truncates) {
      if (truncate->end > entry.start) size = std::min(size, truncate->size);
    }
    minimum_size = std::max(minimum_size, size);
  }
  return minimum_size;
}

std::vector<FileOracle::Entry*> FileOracle::ListSizeCandidates(const Query& query) {
  Tick last_truncate_start = 0;
  for (const Entry& entry : entries_) {
    if (entry.type == Type::kTruncate && IsAcknowledgedBefore(entry, query)) {
      last_truncate_start = entry.start;
    }
  }
  std::vector<Entry*> candidates;
  for (Entry& entry : entries_) {
    if (entry.end >= last_truncate_start) candidates.push_back(&entry);
  }
  return candidates;
}

bool FileOracle::HasUnacknowledgedWrite(const std::vector<Extent>& ranges, Tick time) {
  const Query query{.start = time, .is_monotonic = false};
  const auto is_unacknowledged = [&](const Entry* entry) {
    return entry->type == Type::kWrite && !IsAcknowledgedBefore(*entry, query);
  };
  for (const Extent& range : ranges) {
    std::uint64_t offset = range.offset;
    for (const std::uint64_t boundary : ListBoundaries(range)) {
      if (std::ranges::any_of(ListByteCandidates(query, offset), is_unacknowledged)) return true;
      offset = boundary;
    }
  }
  return false;
}

}  // namespace stripeflow::simulation
