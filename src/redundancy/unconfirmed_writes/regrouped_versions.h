#pragma once

#include <map>

#include "protocol/peer_messages.h"

namespace stripeflow {

// Remembers, for each file, which versions of this home a pass may have put into a group. Such a
// fragment can be in several groups with different members, so one group that a later pass sees
// says nothing about those that it cannot see.
class RegroupedVersions {
 public:
  // Nothing is known about the versions below `first_version`.
  explicit RegroupedVersions(Version first_version) : default_limit_(first_version) {}

  // The pass of `token` is about to group fragments, all of which are below `version_limit`.
  void NotePass(const PassToken& token, Version version_limit);
  // Fragments from this version on are in no group that a pass has built.
  Version GetLimit(FileId file) const;
  // The same for the groups on the disks that are absent for the pass of `token`.
  Version GetLimitBeforeAbsence(const PassToken& token) const;

 private:
  struct Entry {
    Version limit = 0;
    std::uint64_t absence_id = 0;  // Of the latest pass.
    Version limit_before_absence = 0;
  };

  std::map<FileId, Entry> entries_;
  Version default_limit_;
};

}  // namespace stripeflow
