#include "fuse/data/write_intent_table.h"

#include "meta_client/format_gate.h"
#include "protocol/format_messages.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kMaxWaitTime = 3s;
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kMonitorInterval = 1s;
constexpr Duration kIdleCheckInterval = 10s;
constexpr Duration kCloseTimeout = 2s;

bool IsAddition(const WriteIntentChange& change) {
  return change.action == WriteIntentAction::kAdd;
}

}  // namespace

void WriteIntentTable::Start(MetaClient& meta, std::function<bool()> is_aborted) {
  meta_ = &meta;
  session_.emplace(meta, ProcessIdentity(), [this, is_aborted = std::move(is_aborted)] {
    return pending_abandon_count_ == 0 && !is_aborted();
  });
}

Task<> WriteIntentTable::Stop(TimePoint deadline) {
  EventLoop& loop = meta_->loop();
  while (!live_ids_.empty() && loop.Now() < deadline) co_await SleepFor(loop, 1ms);
  sender_.CancelAll();
  monitor_.CancelAll();
  closer_.CancelAll();
  is_stopped_ = true;
  // After a failure the session expires.
  std::ignore = co_await session_->Close(loop.Now() + kCloseTimeout);
  session_.reset();
}

void WriteIntentTable::Submit(WriteIntentChange change, EventLoop& loop, ResultHandler on_result) {
  if (change.action == WriteIntentAction::kAbandon) ++pending_abandon_count_;
  meta_->loop().Post([this, entry = Entry{change, &loop, std::move(on_result)}]() mutable {
    if (is_stopped_) return;
    if (IsAddition(entry.change)) live_ids_.insert(entry.change.id);
    has_intents_ = !live_ids_.empty();
    queue_.push_back(std::move(entry));
    if (sender_.size() == 0) sender_.Spawn(SendQueuedChanges());
    if (monitor_.size() == 0) monitor_.Spawn(MonitorIntents());
    if (closer_.size() == 0) closer_.Spawn(CloseSessionWhenIdle());
  });
}

TimePoint WriteIntentTable::GetWaitDeadline(TimePoint now) const {
  return std::min(now, request_start_time_.load()) + kMaxWaitTime;
}

Task<> WriteIntentTable::SendQueuedChanges() {
  EventLoop& loop = meta_->loop();
  while (!queue_.empty()) {
    UpdateWriteIntentsRequest request{.sequence = ++last_sequence_};
    const std::size_t count = std::min(queue_.size(), UpdateWriteIntentsRequest::kMaxChangeCount);
    for (std::size_t index = 0; index < count; ++index)
      request.changes.push_back(queue_[index].change);
    request_start_time_ = loop.Now();
    Result<UpdateWriteIntentsReply> reply = co_await TrySend(request);
    while (!reply.ok()) {
      next_format_query_time_ = TimePoint::min();  // A restore of etcd can lower the version.
      co_await SleepFor(loop, kRetryDelay);
      reply = co_await TrySend(request);
    }
    request_start_time_ = TimePoint::max();
    for (const WriteIntentChange& change : request.changes) {
      const bool exists = std::ranges::count(reply->existing_ids, change.id) != 0;
      if (!exists || !IsAddition(change)) live_ids_.erase(change.id);
      has_intents_ = !live_ids_.empty();
      if (change.action == WriteIntentAction::kAbandon) --pending_abandon_count_;
      Entry& entry = queue_.front();
      entry.loop->Post([on_result = std::move(entry.on_result), exists] { on_result(exists); });
      queue_.pop_front();
    }
  }
}

Task<Result<UpdateWriteIntentsReply>> WriteIntentTable::TrySend(
    UpdateWriteIntentsRequest& request) {
  const TimePoint deadline = meta_->loop().Now() + kRequestTimeout;
  SF_CO_RETURN_IF_ERROR(co_await RefreshActiveFormat(deadline));
  if (!is_format_active_) {
    has_unstored_intents_ = true;
    UpdateWriteIntentsReply reply;
    for (const WriteIntentChange& change : request.changes) reply.existing_ids.push_back(change.id);
    co_return reply;
  }
  if (std::ranges::any_of(request.changes, IsAddition)) {
    SF_CO_ASSIGN_OR_RETURN(request.session, co_await session_->Open(deadline));
    CheckSessionLoss();
    intent_session_ = request.session;
  }
  Result<UpdateWriteIntentsReply> reply = co_await meta_->Call(request, deadline);
  if (reply.status().code() == kSessionLostError) session_->MarkLost(request.session);
  co_return reply;
}

Task<Status> WriteIntentTable::RefreshActiveFormat(TimePoint deadline) {
  const TimePoint now = meta_->loop().Now();
  if (now < next_format_query_time_) co_return Status();
  const GetActiveFormatRequest query;
  SF_CO_ASSIGN_OR_RETURN(const ActiveFormat format, co_await meta_->Call(query, deadline));
  is_format_active_ = format.version >= UpdateWriteIntentsRequest::kFormatVersion;
  next_format_query_time_ = now + FormatGate::kRefreshInterval;
  if (is_format_active_ && std::exchange(has_unstored_intents_, false)) ++generation_;
  co_return Status();
}

void WriteIntentTable::CheckSessionLoss() {
  if (intent_session_ == 0 || session_->GetExpiry(intent_session_) != TimePoint::min()) return;
  intent_session_ = 0;
  ++generation_;
}

// A file that is written without a pause keeps its intent, and sends no request.
Task<> WriteIntentTable::MonitorIntents() {
  EventLoop& loop = meta_->loop();
  while (!live_ids_.empty()) {
    co_await SleepFor(loop, kMonitorInterval);
    CheckSessionLoss();
    // The next round repeats a failed query.
    if (has_unstored_intents_)
      std::ignore = co_await RefreshActiveFormat(loop.Now() + kRequestTimeout);
  }
}

Task<> WriteIntentTable::CloseSessionWhenIdle() {
  EventLoop& loop = meta_->loop();
  while (true) {
    const std::uint64_t sequence = last_sequence_;
    co_await SleepFor(loop, kIdleCheckInterval);
    if (sequence != last_sequence_ || !live_ids_.empty() || !queue_.empty()) continue;
    intent_session_ = 0;
    // After a failure the session expires.
    std::ignore = co_await session_->Close(loop.Now() + kCloseTimeout);
    if (sequence == last_sequence_) co_return;
  }
}

}  // namespace stripeflow::mount
