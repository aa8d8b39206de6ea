#pragma once

#include <map>
#include <optional>
#include <utility>

#include "fuse/cluster_link.h"
#include "fuse/descriptor_snapshot.h"

namespace stripeflow::mount {

// Who makes a call.
struct Accessor {
  std::uint64_t handle_id = 0;  // The open file description.
  std::uint64_t owner = 0;      // The kernel's lock owner: for a write, the process.
};

// This mount's record of who holds locks on one file, and under which session. The metadata service
// decides conflicts. This record tells whose writes must fail when a session is lost.
class LockHolders {
 public:
  using Key = std::pair<LockKind, std::uint64_t>;  // With the lock owner.
  using SnapshotPtr = std::shared_ptr<const DescriptorSnapshot>;

  // Notes a request that may be granted even if no reply arrives.
  void BeginRequest(const FileLock& lock, std::uint64_t handle_id, SessionPin pin);
  // Notes that such a request was refused.
  void AbortRequest(const FileLock& lock);
  // Notes that `session` has applied such a request, which may be an unlock.
  void CommitRequest(const FileLock& lock, SessionId session);
  // Drops the record of an owner, whose locks the caller must then release.
  SessionPin Remove(const Key& key);

  // For kernels that may not report a close: see fuse/close_monitor.h. A null `snapshot` stands for
  // a holder that only the release of its handle ends. A granted lock drops the record.
  void RecordDescriptors(const Key& key, SnapshotPtr snapshot);
  // Null if there is none.
  SnapshotPtr FindDescriptors(const Key& key) const;
  bool HasUnansweredRequest(const Key& key) const;
  // Whether closing a descriptor that `thread_id` opens now may end a lock, and only a flush
  // request would show that.
  bool NeedsFlush(pid_t thread_id) const;
  // For the tasks that refer to this object.
  TaskScope& tasks() { return tasks_; }

  bool Contains(const Key& key) const { return holders_.contains(key); }
  // Returns the session under which `key` holds any range, or 0.
  SessionId FindSession(const Key& key) const;
  // Returns the session with the earliest expiry among the locks that `accessor` holds or that were
  // taken through its handle, or 0.
  SessionId FindSession(const Accessor& accessor, const MetaSession& session) const;
  // Returns an owner whose latest request came through `handle_id`.
  std::optional<Key> FindByHandle(std::uint64_t handle_id) const;
  // Returns the session with the earliest expiry among all locks, or 0.
  SessionId FindEarliestSession(const MetaSession& session) const;

 private:
  struct Holder {
    std::uint64_t handle_id = 0;
    SessionId session = 0;
    std::map<std::uint64_t, std::uint64_t> ends_by_start;  // Disjoint ranges.
    std::size_t unanswered_count = 0;
    SessionPin pin;
    std::optional<SnapshotPtr> descriptors;
  };

  template <typename Predicate>
  SessionId FindEarliestSessionIf(const MetaSession& session, Predicate is_match) const;

  std::map<Key, Holder> holders_;
  TaskScope tasks_;
};

inline LockHolders::Key GetHolderKey(const FileLock& lock) { return {lock.kind, lock.owner}; }

}  // namespace stripeflow::mount
