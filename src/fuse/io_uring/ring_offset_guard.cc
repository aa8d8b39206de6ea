#include "fuse/io_uring/ring_offset_guard.h"

#include "base/run_on_executor.h"
#include "base/text_file.h"
#include "fuse/callers/caller_intent.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

// The submitting thread waits 127 times for a write without O_DIRECT before it starts a worker.
constexpr std::uint64_t kWaitCountPerInspection = 100;
constexpr std::size_t kMaxSubmittedWriteCount = 16384;
constexpr std::size_t kMaxPostponedCount = 1024;

// Returns nullopt if the thread is not visible. It needs no ptrace access.
std::optional<bool> IsWorkerThread(pid_t thread_id) {
  const Result<std::string> name = ReadTextFile(fmt::format("/proc/{}/comm", thread_id));
  return name.ok() ? std::optional(name->starts_with("iou-wrk-")) : std::nullopt;
}

// io_uring makes the other writes only in a worker, after a poll.
bool MayBeNonblocking(const TransferRequest& request) {
  return !request.is_write || (request.flags & O_DIRECT) != 0;
}

}  // namespace

RingOffsetGuard::PollReply RingOffsetGuard::RecordPoll(pid_t thread_id, std::uint32_t events,
                                                       fuse_pollhandle* notification) {
  const std::scoped_lock lock(mutex_);
  if (notification != nullptr) notification_.reset(notification);
  const RingPoll poll = ClassifyPoll(events);
  if (poll == RingPoll::kNone) return PollReply::kReady;
  has_ring_poll_ = true;
  const bool is_write = (events & POLLOUT) != 0;
  if (GetTracker(is_write).RecordPoll(thread_id, poll) && notification_) {
    // The call is in the file's wait queue already.
    fuse_lowlevel_notify_poll(notification_.get());
    return PollReply::kNotReady;
  }
  const bool needs_inspection =
      is_write && poll == RingPoll::kWait && write_wait_count_++ % kWaitCountPerInspection == 0;
  return needs_inspection ? PollReply::kReadyAfterInspection : PollReply::kReady;
}

void RingOffsetGuard::RecordSubmittedWrites(pid_t thread_id) {
  std::set<RingTransfer> writes = ListRingTransfers(thread_id, /*is_write=*/true);
  const std::scoped_lock lock(mutex_);
  if (submitted_writes_.size() > kMaxSubmittedWriteCount) submitted_writes_.clear();
  submitted_writes_.merge(writes);
}

bool RingOffsetGuard::HasRingPoll() {
  const std::scoped_lock lock(mutex_);
  return has_ring_poll_;
}

Task<Result<RingOffsetGuard::TransferPtr>> RingOffsetGuard::AdmitRequest(Shard& shard,
                                                                         TransferRequest request) {
  const pid_t thread_id = request.thread_id;
  const bool polls_first = shard.mount().rings().PollsBeforeAttempts(request.flags);
  RingCallTracker::RequestContext context;
  {
    const std::scoped_lock lock(mutex_);
    context =
        GetTracker(request.is_write).RecordRequest(thread_id, request.extent.offset, polls_first);
  }
  if (context.is_continuation && MayBeNonblocking(request)) {
    co_return MakeError(kContinuationError,
                        "io_uring continues a partial transfer at its first offset={}",
                        request.extent.offset);
  }
  request.follows_transfer = context.follows_transfer;
  const auto check_worker = [thread_id] { return IsWorkerThread(thread_id); };
  const std::optional<bool> is_worker =
      co_await RunOnExecutor(shard.loop(), shard.executor(), check_worker);
  const bool may_start_attempt = context.follows_attempt_poll || !polls_first;
  if (is_worker.value_or(true) || (may_start_attempt && MayBeNonblocking(request))) {
    const OffsetSource source = co_await InspectCaller(shard, request);
    if (source == OffsetSource::kRingFileOffset) {
      co_return MakeError(
          EIO, "on this kernel, io_uring needs an explicit offset instead of -1 for file={}",
          request.file.inode);
    }
    if (source == OffsetSource::kUnknown) SF_CO_RETURN_IF_ERROR(AdmitUnknownRequest(request));
  }
  co_return std::make_shared<const Transfer>(
      Transfer{shared_from_this(), request, is_worker.value_or(false)});
}

void RingOffsetGuard::FinishTransfer(const TransferPtr& transfer, std::uint64_t transferred_size) {
  if (!transfer) return;
  RingOffsetGuard& guard = *transfer->guard;
  const TransferRequest& request = transfer->request;
  const std::scoped_lock lock(guard.mutex_);
  guard.GetTracker(request.is_write)
      .RecordTransfer(request.thread_id, {request.extent.offset, transferred_size},
                      MayBeNonblocking(request), transfer->is_worker);
  if (!request.is_write) return;
  // A completed write is no evidence for a later request.
  std::erase_if(guard.submitted_writes_, [&](const RingTransfer& write) {
    if (write.arguments.offset < 0) return false;
    const auto offset = static_cast<std::uint64_t>(write.arguments.offset);
    const std::uint64_t size = write.arguments.size;
    return size != 0 ? offset + size == request.extent.end() : offset == request.extent.offset;
  });
}

Task<OffsetSource> RingOffsetGuard::InspectCaller(Shard& shard, TransferRequest request) {
  const SystemCallInfo call = co_await WaitForSystemCall(shard, request.thread_id);
  const auto find_source = [self = shared_from_this(), request, call] {
    const OffsetSource source = FindOffsetSource(request, call);
    if (source != OffsetSource::kUnknown || MayBeNonblocking(request)) return source;
    std::unique_lock lock(self->mutex_);
    const std::set<RingTransfer> writes = self->submitted_writes_;
    lock.unlock();
    return writes.empty() ? source : FindOffsetSource(request, writes);
  };
  co_return co_await RunOnExecutor(shard.loop(), shard.executor(), find_source);
}

Status RingOffsetGuard::AdmitUnknownRequest(const TransferRequest& request) {
  const std::scoped_lock lock(mutex_);
  if (!has_ring_poll_ && !MayBeNonblocking(request)) return {};
  if (has_ring_poll_ || (request.flags & O_NONBLOCK) == 0) {
    return MakeError(EIO,
                     "the request at offset={} of file={} may be from io_uring at offset -1, which "
                     "this kernel does not advance: the mount needs ptrace access to the caller, "
                     "and its submission entry",
                     request.extent.offset, request.file.inode);
  }
  // io_uring would have polled before it repeated the request.
  const auto postponed = std::ranges::find(postponed_extents_, request.extent);
  if (postponed != postponed_extents_.end()) {
    postponed_extents_.erase(postponed);
    return {};
  }
  if (postponed_extents_.size() == kMaxPostponedCount) postponed_extents_.pop_front();
  postponed_extents_.push_back(request.extent);
  // With edge-triggered epoll, the program repeats its call only after an event.
  if (notification_) fuse_lowlevel_notify_poll(notification_.get());
  return {EAGAIN, "the request may be from io_uring"};
}

}  // namespace stripeflow::mount
