#pragma once

#include <map>

#include "redundancy/unconfirmed_writes/unconfirmed_fragments.h"

namespace stripeflow {

// Has the reconciler add parity to the fragments that no writer confirms, which bounds
// UnconfirmedFragments and lets its logged bound advance.
class FailedWriteProtector {
 public:
  FailedWriteProtector(RedundancyContext& context, UnconfirmedFragments& unconfirmed);

  // Whether a fragment that is older than the version lifetime may be unconfirmed. Its file must
  // stay recent, because a restart searches only the recent files.
  bool HasBacklog() const;

 private:
  using OffsetsByRegion = std::map<std::uint64_t, std::optional<Extent>>;

  Task<> ProtectPeriodically();
  Task<> ProtectAdmittedFragments(TimePoint end_time);
  // Returns whether all `regions` are protected.
  Task<bool> ProtectRegions(FileId file, const OffsetsByRegion& regions, TimePoint change_time);
  Task<Status> ProtectRecentFiles(UnconfirmedFragments::VersionRange versions);
  // Returns the hull of the first offsets of this home's fragments with one of `versions`.
  Task<Result<std::optional<Extent>>> FindOffsets(FileId file,
                                                  UnconfirmedFragments::VersionRange versions);
  // Succeeds for a deleted file.
  Task<Status> ProtectOffsets(FileId file, Extent offsets, TimePoint change_time);

  RedundancyContext& context_;
  UnconfirmedFragments& unconfirmed_;
  TaskScope tasks_;
};

}  // namespace stripeflow
