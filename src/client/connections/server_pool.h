#pragma once

#include <unordered_map>

#include "client/connections/load_table.h"
#include "client/connections/reachability_check.h"
#include "client/connections/read_window_selector.h"
#include "client/connections/server_link.h"
#include "client/engine.h"
#include "meta_client/channel_table.h"
#include "meta_client/meta_client.h"
#include "net/transfer_batcher.h"

namespace stripeflow::client {

// What one engine knows about the storage servers: addresses, links and load. It asks the metadata
// service only for the first view, after connection failures, and to correct its clock.
class ServerPool {
 public:
  // `executor` is optional.
  ServerPool(EventLoop& loop, Network& network, MetaClient& meta, const Credentials& credentials,
             const EngineOptions& options, ParallelExecutor* executor);

  EventLoop& loop() const { return loop_; }
  ParallelExecutor& executor() const { return executor_; }
  const EngineOptions& options() const { return options_; }
  LoadTable& write_loads() { return write_loads_; }
  LoadTable& read_loads() { return read_loads_; }
  ReadWindowSelector& read_windows() { return read_windows_; }

  // Returns at once if there is a view. GetLink and GetSettings need one.
  Task<Status> LoadView(TimePoint deadline);
  // Updates the addresses in the background, at a limited rate.
  void RefreshView();
  // Whether the metadata services have refused the key at the latest refresh.
  bool is_key_refused() const { return is_key_refused_; }
  const ClusterSettings& GetSettings() const { return meta_.cached_view()->settings; }
  ServerLink& GetLink(ServerId server);
  // As for ServerLink. It creates no link.
  Duration GetSilenceDuration(ServerId server) const;

  // Whether `server` has failed over to an acting owner, which stores nothing.
  bool IsActing(ServerId server) const { return meta_.cached_view()->IsActing(server); }
  // Whether to pick `server` for work that another server could do instead.
  bool IsPreferred(ServerId server);
  // Records the time from sending a record to `server` until it was acknowledged.
  void RecordCommitLatency(ServerId server, Duration latency);
  // The time that such a commit rarely exceeds.
  Duration GetCommitTimeout() const;

 private:
  Task<> RunRefresh();

  EventLoop& loop_;
  MetaClient& meta_;
  EngineOptions options_;
  ParallelExecutor serial_executor_;
  ParallelExecutor& executor_;
  TransferBatcher batcher_;
  ChannelTable channels_;
  LoadTable write_loads_;
  LoadTable read_loads_;
  ReadWindowSelector read_windows_;
  std::optional<Duration> commit_latency_;  // A moving average.
  std::unordered_map<ServerId, ServerLink> links_;
  ReachabilityCheck reachability_{*this, meta_};
  bool is_refresh_requested_ = false;
  bool is_key_refused_ = false;
  TaskScope refreshes_;
};

}  // namespace stripeflow::client
