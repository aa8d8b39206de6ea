#include "fuse/ring_offset_guard.h"

#include <sys/uio.h>

#include "base/run_on_executor.h"
#include "base/text_file.h"
#include "fuse/caller.h"
#include "fuse/caller_intent.h"
#include "fuse/mount.h"
#include "fuse/ring_entries.h"

namespace stripeflow::mount {
namespace {

bool IsWorkerThread(pid_t thread_id) {
  const Result<std::string> name = ReadTextFile(fmt::format("/proc/{}/comm", thread_id));
  return name.ok() && name->starts_with("iou-wrk-");
}

bool HasDirection(const io_uring_sqe& entry, bool is_write) {
  const int code = entry.opcode;
  if (is_write)
    return code == IORING_OP_WRITE || code == IORING_OP_WRITEV || code == IORING_OP_WRITE_FIXED;
  return code == IORING_OP_READ || code == IORING_OP_READV || code == IORING_OP_READ_FIXED;
}

bool UsesFileOffset(pid_t thread_id, FileIdentity file, std::uint64_t offset, bool is_write) {
  bool has_explicit_entry = false;
  bool has_registered_file_entry = false;
  std::set<int> descriptors;
  for (const io_uring_sqe& entry : ReadRingEntries(thread_id)) {
    if (!HasDirection(entry, is_write) || (entry.rw_flags & RWF_APPEND) != 0) continue;
    if (entry.off != UINT64_MAX) {
      has_explicit_entry |= (entry.flags & IOSQE_FIXED_FILE) != 0 || entry.off == offset;
    } else if ((entry.flags & IOSQE_FIXED_FILE) != 0) {
      has_registered_file_entry = true;
    } else {
      descriptors.insert(entry.fd);
    }
  }
  // /proc does not show the file offset of a registered file.
  if (has_registered_file_entry && !has_explicit_entry) return true;
  return std::ranges::any_of(descriptors, [&](int descriptor) {
    return ReadFileOffset(thread_id, descriptor, file) == offset;
  });
}

}  // namespace

Task<Result<RingOffsetGuard::TransferPtr>> RingOffsetGuard::AdmitRequest(Shard& shard,
                                                                         pid_t thread_id,
                                                                         FileId file,
                                                                         Extent extent) {
  const CallKind kind = co_await FindCallKind(shard, thread_id);
  if (kind != CallKind::kOpaqueSubmit && kind != CallKind::kUnreadable) co_return TransferPtr();
  const FileIdentity identity{shard.mount().connection().device, file};
  const auto inspect_caller = [thread_id, identity, extent, is_write = is_write_] {
    return std::pair(IsWorkerThread(thread_id),
                     UsesFileOffset(thread_id, identity, extent.offset, is_write));
  };
  const auto [is_worker, uses_file_offset] =
      co_await RunOnExecutor(shard.loop(), shard.executor(), inspect_caller);
  if (uses_file_offset) {
    co_return MakeError(
        EIO,
        "on this kernel, io_uring with O_DIRECT needs an explicit offset instead of -1 for file={}",
        file);
  }
  if (is_worker && TakeContinuation(extent.offset)) {
    co_return MakeError(kContinuationError,
                        "io_uring continues a partial transfer at its first offset={}",
                        extent.offset);
  }
  // A read gets a continuation only after the submitting thread's own attempt.
  const bool may_continue = is_worker ? is_write_ : kind == CallKind::kOpaqueSubmit;
  co_return may_continue ? BeginTransfer(thread_id, extent) : nullptr;
}

RingOffsetGuard::TransferPtr RingOffsetGuard::BeginTransfer(pid_t thread_id, Extent extent) {
  const bool may_be_shortened = is_write_ && ReadFileSizeLimit(thread_id) == extent.end();
  const auto record_end = [self = shared_from_this(), thread_id, extent,
                           may_be_shortened](Transfer* transfer) {
    const std::uint64_t size = std::unique_ptr<Transfer>(transfer)->transferred_size;
    const std::scoped_lock lock(self->mutex_);
    const auto last_end = self->last_ends_.extract(thread_id);
    if (size == extent.size && !may_be_shortened) {
      self->last_ends_[thread_id] = extent.end();
    } else if (size != 0 || (last_end && last_end.mapped() == extent.offset)) {
      self->partial_ends_.insert(extent.offset + size);
    }
  };
  return {new Transfer, record_end};
}

bool RingOffsetGuard::TakeContinuation(std::uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  const auto end = partial_ends_.upper_bound(offset);
  if (end == partial_ends_.end()) return false;
  partial_ends_.erase(end);
  return true;
}

}  // namespace stripeflow::mount
