#include "meta/membership/view_history.h"

namespace stripeflow::meta {

void ViewHistory::AddView(const ClusterView& previous, const ClusterView& view) {
  const auto is_removed = [&](const ServerInfo& server) {
    return view.FindServer(server.id) == nullptr;
  };
  // An update cannot remove a server.
  if (view.revision <= previous.revision || std::ranges::any_of(previous.servers, is_removed))
    revisions_.clear();
  if (revisions_.empty()) change_revisions_.clear();
  if (revisions_.size() == kMaxRevisionCount) revisions_.pop_front();
  revisions_.push_back(view.revision);
  for (const ServerInfo& server : view.servers) {
    const ServerInfo* earlier = previous.FindServer(server.id);
    if (earlier == nullptr || Encode(*earlier) != Encode(server))
      change_revisions_[server.id] = view.revision;
  }
  header_ = view;
  header_.servers = {};
}

ClusterView ViewHistory::MakeUpdate(const ClusterView& view, Revision known_revision) const {
  if (known_revision == 0 || !std::ranges::binary_search(revisions_, known_revision)) return view;
  ClusterView update = header_;
  update.base_revision = known_revision;
  for (const auto& [id, revision] : change_revisions_) {
    if (revision > known_revision) update.servers.push_back(*view.FindServer(id));
  }
  return update;
}

}  // namespace stripeflow::meta
