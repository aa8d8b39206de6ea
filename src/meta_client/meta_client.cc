#include "meta_client/meta_client.h"

#include <iterator>

#include "base/scope_exit.h"
#include "protocol/format_messages.h"
#include "protocol/meta_space_messages.h"

namespace stripeflow {
namespace {

constexpr Duration kHedgeDelay = 750ms;
// A service that answers probes can still be the only one that is late, as when it is cut off from
// the witnesses. A call tests that after this time, and after this many times a probe's latency.
constexpr Duration kMinSpeculationDelay = 5s;
constexpr int kSpeculationLatencyFactor = 8;

bool IsRetryable(const Status& error) {
  return IsConnectionError(error) || error.code() == kMetaUnavailableError ||
         error.code() == EBUSY || error.code() == ETIMEDOUT;
}

// A service with another key or wire format counts as unreachable, until most services have refused
// the call. `handshake_errors` has an entry for each service.
Task<Result<ByteVector>> DeferHandshakeError(Task<Result<ByteVector>> attempt,
                                             const Channel& channel, std::size_t index,
                                             std::vector<Status>& handshake_errors) {
  Result<ByteVector> reply = co_await attempt;
  const int code = reply.status().code();
  const bool is_refused = (code == EACCES || code == EPROTONOSUPPORT) && !channel.GetIdentity();
  handshake_errors[index] = is_refused ? reply.status() : Status();
  const auto remaining_count = std::ranges::count_if(handshake_errors, &Status::ok);
  if (!is_refused || 2 * remaining_count < std::ssize(handshake_errors)) co_return reply;
  co_return Status(ENOTCONN, reply.status().message());
}

Task<Status> CheckFormatIsActive(Channel& channel, std::uint32_t version) {
  const GetActiveFormatRequest request;
  SF_CO_ASSIGN_OR_RETURN(const ActiveFormat active,
                         co_await channel.Call(request, TimePoint::max()));
  if (version <= active.version) co_return Status();
  co_return MakeError(EPROTONOSUPPORT,
                      "the call needs format version {}, but active_format_version={}", version,
                      active.version);
}

std::vector<std::unique_ptr<Channel>> CreateChannels(EventLoop& loop, Network& network,
                                                     const Credentials& credentials,
                                                     const std::vector<std::string>& addresses) {
  std::vector<std::unique_ptr<Channel>> channels;
  channels.reserve(addresses.size());
  for (const std::string& address : addresses)
    channels.push_back(std::make_unique<Channel>(loop, network, credentials, address));
  return channels;
}

}  // namespace

MetaClient::MetaClient(EventLoop& loop, Network& network, const Credentials& credentials,
                       const std::vector<std::string>& addresses)
    : loop_(loop),
      channels_(CreateChannels(loop, network, credentials, addresses)),
      failover_(loop, addresses.size(), kHedgeDelay, IsRetryable),
      view_fetch_ended_(loop) {
  loop.FillSecureRandom(std::as_writable_bytes(std::span(&client_id_, 1)));
}

void MetaClient::SelectService(std::uint64_t seed) {
  const std::size_t index = seed % channels_.size();
  failover_.Prefer(index);
  home_service_.emplace(loop_, failover_, channels_, index);
}

Task<bool> MetaClient::WaitUntilCopyIsDue(std::size_t index, const CallState& call) {
  const auto is_overtaken = [&](std::size_t other) { return prober_.CheckOvertaken(other, index); };
  const auto is_overdue = [&](std::size_t other) {
    return loop_.Now() - call.start_time >=
           std::max(kMinSpeculationDelay, kSpeculationLatencyFactor * prober_.GetLatency(other));
  };
  while (!std::ranges::all_of(call.pending_indexes, is_overtaken)) {
    if (!has_speculative_copy_ && std::ranges::all_of(call.pending_indexes, is_overdue))
      co_return true;
    co_await prober_.WaitForProbe();
  }
  co_return false;
}

Task<Result<ByteVector>> MetaClient::SendAttempt(std::size_t index, CallState& call) {
  bool is_speculative = false;
  if (!call.pending_indexes.empty()) is_speculative = co_await WaitUntilCopyIsDue(index, call);
  has_speculative_copy_ |= is_speculative;
  call.pending_indexes.push_back(index);
  const ScopeExit end_attempt([&] {
    if (is_speculative) has_speculative_copy_ = false;
    std::erase(call.pending_indexes, index);
  });
  TaskScope probes;
  probes.Spawn(prober_.ProbeRepeatedly(index));
  Channel& channel = *channels_[index];
  // A service of an earlier release closes the connection at each message that it lacks.
  if (call.type.format_version != 0 && call.has_lost_connection)
    SF_CO_RETURN_IF_ERROR(co_await CheckFormatIsActive(channel, call.type.format_version));
  Result<ByteVector> reply =
      co_await channel.CallEncoded(call.type.message_type, call.body, TimePoint::max());
  call.has_lost_connection |= IsConnectionError(reply.status());
  co_return reply;
}

Task<Result<ByteVector>> MetaClient::CallEncoded(CallType type, ByteVector body,
                                                 TimePoint deadline) {
  CallState state{type, std::move(body), loop_.Now()};
  std::vector<Status> handshake_errors(channels_.size());
  Task<Result<ByteVector>> call = failover_.Call<ByteVector>(
      [&](std::size_t index) {
        return DeferHandshakeError(SendAttempt(index, state), *channels_[index], index,
                                   handshake_errors);
      },
      deadline);
  Result<ByteVector> reply = co_await call;
  if (home_service_) home_service_->NoteCall(loop_.Now() - state.start_time);
  if (reply.status().code() != ETIMEDOUT) co_return reply;
  std::vector<std::string> addresses;
  for (const auto& channel : channels_) addresses.push_back(channel->address());
  std::string message = reply.status().message();
  for (const Status& error : handshake_errors) {
    if (!error.ok() && error.message() != reply.status().message())
      message += "; " + error.message();
  }
  co_return Status(ETIMEDOUT, message)
      .WithContext(
          fmt::format("call to the metadata service at {} timed out", fmt::join(addresses, ",")));
}

// No outcome expires before `deadline`. So until then, kOutdatedEpochError shows that no copy was
// applied, and the request may continue under a new id.
Task<Result<ByteVector>> MetaClient::CallMutation(CallType type,
                                                  Function<ByteVector(RequestId)> encode,
                                                  TimePoint deadline) {
  deadline = std::min(deadline, loop_.Now() + kMaxMutationRetryTime);
  while (true) {
    const RequestId id{client_id_, ++last_sequence_, request_epoch_};
    Result<ByteVector> reply = co_await CallEncoded(type, encode(id), deadline);
    if (reply.status().code() != kOutdatedEpochError) co_return reply;
    if (request_epoch_ != id.epoch) continue;
    const GetRequestEpochRequest request;
    SF_CO_ASSIGN_OR_RETURN(const RequestEpochReply current, co_await Call(request, deadline));
    request_epoch_ = current.epoch;
  }
}

Task<Result<EntryVersion>> MetaClient::ReadEntryVersion(PathReference path, TimePoint deadline) {
  // Without its trailing slashes the path names the entry itself, even if that is a symlink.
  while (path.path.size() > 1 && path.path.ends_with('/')) path.path.pop_back();
  const LookupRequest request{.path = std::move(path)};
  const Result<FileInfo> file = co_await Call(request, deadline);
  if (file.ok()) co_return GetEntryVersion(*file);
  if (file.status().code() == ENOENT) co_return EntryVersion();
  co_return file.status();
}

Task<Result<RemoveReply>> MetaClient::Remove(RemoveRequest request, TimePoint deadline,
                                             std::atomic<FileId>* unlinked_file) {
  for (bool has_version = request.expected.file != 0;; has_version = false) {
    if (!has_version) {
      SF_CO_ASSIGN_OR_RETURN(request.expected, co_await ReadEntryVersion(request.path, deadline));
    }
    if (unlinked_file != nullptr) *unlinked_file = request.expected.file;
    Result<RemoveReply> reply = co_await Call(request, deadline);
    if (reply.status().code() != kPreconditionError) co_return reply;
  }
}

Task<Result<RemoveReply>> MetaClient::Rename(RenameRequest request, TimePoint deadline,
                                             std::atomic<FileId>* unlinked_file) {
  for (bool has_versions = request.expected_source.file != 0;; has_versions = false) {
    if (!has_versions) {
      Task<Result<EntryVersion>> target = ReadEntryVersion(request.target, deadline);
      target.Start();
      SF_CO_ASSIGN_OR_RETURN(request.expected_source,
                             co_await ReadEntryVersion(request.source, deadline));
      SF_CO_ASSIGN_OR_RETURN(request.expected_target, co_await target);
    }
    if (unlinked_file != nullptr) *unlinked_file = request.expected_target.file;
    Result<RemoveReply> reply = co_await Call(request, deadline);
    if (reply.status().code() != kPreconditionError) co_return reply;
  }
}

Task<Result<FileInfo>> MetaClient::SetAttributes(SetAttributesRequest request, TimePoint deadline) {
  const LookupRequest lookup{.path = {.base = request.file}};
  if (request.modification_time_ns)
    SF_CO_RETURN_IF_ERROR(co_await GetView(Duration::max(), deadline));
  request.call_time_ns = std::max(request.call_time_ns, clock_.GetUnixTimeNs());
  while (true) {
    if (request.mode || request.uid || request.gid) {
      SF_CO_ASSIGN_OR_RETURN(const FileInfo file, co_await Call(lookup, deadline));
      request.expected_permission_version = file.permission_version;
    }
    Result<FileInfo> reply = co_await Call(request, deadline);
    if (reply.status().code() != kPreconditionError) co_return reply;
  }
}

Task<Result<FileInfo>> MetaClient::SetExtendedAttribute(SetExtendedAttributeRequest request,
                                                        TimePoint deadline) {
  const LookupRequest lookup{.path = {.base = request.file}};
  request.call_time_ns = std::max(request.call_time_ns, clock_.GetUnixTimeNs());
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const FileInfo file, co_await Call(lookup, deadline));
    request.expected_version = request.GetVersion(file);
    Result<FileInfo> reply = co_await Call(request, deadline);
    if (reply.status().code() != kPreconditionError) co_return reply;
  }
}

Task<Result<RegisterReply>> MetaClient::Register(RegisterRequest request, TimePoint deadline) {
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const auto view, co_await GetView(Duration::zero(), deadline));
    const ServerInfo* server = view->FindServer(request.server);
    request.expected_incarnation = server != nullptr ? server->incarnation : 0;
    Result<RegisterReply> reply = co_await Call(request, deadline);
    if (reply.ok()) UpdateView(reply->view);
    if (reply.status().code() != kPreconditionError) co_return reply;
  }
}

Task<Result<std::vector<DirectoryEntry>>> MetaClient::ReadDirectory(PathReference path,
                                                                    TimePoint deadline) {
  std::vector<DirectoryEntry> entries;
  ReadDirectoryRequest request{.path = std::move(path)};
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(DirectoryPage page, co_await Call(request, deadline));
    std::ranges::move(page.entries, std::back_inserter(entries));
    if (!page.has_more || entries.empty()) co_return entries;
    request = {.path = {.base = page.directory}, .after_name = entries.back().name};
  }
}

Task<Result<std::shared_ptr<const ClusterView>>> MetaClient::GetView(Duration max_age,
                                                                     TimePoint deadline) {
  const TimePoint now = loop_.Now();
  const std::uint64_t earlier_request_count = view_request_count_;
  while (true) {
    const bool is_requested_later = view_request_number_ > earlier_request_count;
    const bool is_recent = max_age > Duration::zero() && view_request_number_ != 0 &&
                           now - view_request_time_ <= max_age;
    if (is_requested_later || is_recent) co_return view_;
    if (!is_fetching_view_) {
      SF_CO_RETURN_IF_ERROR(co_await FetchView(deadline));
      continue;
    }
    const bool is_notified = co_await view_fetch_ended_.WaitUntil(deadline);
    if (!is_notified) co_return MakeError(ETIMEDOUT, "request for the cluster view timed out");
  }
}

Task<Status> MetaClient::FetchView(TimePoint deadline) {
  is_fetching_view_ = true;
  const ScopeExit end_fetch([this] {
    is_fetching_view_ = false;
    view_fetch_ended_.NotifyAll();
  });
  const std::uint64_t request_number = ++view_request_count_;
  const TimePoint request_time = loop_.Now();
  const auto known_view = view_ ? view_ : std::make_shared<const ClusterView>();
  const GetClusterViewRequest request{known_view->revision};
  SF_CO_ASSIGN_OR_RETURN(ClusterView update, co_await Call(request, deadline));
  clock_.AddSample(update.service_time_ns, request_time);
  if (!view_ || update.revision > view_->revision)
    UpdateView(known_view->ApplyUpdate(std::move(update)));
  view_request_number_ = request_number;
  view_request_time_ = request_time;
  co_return Status();
}

void MetaClient::UpdateView(ClusterView view) {
  if (!view_ || view.revision > view_->revision) {
    view_ = std::make_shared<const ClusterView>(std::move(view));
  }
}

}  // namespace stripeflow
