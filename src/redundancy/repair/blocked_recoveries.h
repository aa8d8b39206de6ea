#pragma once

#include <map>

#include "protocol/confirmation_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// The fragments whose recovery keeps failing while a disk is absent. Any change of the cluster view
// resets their durations.
class BlockedRecoveries {
 public:
  explicit BlockedRecoveries(const RedundancyContext& context) : context_(context) {}

  // Returns for how long every attempt to recover `fragment` has failed.
  Duration RecordFailure(const FileFragmentKey& fragment);
  void RemoveFragment(const FileFragmentKey& fragment) { failures_.erase(fragment); }
  // See RebuildStatus::blocked_file.
  FileId GetBlockedFile() const;

 private:
  struct FailurePeriod {
    Revision view_revision = 0;
    TimePoint first_time;
    TimePoint last_time;
  };

  bool IsExpired(const FailurePeriod& period) const;

  const RedundancyContext& context_;
  std::map<FileFragmentKey, FailurePeriod> failures_;
};

}  // namespace stripeflow
