#pragma once

#include "base/task.h"
#include "fuse/callers/call_kind.h"

namespace stripeflow::mount {

class Shard;

// What a thread waits for.
enum class TransferWait : std::uint8_t {
  kNone,          // No read or write of a FUSE file.
  kReadRequest,   // The one request in progress of a call.
  kWriteRequest,  // The same. It holds the inode's lock.
  kAllRequests,   // Those of an asynchronous write that extends the inode. It holds the lock too.
};

struct WaitingCall {
  TransferWait wait = TransferWait::kNone;
  SystemCallInfo call{CallKind::kOpaqueSubmit};  // Unknown for TransferWait::kNone.
};

// WaitForSystemCall for a request that may be asynchronous. The thread may then be waiting for a
// later call. It returns once the thread has queued all requests of the call that made this one.
Task<WaitingCall> FindWaitingCall(Shard& shard, pid_t thread_id);

// Returns the call of the thread that has made a read or write request, on any mount. Its kind is
// kUnreadable if the thread has not waited for that request.
Task<SystemCallInfo> WaitForTransferCall(Shard& shard, pid_t thread_id);

}  // namespace stripeflow::mount
