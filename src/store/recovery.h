#pragma once

#include "base/executor.h"
#include "store/index_queries.h"
#include "store/log_device.h"
#include "store/superblock.h"

namespace stripeflow {

struct RecoveredLog {
  // For an empty disk, the superblock to format it with; its `sequence` is 0.
  Superblock superblock;
  // Of the flushed index. `head` is set, and is the end of the log.
  index_queries::Summary summary;
  bool has_lost_records = false;
};

// Replays the log from the index's cursor to the first batch that is incomplete. It writes only to
// the index. `segment_size` is used if the disk is empty.
Task<Result<RecoveredLog>> RecoverLog(EventLoop& loop, Disk& disk, Index& index, Executor& executor,
                                      std::uint32_t segment_size);

}  // namespace stripeflow
