#pragma once

#include <memory>
#include <string>

#include <functional>
#include "base/event_loop.h"
#include "base/task.h"
#include "net/network.h"
#include "net/service.h"
#include "protocol/meta_membership_messages.h"
#include "protocol/status_messages.h"
#include "server/server_metrics.h"
#include "server/server_options.h"
#include "store/store.h"

namespace stripeflow {

class RedundancyHost;

// One storage server: membership, the flow protocol and redundancy over one store. It runs on one
// event loop and uses no other source of time, randomness or I/O than its arguments.
//
// It can be destroyed at any step, which equals a crash. Cancel its tasks first, and destroy it
// before the store, the network and the loop.
class StorageServer {
 public:
  // What an acting owner gets from the server in whose process it runs.
  struct Host {
    Service* service = nullptr;  // Needed only when Run starts.
    // Gets the view of the registration and each later one.
    std::function<void(const ClusterView&)> on_view;
    // Whether the shard needs a live server that this host cannot reach.
    std::function<bool()> is_partitioned;
    // Gets the data path once it exists, and nullptr when it is destroyed.
    std::function<void(RedundancyHost*)> set_data_path;
  };

  // `store` is open but not started. `host` is set if `options.IsActing()`.
  StorageServer(EventLoop& loop, Network& network, Store& store, ServerOptions options,
                std::optional<Host> host = std::nullopt);
  ~StorageServer();

  // Listens, registers and serves until RequestStop, after which it closes the store and returns
  // success. Retries while the metadata service is unreachable. Returns an error if the disk is
  // refused or fails, or if another process takes over the server id. After kShardMovedError the
  // server is fit to take its shard back: open the store again, and run a new server with a higher
  // `absence_count`. Call it once.
  Task<Status> Run();
  // Makes Run finish the appends in progress and record a clean shutdown.
  void RequestStop();
  // The ServerOptions::delayed_return_count for the next server of this process.
  std::uint32_t GetDelayedReturnCount() const;

  ServerStatus GetStatus() const;
  ServerMetrics GetMetrics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace stripeflow
