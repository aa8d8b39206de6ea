#include "fuse/io_uring/offset_source.h"

#include <fcntl.h>

#include <algorithm>

#include "fuse/callers/caller.h"
#include "fuse/io_uring/ring_entries.h"

namespace stripeflow::mount {
namespace {

// IORING_OP_READ_MULTISHOT of Linux 6.7, and IORING_OP_READV_FIXED and WRITEV_FIXED of Linux 6.15.
constexpr int kMultishotRead = 49;
constexpr int kFixedVectoredRead = 60;
constexpr int kFixedVectoredWrite = 61;

std::optional<TransferArguments> ParseEntry(const io_uring_sqe& entry) {
  const auto offset = static_cast<off_t>(entry.off);
  const std::uint64_t size = (entry.flags & IOSQE_BUFFER_SELECT) != 0 ? 0 : entry.len;
  switch (entry.opcode) {
    case IORING_OP_READ:
    case IORING_OP_READ_FIXED:
    case kMultishotRead:
      return TransferArguments{/*is_write=*/false, entry.fd, offset, size};
    case IORING_OP_WRITE:
    case IORING_OP_WRITE_FIXED:
      return TransferArguments{/*is_write=*/true, entry.fd, offset, size};
    case IORING_OP_READV:
    case kFixedVectoredRead:
      return TransferArguments{/*is_write=*/false, entry.fd, offset};
    case IORING_OP_WRITEV:
    case kFixedVectoredWrite:
      return TransferArguments{/*is_write=*/true, entry.fd, offset};
    default:
      return std::nullopt;
  }
}

bool IsAppend(const TransferRequest& request) {
  return request.is_write && (request.flags & O_APPEND) != 0;
}

// Whether `transfer` can cause `request`, if it is on that file and its file offset fits.
bool CanCause(const TransferArguments& transfer, bool is_append, const TransferRequest& request) {
  if (transfer.is_write != request.is_write) return false;
  const Extent extent = request.extent;
  const bool may_be_part = request.is_full || request.follows_transfer;
  if (transfer.size != 0 && transfer.size != extent.size &&
      (transfer.size < extent.size || !may_be_part)) {
    return false;
  }
  const auto offset = static_cast<std::uint64_t>(transfer.offset);
  if (is_append || transfer.offset < 0 || offset == extent.offset) return true;
  return request.follows_transfer && offset < extent.offset &&
         (transfer.size == 0 || extent.end() <= offset + transfer.size);
}

// Whether the file offset of the request's handle is known to differ from the request's offset.
bool DiffersFromFileOffset(const TransferRequest& request) {
  if (IsAppend(request) || request.may_be_append) return false;
  // The handle may have lost its descriptor, and its file offset starts at 0.
  if (!request.is_only_handle && request.extent.offset == 0) return false;
  bool has_descriptor = false;
  std::error_code error;
  for (const int descriptor : ListNumbers(fmt::format("/proc/{}/fd", request.thread_id), error)) {
    const auto offset = ReadFileOffset(request.thread_id, descriptor, request.file);
    if (offset == request.extent.offset) return false;
    has_descriptor |= offset.has_value();
  }
  return has_descriptor;
}

}  // namespace

std::set<RingTransfer> ListRingTransfers(pid_t thread_id, bool is_write) {
  std::set<RingTransfer> transfers;
  for (const io_uring_sqe& entry : ReadRingEntries(thread_id)) {
    const std::optional<TransferArguments> arguments = ParseEntry(entry);
    if (!arguments || arguments->is_write != is_write) continue;
    transfers.insert(
        {*arguments, (entry.flags & IOSQE_FIXED_FILE) != 0, (entry.rw_flags & RWF_APPEND) != 0});
  }
  return transfers;
}

OffsetSource FindOffsetSource(const TransferRequest& request,
                              const std::set<RingTransfer>& transfers) {
  bool has_explicit_offset = false;
  bool has_registered_file_offset = false;
  // Completed entries stay in a ring, so several can match.
  for (const auto& [arguments, is_registered_file, has_append_flag] : transfers) {
    const bool is_append = IsAppend(request) || (has_append_flag && request.is_write);
    if (is_append && !IsAppend(request) && !request.may_be_append) continue;
    if (!CanCause(arguments, is_append, request)) continue;
    if (is_registered_file) {
      (arguments.offset < 0 ? has_registered_file_offset : has_explicit_offset) = true;
      continue;
    }
    if (has_explicit_offset && arguments.offset >= 0) continue;
    const auto file_offset = ReadFileOffset(request.thread_id, arguments.descriptor, request.file);
    if (!file_offset) continue;
    if (arguments.offset < 0 && (is_append || file_offset == request.extent.offset))
      return OffsetSource::kRingFileOffset;
    has_explicit_offset |= arguments.offset >= 0;
  }
  if (has_explicit_offset && !has_registered_file_offset) return OffsetSource::kOther;
  // A registered file needs no descriptor, so those that /proc shows may be of other handles.
  const bool shows_handle =
      request.is_only_handle || std::ranges::none_of(transfers, &RingTransfer::is_registered_file);
  if (shows_handle && DiffersFromFileOffset(request)) return OffsetSource::kOther;
  return has_registered_file_offset ? OffsetSource::kRingFileOffset : OffsetSource::kUnknown;
}

OffsetSource FindOffsetSource(const TransferRequest& request, const SystemCallInfo& call) {
  // A thread can start a linked io_uring call at the end of any system call.
  bool matches_call = false;
  for (const TransferArguments& transfer : call.transfers) {
    const auto offset = static_cast<std::uint64_t>(transfer.offset);
    const bool covers_request =
        transfer.offset < 0 || IsAppend(request) || request.extent.offset - offset < transfer.size;
    if (transfer.is_write != request.is_write || !covers_request) continue;
    const auto file_offset = ReadFileOffset(request.thread_id, transfer.descriptor, request.file);
    if (file_offset && (transfer.offset < 0 || file_offset != request.extent.offset))
      return OffsetSource::kOther;
    matches_call |= file_offset.has_value();
  }
  const OffsetSource source =
      FindOffsetSource(request, ListRingTransfers(request.thread_id, request.is_write));
  if (source != OffsetSource::kUnknown) return source;
  const bool is_in_ring = call.is_io_uring_thread || call.repeats_after_eagain;
  return matches_call || (!is_in_ring && !MayHaveRing(request.thread_id)) ? OffsetSource::kOther
                                                                          : OffsetSource::kUnknown;
}

}  // namespace stripeflow::mount
