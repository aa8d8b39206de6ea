#include "server/control/version_authority.h"

#include <algorithm>
#include <utility>

namespace stripeflow {
namespace {

constexpr int kSampleCountPerLifetime = 16;

// Returns the evicted entry, if any.
template <typename Map>
typename Map::node_type QueueForEviction(FileId file, Map& entries, std::deque<FileId>& queue,
                                         std::size_t max_count) {
  queue.push_back(file);
  if (queue.size() <= max_count) return {};
  auto evicted = entries.extract(queue.front());
  queue.pop_front();
  return evicted;
}

}  // namespace

VersionAuthority::VersionAuthority(const Clock& clock, Incarnation incarnation, Version floor,
                                   Duration lifetime)
    : clock_(clock), lifetime_(lifetime), last_version_(MakeStamp(incarnation, 0)), floor_(floor) {
  mark_versions_.fill(last_version_);
  samples_.push_back({clock_.Now(), last_version_ + 1});
}

Result<VersionGrant> VersionAuthority::GrantWriteVersion(FileId file, std::uint64_t end_offset,
                                                         bool ends_exclusion) {
  SF_RETURN_IF_ERROR(CheckNoWriteHold(file));
  if (const auto entry = truncated_files_.find(file); entry != truncated_files_.end()) {
    entry->second.last_write_version = last_version_ + 1;
    entry->second.write_ends.AddWrite(last_version_ + 1, end_offset,
                                      entry->second.last_truncate_version);
  }
  const VersionGrant grant{IssueVersion(), mark_versions_[file % kTruncateTableSize],
                           GetBufferedEndOffset(file)};
  SF_CHECK(grant.version > grant.mark_version);  // I5
  if (const auto entry = buffered_files_.find(file);
      ends_exclusion && entry != buffered_files_.end()) {
    entry->second.exclusive_session_id.reset();
  }
  return grant;
}

Result<BufferedGrant> VersionAuthority::GrantBufferedVersion(FileId file, std::uint64_t session_id,
                                                             std::uint64_t end_offset) {
  SF_ASSIGN_OR_RETURN(const VersionGrant grant,
                      GrantWriteVersion(file, end_offset, /*ends_exclusion=*/false));
  const auto [entry, is_new] = buffered_files_.try_emplace(file);
  if (is_new) {
    if (const auto evicted = QueueForEviction(file, buffered_files_, buffered_eviction_queue_,
                                              kMaxBufferedFileCount)) {
      for (const auto& [id, version] : evicted.mapped().unreleased_versions) {
        evicted_buffered_version_ = std::max(evicted_buffered_version_, version);
      }
    }
  }
  BufferedFile& state = entry->second;
  if (state.unreleased_versions.insert_or_assign(session_id, grant.version).second) {
    std::erase_if(state.unreleased_versions,
                  [this](const auto& other) { return other.second < floor_; });
  }
  if (std::exchange(state.exclusive_session_id, session_id) != session_id) {
    state.first_exclusive_version = grant.version;
  }
  const TimePoint now = clock_.Now();
  if (now >= state.end_expiry) {
    state.end_offset = grant.buffered_end_offset.value_or(0);
    state.end_expiry = state.expiry;
    state.later_end_offset = 0;
  }
  state.expiry = now + kBufferedWriteLifetime;
  state.later_end_offset = std::max(state.later_end_offset, end_offset);
  if (end_offset >= state.end_offset) {
    state.end_offset = end_offset;
    state.end_expiry = state.expiry;
    state.later_end_offset = 0;
  }
  return BufferedGrant{grant, state.first_exclusive_version};
}

std::optional<std::uint64_t> VersionAuthority::GetBufferedEndOffset(FileId file) const {
  const auto entry = buffered_files_.find(file);
  if (entry == buffered_files_.end() || clock_.Now() >= entry->second.expiry) return std::nullopt;
  const BufferedFile& state = entry->second;
  return clock_.Now() < state.end_expiry ? state.end_offset : state.later_end_offset;
}

bool VersionAuthority::MayReceiveBufferedWrite(FileId file, std::uint64_t session_id) const {
  Version version = evicted_buffered_version_;
  if (const auto entry = buffered_files_.find(file); entry != buffered_files_.end()) {
    for (const auto& [id, unreleased_version] : entry->second.unreleased_versions) {
      if (id != session_id) version = std::max(version, unreleased_version);
    }
  }
  return version != 0 && version >= floor_;
}

void VersionAuthority::ReleaseBufferedVersion(FileId file, Version version) {
  const auto entry = buffered_files_.find(file);
  if (entry == buffered_files_.end()) return;
  std::erase_if(entry->second.unreleased_versions,
                [version](const auto& other) { return other.second == version; });
}

TruncateGrant VersionAuthority::GrantTruncateVersion(FileId file, Duration write_hold) {
  if (const auto entry = buffered_files_.find(file); entry != buffered_files_.end()) {
    // The end offset stays, since the truncate may grow the file or never commit.
    entry->second.exclusive_session_id.reset();
  }
  TruncatedFile& state = TrackTruncatedFile(file);
  state.write_hold_end = std::max(state.write_hold_end, clock_.Now() + write_hold);
  mark_versions_[file % kTruncateTableSize] = state.truncate_version = state.last_truncate_version =
      IssueVersion();
  return {last_version_, state.last_write_version};
}

std::uint64_t VersionAuthority::ComputeDataEnd(FileId file, ServerId home, FileState state) {
  std::erase_if(state.truncates, [](const Truncate& truncate) { return truncate.hides_nothing; });
  const auto entry = truncated_files_.find(file);
  // The first truncate after a damage mark bounds the damaged range.
  if (entry == truncated_files_.end() || state.truncates.empty() || state.IsSizeDamaged()) {
    return kMaxFileSize;
  }
  const Truncate& base = state.truncates.back();
  const auto boundary = std::ranges::find(base.boundaries, home, &TruncateBoundary::server);
  if (boundary == base.boundaries.end()) return kMaxFileSize;
  WriteEnds& write_ends = entry->second.write_ends;
  write_ends.ForgetThrough(boundary->version);
  return std::max(base.size, write_ends.GetEndAfter(boundary->version));
}

Status VersionAuthority::CheckNoWriteHold(FileId file) const {
  const auto entry = truncated_files_.find(file);
  if (entry == truncated_files_.end() || clock_.Now() >= entry->second.write_hold_end) return {};
  return MakeError(EBUSY, "a truncate of file={} is taking its versions", file);
}

bool VersionAuthority::MayEarlierIncarnationBeValid() const {
  const Incarnation incarnation = GetIncarnation(last_version_);
  return incarnation > 1 && GetIncarnation(floor_) < incarnation;
}

Version VersionAuthority::GetTruncateVersion(FileId file) const {
  if (const auto entry = truncated_files_.find(file); entry != truncated_files_.end())
    return entry->second.truncate_version;
  const bool may_be_evicted = eviction_queue_.size() >= kMaxTruncatedFileCount;
  return may_be_evicted || MayEarlierIncarnationBeValid()
             ? mark_versions_[file % kTruncateTableSize]
             : 0;
}

bool VersionAuthority::MayHaveHandedOff(FileId file) const {
  const Version version = handoff_versions_[file % kTruncateTableSize];
  return version != 0 && version >= floor_;
}

VersionAuthority::TruncatedFile& VersionAuthority::TrackTruncatedFile(FileId file) {
  // Any earlier version may have gone to a write of a file that was not tracked.
  const auto [entry, is_new] =
      truncated_files_.try_emplace(file, TruncatedFile{last_version_, WriteEnds(last_version_)});
  if (is_new) QueueForEviction(file, truncated_files_, eviction_queue_, kMaxTruncatedFileCount);
  return entry->second;
}

Status VersionAuthority::CheckIssued(Version version) const {
  if (GetIncarnation(version) != 0 && version <= last_version_) return {};
  return MakeError(EINVAL, "version={:#x} was not issued: last_version={:#x}", version,
                   last_version_);
}

Status VersionAuthority::CheckWritable(Version version) const {
  SF_RETURN_IF_ERROR(CheckIssued(version));
  if (version >= floor_) return {};
  return MakeError(ETIMEDOUT, "version={:#x} has expired: version_floor={:#x}", version, floor_);
}

Version VersionAuthority::AdvanceFloor() {
  const TimePoint now = clock_.Now();
  while (!samples_.empty() && now - samples_.front().time >= lifetime_) {
    floor_ = std::max(floor_, samples_.front().next_version);
    samples_.pop_front();
  }
  if (samples_.empty() || now - samples_.back().time >= lifetime_ / kSampleCountPerLifetime) {
    samples_.push_back({now, last_version_ + 1});
  }
  return floor_;
}

}  // namespace stripeflow
