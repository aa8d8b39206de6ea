#include "client/size/size_watcher.h"

#include "client/connections/server_request.h"
#include "client/size/file_size.h"

namespace stripeflow::client {
namespace {

WatchSize MakeSizeWatch(FileId file, KnownSize known) {
  return {file, {known.truncate_revision, known.size}};
}

Task<Status> AnnounceTruncateTo(Call& call, ServerId server, AnnounceTruncateRequest request) {
  const Result<EmptyReply> reply = co_await CallServer(call, server, "truncate", request);
  co_return reply.status();
}

}  // namespace

void SizeWatcher::SetHandler(SizeChangeHandler handler) {
  streams_.clear();
  handler_ = std::move(handler);
}

SizeWatcher::Stream& SizeWatcher::GetStream(ServerLink& link) {
  return streams_.try_emplace(link.id(), handler_, link.id(), link.channel()).first->second;
}

void SizeWatcher::SendSizeWatch(ServerLink& link, const EngineFile& file) {
  if (handler_) GetStream(link).SendWatch(MakeSizeWatch(file.handle.id, file.known_size));
}

Task<Result<std::uint64_t>> SizeWatcher::RunWatchSize(Call& call, bool requests_lease) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  const WatchSize message = MakeSizeWatch(call.file(), call.known_size());
  // Each server receives the watch before the query, so a change shows in one of them.
  call.before_size_query() = [this, message](ServerLink& link) {
    if (handler_) GetStream(link).SendWatch(message);
  };
  co_return co_await RunGetSize(call, requests_lease);
}

Task<Status> SizeWatcher::RunWatchPages(Call& call, std::vector<ServerId> servers,
                                        Duration page_age) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  const WatchPages message{call.file(), static_cast<std::uint64_t>(page_age / 1us)};
  for (const ServerId server : servers)
    GetStream(call.servers().GetLink(server)).SendWatch(message);
  co_return Status();
}

void SizeWatcher::Stream::OnFrame(const Frame& frame) {
  const Result<SizeNotice> notice = Decode<SizeNotice>(frame.body);
  if (frame.type == SizeNotice::kType && notice.ok()) notices_.Spawn(HandleNotice(*notice));
}

Task<> SizeWatcher::Stream::HandleNotice(SizeNotice notice) {
  const StreamId id = id_;
  const auto extend_timeout = [&] {
    channel_.Send(id, SizeNotice{.file = notice.file, .id = notice.id, .is_delayed = true});
  };
  const bool is_late_write = (notice.id & SizeNotice::kLateWriteBit) != 0;
  Task<> handling = handler_(notice.file, server_, notice.pages, is_late_write, extend_timeout);
  co_await handling;
  channel_.Send(id, notice);
}

Task<Status> AnnounceTruncate(Call& call, Revision revision, std::uint64_t size) {
  TaskGroup announcements(call.loop());
  const std::vector<ServerId>& servers = call.layout().servers;
  // A watcher may have missed as many servers as its size query.
  const std::size_t count = call.servers().GetSettings().parity_count + 1U;
  for (std::size_t index = 0; index < std::min(count, servers.size()); ++index) {
    announcements.Spawn(AnnounceTruncateTo(call, servers[index], {call.file(), revision, size}));
  }
  co_return co_await announcements.Wait();
}

}  // namespace stripeflow::client
