#pragma once

#include <map>

#include "redundancy/catch_up/catch_up.h"

namespace stripeflow {

// Compares the digests of whole files, several in each call. After a power loss every server asks
// about every recent file, and nearly all are protected. Only the others need the Coordinator.
class ProtectionCheck {
 public:
  explicit ProtectionCheck(RedundancyContext& context);

 private:
  struct Verdict {
    TimePoint start_time = TimePoint::min();
    bool is_protected = false;
  };

  Task<Result<ProtectedFiles>> HandleFindProtected(FindProtectedRequest request);
  Task<> CompareDigests(std::vector<FileId> files);

  RedundancyContext& context_;
  Semaphore mutex_;
  std::map<FileId, Verdict> verdicts_;
};

// Returns those of `files` that comparisons after `min_time` find protected. An error only leaves
// files out.
Task<std::set<FileId>> FindProtectedFiles(RedundancyContext& context,
                                          const std::vector<AffectedFile>& files,
                                          TimePoint min_time);

}  // namespace stripeflow
