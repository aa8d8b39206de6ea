#pragma once

#include "client/write/write_versions.h"
#include "fuse/data/write_intent_table.h"

namespace stripeflow::mount {

// This mount's write intent for one file. It belongs to the file's event loop.
class WriteIntent {
 public:
  WriteIntent(EventLoop& loop, WriteIntentTable& table, FileId file)
      : loop_(loop), table_(table), file_(file), result_arrived_(loop) {}

  // Returns whether an intent is stored, so that a write may be buffered. A truncate may have
  // deleted it, so a new `truncate_revision` replaces it. So does a new generation of the table.
  Task<bool> Acquire(Revision truncate_revision);
  // Returns whether the intent also covers a write with `versions`. It does not if they show that
  // another host may have truncated the file since an earlier write to one of their homes.
  bool AdmitWrite(const WriteVersions& versions);
  // Makes the next Acquire replace the intent.
  void Invalidate() { truncate_revision_.reset(); }
  // Call it when all buffered writes are durable.
  void Remove() { EndAll(WriteIntentAction::kRemove); }
  // Call it when one has failed, before any call reports that.
  void Abandon() { EndAll(WriteIntentAction::kAbandon); }
  // Waits until etcd has the earlier changes. Returns false at `deadline`, which defaults to
  // WriteIntentTable::GetWaitDeadline.
  Task<bool> WaitForResults(std::optional<TimePoint> deadline = std::nullopt);

  bool is_active() const { return !ids_.empty() || result_count_ != change_count_; }
  // Whether the latest intent had been deleted when it was abandoned.
  bool was_cleared() const { return was_cleared_; }

 private:
  void Submit(std::uint64_t id, WriteIntentAction action);
  void HandleResult(std::uint64_t id, WriteIntentAction action, bool exists);
  void EndAll(WriteIntentAction action);

  EventLoop& loop_;
  WriteIntentTable& table_;
  const FileId file_;
  std::vector<std::uint64_t> ids_;  // The last replaces the others once it is stored.
  bool is_adding_ = false;
  bool was_cleared_ = false;
  std::optional<Revision> truncate_revision_;  // Of the last id, unless its addition has failed.
  std::uint64_t generation_ = 0;               // Of the table, when the last id was submitted.
  std::map<ServerId, BufferedGrant> last_grants_;  // Since then, by home.
  TimePoint retry_time_ = TimePoint::min();
  std::uint64_t change_count_ = 0;
  std::uint64_t result_count_ = 0;
  Condition result_arrived_;
  LifetimeGuard guard_;
};

}  // namespace stripeflow::mount
