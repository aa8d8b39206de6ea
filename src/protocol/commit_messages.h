#pragma once

#include "protocol/data_messages.h"

// The last record of a write. See specs/commit_records.pml.
namespace stripeflow {

// One for each home, and a second one for the home of a write's last byte.
inline constexpr std::size_t kMaxMarkCount = kMaxServerSetSize + 1;
// A server is named once for each of its incarnations.
inline constexpr std::size_t kMaxCommitPositionCount = 2 * kMaxServerSetSize;

// An acting owner has no log, and acknowledges with the batch number 0.
constexpr bool IsPositionInLog(LogPosition position) {
  return position != MakeStamp(GetIncarnation(position), 0);
}

struct CommitReply {
  WriteAck ack;  // Only for a request with marks.
  // Those of servers that have registered again. Such a server may already have passed the check of
  // its disk, so nothing was stored, and the writer sends the records again.
  std::vector<ServerPosition> fenced_positions;
  SF_FIELDS(ack, fenced_positions)
};

// Logs a commit record: the size marks of a write, and the positions of its other records (I11).
struct CommitRequest {
  static constexpr MessageType kType = 26;
  using Reply = CommitReply;
  FileId file = 0;              // Only with `marks`.
  std::vector<SizeMark> marks;  // At most kMaxMarkCount.
  // All receivers, if there are several, so that no copy is acknowledged after the disk of another
  // was replaced.
  std::vector<Dependency> dependencies;
  Revision domain_revision = 0;           // See Placement::revision. Only with `dependencies`.
  std::int64_t write_time_ns = 0;         // By the writer's clock. Logged with the marks, unless 0.
  std::vector<ServerPosition> positions;  // At most kMaxCommitPositionCount.
  // For a record in fewer domains than GetCommitDomainCount: the reply waits until the receiver has
  // published its own log position.
  bool awaits_publication = false;
  SF_FIELDS(file, marks, dependencies, domain_revision, write_time_ns, positions,
            awaits_publication)
};

}  // namespace stripeflow
