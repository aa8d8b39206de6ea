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

// A watcher may have missed as many servers as its size query.
std::vector<ServerId> ListAnnouncementServers(const Call& call) {
  const std::vector<ServerId>& servers = call.layout().servers;
  const std::size_t count = call.servers().GetSettings().parity_count + 1U;
  return {servers.begin(), servers.begin() + std::min(count, servers.size())};
}

// One reply suffices, since a mount keeps its watches at all servers that answer it.
Task<Status> AnnounceToAnyServer(Call& call, std::uint64_t size) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  const AnnounceTruncateRequest request{.file = call.file(), .size = size};
  const std::vector<ServerId> servers = ListAnnouncementServers(call);
  const Promise<Status> result(call.loop());
  std::size_t pending_count = servers.size();
  TaskScope requests;
  for (const ServerId server : servers) {
    requests.Spawn(CallServer(call, server, "announcement", request, RetryPolicy::kOnlyBusy),
                   [&](const Result<EmptyReply>& reply) {
                     if (--pending_count == 0 || reply.ok()) result.Set(reply.status());
                   });
  }
  co_return co_await result.Wait();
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
  WriteState state = WriteState::kInProgress;
  if ((notice.id & SizeNotice::kLateWriteBit) != 0) state = WriteState::kLate;
  if ((notice.id & SizeNotice::kAbandonedWriteBit) != 0) state = WriteState::kAbandoned;
  Task<> handling = handler_(notice.file, server_, notice.pages, state, extend_timeout);
  co_await handling;
  channel_.Send(id, notice);
}

Task<Status> AnnounceTruncate(Call& call, Revision revision, std::uint64_t size) {
  TaskGroup announcements(call.loop());
  for (const ServerId server : ListAnnouncementServers(call))
    announcements.Spawn(AnnounceTruncateTo(call, server, {call.file(), revision, size}));
  co_return co_await announcements.Wait();
}

Task<> AnnounceAttributeChange(EngineContext& engine, EngineFilePtr file, std::uint64_t size) {
  const TimePoint deadline = engine.servers.loop().Now() + 2 * kNoticeTimeout;
  Call call(engine, std::move(file), "change of attributes", deadline);
  std::ignore = co_await call.Run(AnnounceToAnyServer(call, size));
}

}  // namespace stripeflow::client
