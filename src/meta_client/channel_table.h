#pragma once

#include <map>
#include <memory>

#include "net/channel.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow {

// One event loop's connections to the storage servers, at the addresses of the cluster view.
class ChannelTable {
 public:
  // Beyond `max_idle_count` channels, a new one replaces one that no caller holds. `batcher` is as
  // for Channel.
  ChannelTable(EventLoop& loop, Network& network, const Credentials& credentials,
               std::size_t max_idle_count = SIZE_MAX, TransferBatcher* batcher = nullptr)
      : loop_(loop),
        network_(network),
        credentials_(credentials),
        max_idle_count_(max_idle_count),
        batcher_(batcher) {}

  // The channel follows `server` as with Update.
  std::shared_ptr<Channel> GetChannel(const ServerInfo& server);
  // Ends the connections to servers that have moved or restarted.
  void Update(const ClusterView& view);

 private:
  struct Entry {
    std::shared_ptr<Channel> channel;
    Incarnation incarnation = 0;  // The latest in a view.
  };

  static void UpdateEntry(const ServerInfo& server, Entry& entry);

  EventLoop& loop_;
  Network& network_;
  Credentials credentials_;
  std::size_t max_idle_count_;
  TransferBatcher* batcher_;
  std::map<ServerId, Entry> entries_;
};

}  // namespace stripeflow
