#pragma once

#include <string>
#include <vector>

#include "base/async.h"
#include "base/thread_pool.h"
#include "net/channel.h"
#include "protocol/meta_position_messages.h"
#include "server/server_options.h"

namespace stripeflow {

// Remembers how far etcd's log has been committed, in a file of the server's data directory, and
// reports it to every metadata service. An etcd member needs that to prove its disk current. The
// file is not part of the store, which can be opened only once etcd serves.
class EtcdPositionKeeper {
 public:
  EtcdPositionKeeper(EventLoop& loop, Network& network, const ServerOptions& options,
                     const std::string& data_directory);

  // Call it once the directory is locked, and known to belong to this cluster.
  void StartSaving();

 private:
  Task<> ExchangeWith(std::unique_ptr<Channel> channel);
  Task<> SaveChanges();

  EventLoop& loop_;
  const std::string path_;
  EtcdPosition saved_position_;
  EtcdPosition position_;
  Condition changed_;
  ThreadPool thread_;
  TaskScope exchanges_;
  TaskScope saver_;
};

}  // namespace stripeflow
