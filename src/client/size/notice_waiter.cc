#include "client/size/notice_waiter.h"

#include "protocol/fence_messages.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::client {
namespace {

// A watcher drops its pages by itself if the server fails, within kNoticeTimeout.
constexpr Duration kServerTimeout = 2 * kNoticeTimeout;
// A home that refuses this many connections in a row is down. A wait for its restart would delay
// the error of a write past its timeout.
constexpr int kMaxConnectionErrorCount = 4;

Task<> WaitAtServer(ServerPool& servers, FileId file, ServerId server) {
  EventLoop& loop = servers.loop();
  const WaitForWatchersRequest request{file};
  TimePoint deadline = loop.Now() + kServerTimeout;
  for (int failure_count = 0; loop.Now() < deadline;) {
    const Result<WaitForWatchersReply> reply =
        co_await servers.GetLink(server).channel().Call(request, deadline);
    if (!reply.ok()) {
      const TimePoint retry_time = loop.Now() + ComputeBackoff(loop, failure_count++);
      co_await SleepUntil(loop, std::min(deadline, retry_time));
    } else if (reply->has_pending_notices) {
      deadline = loop.Now() + kServerTimeout;
    } else {
      break;
    }
  }
}

// Returns whether the data that has been sent to `home` is visible, or never will be.
Task<bool> FenceHome(ServerPool& servers, FileId file, ServerId home) {
  EventLoop& loop = servers.loop();
  const FenceChangesRequest request{file};
  const TimePoint deadline = loop.Now() + kNoticeTimeout;
  co_await YieldToLoop(loop);
  int connection_error_count = 0;
  for (int failure_count = 0; loop.Now() < deadline;) {
    const Result<FenceChangesReply> reply =
        co_await servers.GetLink(home).channel().Call(request, deadline);
    if (reply.ok()) co_return true;
    connection_error_count = IsConnectionError(reply.status()) ? connection_error_count + 1 : 0;
    if (connection_error_count == kMaxConnectionErrorCount) break;
    const TimePoint retry_time = loop.Now() + ComputeBackoff(loop, failure_count++);
    co_await SleepUntil(loop, std::min(deadline, retry_time));
  }
  co_return false;
}

}  // namespace

void NoticeWaiter::RecordPendingNotices(ServerPool& servers, FileId file, ServerId server) {
  StartPoll(servers, {file, server, /*has_failed=*/false});
}

void NoticeWaiter::RecordFailedWrite(ServerPool& servers, FileId file, ServerId home) {
  StartPoll(servers, {file, home, /*has_failed=*/true});
}

void NoticeWaiter::StartPoll(ServerPool& servers, Key key) {
  std::shared_ptr<Progress>& progress = polls_[key];
  if (!progress) progress = std::make_shared<Progress>(servers.loop());
  if (++progress->recorded_count == 1) tasks_.Spawn(PollServer(servers, key));
}

Task<> NoticeWaiter::WaitForWatchers(FileId file, const std::set<ServerId>* servers) {
  std::vector<std::pair<std::shared_ptr<Progress>, std::uint64_t>> targets;
  for (auto poll = polls_.lower_bound({file, 0, false}); poll != polls_.end(); ++poll) {
    const auto [polled_file, server, has_failed] = poll->first;
    if (polled_file != file) break;
    if (servers != nullptr && (has_failed || !servers->contains(server))) continue;
    targets.emplace_back(poll->second, poll->second->recorded_count);
  }
  for (const auto& [progress, recorded_count] : targets) {
    while (progress->ended_count < recorded_count) co_await progress->changed.Wait();
  }
}

Task<> NoticeWaiter::PollServer(ServerPool& servers, Key key) {
  const auto [file, server, has_failed] = key;
  const std::shared_ptr<Progress> progress = polls_.at(key);
  while (progress->ended_count < progress->recorded_count) {
    const std::uint64_t recorded_count = progress->recorded_count;
    bool has_notices = true;
    if (has_failed) has_notices = co_await FenceHome(servers, file, server);
    if (has_notices) co_await WaitAtServer(servers, file, server);
    progress->ended_count = recorded_count;
    progress->changed.NotifyAll();
  }
  polls_.erase(key);
}

}  // namespace stripeflow::client
