#include "server/control/change_table.h"

#include <algorithm>
#include <utility>

namespace stripeflow {
namespace {

// A file that has changed more recently is still being written.
constexpr Duration kMinIdleTime = 100ms;
// Readers delay the writes of a file by at most one term in this time.
constexpr Duration kRefusalTime = 2s;

}  // namespace

TimePoint ChangeTable::RevokeLeases(FileId file) {
  const auto found = leases_.find(file);
  if (found != leases_.end() && found->second.expiry > clock_.Now()) {
    found->second.refusal_end = found->second.expiry + kRefusalTime;
  }
  return GetRevokedExpiry(file);
}

Status ChangeTable::CheckNotLeased(FileId file) {
  const TimePoint expiry = RevokeLeases(file);
  const TimePoint now = clock_.Now();
  if (expiry <= now) return {};
  return MakeError(EBUSY, "file={} has a read lease for another {} ms", file, (expiry - now) / 1ms);
}

TimePoint ChangeTable::GetRevokedExpiry(FileId file) const {
  const auto found = leases_.find(file);
  if (found == leases_.end() || found->second.refusal_end < found->second.expiry) {
    return TimePoint::min();
  }
  return found->second.expiry;
}

void ChangeTable::EndChange(FileId file) {
  Entry& entry = UpdateEntry(file);
  --entry.pending_count;
  ++entry.ended_count;
}

std::uint64_t ChangeTable::CountBegunChanges(FileId file) const {
  const auto found = current_.entries.find(file);
  return found == current_.entries.end() ? 0
                                         : found->second.ended_count + found->second.pending_count;
}

bool ChangeTable::HaveChangesEnded(FileId file, std::uint64_t begun_count) const {
  const auto found = current_.entries.find(file);
  return found == current_.entries.end() || found->second.pending_count == 0 ||
         found->second.ended_count >= begun_count;
}

Duration ChangeTable::GetIdleTime(FileId file) const {
  for (const Generation* generation : {&current_, &previous_}) {
    const auto found = generation->entries.find(file);
    if (found == generation->entries.end()) continue;
    const Entry& entry = found->second;
    return entry.pending_count != 0 ? Duration::zero() : clock_.Now() - entry.change_time;
  }
  return clock_.Now() - previous_.start_time;
}

bool ChangeTable::GrantLease(FileId file, std::uint64_t holder) {
  const TimePoint now = clock_.Now();
  if (now >= next_removal_time_) RemoveExpiredLeases();
  if (GetIdleTime(file) < kMinIdleTime || leases_.size() >= kMaxLeasedFileCount) {
    return false;
  }
  Leases& leases = leases_[file];
  if (now < leases.refusal_end) return false;
  if (std::exchange(leases.latest_holder, holder) != holder) leases.other_expiry = leases.expiry;
  leases.expiry = now + kMaxLeaseTime;
  return true;
}

void ChangeTable::ReleaseLease(FileId file, std::uint64_t holder) {
  const auto found = leases_.find(file);
  if (found == leases_.end() || found->second.latest_holder != holder) return;
  found->second.expiry = found->second.other_expiry;
}

ChangeTable::Entry& ChangeTable::UpdateEntry(FileId file) {
  const TimePoint now = clock_.Now();
  if (current_.entries.size() >= kMaxGenerationSize && !current_.entries.contains(file)) {
    previous_ = std::exchange(current_, {now});
    for (const auto& [id, entry] : previous_.entries) {
      if (entry.pending_count != 0) current_.entries.emplace(id, entry);
    }
  }
  Entry& entry = current_.entries[file];
  entry.change_time = now;
  return entry;
}

void ChangeTable::RemoveExpiredLeases() {
  const TimePoint now = clock_.Now();
  std::erase_if(leases_, [now](const auto& entry) {
    return std::max(entry.second.expiry, entry.second.refusal_end) <= now;
  });
  next_removal_time_ = now + kRefusalTime;
}

}  // namespace stripeflow
