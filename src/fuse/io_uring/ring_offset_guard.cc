#include "fuse/io_uring/ring_offset_guard.h"

#include <sys/uio.h>

#include <set>

#include "base/run_on_executor.h"
#include "base/text_file.h"
#include "fuse/callers/caller.h"
#include "fuse/callers/caller_intent.h"
#include "fuse/io_uring/ring_entries.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxContinuationCount = 4096;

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

enum class OffsetSource : std::uint8_t { kUnknown, kEntry, kFileOffset };

OffsetSource FindOffsetSource(pid_t thread_id, FileIdentity file, Extent extent, bool is_write) {
  const std::uint64_t offset = extent.offset;
  bool has_matching_entry = false;
  bool has_spanning_entry = false;  // The request may be a later one of its call.
  bool has_explicit_entry = false;
  bool has_registered_file_entry = false;
  std::set<int> descriptors;
  for (const io_uring_sqe& entry : ReadRingEntries(thread_id)) {
    if (!HasDirection(entry, is_write) || (entry.rw_flags & RWF_APPEND) != 0) continue;
    // Completed entries stay in the array, and their descriptors may have been reused.
    if (HasSingleBuffer(entry) && entry.len < extent.size) continue;
    if (entry.off != UINT64_MAX) {
      has_matching_entry |= entry.off == offset;
      has_spanning_entry |=
          entry.off < offset && (!HasSingleBuffer(entry) || offset - entry.off < entry.len);
      has_explicit_entry |= (entry.flags & IOSQE_FIXED_FILE) != 0 || entry.off == offset;
    } else if ((entry.flags & IOSQE_FIXED_FILE) != 0) {
      has_registered_file_entry = true;
    } else {
      descriptors.insert(entry.fd);
    }
  }
  // /proc does not show the file offset of a registered file.
  if (has_registered_file_entry && !has_explicit_entry) return OffsetSource::kFileOffset;
  for (const int descriptor : descriptors) {
    if (ReadFileOffset(thread_id, descriptor, file) == offset) return OffsetSource::kFileOffset;
  }
  return has_matching_entry && !has_spanning_entry ? OffsetSource::kEntry : OffsetSource::kUnknown;
}

}  // namespace

Task<Result<RingOffsetGuard::TransferPtr>> RingOffsetGuard::AdmitRequest(Shard& shard,
                                                                         pid_t thread_id,
                                                                         FileId file, Extent extent,
                                                                         RingUse use) {
  // The submitting thread can run a continuation at the end of any system call.
  const bool is_unpolled_read =
      !is_write_ && (use == RingUse::kUnpolled || use == RingUse::kLaterRequest);
  if ((!is_unpolled_read || IsWorkerThread(thread_id)) && TakeContinuation(extent)) {
    co_return MakeError(kContinuationError,
                        "io_uring continues a partial transfer at its first offset={}",
                        extent.offset);
  }
  const SystemCallInfo call = co_await WaitForSystemCall(shard, thread_id);
  if (call.read || IsSynchronousWrite(call.kind)) co_return TransferPtr();
  const FileIdentity identity{shard.mount().connection().device, file};
  const auto inspect_caller = [thread_id, identity, extent, is_write = is_write_] {
    return std::pair(IsWorkerThread(thread_id),
                     FindOffsetSource(thread_id, identity, extent, is_write));
  };
  const auto [is_worker, source] =
      co_await RunOnExecutor(shard.loop(), shard.executor(), inspect_caller);
  if (source == OffsetSource::kFileOffset) {
    co_return MakeError(
        EIO, "on this kernel, io_uring needs an explicit offset instead of -1 for file={}", file);
  }
  const bool is_first = source == OffsetSource::kEntry && !is_unpolled_read;
  const bool is_announced =
      FollowsFullRequest(thread_id, extent.offset, use) || use == RingUse::kFirstRequest;
  // Any other unreadable call is probably a synchronous one, so only an exact match counts for it.
  const bool is_full = (is_announced || is_worker || call.kind != CallKind::kUnreadable) &&
                       shard.mount().buffers().IsFullTransfer(extent.size);
  // The requests of a write can come from a worker, which has not polled.
  const bool has_exact_start =
      !is_write_ && (use == RingUse::kFirstRequest || use == RingUse::kLaterRequest);
  const auto record = [self = shared_from_this(), thread_id, extent, is_first, is_full,
                       has_exact_start](Transfer* transfer) {
    self->RecordTransfer(thread_id, extent, is_first, is_full, has_exact_start,
                         std::unique_ptr<Transfer>(transfer)->transferred_size);
  };
  co_return TransferPtr(new Transfer, record);
}

void RingOffsetGuard::RecordTransfer(pid_t thread_id, Extent extent, bool is_first, bool is_full,
                                     bool has_exact_start, std::uint64_t transferred_size) {
  const std::scoped_lock lock(mutex_);
  const auto previous = full_extents_.extract(thread_id);
  const bool is_adjacent = previous && previous.mapped().end() == extent.offset;
  const std::uint64_t min_offset = is_adjacent ? previous.mapped().offset : extent.offset;
  const std::uint64_t remaining_size = extent.size - transferred_size;
  if (remaining_size == 0) {
    if (is_full) full_extents_[thread_id] = {min_offset, extent.end() - min_offset};
  } else if (transferred_size != 0 || (is_adjacent && !is_first)) {
    if (continuations_.size() == kMaxContinuationCount) continuations_.pop_front();
    const std::uint64_t max_offset =
        has_exact_start ? min_offset : extent.offset - (transferred_size == 0 ? 1 : 0);
    // Its buffers begin with the rest of this request.
    continuations_.push_back(
        {min_offset, max_offset, remaining_size, is_full ? UINT64_MAX : remaining_size});
  }
}

bool RingOffsetGuard::FollowsFullRequest(pid_t thread_id, std::uint64_t offset, RingUse use) {
  const std::scoped_lock lock(mutex_);
  if (use == RingUse::kFirstRequest) full_extents_.erase(thread_id);
  const auto previous = full_extents_.find(thread_id);
  return previous != full_extents_.end() && previous->second.end() == offset;
}

bool RingOffsetGuard::TakeContinuation(Extent extent) {
  const std::scoped_lock lock(mutex_);
  const auto match = std::ranges::find_if(continuations_, [extent](const Continuation& candidate) {
    return candidate.min_offset <= extent.offset && extent.offset <= candidate.max_offset &&
           candidate.min_size <= extent.size && extent.size <= candidate.max_size;
  });
  if (match == continuations_.end()) return false;
  continuations_.erase(match);
  return true;
}

}  // namespace stripeflow::mount
