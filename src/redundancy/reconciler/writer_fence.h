#pragma once

#include <map>

#include "redundancy/context.h"

namespace stripeflow {

// Lets a pass free a fragment above the version floor although it has not seen the writer's group,
// which may be lost or may never come. Holders then refuse that group, until the writer has pinned
// its members. It relies on the rates of clocks, as leases do; see specs/writer_fence.pml.
class WriterFence {
 public:
  explicit WriterFence(RedundancyContext& context);

  // As a home. Whether holders refuse the writer's group once they know this incarnation.
  bool IsFenced(Version version) const;
  // Whether they refuse it after any later call of Raise.
  bool IsExpired(Version version) const;
  // From now on `version` is neither.
  void Pin(Version version);
  bool IsPinned(Version version) const { return IsPinnedSince(version, 0); }
  // Whether it was pinned after pin_count() returned `pin_count`.
  bool IsPinnedSince(Version version, std::uint64_t pin_count) const;
  std::uint64_t pin_count() const { return pin_count_; }

  // As a holder. Refuses the groups of `file` that may have an expired member.
  void Raise(FileId file);
  // Refuses those with a member that `state` truncates.
  void RaiseForTruncate(FileId file, const FileState& state);
  // The writer has taken the age in `parity` after `open_time`.
  Status CheckGroup(FileId file, const ParityData& parity, TimePoint open_time) const;

 private:
  struct FileFence {
    TimePoint min_start_time = TimePoint::min();
    // Only writes that began before `truncate_time` can have a member that `truncates` hide.
    TimePoint truncate_time = TimePoint::min();
    FileState truncates;
  };

  FileFence& GetFileFence(FileId file);
  Task<> ExpireVersions();

  RedundancyContext& context_;
  // Holders refuse the writes that are this old, and homes expire those that are twice as old.
  const Duration delay_;
  Version expired_version_limit_ = 0;
  std::uint64_t pin_count_ = 0;
  std::map<Version, std::uint64_t> pinned_versions_;  // With `pin_count_` after their pin.
  // Covers the versions for which `pinned_versions_` had no room.
  std::optional<std::pair<Version, Version>> pinned_range_;
  std::uint64_t range_pin_count_ = 0;
  // Writes that began earlier are refused. An earlier incarnation may have raised any fence.
  TimePoint min_start_time_ = TimePoint::min();
  std::map<FileId, FileFence> file_fences_;
  TaskScope tasks_;
};

}  // namespace stripeflow
