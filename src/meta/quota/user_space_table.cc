#include "meta/quota/user_space_table.h"

#include <algorithm>

#include "meta/namespace/request_expiry.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kOutcomeInterval = 20s;
constexpr Duration kOutcomeLifetime = RequestExpiry::kMinRetentionTime + 1min;

}  // namespace

std::uint64_t UserSpaceTable::GetSize(std::uint32_t uid, TimePoint now) {
  User& user = users_[uid];
  std::erase_if(user.outcomes, [&](const Outcomes& outcomes) {
    return now - outcomes.start_time > kOutcomeLifetime;
  });
  std::uint64_t size = user.namespace_size + user.lock_size + user.event_size;
  for (const Outcomes& outcomes : user.outcomes) size += outcomes.size;
  return size;
}

void UserSpaceTable::AddMutation(std::uint32_t uid, std::int64_t growth, std::uint64_t outcome_size,
                                 TimePoint now) {
  User& user = users_[uid];
  user.namespace_size = std::max<std::int64_t>(user.namespace_size + growth, 0);
  if (user.outcomes.empty() || now - user.outcomes.back().start_time > kOutcomeInterval) {
    user.outcomes.push_back({now});
  }
  user.outcomes.back().size += outcome_size;
}

void UserSpaceTable::SetLockSize(std::uint32_t uid, FileId file, const FileLock& lock,
                                 std::uint64_t size) {
  const auto entry =
      locks_.try_emplace({lock.session, file, lock.kind, lock.owner}, Charge{uid}).first;
  std::uint64_t& total_size = users_[entry->second.uid].lock_size;
  total_size = total_size - std::exchange(entry->second.size, size) + size;
  if (size == 0) locks_.erase(entry);
}

void UserSpaceTable::RemoveLocks(SessionId session, FileId file) {
  const auto end = locks_.upper_bound({session, file, LockKind::kAppend, UINT64_MAX});
  for (auto entry = locks_.lower_bound({session, file, LockKind(), 0}); entry != end;
       entry = locks_.erase(entry)) {
    users_[entry->second.uid].lock_size -= entry->second.size;
  }
}

void UserSpaceTable::AddEvent(std::uint32_t uid, Revision revision, std::uint64_t size) {
  events_.emplace(revision, Charge{uid, size});
  users_[uid].event_size += size;
}

void UserSpaceTable::RemoveEvents(Revision applied_revision) {
  const auto end = events_.upper_bound(applied_revision);
  for (auto entry = events_.begin(); entry != end; entry = events_.erase(entry)) {
    users_[entry->second.uid].event_size -= entry->second.size;
  }
}

}  // namespace stripeflow::meta
