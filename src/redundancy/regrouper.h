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
  Task<Status> UpdateDomain(Revision regrouped_revision);
  // Returns early if the domains change again after `revision`.
  Task<> RegroupFiles(Revision revision);
  // Fails while a file of this server lies within one domain.
  Task<Status> CheckServerSets(Revision revision);
  bool IsOutdated(Revision revision) const { return view().domain_revision != revision; }
  const ClusterView& view() const { return context_.peers.view(); }

  RedundancyContext& context_;
  TaskScope tasks_;
};

}  // namespace stripeflow
