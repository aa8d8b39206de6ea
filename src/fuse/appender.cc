#include "fuse/appender.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kIdleTime = 20ms;
// A mount that appends without pause leaves the lock free for kYieldTime after each kMaxHoldTime.
constexpr Duration kMaxHoldTime = 500ms;
constexpr Duration kYieldTime = 50ms;
constexpr std::size_t kMaxRefusalCount = 8;
// The three times above grow with the latency of an unlock past kIdleTime, up to this factor.
// Otherwise a slow metadata service would commit a lock and an unlock for each append.
constexpr int kMaxTimeFactor = 10;

}  // namespace

Appender::Appender(ClusterLink& link, FileId id, EngineFilePtr file)
    : link_(link),
      id_(id),
      file_(std::move(file)),
      mutex_(link.loop(), 1),
      idle_timer_(link.loop()) {}

Task<Result<std::uint64_t>> Appender::Write(Precondition precondition, std::uint64_t offset,
                                            ByteView data, SessionId writer_session) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  idle_timer_.Cancel();
  const ScopeExit start_idle_timer([this] {
    idle_timer_.StartAfter(time_factor_ * kIdleTime, [this] { tasks_.Spawn(ReleaseLock()); });
  });
  SF_CO_RETURN_IF_ERROR(co_await AcquireLock());
  SF_CO_ASSIGN_OR_RETURN(const std::uint64_t size,
                         co_await link_.engine().GetSize(file_, link_.GetDeadline()));
  if (precondition == Precondition::kEndsAtOffset && size != offset &&
      refusal_count_++ < kMaxRefusalCount) {
    co_return MakeError(ESTALE, "size={} differs from the append's offset={}", size, offset);
  }
  refusal_count_ = 0;
  const Extent extent{precondition == Precondition::kUnoccupied ? offset : size, data.size()};
  if (extent.offset < size) SF_CO_RETURN_IF_ERROR(co_await CheckUnoccupied(extent));
  // Only one session is valid at a time, so after this check `session_` stands for both.
  SF_CO_RETURN_IF_ERROR(co_await link_.VerifyLocks(writer_session));
  std::vector<WriteExtent> extents = {{extent.offset, data}};
  SF_CO_RETURN_IF_ERROR(co_await link_.WriteUnderLocks(session_, file_, std::move(extents)));
  co_return extent.offset;
}

Task<Status> Appender::CheckUnoccupied(Extent extent) {
  const SeekQuery query{.range = extent, .finds_data = true};
  SF_CO_ASSIGN_OR_RETURN(const std::optional<std::uint64_t> data_offset,
                         co_await link_.engine().Seek(file_, query, link_.GetDeadline()));
  if (!data_offset) co_return Status();
  co_return MakeError(ESTALE,
                      "the call may be an append, and another client has written at offset={}",
                      *data_offset);
}

Task<> Appender::ReleaseLock() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  co_await SendUnlock();
}

Task<Status> Appender::AcquireLock() {
  EventLoop& loop = link_.loop();
  if (loop.Now() < link_.session().GetExpiry(session_)) {
    if (loop.Now() < grant_time_ + time_factor_ * kMaxHoldTime) co_return Status();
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
