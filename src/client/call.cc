#include "client/call.h"

#include <map>

#include "client/connections/server_request.h"
#include "client/write/mode_change.h"
#include "protocol/mode_age.h"

namespace stripeflow::client {
namespace {

constexpr std::size_t kMaxNamedServerCount = 3;
constexpr Duration kDeliveryPollInterval = 200ms;

}  // namespace

const Placement& Call::GetPlacement() {
  if (placement_view_ != engine_.meta.cached_view()) {
    placement_view_ = engine_.meta.cached_view();
    if (file_->placement_view.lock() != placement_view_) {
      file_->placement_view = placement_view_;
      file_->placement = Placement(*placement_view_, layout());
    }
    placement_ = file_->placement;
  }
  return placement_;
}

std::size_t Call::GetFlowChunkCount() const {
  return std::clamp<std::size_t>(options().slice_size_per_server / GetChunkSize(), 1,
                                 kMaxFlowChunkCount);
}

Task<Status> Call::RunWithinVersionLifetime(Task<Status> task,
                                            std::optional<TimePoint> start_time) {
  const TimePoint expiry =
      start_time.value_or(loop().Now()) + servers().GetSettings().GetVersionLifetime();
  RunningTask<Status> running(loop(), std::move(task));
  const bool is_done = co_await running.WaitUntil(expiry);
  if (is_done && loop().Now() < expiry) co_return running.TakeResult();
  co_return DescribeTimeout(
      fmt::format("version_lifetime_ms={} exceeded", servers().GetSettings().version_lifetime_ms));
}

void Call::RecordWriteTime(std::int64_t time_ns) {
  file_->write_time_ns = std::max(file_->write_time_ns, time_ns);
  file_->clock->ObserveTime(time_ns);
}

std::int64_t Call::IssueFileTime() {
  return file_->clock->IssueTime(engine_.meta.clock(), loop().Now());
}

void Call::RecordAck(ServerId server, const WriteAck& ack) {
  RecordProgress();
  write_time_check_.RecordAck(ack);
  engine_.write_order.RecordAppends(file(), ack.appends);
  RecordModeAge(*this, GetModeAgeUs(ack.appends));
  if (!ack.has_pending_notices) return;
  notifying_servers_.insert(server);
  engine_.notice_waiter.RecordPendingNotices(servers(), file(), server);
}

void Call::RecordFailover(const Status& error) {
  last_failover_ = error.message();
  ++statistics().retry_count;
}

TimePoint Call::GetPollTime() const {
  if (progress_time_ == nullptr) return deadline_;
  // Concurrent calls round to the same times, so that they wake their thread only once.
  const TimePoint time = loop().Now() + kDeliveryPollInterval;
  return std::min(deadline_, time - time.time_since_epoch() % (kDeliveryPollInterval / 4));
}

void Call::PollDeliveries() {
  for (ServerRequest* request : requests_) {
    if (request->PollDelivery()) RecordProgress();
  }
}

Status Call::DescribeTimeout(std::string_view reason) const {
  // The oldest request of each server, with unresponsive servers first.
  std::map<std::pair<bool, ServerId>, const ServerRequest*> oldest_requests;
  for (const ServerRequest* request : requests_) {
    ServerLink& link = request->link();
    oldest_requests.try_emplace({link.CheckResponsive(), link.id()}, request);
  }
  std::string message(reason);
  std::size_t named_count = 0;
  for (const auto& entry : oldest_requests) {
    if (named_count++ == kMaxNamedServerCount) {
      message += fmt::format("; {} more servers", oldest_requests.size() - kMaxNamedServerCount);
      break;
    }
    message += "; " + entry.second->Describe();
  }
  if (!last_failover_.empty()) message += "; last failover: " + last_failover_;
  return {ETIMEDOUT, message};
}

}  // namespace stripeflow::client
