#include "client/connections/server_request.h"

#include <algorithm>

#include "client/write/mode_change.h"

namespace stripeflow::client {
namespace {

constexpr int kRefreshFailureCount = 4;
constexpr Duration kLookupTimeout = 2s;

}  // namespace

bool IsTransientError(const Status& error) {
  return IsConnectionError(error) || error.code() == kRetryError || error.code() == EBUSY;
}

ServerRequest::ServerRequest(Call& call, ServerId server, const char* purpose, RetryPolicy policy)
    : call_(call),
      link_(call.servers().GetLink(server)),
      purpose_(purpose),
      policy_(policy),
      position_(call.requests_.insert(call.requests_.end(), this)) {
  link_.BeginRequest();
}

ServerRequest::~ServerRequest() {
  link_.EndRequest();
  call_.requests_.erase(position_);
}

Task<Status> ServerRequest::WaitForRetry(Status error) {
  last_error_ = std::move(error);
  has_new_data_ = false;
  queued_size_ = 0;
  EventLoop& loop = call_.loop();
  MetaClient& meta = call_.engine().meta;
  if (last_error_.code() == EACCES) {
    // Unless the metadata services refuse the key too, another cluster has the server's address.
    const auto view = co_await meta.GetView(0s, loop.Now() + kLookupTimeout);
    if (view.status().code() != EACCES) last_error_ = Status(ENOTCONN, last_error_.message());
  } else if (IsConnectionError(last_error_) && call_.servers().is_key_refused()) {
    // The server may have a new address, which only a client with the new key can learn.
    const auto view = co_await meta.GetView(0s, loop.Now() + kLookupTimeout);
    if (view.status().code() == EACCES) last_error_ = view.status();
  }
  TimePoint retry_time;
  if (IsConnectionError(last_error_)) {
    retry_time = link_.RecordConnectionFailure();
  } else {
    link_.RecordReply();
    // A server without a lease may have lost its shard.
    if ((last_error_.code() == kRetryError && failure_count_ >= kRefreshFailureCount) ||
        last_error_.code() == kNoDiskError) {
      call_.servers().RefreshView();
    }
    const Duration requested_delay = AddJitter(loop, 2 * std::exchange(retry_delay_, {}));
    retry_time = loop.Now() + std::max(requested_delay, ComputeBackoff(loop, failure_count_++));
  }
  const bool is_busy = last_error_.code() == EBUSY;
  if (!is_busy && (policy_ == RetryPolicy::kOnlyBusy || !IsTransientError(last_error_))) {
    co_return Status(last_error_.code(), Describe());
  }
  ++(is_busy ? call_.statistics().busy_count : call_.statistics().retry_count);
  co_await SleepUntil(loop, retry_time);
  if (meta.cached_view()->FindServer(link_.id()) != nullptr) co_return Status();
  // The server is newer than the cached view, or it was removed after its last file was deleted.
  const LookupRequest lookup{.path = {call_.file()}};
  const Result<FileInfo> file = co_await meta.Call(lookup, loop.Now() + kLookupTimeout);
  if (!file.ok()) co_return file.status().code() == ESTALE ? file.status() : Status();
  // A restore of etcd brings the names of deleted files back.
  const auto view = co_await meta.GetView(0s, loop.Now() + kLookupTimeout);
  if (!view.ok() || (*view)->restore_state != RestoreState::kFinished ||
      (*view)->FindServer(link_.id()) != nullptr)
    co_return Status();
  co_return MakeError(ESTALE, "file={} was deleted before server={} was removed", call_.file(),
                      link_.id());
}

bool ServerRequest::PollDelivery() {
  if (!has_new_data_ && delivered_size_ >= queued_size_) return false;
  const Channel::Progress progress = link_.channel().GetProgress();
  if (std::exchange(has_new_data_, false)) queued_size_ = progress.queued_size;
  return std::exchange(delivered_size_, progress.delivered_size) < progress.delivered_size;
}

std::string ServerRequest::Describe() const {
  return fmt::format("{} on server {} at {}: {}", purpose_, link_.id(), link_.channel().address(),
                     last_error_.ok() ? "no answer" : last_error_.message());
}

Task<Result<Incarnation>> FetchIncarnation(Call& call, ServerId server, RetryPolicy policy) {
  const PingRequest request;
  for (;;) {
    SF_CO_RETURN_IF_ERROR(co_await CallServer(call, server, "probe", request, policy));
    const auto identity = call.servers().GetLink(server).channel().GetIdentity();
    if (identity) co_return identity->incarnation;
  }
}

Task<Result<VersionGrant>> FetchVersion(Call& call, ServerId home, std::uint64_t end_offset) {
  const VersionRequest request{call.file(), end_offset};
  const Result<VersionGrant> grant = co_await CallServer(call, home, "version request", request);
  if (grant.ok()) RecordModeAge(call, grant->mode_age_us);
  co_return grant;
}

}  // namespace stripeflow::client
