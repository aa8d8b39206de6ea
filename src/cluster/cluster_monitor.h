#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/client_config.h"
#include "meta_client/channel_table.h"
#include "meta_client/meta_client.h"
#include "net/epoll_loop.h"
#include "protocol/status_messages.h"

namespace stripeflow {

struct ServerSnapshot {
  FileId GetBlockedFile() const { return status.ok() ? status->rebuild.blocked_file : 0; }
  // "healthy" only if the server answers and has nothing left to catch up or rebuild.
  std::string_view GetState() const;
  // Whether it answers writes, reads and size queries.
  bool IsServing() const;
  // Whether it reports that it is much slower than its peers.
  bool IsSlow() const;

  ServerInfo info;
  Result<ServerStatus> status;
};

struct ClusterSnapshot {
  // Null if there is no such server.
  const ServerSnapshot* FindServer(ServerId id) const;
  // The status in this snapshot of the same process as `later`, or null.
  const ServerStatus* FindEarlierStatus(const ServerSnapshot& later) const;

  ClusterSettings settings;
  std::vector<ServerSnapshot> servers;  // By id.
  // If this is an error, the list of servers is the last one that was received.
  Status metadata_status;
  // Removed servers that files still name. They are not in `servers`, but FindServer finds them.
  std::vector<ServerSnapshot> retired_servers;
  ClusterView view;
};

// An administrator's blocking connection to a cluster. Not thread-safe.
class ClusterMonitor {
 public:
  // `config_path` is as for LoadClientConfig. Connections are opened on first use.
  static Result<std::unique_ptr<ClusterMonitor>> Create(const std::string& config_path);

  // Fetches the view and then every server's status, waiting up to `timeout` for each step.
  ClusterSnapshot TakeSnapshot(Duration timeout);
  // Asks only the metadata service at `address` for the view. Retries until `timeout` while the
  // service cannot use etcd, as after an election.
  Status ProbeMeta(const std::string& address, Duration timeout);

  // Sends any request of protocol/meta_messages.h.
  template <typename Request>
  Result<typename Request::Reply> CallMeta(const Request& request, Duration timeout) {
    return loop_->RunTask(meta_.Call(request, loop_->Now() + timeout));
  }

  // Sends `request` to each metadata service once.
  template <typename Request>
  std::vector<Result<typename Request::Reply>> CallEveryMeta(const Request& request,
                                                             Duration timeout) {
    std::deque<Channel> channels;
    std::vector<Task<Result<typename Request::Reply>>> calls;
    for (const std::string& address : config_.meta_addresses) {
      Channel& channel = channels.emplace_back(*loop_, *network_, credentials_, address);
      calls.push_back(channel.Call(request, loop_->Now() + timeout));
    }
    return loop_->RunTask(WhenAll(std::move(calls)));
  }

  // The channel belongs to `loop()`.
  Channel& GetChannel(const ServerInfo& server) { return *channels_.GetChannel(server); }

  const ClientConfig& config() const { return config_; }
  EpollLoop& loop() { return *loop_; }
  MetaClient& meta() { return meta_; }

 private:
  ClusterMonitor(ClientConfig config, const SecretKey& key, std::unique_ptr<EpollLoop> loop);
  Task<ServerSnapshot> QueryServer(ServerInfo info, TimePoint deadline);

  const ClientConfig config_;
  const Credentials credentials_;
  const std::unique_ptr<EpollLoop> loop_;
  const std::unique_ptr<Network> network_;
  MetaClient meta_;
  ClusterView view_;
  ChannelTable channels_{*loop_, *network_, credentials_};
};

}  // namespace stripeflow
