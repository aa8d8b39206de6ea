#include "fuse/io_uring/offset_source.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/event_loop.h"
#include "fuse/callers/caller.h"
#include "fuse/io_uring/ring_entries.h"

namespace stripeflow::mount {
namespace {

// IORING_OP_READ_MULTISHOT of Linux 6.7, and IORING_OP_READV_FIXED and WRITEV_FIXED of Linux 6.15.
constexpr int kMultishotRead = 49;
constexpr int kFixedVectoredRead = 60;
constexpr int kFixedVectoredWrite = 61;
constexpr Duration kStackPollInterval = 20us;
constexpr int kMaxStackPollCount = 1000;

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
  // The refusal of its first request fails a whole asynchronous call.
  const bool may_follow_transfer =
      request.follows_transfer || (request.may_be_asynchronous && transfer.offset >= 0);
  const bool may_be_part = request.is_full || may_follow_transfer;
  if (transfer.size != 0 && transfer.size != extent.size &&
      (transfer.size < extent.size || !may_be_part)) {
    return false;
  }
  const auto offset = static_cast<std::uint64_t>(transfer.offset);
  if (is_append || transfer.offset < 0 || offset == extent.offset) return true;
  return may_follow_transfer && offset < extent.offset &&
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

// A linked or drained entry starts outside io_submit_sqes, when its slot may have been reused.
bool WaitsInSubmission(pid_t thread_id) {
  for (int count = 0; count < kMaxStackPollCount; ++count) {
    const std::string stack = ReadKernelStack(thread_id);
    if (stack.find("request_wait_answer") != std::string::npos)
      return stack.find("io_submit_sqes") != std::string::npos;
    if (stack.empty() && ReadKernelStack(::gettid()).empty()) break;
    std::this_thread::sleep_for(kStackPollInterval);
  }
  return false;
}

OffsetSource FindInSnapshot(const TransferRequest& request, const RingSnapshot& snapshot) {
  bool has_explicit_offset = false;
  bool has_registered_file = false;
  bool has_registered_file_offset = false;
  // Completed entries stay in a ring, so several can match.
  for (const auto& [arguments, has_append_flag, file_offset] : snapshot.transfers) {
    has_registered_file |= !file_offset;
    const bool is_append = IsAppend(request) || (has_append_flag && request.is_write);
    if (is_append && !IsAppend(request) && !request.may_be_append) continue;
    if (!CanCause(arguments, is_append, request)) continue;
    if (arguments.offset >= 0) {
      has_explicit_offset = true;
    } else if (!file_offset) {
      has_registered_file_offset = true;
    } else if (is_append || file_offset == request.extent.offset) {
      return OffsetSource::kRingFileOffset;
    }
  }
  // With O_DIRECT, Linux does not advance the offset on ext4 either, so a call that passes by an
  // older entry or another handle's descriptor behaves as it does there. Other calls need proof,
  // and a write has none: a worker makes it after the submission has returned.
  const bool is_direct = (request.flags & O_DIRECT) != 0;
  if (!is_direct && request.is_write) return OffsetSource::kUnknown;
  if (has_explicit_offset && !has_registered_file_offset && (is_direct || snapshot.has_own_entry))
    return OffsetSource::kOther;
  // A registered file needs no descriptor, so those that /proc shows may be of other handles.
  const bool shows_handle = request.is_only_handle || (is_direct && !has_registered_file);
  if (shows_handle && DiffersFromFileOffset(request)) return OffsetSource::kOther;
  return has_registered_file_offset ? OffsetSource::kRingFileOffset : OffsetSource::kUnknown;
}

}  // namespace

RingSnapshot TakeRingSnapshot(pid_t thread_id, FileIdentity file, bool is_write,
                              bool checks_submission) {
  RingSnapshot snapshot;
  std::map<int, std::optional<std::uint64_t>> file_offsets;
  for (const io_uring_sqe& entry : ReadRingEntries(thread_id)) {
    const std::optional<TransferArguments> arguments = ParseEntry(entry);
    if (!arguments || arguments->is_write != is_write) continue;
    RingTransfer transfer{*arguments, (entry.rw_flags & RWF_APPEND) != 0};
    if ((entry.flags & IOSQE_FIXED_FILE) == 0) {
      const auto [known, is_new] = file_offsets.try_emplace(entry.fd);
      if (is_new) known->second = ReadFileOffset(thread_id, entry.fd, file);
      if (!known->second) continue;
      transfer.file_offset = known->second;
    }
    snapshot.transfers.push_back(transfer);
  }
  snapshot.has_own_entry =
      checks_submission && !is_write && !snapshot.transfers.empty() && WaitsInSubmission(thread_id);
  return snapshot;
}

OffsetSource FindOffsetSource(const TransferRequest& request, const SystemCallInfo& call,
                              const RingSnapshot* snapshot) {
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
      snapshot != nullptr ? FindInSnapshot(request, *snapshot)
                          : FindInSnapshot(request, TakeRingSnapshot(request.thread_id,
                                                                     request.file, request.is_write,
                                                                     !request.may_be_asynchronous));
  if (source != OffsetSource::kUnknown) return source;
  if (call.kind == CallKind::kRunning) return source;
  const bool is_in_ring = call.is_io_uring_thread || call.repeats_after_eagain;
  return matches_call || (!is_in_ring && !MayHaveRing(request.thread_id)) ? OffsetSource::kOther
                                                                          : OffsetSource::kUnknown;
}

}  // namespace stripeflow::mount
