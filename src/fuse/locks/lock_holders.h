#pragma once

#include <map>
#include <optional>
#include <utility>

#include "fuse/callers/descriptor_snapshot.h"
#include "fuse/cluster_link.h"
#include "fuse/locks/lock_queues.h"

namespace stripeflow::mount {

// Who makes a call.
struct Accessor {
  std::uint64_t handle_id = 0;  // The open file description.
  std::uint64_t owner = 0;      // The kernel's lock owner: for a write, the process.
  pid_t thread_id = 0;          // Many requests name no owner.
};

struct LockRequester {
  pid_t process_id = 0;  // 0 if it is unknown.
  bool can_write = false;
  bool is_process_lock = false;  // Otherwise other processes may inherit the lock.
};

// This mount's record of who holds locks on one file, and under which session. The metadata service
// decides conflicts. This record tells whose writes must fail when a session is lost.
class LockHolders {
 public:
  using Key = std::pair<LockKind, std::uint64_t>;  // With the lock owner.
  using SnapshotPtr = std::shared_ptr<const DescriptorSnapshot>;

  // Notes a request that may be granted even if no reply arrives. Returns the id of the
  // owner's record, which is never reused.
  std::uint64_t BeginRequest(const FileLock& lock, std::uint64_t handle_id, SessionPin pin);
  // Call it after BeginRequest of a lock.
  void RecordRequester(const FileLock& lock, const LockRequester& requester);
  // Notes that such a request was refused.
  void AbortRequest(const FileLock& lock);
  // Notes that `session` has applied such a request, which may be an unlock.
  void CommitRequest(const FileLock& lock, SessionId session);
  // Notes that the owner of `lock` may hold less than its record says.
  void MarkLost(const FileLock& lock);
  // Returns the first part of the range of `lock` that has one recorded mode, with that mode.
  FileLock GetFirstRecordedPart(FileLock lock) const;
  // Whether `lock` unlocks or downgrades a recorded range.
  bool IsWeakenedBy(FileLock lock) const;
  // Drops the record of an owner, whose locks the caller must then release.
  SessionPin Remove(const Key& key);
  // Notes that a close has ended the locks of `key`, which are not released yet. Returns false if
  // it has none.
  bool MarkClosed(const Key& key);
  // MarkClosed for each owner whose latest request came through `handle_id`. Returns those owners.
  std::vector<Key> CloseByHandle(std::uint64_t handle_id);
  bool IsClosed(const Key& key) const;
  // Whether the record that BeginRequest returned is neither closed nor removed.
  bool IsCurrent(const Key& key, std::uint64_t record_id) const;

  // For kernels that may not report a close: see fuse/locks/close_monitor.h. A null `snapshot`
  // stands for a holder that only the release of its handle ends. A granted lock drops the record.
  void RecordDescriptors(const Key& key, SnapshotPtr snapshot);
  // Null if there is none.
  SnapshotPtr FindDescriptors(const Key& key) const;
  bool HasUnansweredRequest(const Key& key) const;
  // Whether closing a descriptor that `thread_id` opens now may end a lock, and only a flush
  // request would show that.
  bool NeedsFlush(pid_t thread_id) const;
  // For the tasks that refer to this object.
  TaskScope& tasks() { return tasks_; }
  LockQueueTable& queues() { return queues_; }

  bool Contains(const Key& key) const { return holders_.contains(key); }
  // Returns the session under which `key` holds any range, or 0.
  SessionId FindSession(const Key& key) const;
  // Returns the session with the earliest expiry among the locks that `accessor` may hold, or 0.
  SessionId FindSession(const Accessor& accessor, const MetaSession& session) const;
  // Returns the session with the earliest expiry among all locks, or 0.
  SessionId FindEarliestSession(const MetaSession& session) const;
  // The same without the shared locks of read-only descriptors, for a write that names no process.
  SessionId FindEarliestWriterSession(const MetaSession& session) const;

 private:
  struct Range {
    std::uint64_t end = 0;
    LockMode mode = LockMode::kUnlocked;
  };
  using RangesByStart = std::map<std::uint64_t, Range>;

  struct Holder {
    std::uint64_t record_id = 0;
    pid_t process_id = 0;
    bool is_writer = false;
    bool is_process_lock = false;
    bool has_exclusive_range = false;
    bool is_closed = false;
    std::uint64_t handle_id = 0;
    SessionId session = 0;
    RangesByStart ranges;  // Disjoint.
    std::size_t unanswered_count = 0;
    SessionPin pin;
    std::optional<SnapshotPtr> descriptors;
  };

  static void SubtractRange(RangesByStart& ranges, std::uint64_t start, std::uint64_t end);
  template <typename Predicate>
  SessionId FindEarliestSessionIf(const MetaSession& session, Predicate is_match) const;

  std::map<Key, Holder> holders_;
  std::uint64_t last_record_id_ = 0;
  LockQueueTable queues_;
  TaskScope tasks_;
};

inline LockHolders::Key GetHolderKey(const FileLock& lock) { return {lock.kind, lock.owner}; }

}  // namespace stripeflow::mount
