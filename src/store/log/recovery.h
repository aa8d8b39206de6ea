#pragma once

#include "base/executor.h"
#include "store/index/index_queries.h"
#include "store/io/log_device.h"
#include "store/log/log_verifier.h"
#include "store/log/superblock.h"

namespace stripeflow {

struct RecoveredLog {
  // For an empty disk, the superblock to format it with; its `sequence` is 0.
  Superblock superblock;
  // `head` is set, and is the end of the log.
  index_queries::Summary summary;
  // Whether the index has the replayed batches only in memory.
  bool is_index_read_only = false;
  // Segments that a later recovery would need. They are none unless `is_index_read_only`.
  std::vector<std::uint32_t> retained_segments;
  bool has_lost_records = false;
  VerificationBacklog verification_backlog;
};

// Replays the log from the index's cursor to the first batch that is incomplete. It writes to the
// superblock only to record a loss that the index has revealed. `segment_size` is for an empty
// disk. `are_commits_recorded` is StoreOptions::records_commits_in_superblock.
Task<Result<RecoveredLog>> RecoverLog(EventLoop& loop, Disk& disk, Index& index, Executor& executor,
                                      std::uint32_t segment_size, bool are_commits_recorded);

}  // namespace stripeflow
