#include "fuse/data/write_intent.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kRetryDelay = 1s;

}  // namespace

Task<bool> WriteIntent::Acquire(Revision truncate_revision) {
  const std::uint64_t generation = table_.generation();
  const bool is_current = truncate_revision_ == truncate_revision && generation_ == generation;
  if (!is_current && !is_adding_ && loop_.Now() >= retry_time_) {
    std::uint64_t id = 0;
    loop_.FillSecureRandom(std::as_writable_bytes(std::span(&id, 1)));
    ids_.push_back(id);
    truncate_revision_ = truncate_revision;
    generation_ = generation;
    last_grants_.clear();
    is_adding_ = true;
    was_cleared_ = false;
    Submit(id, WriteIntentAction::kAdd);
  }
  if (is_adding_) co_await WaitForResults();
  co_return !is_adding_ && truncate_revision_ >= truncate_revision;
}

bool WriteIntent::AdmitWrite(const WriteVersions& versions) {
  if (is_adding_ || !truncate_revision_) return false;
  for (const auto& [home, reply] : versions.grants) {
    BufferedGrant& last = last_grants_.try_emplace(home, reply).first->second;
    // A truncate raises both. So do another file's truncate and another host's write together.
    if (reply.grant.mark_version > last.grant.mark_version &&
        reply.first_exclusive_version > last.first_exclusive_version)
      Invalidate();
    if (reply.grant.version > last.grant.version) last = reply;
  }
  return truncate_revision_.has_value();
}

Task<bool> WriteIntent::WaitForResults(std::optional<TimePoint> deadline) {
  const TimePoint end_time = deadline.value_or(table_.GetWaitDeadline(loop_.Now()));
  for (const std::uint64_t change_count = change_count_; result_count_ < change_count;) {
    const bool is_notified = co_await result_arrived_.WaitUntil(end_time);
    if (!is_notified) co_return false;
  }
  co_return true;
}

void WriteIntent::Submit(std::uint64_t id, WriteIntentAction action) {
  ++change_count_;
  table_.Submit({file_, id, action}, loop_,
                guard_.Bind([this, id, action](bool exists) { HandleResult(id, action, exists); }));
}

void WriteIntent::HandleResult(std::uint64_t id, WriteIntentAction action, bool exists) {
  ++result_count_;
  result_arrived_.NotifyAll();
  if (action == WriteIntentAction::kAbandon) was_cleared_ = !exists;
  if (ids_.empty() || ids_.back() != id) return;
  is_adding_ = false;
  ids_.pop_back();
  if (exists) {
    for (const std::uint64_t replaced_id : std::exchange(ids_, {id}))
      Submit(replaced_id, WriteIntentAction::kRemove);
  } else {
    truncate_revision_.reset();
    retry_time_ = loop_.Now() + kRetryDelay;
  }
}

void WriteIntent::EndAll(WriteIntentAction action) {
  for (const std::uint64_t id : std::exchange(ids_, {})) Submit(id, action);
  is_adding_ = false;
  truncate_revision_.reset();
  last_grants_.clear();
}

}  // namespace stripeflow::mount
