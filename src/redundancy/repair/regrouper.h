#pragma once

#include "redundancy/context.h"

namespace stripeflow {

// After a change of the failure domains, brings this server's size marks, and the groups of the
// files that begin on it, into line with I19. It keeps no state, so it starts again after a crash.
// See specs/domain_change.pml.
class Regrouper {
 public:
  explicit Regrouper(RedundancyContext& context);

 private:
  Task<> Run();
  Task<Status> UpdateDomain(Revision regrouped_revision, bool has_single_domain_file = false);
  // Reports that `revision` is regrouped, and whether a file of this server lies within one domain.
  Task<Status> ReportRegrouping(Revision revision, bool is_reported);
  // Returns early if the domains change again after `revision`.
  Task<> RegroupFiles(Revision revision);
  Task<Result<std::optional<FileId>>> FindSingleDomainFile();
  bool IsOutdated(Revision revision) const { return view().domain_revision != revision; }
  const ClusterView& view() const { return context_.peers.view(); }

  RedundancyContext& context_;
  std::optional<FileId> single_domain_file_;  // The last one that was found.
  TaskScope tasks_;
};

}  // namespace stripeflow
