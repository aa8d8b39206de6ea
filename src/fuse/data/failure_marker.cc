#include "fuse/data/failure_marker.h"

#include <algorithm>

#include "protocol/extended_attribute_messages.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr std::int64_t kClockMarginNs = std::chrono::nanoseconds(500ms).count();

}  // namespace

void FailureMarker::RecordFailure(Status failure, WriteOrigin origin) {
  intent_.Abandon();
  origin_ = {std::max(origin_.truncate_revision, origin.truncate_revision),
             std::max(origin_.time_ns, origin.time_ns)};
  ++failure_count_;
  if (std::exchange(pending_failure_, std::move(failure))) return;
  ++pending_count_;
  task_.Spawn(StoreAttribute());
}

void FailureMarker::Cancel() {
  task_.CancelAll();
  intent_.Invalidate();
  ClearFailure();
  attempt_ended_.NotifyAll();
}

Task<> FailureMarker::WaitForAttempt() {
  const std::uint64_t failure_count = failure_count_;
  while (pending_failure_ && attempted_count_ < failure_count) co_await attempt_ended_.Wait();
}

Task<> FailureMarker::WaitUntilStored() {
  while (pending_failure_) co_await attempt_ended_.Wait();
}

// A job may start again on another host while this one is cut off. A truncate that this mount has
// not seen can still precede the writes, so its time decides. That is the record's modification
// time, unless a caller has set one since. A time in the future shows that the clocks differ.
// If a later truncate has extended the file, only the deleted write intent shows that it was empty.
bool FailureMarker::WasEmptiedAfterWrites(const FileInfo& info) const {
  return info.last_truncate.revision > origin_.truncate_revision &&
         (info.last_truncate.size == 0 || intent_.was_cleared()) &&
         info.superseded_write_time_ns == 0 &&
         info.modification_time_ns > origin_.time_ns + kClockMarginNs &&
         info.modification_time_ns <= link_.meta().clock().GetUnixTimeNs();
}

Task<Status> FailureMarker::TryStoreAttribute() {
  const TimePoint deadline = link_.GetDeadline();
  const bool is_abandoned = co_await intent_.WaitForResults(deadline);
  if (!is_abandoned) co_return MakeError(ETIMEDOUT, "cannot abandon the intent of file={}", file_);
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await link_.LookUpFile(file_));
  if (!pending_failure_ || WasEmptiedAfterWrites(info)) co_return Status();
  const SetExtendedAttributeRequest request{.file = file_,
                                            .name = std::string(kFailedWriteAttributeName),
                                            .value = pending_failure_->message()};
  co_return (co_await link_.meta().SetExtendedAttribute(request, deadline)).status();
}

Task<> FailureMarker::StoreAttribute() {
  while (pending_failure_) {
    const std::uint64_t failure_count = failure_count_;
    const Status status = co_await TryStoreAttribute();
    const bool is_done = status.ok() || status.code() == ESTALE;
    // A truncate may have removed the attribute before a later failure.
    if (is_done && failure_count == failure_count_) ClearFailure();
    attempted_count_ = is_done ? failure_count : failure_count_;
    attempt_ended_.NotifyAll();
    if (!is_done) co_await SleepFor(link_.loop(), kRetryDelay);
  }
}

void FailureMarker::ClearFailure() {
  if (std::exchange(pending_failure_, std::nullopt)) --pending_count_;
}

}  // namespace stripeflow::mount
