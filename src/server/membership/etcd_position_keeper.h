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
// reports it to every metadata service. An etcd member needs that to prove its disk current, and a
// service to notice a lost change. The file is not part of the store, which can be opened only once
// etcd serves.
class EtcdPositionKeeper {
 public:
  EtcdPositionKeeper(EventLoop& loop, Network& network, const ServerOptions& options,
                     const std::string& data_directory);

  // Call it once the directory is locked, and known to belong to `cluster_id`. The result follows
  // the last change of the position.
  std::shared_ptr<const EtcdChange> StartSaving(std::uint64_t cluster_id);

 private:
  Task<> ExchangeWith(std::unique_ptr<Channel> channel);
  Task<> SaveChanges();
  Task<> SavePosition();

  EventLoop& loop_;
  const ServerId server_id_;
  const std::string path_;
  EtcdPosition saved_position_;
  EtcdPosition position_;
  const std::shared_ptr<EtcdChange> last_change_ = std::make_shared<EtcdChange>();
  bool has_save_failed_ = false;
  Condition changed_;
  Semaphore save_mutex_;
  ThreadPool thread_;
  TaskScope exchanges_;
  TaskScope saver_;
};

}  // namespace stripeflow
