#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/layout.h"
#include "protocol/migration_state.h"
#include "protocol/version.h"

namespace stripeflow {

// States that a write which ends at file offset `end` is durable on every server.
struct SizeMark {
  ServerId home = 0;  // The home of the write's last byte.
  // The `mark_version` of that home's READY: the write's version rounded down to the latest version
  // that a truncate of this file may have taken. Marks between two truncates therefore merge.
  Version version = 0;
  std::uint64_t end = 0;
  // Whether `other` adds nothing to this mark, whichever truncates apply.
  bool Dominates(const SizeMark& other) const {
    return home == other.home && version >= other.version && end >= other.end;
  }
  bool operator==(const SizeMark&) const = default;
  SF_FIELDS(home, version, end)
};

// Returns the mark that records a write at Unix time `time_ns`. It has no home and ends at 0, so it
// changes no size and outlasts truncates, and it is stored, merged and copied like any other.
inline SizeMark MakeWriteTimeMark(std::int64_t time_ns) {
  return {.home = kNoServer, .version = static_cast<Version>(time_ns)};
}

// One server's part of a truncate: a hole of `version` from `local_size` to infinity.
struct TruncateBoundary {
  ServerId server = 0;
  Version version = 0;
  std::uint64_t local_size = 0;
  bool operator==(const TruncateBoundary&) const = default;
  SF_FIELDS(server, version, local_size)
};

// A committed truncate. The versions of a file's truncates increase with `revision`.
struct Truncate {
  Revision revision = 0;
  std::uint64_t size = 0;
  std::vector<TruncateBoundary> boundaries;  // One for each server of the server set.
  // The earlier truncates already hide every byte past `size` that has a version below the
  // boundaries. It is therefore kept only until the next truncate. See specs/truncate_merge.pml.
  bool hides_nothing = false;
  bool operator==(const Truncate&) const = default;
  SF_FIELDS(revision, size, boundaries, hides_nothing)

  // The top bit of the size indicates `hides_nothing`, so older records decode unchanged.
  void EncodeTo(Encoder& encoder) const;
  bool DecodeFrom(Decoder& decoder);
};

// States that more was lost than parity covers: `server` may lack bytes and size marks below its
// `version`. Such bytes read as EIO until they are overwritten or truncated. A second server keeps
// a copy, so that the mark outlasts the next lost disk.
struct DamageMark {
  ServerId server = 0;
  Version version = 0;
  bool operator==(const DamageMark&) const = default;
  SF_FIELDS(server, version)
};

// Encloses the keys of all fragments of `home` whose recovery has ever failed. Others among them
// are intact, and these may have been repaired or replaced since, so it only tells which ones to
// verify.
struct LossMark {
  ServerId home = 0;
  Version max_version = 0;
  std::uint64_t min_offset = 0;
  std::uint64_t max_offset = 0;
  bool operator==(const LossMark&) const = default;
  SF_FIELDS(home, max_version, min_offset, max_offset)
};

// What one server knows about a file besides its fragments and groups. Merge is commutative,
// associative and idempotent, so every update is a small FileState, in any order.
struct FileState {
  bool is_deleted = false;
  std::vector<SizeMark> marks;      // Clamped by `truncates`; none dominates another.
  std::vector<Truncate> truncates;  // By revision; sizes increase, but for a last `hides_nothing`.
  std::vector<DamageMark> damage_marks;  // By server, at most one for each.
  MigrationState migration;
  std::vector<LossMark> loss_marks;  // By home, at most one for each.
  bool operator==(const FileState&) const = default;
  SF_FIELDS(is_deleted, marks, truncates, damage_marks, migration, loss_marks)

  // Bit 1 of the byte of `is_deleted` indicates `loss_marks`, so older records decode unchanged.
  void EncodeTo(Encoder& encoder) const;
  bool DecodeFrom(Decoder& decoder);

  // Returns whether this state changed.
  bool Merge(const FileState& update);
  // A lower bound of the file size. The maximum over the server set is the size.
  std::uint64_t GetSize() const;
  // The mark of `home` with the highest version.
  std::optional<SizeMark> GetLatestMark(ServerId home) const;
  // The Unix time in ns of the latest write that this state records, or 0.
  std::int64_t GetWriteTime() const;
  // 0 if the file was never truncated.
  Revision GetTruncateRevision() const;
  // The local offset from which truncates hide the bytes that `home` wrote with `version`, or
  // kMaxFileSize.
  std::uint64_t GetVisibleEnd(ServerId home, Version version) const;
  // 0 if `server` has no damage mark.
  Version GetDamageVersion(ServerId server) const;
  // Whether `server` may have lost marks that no later truncate has replaced.
  bool IsSizeDamaged(ServerId server) const;
  // The same for any server.
  bool IsSizeDamaged() const;
  // The local offset up to which no later truncate has removed what the damage mark of `server`
  // covers; 0 without a mark.
  std::uint64_t GetDamageEnd(ServerId server) const;
};

}  // namespace stripeflow
