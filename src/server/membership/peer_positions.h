#pragma once

#include <map>

#include "meta_client/meta_client.h"
#include "protocol/log_position_messages.h"
#include "server/membership/snapshot_file.h"
#include "server/server_options.h"

namespace stripeflow {

// Keeps the log positions that other servers could not publish in etcd. They are in a file of their
// own, because a commit of the log would wait for the publication of this server's position.
class PeerPositionTable {
 public:
  PeerPositionTable(EventLoop& loop, SnapshotFile& file) : file_(file), mutex_(loop, 1) {}

  Task<Result<PeerPositionReply>> HandleRequest(PeerPositionRequest request);

 private:
  struct Entry {
    LogPosition received_position = 0;
    LogPosition saved_position = 0;
  };

  Task<> LoadEntries();
  Task<Status> SaveEntries();

  SnapshotFile& file_;
  Semaphore mutex_;
  bool is_loaded_ = false;
  std::map<std::uint64_t, Entry> entries_;  // By disk id.
};

// Returns the highest position of the disk that its PositionPeers report. It waits until enough of
// their disks have answered or all are lost, unless `options` accept a loss of data. With
// `asks_all_servers`, it needs the answer of every server but those that are drained and down.
Task<LogPosition> QueryPeerPositions(MetaClient& meta, Network& network,
                                     const ServerOptions& options, std::uint64_t disk_id,
                                     bool asks_all_servers);

// In a cluster of a few servers, has the live ones fetch a view that includes this new server.
Task<> AnnounceNewServer(EventLoop& loop, Network& network, const ServerOptions& options,
                         ClusterView view);

}  // namespace stripeflow
