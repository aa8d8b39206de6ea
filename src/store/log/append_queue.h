#pragma once

#include <array>
#include <list>
#include <vector>

#include "store/log/log_format.h"
#include "store/space/segment_table.h"

namespace stripeflow {

using CommitHandler = Function<void(Result<Commit>)>;

// What is left to do for a record once it is in a batch.
struct AppendTicket {
  CommitHandler on_commit;
  // The space that is reserved for the record until it commits.
  std::uint64_t charge = 0;
  // Counts the calls of Store::WaitForPendingAppends before the record was appended.
  std::uint64_t epoch = 0;
};

struct PendingAppend {
  LogEntry entry;
  std::size_t encoded_size = 0;
  SharedBytes data;
  IoPriority priority = IoPriority::kForeground;
  bool follows_queued_data = false;
  bool replaces_data = false;
  Duration max_commit_delay{};
  AppendTicket ticket;

  SpaceClass GetSpaceClass() const;
  std::size_t GetSize() const { return encoded_size + entry.data_size; }
};

// Decides the order in which records enter the log.
//
// Foreground fragments are written in rounds. A round is everything that was queued when the
// previous round ended, sorted by file and offset, so that a deep queue gives long runs of one file
// on the disk. The control records of a round follow its data.
class AppendQueue {
 public:
  // The encoded size of the records and their data.
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void Push(PendingAppend append);
  // Returns the record to write next, or null if `segments` has no room for it.
  const PendingAppend* Peek(const SegmentTable& segments);
  // Removes the record that Peek returned.
  PendingAppend Pop();

  // Removes the new data and the marks that follow it or, if there are none, everything.
  std::vector<PendingAppend> TakeBlocked();

 private:
  enum Lane : std::uint8_t { kRelocation, kUrgent, kRound, kNextRound, kBackground, kLaneCount };

  static Lane ChooseLane(const PendingAppend& append);
  void StartRound();
  bool IsWritable(Lane lane, const SegmentTable& segments) const;

  std::array<std::list<PendingAppend>, kLaneCount> lanes_;
  Lane peeked_lane_ = kRound;
  std::size_t size_ = 0;
  // Positive while background records have had less than their share of the log.
  std::int64_t background_credit_ = 0;
};

}  // namespace stripeflow
