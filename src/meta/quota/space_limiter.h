#pragma once

#include <cstdint>

#include "base/event_loop.h"
#include "etcd/key_value_store.h"
#include "meta/key_value/snapshot_store.h"
#include "meta/quota/user_space_table.h"
#include "protocol/meta_space_messages.h"

namespace stripeflow::meta {

// In the order in which they are refused as etcd fills.
enum class WriteClass : std::uint8_t {
  kCreation,     // Adds a name.
  kOutcomeOnly,  // Changes nothing, but stores the outcome of a request.
  kChange,       // Adds a lock, or leaves revisions behind until they are compacted.
  kDeletion,     // Frees more than it writes, once it is compacted.
  kEssential,    // Part of an unlock or of a write to an open file. It leaves only old revisions.
};

// `transaction` is that of a mutation, without its outcome.
WriteClass ClassifyWrites(const Transaction& transaction);
// The bytes that `transaction` adds to the namespace. `reads` has the entries that it replaces.
std::int64_t MeasureNamespaceGrowth(const Transaction& transaction, const SnapshotStore& reads);
// The bytes that `transaction` adds to the event log. 0 for a deletion, since the log has a bound
// for those.
std::uint64_t MeasureEventGrowth(const Transaction& transaction);

// Keeps the writes that users cause below etcd's quota, at which it would refuse the leases too.
// The last tenth of the room for creates is a reserve, of which each user but root gets a share.
class SpaceLimiter {
 public:
  static constexpr Duration kPollInterval = 250ms;

  SpaceLimiter(const Clock& clock, KeyValueDatabase& database)
      : clock_(clock), database_(database) {}

  // Measures the database, and compacts it when it has grown or while writes are refused.
  Task<Status> Poll();
  // The last measurement, plus an estimate of the writes since.
  MetadataSpace GetSpace() const;

  // ENOSPC if there is no room for such a write by `uid`. From kDeletion on, it is
  // kMetaUnavailableError instead: only outcomes and old revisions, which expire, fill etcd that
  // far.
  Status CheckFreeSpace(WriteClass write_class, std::uint32_t uid = 0);
  // Counts an admitted transaction until the next measurement includes it.
  void NoteWrites(const Transaction& transaction);
  // These count for the share of `uid`. `growth` is from MeasureNamespaceGrowth, and `count` is
  // that of the locks on `file` with the kind and the owner of `lock`.
  void NoteMutation(std::uint32_t uid, std::int64_t growth, std::size_t outcome_size);
  void NoteLockCount(std::uint32_t uid, FileId file, const FileLock& lock, std::size_t count);
  void NoteReleasedLocks(SessionId session, FileId file) { users_.RemoveLocks(session, file); }
  // `size` is from MeasureEventGrowth.
  void NoteEvent(std::uint32_t uid, Revision revision, std::uint64_t size);
  void NoteAppliedEvents(Revision applied_revision) { users_.RemoveEvents(applied_revision); }
  bool HasCountedEvents() const { return users_.HasEvents(); }

 private:
  const Clock& clock_;
  KeyValueDatabase& database_;
  MetadataSpace measured_;
  // Written since the last two polls began. etcd commits its database every 100 ms.
  std::uint64_t current_bytes_ = 0;
  std::uint64_t previous_bytes_ = 0;
  std::uint64_t min_used_bytes_ = UINT64_MAX;  // Since the last compaction.
  UserSpaceTable users_;                       // Since the reserve came into use.
  bool has_refused_ = false;
  TimePoint next_compaction_time_;
  TimePoint burst_end_time_ = TimePoint::min();
};

}  // namespace stripeflow::meta
