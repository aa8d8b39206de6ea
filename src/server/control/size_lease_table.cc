#include "server/control/size_lease_table.h"

#include <algorithm>

#include "server/server_context.h"

namespace stripeflow {
namespace {

// A file that has changed more recently is still being written.
constexpr Duration kMinIdleTime = 100ms;
// Leases that cannot be recalled delay the writes of a file by at most one term in this time.
constexpr Duration kMinIdleTimeWithoutRecall = 2s;

}  // namespace

SizeLeaseTable::SizeLeaseTable(EventLoop& loop, Service& service, const ChangeTable& changes)
    : loop_(loop), changes_(changes) {
  service.HandleFrames(SizeLeaseRecall::kType,
                       [this](const SessionPtr& session, const Frame& frame) {
                         const auto message = DecodeOrClose<SizeLeaseRecall>(*session, frame);
                         if (message) ReleaseLease(message->file, session->id());
                       });
}

bool SizeLeaseTable::GrantLease(FileId file, const SessionPtr& session, StreamId recall_stream_id) {
  const Duration min_idle_time = recall_stream_id != 0 ? kMinIdleTime : kMinIdleTimeWithoutRecall;
  if (changes_.GetIdleTime(file) < min_idle_time || lease_count_ >= kMaxLeaseCount) return false;
  const TimePoint now = loop_.Now();
  Entry& entry = entries_[file];
  if (entry.expiry <= now) entry = {};
  if (entry.is_recalled) return false;
  Holder& holder = entry.holders[session->id()];
  // A recall must not end an earlier lease that the client cannot drop.
  if (holder.expiry > now && holder.recall_stream_id != recall_stream_id) return false;
  if (holder.expiry <= now) ++lease_count_;
  entry.expiry = now + ChangeTable::kMaxLeaseTime;
  holder = {session, recall_stream_id, entry.expiry};
  if (!removal_timer_.is_pending())
    removal_timer_.StartAfter(kReadLeaseTerm, [this] { RemoveExpiredLeases(); });
  return true;
}

bool SizeLeaseTable::CheckReply(FileId file, const SizeReply& reply) {
  const auto found = entries_.find(file);
  if (found == entries_.end() || found->second.expiry <= loop_.Now()) return true;
  const Value value{reply.size, reply.truncate_revision, reply.write_time_ns, reply.is_damaged};
  if (!found->second.value) found->second.value = value;
  if (found->second.value == value) return true;
  RecallLeases(file);
  return false;
}

void SizeLeaseTable::RecallLeases(FileId file) {
  const auto found = entries_.find(file);
  if (found == entries_.end() || std::exchange(found->second.is_recalled, true)) return;
  for (const auto& [session_id, holder] : found->second.holders) {
    const SessionPtr session = holder.session.lock();
    if (session && holder.recall_stream_id != 0 && holder.expiry > loop_.Now())
      session->Send(holder.recall_stream_id, SizeLeaseRecall{file});
  }
}

bool SizeLeaseTable::HasPendingRecalls(FileId file, std::uint64_t writer_session_id) const {
  const auto found = entries_.find(file);
  if (found == entries_.end() || !found->second.is_recalled) return false;
  return std::ranges::any_of(found->second.holders, [&](const auto& item) {
    const auto& [session_id, holder] = item;
    return holder.expiry > loop_.Now() &&
           (session_id != writer_session_id || holder.recall_stream_id == 0);
  });
}

Task<> SizeLeaseTable::WaitForRecalls(FileId file, std::uint64_t writer_session_id) {
  if (!HasPendingRecalls(file, writer_session_id)) co_return;
  // Any lease that lasts longer is granted after this call.
  const TimePoint deadline = entries_.at(file).expiry;
  while (loop_.Now() < deadline && HasPendingRecalls(file, writer_session_id))
    co_await lease_released_.WaitUntil(deadline);
}

void SizeLeaseTable::ReleaseLease(FileId file, std::uint64_t session_id) {
  const auto found = entries_.find(file);
  if (found == entries_.end() || !found->second.is_recalled) return;
  found->second.holders.erase(session_id);
  if (!HasPendingRecalls(file, /*writer_session_id=*/0)) entries_.erase(found);
  lease_released_.NotifyAll();
}

void SizeLeaseTable::RemoveExpiredLeases() {
  const auto is_expired = [now = loop_.Now()](const auto& item) {
    return item.second.expiry <= now;
  };
  std::erase_if(entries_, is_expired);
  lease_count_ = 0;
  for (auto& [file, entry] : entries_) {
    std::erase_if(entry.holders, is_expired);
    lease_count_ += entry.holders.size();
  }
  if (!entries_.empty())
    removal_timer_.StartAfter(kReadLeaseTerm, [this] { RemoveExpiredLeases(); });
}

}  // namespace stripeflow
