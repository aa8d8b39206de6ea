#pragma once

#include <optional>
#include <vector>

#include "fuse/callers/call_kind.h"
#include "mount_protocol/process_tree.h"
#include "protocol/layout.h"

// Finds out from /proc whether a request belongs to an io_uring call at offset -1, which the
// request does not show. These functions may block, so they must not run on a shard.
namespace stripeflow::mount {

struct TransferRequest {
  std::uint64_t id = 0;  // See RequestReader::GetCurrentRequestId.
  pid_t thread_id = 0;
  FileIdentity file;
  Extent extent;  // With the kernel's offset.
  bool is_write = false;
  int flags = 0;                     // The descriptor's status flags, with O_APPEND for any append.
  bool may_be_append = false;        // Its call may have RWF_APPEND.
  bool is_full = false;              // See RequestBufferPool::IsFullTransfer.
  bool follows_transfer = false;     // It may be a later request of its call.
  bool may_be_asynchronous = false;  // Its thread may have made later calls: see AsyncIo.
  bool is_only_handle = false;       // Of its file, on this mount.
};

// A read or write in a submission queue, which may be of one file.
struct RingTransfer {
  TransferArguments arguments;
  bool has_append_flag = false;
  // Nullopt for a registered file, whose index /proc cannot resolve.
  std::optional<std::uint64_t> file_offset;
};

// The reads or the writes that the rings of a process show at one time.
struct RingSnapshot {
  std::vector<RingTransfer> transfers;
  // The thread was submitting the call that it waited for, so that entry had not been reused.
  bool has_own_entry = false;
};

enum class OffsetSource : std::uint8_t {
  kUnknown,
  kRingFileOffset,
  kOther,  // An explicit offset, or a call that is not io_uring's.
};

// With `checks_submission`, the thread must be waiting for the reply to a request, or be about to.
RingSnapshot TakeRingSnapshot(pid_t thread_id, FileIdentity file, bool is_write,
                              bool checks_submission);

// `call` is the system call of the request's thread. `snapshot` is from the poll that preceded the
// request, or null.
OffsetSource FindOffsetSource(const TransferRequest& request, const SystemCallInfo& call,
                              const RingSnapshot* snapshot);

}  // namespace stripeflow::mount
