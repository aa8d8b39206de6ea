#pragma once

#include <list>
#include <string>
#include <vector>

#include "base/async.h"
#include "base/thread_pool.h"
#include "net/channel.h"
#include "protocol/etcd_progress_messages.h"
#include "server/server_options.h"

namespace stripeflow {

// Remembers how far etcd's log has been committed, in a file of the server's data directory, and
// reports it to every metadata service. An etcd member needs that to prove its disk current, and a
// service to notice a lost change. The file is not part of the store, which can be opened only once
// etcd serves.
//
// A `witness_directory` that is not empty gets a second file. A save counts once either file has
// it, so it does not wait behind the data in the queue of the server's disk.
class EtcdProgressKeeper {
 public:
  EtcdProgressKeeper(EventLoop& loop, Network& network, const ServerOptions& options,
                     const std::string& data_directory, const std::string& witness_directory);

  // Call it once the directory is locked, and known to belong to `cluster_id`. The result follows
  // the last change of the progress.
  std::shared_ptr<const EtcdChange> StartSaving(std::uint64_t cluster_id);

 private:
  struct ProgressFile {
    ProgressFile(EventLoop& loop, std::string file_path)
        : path(std::move(file_path)), thread(loop, "etcd-progress", 1) {}

    const std::string path;
    EtcdProgress saved_progress;
    bool has_save_failed = false;
    std::uint64_t finished_request_count = 0;  // Its saves cover that many of `request_count_`.
    ThreadPool thread;
  };

  Task<> ExchangeWith(std::unique_ptr<Channel> channel);
  // Returns once one file has `progress_`, or no file can save it.
  Task<> SaveProgress();
  Task<> SaveChanges(ProgressFile& file);
  // Whether `file` works, and would be loaded after a restart.
  bool IsUsable(const ProgressFile& file) const;
  std::optional<EtcdChange> GetSavedChange() const;

  EventLoop& loop_;
  const ServerId server_id_;
  std::list<ProgressFile> files_;  // The first one is in the data directory.
  EtcdProgress progress_;
  const std::shared_ptr<EtcdChange> last_change_ = std::make_shared<EtcdChange>();
  std::uint64_t request_count_ = 0;  // Of the saves that a service has waited for.
  Condition changed_;
  Condition save_ended_;
  TaskScope exchanges_;
  TaskScope savers_;
};

}  // namespace stripeflow
