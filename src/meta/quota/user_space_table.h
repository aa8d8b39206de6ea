#pragma once

#include <deque>
#include <map>
#include <tuple>

#include "base/event_loop.h"
#include "protocol/meta_lock_messages.h"

namespace stripeflow::meta {

// Estimates the bytes that each user has added to etcd through this service.
class UserSpaceTable {
 public:
  std::uint64_t GetSize(std::uint32_t uid, TimePoint now);

  // `growth` is the change of the size of the namespace.
  void AddMutation(std::uint32_t uid, std::int64_t growth, std::uint64_t outcome_size,
                   TimePoint now);
  // Sets the size of the locks on `file` with the kind and the owner of `lock`. They count for the
  // `uid` that took the first.
  void SetLockSize(std::uint32_t uid, FileId file, const FileLock& lock, std::uint64_t size);
  void RemoveLocks(SessionId session, FileId file);
  // An event counts until every server has applied its `revision`.
  void AddEvent(std::uint32_t uid, Revision revision, std::uint64_t size);
  void RemoveEvents(Revision applied_revision);
  bool HasEvents() const { return !events_.empty(); }

 private:
  struct Outcomes {
    TimePoint start_time;
    std::uint64_t size = 0;
  };
  struct User {
    std::int64_t namespace_size = 0;
    std::uint64_t lock_size = 0;
    std::uint64_t event_size = 0;
    std::deque<Outcomes> outcomes;  // Oldest first.
  };
  struct Charge {
    std::uint32_t uid = 0;
    std::uint64_t size = 0;
  };

  std::map<std::uint32_t, User> users_;
  std::map<std::tuple<SessionId, FileId, LockKind, std::uint64_t>, Charge> locks_;
  std::multimap<Revision, Charge> events_;
};

}  // namespace stripeflow::meta
