#include "meta_client/channel_table.h"

namespace stripeflow {

std::shared_ptr<Channel> ChannelTable::GetChannel(const ServerInfo& server) {
  if (const auto found = entries_.find(server.id); found != entries_.end()) {
    UpdateEntry(server, found->second);
    return found->second.channel;
  }
  if (entries_.size() >= max_idle_count_) {
    const auto idle = std::ranges::find_if(
        entries_, [](const auto& entry) { return entry.second.channel.use_count() == 1; });
    if (idle != entries_.end()) entries_.erase(idle);
  }
  auto channel =
      std::make_shared<Channel>(loop_, network_, credentials_, server.address, server.id, batcher_);
  entries_[server.id] = {channel, server.incarnation};
  return channel;
}

void ChannelTable::Update(const ClusterView& view) {
  for (auto& [id, entry] : entries_) {
    if (const ServerInfo* server = view.FindServer(id)) UpdateEntry(*server, entry);
  }
}

void ChannelTable::UpdateEntry(const ServerInfo& server, Entry& entry) {
  entry.channel->SetAddress(server.address);
  if (server.incarnation <= entry.incarnation) return;
  entry.incarnation = server.incarnation;
  // A machine that loses power closes no connection, so a call to it would run until its timeout.
  const std::optional<ServiceIdentity> identity = entry.channel->GetIdentity();
  if (identity && identity->incarnation < server.incarnation) {
    entry.channel->Disconnect("the server has restarted");
  }
}

}  // namespace stripeflow
