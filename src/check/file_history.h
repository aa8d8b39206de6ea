#pragma once

#include <atomic>
#include <limits>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "check/call.h"
#include "check/expectation.h"

namespace stripeflow::check {

// The calls on one initially empty file that can still affect a result. Thread-safe.
//
// Time is the order of the Begin and End calls, so Begin must precede the real call and End must
// follow it. A byte may come from any mutation that has begun, unless an acknowledged mutation of
// that byte began after it ended and was acknowledged before the read began. The rule is the same
// for failed mutations. Memory depends on the number of distinct ranges, not on the run's length.
class FileHistory {
 public:
  using Time = std::uint64_t;
  static constexpr Time kNever = std::numeric_limits<Time>::max();

  struct Mutation {
    CallKind kind = CallKind::kTruncate;
    WriteId write_id = kHoleId;
    std::vector<Range> ranges;  // For a truncate, the hole past the new size.
    std::uint64_t size = 0;     // What a truncate sets the size to, or another call raises it to.
    Time begin_time = 0;
    Time end_time = kNever;
    bool is_acknowledged = false;

    bool IsAcknowledgedAt(Time time) const { return is_acknowledged && end_time < time; }
  };

  // `splits_calls`: whether the interface may split a call into several, as the kernel does for a
  // mount. Each part of an unfinished write may then raise the size.
  explicit FileHistory(bool splits_calls);

  // `call` is a write, truncate or extend.
  std::shared_ptr<Mutation> BeginMutation(const Call& call);
  void EndMutation(Mutation& mutation, bool is_acknowledged);

  // A query is a read of `ranges`, or a size query with no ranges.
  Time BeginQuery();
  Expectation EndQuery(Time begin_time, const std::vector<Range>& ranges);

  // Reports that the query that began at `begin_time` returned write `id` in all of `range`. If
  // both were acknowledged before then, an overlapping write has lost and must not return.
  void ObserveWinner(Time begin_time, Range range, WriteId id);

  // Reports that the size query that began at `begin_time` returned `size`. If all mutations were
  // acknowledged before then, the size must not change until the next one.
  void ObserveSize(Time begin_time, std::uint64_t size);

  // The acknowledged writes that may still be visible.
  std::set<WriteId> ListAcknowledgedWrites() const;
  // A drain has begun to replace the file by a copy. The contents must not change.
  void NoteMigration() { is_migrated_ = true; }
  bool is_migrated() const { return is_migrated_; }
  // The number of entries in memory.
  std::size_t GetEntryCount() const;

 private:
  struct Candidate {
    std::shared_ptr<Mutation> mutation;
    // A query that begins after this time must not see the mutation.
    Time expiry_time = kNever;
    bool operator==(const Candidate&) const = default;
  };
  using Candidates = std::vector<Candidate>;
  // Each key starts a segment that ends at the next key.
  using SegmentMap = std::map<std::uint64_t, Candidates>;

  SegmentMap::iterator SplitAt(std::uint64_t offset);
  void RemoveExpired(Candidates& candidates) const;
  void Supersede(const Mutation& mutation, Range range);
  void SupersedeSizes(const Mutation& mutation);
  std::uint64_t GetMinimumSize(Time begin_time) const;
  void AddAllowedSizes(Time begin_time, Expectation& expectation) const;
  void AddAllowedWrites(Time begin_time, Range range, Expectation& expectation) const;

  const bool splits_calls_;
  std::atomic<bool> is_migrated_ = false;
  mutable std::mutex mutex_;
  Time now_ = 0;
  SegmentMap segments_;
  Candidates sizes_;
  std::set<Time> query_begin_times_;
};

}  // namespace stripeflow::check
