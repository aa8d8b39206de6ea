#pragma once

#include <functional>
#include <optional>

#include "base/result.h"
#include "fuse/async_io/overlap_table.h"
#include "fuse/async_io/process_watch.h"
#include "fuse/connection/dispatch_barrier.h"
#include "fuse/connection/handshake.h"

// With FUSE_ASYNC_DIO, the kernel sends all requests of a libaio or io_uring call at once, and does
// not wait for them unless the call extends the inode. Such a request looks like any other, but may
// outlive the inode's lock, its thread's system call and its process (journal/async-io.md).
namespace stripeflow::mount {

// The state of a mount that has that flag.
struct AsyncIo {
  explicit AsyncIo(std::size_t reader_count) : dispatch_barrier(reader_count) {}

  DispatchBarrier dispatch_barrier;
  OverlapTable overlaps;
  ProcessWatchTable processes;
};

// Returns whether to request the flag. Without a `choice`, that holds if it makes no call fail that
// works without it, which a temporary connection shows. `create_session` is for that connection.
Result<bool> ChooseAsyncIo(std::optional<bool> choice,
                           const std::function<Session(const fuse_lowlevel_ops&)>& create_session);

}  // namespace stripeflow::mount
