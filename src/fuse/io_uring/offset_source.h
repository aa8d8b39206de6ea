#pragma once

#include <compare>
#include <set>

#include "fuse/callers/call_kind.h"
#include "mount_protocol/process_tree.h"
#include "protocol/layout.h"

// Finds out from /proc whether a request belongs to an io_uring call at offset -1, which the
// request does not show. These functions may block, so they must not run on a shard.
namespace stripeflow::mount {

struct TransferRequest {
  pid_t thread_id = 0;
  FileIdentity file;
  Extent extent;  // With the kernel's offset.
  bool is_write = false;
  int flags = 0;                  // The descriptor's status flags, with O_APPEND for any append.
  bool may_be_append = false;     // Its call may have RWF_APPEND.
  bool is_full = false;           // See RequestBufferPool::IsFullTransfer.
  bool follows_transfer = false;  // It may be a later request of its call.
  bool is_only_handle = false;    // Of its file, on this mount.
};

// A read or write in a submission queue.
struct RingTransfer {
  // NOLINTNEXTLINE(modernize-use-nullptr): clang 14 misreads the generated comparison with 0.
  auto operator<=>(const RingTransfer&) const = default;

  TransferArguments arguments;
  bool is_registered_file = false;  // The descriptor is then an index, which /proc cannot resolve.
  bool has_append_flag = false;
};

enum class OffsetSource : std::uint8_t {
  kUnknown,
  kRingFileOffset,
  kOther,  // An explicit offset, or a call that is not io_uring's.
};

// Returns the reads or the writes that the rings of the thread's process still show.
std::set<RingTransfer> ListRingTransfers(pid_t thread_id, bool is_write);

// `call` is the system call of the request's thread.
OffsetSource FindOffsetSource(const TransferRequest& request, const SystemCallInfo& call);
// The same, from an earlier result of ListRingTransfers.
OffsetSource FindOffsetSource(const TransferRequest& request,
                              const std::set<RingTransfer>& transfers);

}  // namespace stripeflow::mount
