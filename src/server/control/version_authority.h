#pragma once

#include <array>
#include <deque>
#include <map>
#include <unordered_map>

#include "base/event_loop.h"
#include "protocol/data_messages.h"
#include "server/control/write_ends.h"

namespace stripeflow {

// Issues one incarnation's versions (I5) and maintains the version floor. Nothing here is
// recovered from the log: a new incarnation starts above every version of the earlier ones.
class VersionAuthority {
 public:
  // `floor` is the durable floor. A version stays valid for at least `lifetime` after its grant.
  VersionAuthority(const Clock& clock, Incarnation incarnation, Version floor, Duration lifetime);

  // Each returns a version above all earlier ones. GrantWriteVersion returns EBUSY instead during
  // the `write_hold` of a truncate of the same file, and so does GrantBufferedVersion. A version
  // that unbuffered data may use must have `ends_exclusion`: see BufferedGrant. No byte with the
  // version lies past the file offset `end_offset`.
  Result<VersionGrant> GrantWriteVersion(FileId file, std::uint64_t end_offset = kMaxFileSize,
                                         bool ends_exclusion = true);
  Result<BufferedGrant> GrantBufferedVersion(FileId file, std::uint64_t session_id,
                                             std::uint64_t end_offset);
  // See VersionGrant::buffered_end_offset.
  std::optional<std::uint64_t> GetBufferedEndOffset(FileId file) const;
  // Whether a version that this incarnation has granted to a buffered write of another connection
  // than `session_id` is writable and not released.
  bool MayReceiveBufferedWrite(FileId file, std::uint64_t session_id) const;
  void ReleaseBufferedVersion(FileId file, Version version);
  TruncateGrant GrantTruncateVersion(FileId file, Duration write_hold);
  // Returns a file offset past which the truncates of `state` hide all bytes that `home`, this
  // server, has granted versions for. Their data may not have arrived yet.
  std::uint64_t ComputeDataEnd(FileId file, ServerId home, FileState state);
  // Returns EBUSY during that `write_hold`.
  Status CheckNoWriteHold(FileId file) const;
  // Returns an upper bound of the versions of the file's truncates that may still commit, or 0.
  Version GetTruncateVersion(FileId file) const;
  // Call it when a write of `file` is told to use delegates.
  void RecordHandoff(FileId file) {
    handoff_versions_[file % kTruncateTableSize] = last_version_ + 1;
  }
  // Whether the version of such a write may still be valid.
  bool MayHaveHandedOff(FileId file) const;
  // Whether the floor has yet to pass the versions of an earlier incarnation.
  bool MayEarlierIncarnationBeValid() const;
  Version IssueVersion() { return ++last_version_; }
  Version last_version() const { return last_version_; }

  // Returns EINVAL for a version that this server cannot have issued yet.
  Status CheckIssued(Version version) const;
  // CheckIssued, and ETIMEDOUT below the floor.
  Status CheckWritable(Version version) const;

  // Raises the floor over the versions that have outlived `lifetime`, and returns it. Call it
  // periodically, and log the result after the call, so that it follows every accepted write.
  Version AdvanceFloor();

 private:
  struct Sample {
    TimePoint time;
    Version next_version = 0;
  };
  struct TruncatedFile {
    Version last_write_version = 0;
    WriteEnds write_ends;
    Version last_truncate_version = 0;
    TimePoint write_hold_end;
    Version truncate_version = 0;
  };
  struct BufferedFile {
    std::optional<std::uint64_t> exclusive_session_id;
    Version first_exclusive_version = 0;
    std::uint64_t end_offset = 0;
    TimePoint end_expiry = TimePoint::min();
    std::uint64_t later_end_offset = 0;  // Of the writes since the one with `end_offset`.
    TimePoint expiry = TimePoint::min();
    std::map<std::uint64_t, Version> unreleased_versions;  // The latest one of each session id.
  };
  static constexpr std::size_t kMaxBufferedFileCount = 65536;
  // A collision only makes marks merge less often.
  static constexpr std::size_t kTruncateTableSize = 4093;
  // An eviction can only make a truncate take its versions again, or stay in the file's state.
  static constexpr std::size_t kMaxTruncatedFileCount = 65536;

  TruncatedFile& TrackTruncatedFile(FileId file);

  const Clock& clock_;
  const Duration lifetime_;
  Version last_version_;
  Version floor_;
  std::deque<Sample> samples_;
  std::array<Version, kTruncateTableSize> mark_versions_{};
  std::array<Version, kTruncateTableSize> handoff_versions_{};
  std::unordered_map<FileId, TruncatedFile> truncated_files_;
  std::deque<FileId> eviction_queue_;
  std::unordered_map<FileId, BufferedFile> buffered_files_;
  std::deque<FileId> buffered_eviction_queue_;
  Version evicted_buffered_version_ = 0;  // The highest unreleased one of the evicted files.
};

}  // namespace stripeflow
