#pragma once

#include "etcd/etcd_member.h"
#include "protocol/etcd_progress_messages.h"

namespace stripeflow {

// A running member whose log has every committed entry.
struct LogSource {
  std::uint64_t member_id = 0;
  RaftEntryId log_end;
};

// Runs etcd for the stopped `member` until its log reaches that of `source`. No other member and no
// client can reach this process, so it can elect only `source`. EAGAIN if `source` stops sending.
Status CatchUpLog(const EtcdMember& member, const LogSource& source);

}  // namespace stripeflow
