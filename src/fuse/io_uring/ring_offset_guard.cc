#include "fuse/io_uring/ring_offset_guard.h"

#include "base/run_on_executor.h"
#include "fuse/async_io/waiting_call.h"
#include "fuse/io_uring/worker_threads.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

// A request is read before the next poll, but another thread may pass that on first.
constexpr std::size_t kMaxSnapshotCount = 64;
constexpr std::size_t kMaxPostponedCount = 1024;

// io_uring makes the other writes only in a worker.
bool MayBeNonblocking(const TransferRequest& request) {
  return !request.is_write || (request.flags & O_DIRECT) != 0;
}

Task<OffsetSource> InspectCaller(Shard& shard, TransferRequest request,
                                 std::shared_ptr<const RingSnapshot> snapshot) {
  const auto find_source = [&](const SystemCallInfo& call) {
    return RunOnExecutor(shard.loop(), shard.executor(), [request, call, snapshot] {
      return FindOffsetSource(request, call, snapshot.get());
    });
  };
  // A thread that polls for its completions never sleeps, so its rings come first.
  if (request.may_be_asynchronous) {
    const SystemCallInfo unknown_call{CallKind::kRunning};
    const OffsetSource source = co_await find_source(unknown_call);
    if (source == OffsetSource::kOther) co_return source;
  }
  const SystemCallInfo call = co_await WaitForTransferCall(shard, request.thread_id);
  co_return co_await find_source(call);
}

}  // namespace

bool RingOffsetGuard::RecordPoll(pid_t thread_id, std::uint32_t events,
                                 fuse_pollhandle* notification) {
  const std::scoped_lock lock(mutex_);
  if (notification != nullptr) notification_.reset(notification);
  const RingPoll poll = ClassifyPoll(events);
  if (poll == RingPoll::kNone) return true;
  has_ring_poll_ = true;
  const bool is_write = (events & POLLOUT) != 0;
  if (GetTracker(is_write).RecordPoll(thread_id, poll) && notification_) {
    // The call is in the file's wait queue already.
    fuse_lowlevel_notify_poll(notification_.get());
    return false;
  }
  return true;
}

void RingOffsetGuard::RecordSnapshot(std::uint64_t request_id, pid_t thread_id, bool is_write,
                                     RingSnapshot snapshot) {
  const std::scoped_lock lock(mutex_);
  snapshots_[request_id] = {thread_id, is_write,
                            std::make_shared<const RingSnapshot>(std::move(snapshot))};
  if (snapshots_.size() > kMaxSnapshotCount) snapshots_.erase(snapshots_.begin());
}

RingOffsetGuard::SavedSnapshot RingOffsetGuard::FindSnapshot(const TransferRequest& request) {
  const std::scoped_lock lock(mutex_);
  const auto saved = std::find_if(std::reverse_iterator(snapshots_.lower_bound(request.id)),
                                  snapshots_.rend(), [&](const auto& entry) {
                                    return entry.second.thread_id == request.thread_id &&
                                           entry.second.is_write == request.is_write;
                                  });
  if (saved == snapshots_.rend()) return {};
  saved->second.first_request_id = std::min(saved->second.first_request_id, request.id);
  return saved->second;
}

bool RingOffsetGuard::HasRingPoll() {
  const std::scoped_lock lock(mutex_);
  return has_ring_poll_;
}

Task<Result<RingOffsetGuard::TransferPtr>> RingOffsetGuard::AdmitRequest(Shard& shard,
                                                                         TransferRequest request) {
  // The mount serves calls before it has probed the kernel.
  while (!shard.mount().rings().is_probed()) co_await SleepFor(shard.loop(), 1ms);
  if (!shard.mount().rings().NeedsGuard(request.flags)) co_return TransferPtr();
  const pid_t thread_id = request.thread_id;
  const bool polls_first = shard.mount().rings().PollsBeforeAttempts(request.flags);
  // The kernel continues no asynchronous call, and the thread's polls and requests are not in turn.
  request.may_be_asynchronous = shard.mount().async_io() != nullptr;
  // A snapshot shows that the kernel polls, also before or without a result of ProbeKernel.
  const SavedSnapshot saved =
      (request.flags & O_NONBLOCK) == 0 ? FindSnapshot(request) : SavedSnapshot();
  RingCallTracker::RequestContext context{.follows_attempt_poll =
                                              saved.first_request_id >= request.id};
  if (!request.may_be_asynchronous) {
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
  const bool is_worker = MayBeRingWorker(thread_id);
  const bool may_start_attempt = context.follows_attempt_poll || !polls_first;
  if (is_worker || thread_id == 0 || (may_start_attempt && MayBeNonblocking(request))) {
    const OffsetSource source = co_await InspectCaller(shard, request, saved.snapshot);
    if (source == OffsetSource::kRingFileOffset) {
      co_return MakeError(
          EIO, "on this kernel, io_uring needs an explicit offset instead of -1 for file={}",
          request.file.inode);
    }
    if (source == OffsetSource::kUnknown)
      SF_CO_RETURN_IF_ERROR(AdmitUnknownRequest(request, is_worker));
  }
  co_return std::make_shared<const Transfer>(Transfer{shared_from_this(), request, is_worker});
}

void RingOffsetGuard::FinishTransfer(const TransferPtr& transfer, std::uint64_t transferred_size) {
  if (!transfer || transfer->request.may_be_asynchronous) return;
  RingOffsetGuard& guard = *transfer->guard;
  const TransferRequest& request = transfer->request;
  const std::scoped_lock lock(guard.mutex_);
  guard.GetTracker(request.is_write)
      .RecordTransfer(request.thread_id, {request.extent.offset, transferred_size},
                      MayBeNonblocking(request), transfer->is_worker);
}

Status RingOffsetGuard::AdmitUnknownRequest(const TransferRequest& request, bool is_worker) {
  const std::scoped_lock lock(mutex_);
  const bool may_be_ring_call = has_ring_poll_ || is_worker;
  if (!MayBeNonblocking(request)) {
    if (!may_be_ring_call) return {};
    return MakeError(EIO, "on this kernel, an io_uring write to file={} needs O_DIRECT",
                     request.file.inode);
  }
  if (may_be_ring_call || request.may_be_asynchronous || (request.flags & O_NONBLOCK) == 0) {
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
