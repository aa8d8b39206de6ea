#pragma once

#include <sys/uio.h>

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/function.h"
#include "mount_protocol/process_tree.h"
#include "protocol/layout.h"

// The kernel splits a large read or write into serial requests. These functions find the whole call
// in /proc. They may block, so they must not run on a shard.
namespace stripeflow::mount {

// A synchronous system call that is no append.
struct BlockedCall {
  Extent extent;  // Without the part that the kernel leaves out for its limits.
  std::vector<iovec> buffers;
  // The offset is that of the descriptor, which another thread may have replaced during the call.
  bool uses_file_offset = false;
};

struct CallRequest {
  pid_t thread_id = 0;
  FileIdentity file;
  Extent extent;
  bool is_write = false;
};

// Returns the call of the thread if it contains `request`. The thread may not sleep yet, so this
// waits briefly, but only while `should_wait` returns true.
std::optional<BlockedCall> FindBlockedCall(const CallRequest& request,
                                           const Function<bool()>& should_wait);

// Copies the bytes of the write `call` from the file offset `offset` on. Returns their count, which
// is smaller than `target` after an invalid address.
std::size_t CopyCallData(pid_t thread_id, const BlockedCall& call, std::uint64_t offset,
                         MutableByteView target);

}  // namespace stripeflow::mount
