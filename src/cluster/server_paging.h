#pragma once

#include "base/async.h"
#include "cluster/cluster_monitor.h"

namespace stripeflow {

inline constexpr Duration kPageTimeout = 5min;
inline constexpr Duration kMaxPageRetryTime = 30s;

// Sends the requests of one paged call to `server`. `on_page` gets each reply and returns the next
// request, or nullopt after the last page. A page that asks for a retry gets one each second,
// within `timeout` and kMaxPageRetryTime.
template <typename Request, typename PageHandler>
Task<Status> CallPages(ClusterMonitor& monitor, ServerInfo server, const PageHandler& on_page,
                       Duration timeout) {
  EventLoop& loop = monitor.loop();
  std::optional<Request> request = Request();
  for (int retry_count = 0; request;) {
    const auto reply = co_await monitor.GetChannel(server).Call(*request, loop.Now() + timeout);
    if (reply.ok()) {
      request = on_page(*reply);
      retry_count = 0;
    } else if (reply.status().code() == kRetryError &&
               ++retry_count * 1s < std::min(timeout, kMaxPageRetryTime)) {
      co_await SleepFor(loop, 1s);
    } else {
      co_return reply.status().WithContext(fmt::format("server={}", server.id));
    }
  }
  co_return Status();
}

// Runs CallPages on all `servers` at once, to the end, and returns the first error.
template <typename Request, typename PageHandler>
Status CallPagesOnServers(ClusterMonitor& monitor, const std::vector<ServerInfo>& servers,
                          const PageHandler& on_page, Duration timeout = kPageTimeout) {
  std::vector<Task<Status>> calls;
  calls.reserve(servers.size());
  for (const ServerInfo& server : servers) {
    calls.push_back(CallPages<Request>(monitor, server, on_page, timeout));
  }
  for (const Status& status : monitor.loop().RunTask(WhenAll(std::move(calls)))) {
    SF_RETURN_IF_ERROR(status);
  }
  return {};
}

}  // namespace stripeflow
