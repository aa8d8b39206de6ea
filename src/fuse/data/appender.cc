#include "fuse/data/appender.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kIdleTime = 20ms;
// A mount that appends without pause leaves the lock free for kYieldTime after each kMaxHoldTime.
constexpr Duration kMaxHoldTime = 500ms;
constexpr Duration kYieldTime = 50ms;
// The three times above grow with the latency of an unlock past kIdleTime, up to this factor.
// Otherwise a slow metadata service would commit a lock and an unlock for each append.
constexpr int kMaxTimeFactor = 10;

}  // namespace

Appender::Appender(ClusterLink& link, FileId id, EngineFilePtr file, KernelSize& kernel_size)
    : link_(link),
      id_(id),
      file_(std::move(file)),
      kernel_size_(kernel_size),
      mutex_(link.loop(), 1),
      idle_timer_(link.loop()) {}

Task<Result<std::uint64_t>> Appender::Append(ByteView data, Writer writer) {
  return Write([](AppendPosition end) { return end.offset; }, data, writer);
}

Task<Result<std::uint64_t>> Appender::ContinueAppend(ByteView data, Writer writer,
                                                     bool may_be_new_call) {
  // An extension returns only once the inode has its size, which a new call would start at, or
  // after kNoticeTimeout. Until then, the two calls are concurrent. It does not wait for an
  // inflated inode.
  const bool is_ambiguous =
      may_be_new_call &&
      (kernel_size_.is_inflated() || link_.loop().Now() >= last_append_time_ + kNoticeTimeout);
  const auto select_offset = [this, is_ambiguous](AppendPosition end) -> Result<std::uint64_t> {
    if (is_ambiguous && end.offset > last_append_end_) {
      return MakeError(ESTALE, "size={} is past offset={}, where an append may have to continue",
                       end.offset, last_append_end_);
    }
    return std::min(last_append_end_, end.offset);
  };
  return Write(select_offset, data, writer);
}

Task<Result<std::uint64_t>> Appender::AppendAt(std::uint64_t expected_offset, ByteView data,
                                               Writer writer, pid_t thread_id) {
  std::optional<AppendPosition> earlier_end;
  if (const auto entry = refusal_ends_.extract(thread_id)) earlier_end = entry.mapped();
  const auto select_offset = [=, this](AppendPosition end) -> Result<std::uint64_t> {
    // The append precedes the extensions since its first attempt, so they cannot starve it.
    const bool has_only_grown =
        earlier_end && earlier_end->truncate_revision == end.truncate_revision;
    const std::uint64_t min_offset = has_only_grown ? earlier_end->offset : end.offset;
    if (min_offset <= expected_offset && expected_offset <= end.offset) return expected_offset;
    return MakeError(ESTALE, "size={} differs from the append's offset={}", end.offset,
                     expected_offset);
  };
  AppendPosition last_end;
  Task<Result<std::uint64_t>> write =
      Write([&](AppendPosition end) { return select_offset(last_end = end); }, data, writer);
  Result<std::uint64_t> offset = co_await write;
  if (offset.status().code() == ESTALE) refusal_ends_[thread_id] = last_end;
  co_return offset;
}

bool Appender::RecordRequest(pid_t thread_id, Extent extent, std::uint64_t call_size) {
  const std::pair call(thread_id, call_size);
  const bool is_first = std::exchange(current_call_, call) != call ||
                        call_remainder_.size < extent.size ||
                        call_remainder_.offset != extent.offset;
  const std::uint64_t size = is_first ? std::max(call_size, extent.size) : call_remainder_.size;
  call_remainder_ = {extent.end(), size - extent.size};
  return is_first;
}

bool Appender::RecordOpaqueRequest(pid_t thread_id, Extent extent) {
  if (!kernel_size_.may_append_continue()) RecordCallEnd();
  return RecordRequest(thread_id, extent, UINT64_MAX);
}

Task<Result<std::uint64_t>> Appender::WriteUnlessOccupied(std::uint64_t offset, ByteView data,
                                                          Writer writer) {
  return Write([offset](AppendPosition /*end*/) { return offset; }, data, writer);
}

Task<Status> Appender::Replace(std::uint64_t offset, ByteView replaced_data, ByteView data,
                               Writer writer, Function<Status()> check) {
  const auto select_offset = [offset](AppendPosition end) -> Result<std::uint64_t> {
    if (offset < end.offset) return offset;
    return MakeError(ESTALE, "size={} is not above offset={}", end.offset, offset);
  };
  const Replacement replacement{replaced_data, std::move(check)};
  const Result<std::uint64_t> result = co_await Write(select_offset, data, writer, &replacement);
  co_return result.status();
}

Task<Result<std::uint64_t>> Appender::Write(OffsetSelector select_offset, ByteView data,
                                            Writer writer, const Replacement* replacement) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  idle_timer_.Cancel();
  const ScopeExit start_idle_timer([this] { StartIdleTimer(); });
  const TimePoint deadline = link_.GetDeadline();
  while (true) {
    const auto offset = co_await TryWrite(select_offset, data, writer, replacement, deadline);
    if (offset.status().code() != kSessionLostError) SF_CO_RETURN_IF_ERROR(offset);
    SF_CO_RETURN_IF_ERROR(co_await link_.VerifyLocks(writer.session));
    if (offset.ok() && *offset) co_return **offset;
  }
}

Task<Result<std::optional<std::uint64_t>>> Appender::TryWrite(const OffsetSelector& select_offset,
                                                              ByteView data, Writer writer,
                                                              const Replacement* replacement,
                                                              TimePoint deadline) {
  SF_CO_RETURN_IF_ERROR(co_await AcquireLock());
  const TimePoint start_time = link_.loop().Now();
  SF_CO_ASSIGN_OR_RETURN(const AppendPosition end,
                         co_await link_.engine().GetEndPosition(file_, deadline));
  SF_CO_ASSIGN_OR_RETURN(const std::uint64_t offset, select_offset(end));
  const auto check_locks = [this, writer, replacement] {
    for (const SessionId session : {session_, writer.session}) {
      if (session != 0 && link_.session().GetExpiry(session) <= link_.loop().Now())
        return MakeSessionLostError(session);
    }
    if (writer.request != nullptr)
      writer.request->SetInterruptPolicy(InterruptPolicy::kFatalSignal);
    return replacement != nullptr ? replacement->check() : Status();
  };
  const AppendPosition position{offset, end.truncate_revision,
                                replacement != nullptr ? replacement->data : ByteView()};
  auto append = link_.engine().TryAppend(file_, position, data, check_locks, deadline);
  SF_CO_ASSIGN_OR_RETURN(const AppendOutcome outcome, co_await append);
  if (outcome == AppendOutcome::kConflict) {
    if (offset >= end.offset) co_return std::optional<std::uint64_t>();
    co_return MakeError(
        ESTALE, "the call may be an append, and another client has changed the file at offset={}",
        offset);
  }
  // While the lock is held, such an announcement is a delayed one of an earlier holder.
  if (outcome == AppendOutcome::kOverlapped)
    SF_CO_RETURN_IF_ERROR(co_await link_.VerifyLocks(session_));
  if (replacement == nullptr) {
    last_append_end_ = offset + data.size();
    last_append_time_ = start_time;
  }
  co_return std::optional(offset);
}

void Appender::StartIdleTimer() {
  idle_timer_.StartAfter(time_factor_ * kIdleTime, [this] {
    if (kernel_size_.CheckAppendMayContinue()) return StartIdleTimer();
    tasks_.Spawn(ReleaseLock());
  });
}

Task<> Appender::ReleaseLock() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  co_await SendUnlock();
}

Task<Status> Appender::AcquireLock() {
  EventLoop& loop = link_.loop();
  if (loop.Now() < link_.session().GetExpiry(session_)) {
    if (loop.Now() < grant_time_ + time_factor_ * kMaxHoldTime) co_return Status();
    if (kernel_size_.CheckAppendMayContinue()) co_return Status();
    co_await SendUnlock();
    co_await SleepFor(loop, time_factor_ * kYieldTime);
  }
  pin_ = link_.PinSession();
  const FileLock lock{.kind = LockKind::kAppend, .mode = LockMode::kExclusive};
  SF_CO_ASSIGN_OR_RETURN(session_, co_await link_.AcquireLock(id_, lock, link_.GetDeadline()));
  grant_time_ = loop.Now();
  co_return Status();
}

Task<> Appender::SendUnlock() {
  if (!pin_) co_return;
  session_ = 0;
  const FileLock lock{.kind = LockKind::kAppend};
  const TimePoint start_time = link_.loop().Now();
  // Without a deadline it fails only if the session is lost, which also releases the lock.
  std::ignore = co_await link_.session().SetLock(id_, lock, TimePoint::max());
  time_factor_ =
      std::clamp<Duration::rep>((link_.loop().Now() - start_time) / kIdleTime, 1, kMaxTimeFactor);
  pin_.reset();
}

}  // namespace stripeflow::mount
