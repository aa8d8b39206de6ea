#include "fuse/data/failure_marker.h"

#include "protocol/extended_attribute_messages.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kRetryDelay = 1s;

}  // namespace

void FailureMarker::RecordFailure(Status failure) {
  ++failure_count_;
  if (std::exchange(pending_failure_, std::move(failure))) return;
  ++pending_count_;
  task_.Spawn(StoreAttribute());
}

void FailureMarker::Cancel() {
  task_.CancelAll();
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

Task<> FailureMarker::StoreAttribute() {
  while (pending_failure_) {
    const std::uint64_t failure_count = failure_count_;
    const SetExtendedAttributeRequest request{.file = file_,
                                              .name = std::string(kFailedWriteAttributeName),
                                              .value = pending_failure_->message()};
    const Result<FileInfo> info =
        co_await link_.meta().SetExtendedAttribute(request, link_.GetDeadline());
    const bool is_done = info.ok() || info.status().code() == ESTALE;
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
