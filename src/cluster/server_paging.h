#pragma once

#include "base/async.h"
#include "cluster/cluster_monitor.h"

namespace stripeflow {

inline constexpr Duration kPageTimeout = 5min;
inline constexpr Duration kMaxPageRetryTime = 30s;
inline constexpr Duration kServerRetryDelay = 200ms;

// Repeats a request for which `server` asks for a retry, within `timeout` and kMaxPageRetryTime.
template <typename Request>
Task<Result<typename Request::Reply>> CallWithRetries(ClusterMonitor& monitor,
                                                      const ServerInfo& server, Request request,
                                                      Duration timeout) {
  EventLoop& loop = monitor.loop();
  for (int retry_count = 1;; ++retry_count) {
    auto reply = co_await monitor.GetChannel(server).Call(request, loop.Now() + timeout);
    if (reply.status().code() != kRetryError ||
        retry_count * kServerRetryDelay >= std::min(timeout, kMaxPageRetryTime)) {
      co_return reply;
    }
    co_await SleepFor(loop, kServerRetryDelay);
  }
}

// Sends the requests of one paged call to `server`. `on_page` gets each reply and returns the next
// request, or nullopt after the last page.
template <typename Request, typename PageHandler>
Task<Status> CallPages(ClusterMonitor& monitor, ServerInfo server, const PageHandler& on_page,
                       Duration timeout) {
  for (std::optional<Request> request = Request(); request;) {
    const auto reply = co_await CallWithRetries(monitor, server, *request, timeout);
    if (!reply.ok()) co_return reply.status().WithContext(fmt::format("server={}", server.id));
    request = on_page(*reply);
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
