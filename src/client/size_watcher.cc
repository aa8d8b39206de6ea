#include "client/size_watcher.h"

#include "client/file_size.h"
#include "client/server_request.h"

namespace stripeflow::client {
namespace {

// A watcher may have missed one server of the file.
constexpr std::size_t kAnnouncementCount = 2;

Task<Status> AnnounceTruncateTo(Call& call, ServerId server, Revision revision) {
  const AnnounceTruncateRequest request{call.file(), revision};
  const Result<EmptyReply> reply = co_await CallServer(call, server, "truncate", request);
  co_return reply.status();
}

}  // namespace

void SizeWatcher::SetHandler(SizeChangeHandler handler) {
  streams_.clear();
  handler_ = std::move(handler);
}

Task<Result<std::uint64_t>> SizeWatcher::RunWatchSize(Call& call) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  const WatchSize message{call.file(),
                          {call.known_size().truncate_revision, call.known_size().size}};
  // Each server receives the watch before the query, so a change shows in one of them.
  for (const ServerId server : call.layout().servers) {
    ServerLink& link = call.servers().GetLink(server);
    if (!handler_ || !link.CheckResponsive()) continue;
    streams_.try_emplace(server, handler_, link.channel()).first->second.SendWatch(message);
  }
  co_return co_await RunGetSize(call);
}

void SizeWatcher::Stream::SendWatch(const WatchSize& message) {
  if (id_ == 0) id_ = channel_.OpenStream(*this);
  channel_.Send(id_, message);
}

void SizeWatcher::Stream::OnFrame(const Frame& frame) {
  const Result<SizeNotice> notice = Decode<SizeNotice>(frame.body);
  if (frame.type == SizeNotice::kType && notice.ok()) notices_.Spawn(HandleNotice(*notice));
}

Task<> SizeWatcher::Stream::HandleNotice(SizeNotice notice) {
  const StreamId id = id_;
  co_await handler_(notice.file);
  channel_.Send(id, notice);
}

Task<Status> AnnounceTruncate(Call& call, Revision revision) {
  TaskGroup announcements(call.loop());
  const std::vector<ServerId>& servers = call.layout().servers;
  for (std::size_t index = 0; index < std::min(kAnnouncementCount, servers.size()); ++index) {
    announcements.Spawn(AnnounceTruncateTo(call, servers[index], revision));
  }
  co_return co_await announcements.Wait();
}

}  // namespace stripeflow::client
