#pragma once

#include <set>

#include "redundancy/reconciler/change_tracker.h"

namespace stripeflow {

// Counts the dead bytes of this server's fragments in `range`, and may stop at `limit`.
Task<Result<std::uint64_t>> CountDeadBytes(RedundancyContext& context, FileId file,
                                           WindowRange range, std::uint64_t limit);

// Measures the overwritten data that no pass can free while another server is unavailable, because
// a group with data or parity on that server may need it (I14, I20). Once that data exceeds the
// free space, it starts the rebuild of the absent disks, whatever the rebuild delay is.
class BlockedSpaceMonitor {
 public:
  BlockedSpaceMonitor(RedundancyContext& context, const ChangeTracker& tracker);

  // In the future while much space is blocked, and for as long as passes need to resume afterwards.
  TimePoint blocked_end_time() const { return blocked_end_time_; }
  // One of the servers that the space waits for, or last waited for.
  ServerId blocking_server() const { return blocking_server_; }

 private:
  struct BlockedSpace {
    std::uint64_t dead_bytes = 0;
    std::set<ServerId> servers;
  };

  Task<> Run();
  void EndBlocking();
  // It may stop at `limit` dead bytes.
  Task<Result<BlockedSpace>> MeasureBlockedSpace(std::uint64_t limit);
  Task<> StartRebuilds(const std::set<ServerId>& servers);

  RedundancyContext& context_;
  const ChangeTracker& tracker_;
  TimePoint blocked_end_time_ = TimePoint::min();
  ServerId blocking_server_ = kNoServer;
  TaskScope tasks_;
};

}  // namespace stripeflow
