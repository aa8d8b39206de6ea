#pragma once

#include <deque>
#include <map>

#include "protocol/meta_membership_messages.h"

namespace stripeflow::meta {

// Remembers when each server has last changed in a sequence of views.
class ViewHistory {
 public:
  // `previous` is the view of the last call, if any.
  void AddView(const ClusterView& previous, const ClusterView& view);
  // `view` is the last that was added. The result leaves out the unchanged servers if
  // `known_revision` is a recent one of the sequence. Any other view may show a change that was
  // undone before the next of these.
  ClusterView MakeUpdate(const ClusterView& view, Revision known_revision) const;

 private:
  static constexpr std::size_t kMaxRevisionCount = 4096;

  std::deque<Revision> revisions_;  // Ascending.
  std::map<ServerId, Revision> change_revisions_;
  ClusterView header_;  // The last view without its servers.
};

}  // namespace stripeflow::meta
