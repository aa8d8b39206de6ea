#include "client/size/notice_waiter.h"

#include "protocol/size_watch_messages.h"

namespace stripeflow::client {
namespace {

// A watcher drops its pages by itself if the server fails, within kNoticeTimeout.
constexpr Duration kServerTimeout = 2 * kNoticeTimeout;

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

}  // namespace

void NoticeWaiter::RecordPendingNotices(ServerPool& servers, FileId file, ServerId server) {
  std::shared_ptr<Progress>& progress = polls_[{file, server}];
  if (!progress) progress = std::make_shared<Progress>(servers.loop());
  if (++progress->recorded_count == 1) tasks_.Spawn(PollServer(servers, file, server));
}

Task<> NoticeWaiter::WaitForWatchers(FileId file, const std::set<ServerId>* servers) {
  std::vector<std::pair<std::shared_ptr<Progress>, std::uint64_t>> targets;
  for (auto poll = polls_.lower_bound({file, 0}); poll != polls_.end() && poll->first.first == file;
       ++poll) {
    if (servers != nullptr && !servers->contains(poll->first.second)) continue;
    targets.emplace_back(poll->second, poll->second->recorded_count);
  }
  for (const auto& [progress, recorded_count] : targets) {
    while (progress->ended_count < recorded_count) co_await progress->changed.Wait();
  }
}

Task<> NoticeWaiter::PollServer(ServerPool& servers, FileId file, ServerId server) {
  const std::shared_ptr<Progress> progress = polls_.at({file, server});
  while (progress->ended_count < progress->recorded_count) {
    const std::uint64_t recorded_count = progress->recorded_count;
    co_await WaitAtServer(servers, file, server);
    progress->ended_count = recorded_count;
    progress->changed.NotifyAll();
  }
  polls_.erase({file, server});
}

}  // namespace stripeflow::client
