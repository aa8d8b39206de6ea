#include "fuse/operations/staged_write.h"

#include <cstring>

#include "base/run_on_executor.h"
#include "base/task_group.h"
#include "fuse/callers/blocked_call.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

// One thread copies about 3 GB/s.
constexpr std::size_t kMinCopySize = 2 * kMiB;
constexpr std::size_t kMaxCopyThreadCount = 8;
// The caller's memory may be a mapping whose pages wait for this request.
constexpr Duration kCopyTimeout = 1s;
// After a probe that has found no call, for example because the thread uses io_uring.
constexpr Duration kProbeDelay = 100ms;
constexpr Duration kStagingPollInterval = 1ms;

using ThreadPtr = std::shared_ptr<ThreadWrites>;

// What a thread's previous request says about the current one.
struct History {
  bool is_contiguous = false;
  bool was_large = false;
  std::optional<Extent> call;  // The previous request's, if the two are contiguous.
  bool may_stage_call = false;
};

// A synchronous call has one request at a time. If an asynchronous request of its thread were taken
// for it, the call could return while its bytes are still being staged.
bool HasOneRequest(long reference_count) { return reference_count == 2; }

bool IsStaging(ThreadWrites& thread) {
  const std::scoped_lock lock(thread.mutex);
  return !thread.staging_token.expired();
}

History RecordRequest(ThreadWrites& thread, const WriteCall& call, bool is_large) {
  const Extent extent = call.GetKernelExtent();
  const std::scoped_lock lock(thread.mutex);
  const bool is_contiguous = thread.IsContinuedBy(call.accessor.handle_id, extent.offset);
  const History history{is_contiguous, thread.was_large, is_contiguous ? thread.call : std::nullopt,
                        thread.may_stage_call};
  if (!history.call || extent.end() > history.call->end()) thread.call.reset();
  thread.handle_id = call.accessor.handle_id;
  thread.end_offset = extent.end();
  thread.was_large = is_large;
  return history;
}

// Whether `found` has the offset of the request's own descriptor. After a dup2 by another thread,
// it can have that of another open file description of the file.
bool IsOffsetCertain(const BlockedCall& found, Extent request, const History& history) {
  if (history.call && request.offset < history.call->end()) return found.extent == *history.call;
  // The kernel also ends a request after a fixed count of buffers.
  const bool may_continue_call =
      history.is_contiguous && !history.call && (history.was_large || found.buffers.size() > 1);
  return !may_continue_call && found.extent.offset == request.offset;
}

Task<std::optional<BlockedCall>> ProbeCall(Shard& shard, const CallRequest& request,
                                           const ThreadPtr& thread) {
  return RunOnExecutor(shard.loop(), shard.executor(), [request, weak = std::weak_ptr(thread)] {
    return FindBlockedCall(request, [&] { return HasOneRequest(weak.use_count()); });
  });
}

// Fills `staged`, and shortens it to the bytes before the first invalid address.
Task<Status> CopyFromCaller(Shard& shard, pid_t thread_id, BlockedCall call,
                            std::shared_ptr<StagedData> staged) {
  const std::size_t size = staged->extent().size;
  const std::size_t part_size = std::max(size / kMaxCopyThreadCount + 1, kMinCopySize);
  std::vector<Task<std::size_t>> copies;
  for (std::size_t start = 0; start < size; start += part_size) {
    const MutableByteView part = staged->data().subspan(start, std::min(part_size, size - start));
    copies.push_back(
        RunOnExecutor(shard.loop(), shard.executor(),
                      [thread_id, call, staged, part, offset = staged->extent().offset + start] {
                        return CopyCallData(thread_id, call, offset, part);
                      }));
  }
  std::size_t copied_size = 0;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    const std::size_t part_copied_size = co_await copies[index];
    if (copied_size == index * part_size) copied_size += part_copied_size;
  }
  staged->Shorten(copied_size);
  co_return Status();
}

// Returns the part of `call` from `request` on that is staged next. It ends where a request does.
Extent ChooseStagedExtent(Extent call, Extent request, std::size_t max_request_size) {
  const std::size_t rest_size = call.end() - request.offset;
  if (rest_size <= StagedWriteTable::kMaxDataSize) return {request.offset, rest_size};
  const std::size_t request_count =
      (StagedWriteTable::kMaxDataSize - request.size) / max_request_size;
  return {request.offset, request.size + request_count * max_request_size};
}

}  // namespace

Task<> StageCall(Shard& shard, const Request& request, const FileNode& node, WriteCall& call,
                 bool may_stage) {
  if (!call.thread) co_return;
  ThreadWrites& thread = *call.thread;
  while (IsStaging(thread)) co_await SleepFor(shard.loop(), kStagingPollInterval);
  const Extent extent = call.GetKernelExtent();
  const std::size_t max_request_size = shard.mount().buffers().max_transfer_size();
  // Each unaligned buffer of a writev leaves part of a page unused.
  const bool is_large = extent.size >= max_request_size / 4 * 3;
  const History history = RecordRequest(thread, call, is_large);
  if (!may_stage || !is_large || !HasOneRequest(call.thread.use_count()) ||
      shard.loop().Now() < thread.next_probe_time.load())
    co_return;
  if (history.call && extent.offset < history.call->end() &&
      (!history.may_stage_call || extent.end() == history.call->end()))
    co_return;

  const CallRequest probe{request.caller().pid,
                          {shard.mount().connection().device, node.id},
                          extent,
                          /*is_write=*/true};
  const std::optional<BlockedCall> found = co_await ProbeCall(shard, probe, call.thread);
  const auto token = std::make_shared<char>();
  {
    const std::scoped_lock lock(thread.mutex);
    if (!found) thread.next_probe_time = shard.loop().Now() + kProbeDelay;
    if (!found || !HasOneRequest(call.thread.use_count())) co_return;
    thread.call = found->extent;
    thread.may_stage_call = !found->uses_file_offset || node.open_count == 1 ||
                            IsOffsetCertain(*found, extent, history);
    if (!thread.may_stage_call || found->extent.end() == extent.end()) co_return;
    thread.staging_token = token;
  }
  const std::shared_ptr<StagedData> staged = shard.mount().staged_writes().CreateData(
      ChooseStagedExtent(found->extent, extent, max_request_size));
  if (!staged) co_return;
  RunningTask<Status> copy(shard.loop(), CopyFromCaller(shard, probe.thread_id, *found, staged));
  const bool is_copied = co_await copy.WaitUntil(shard.loop().Now() + kCopyTimeout);
  // Only the request of the call itself keeps the thread id from passing to another program.
  const std::optional<BlockedCall> found_again = co_await ProbeCall(shard, probe, call.thread);
  if (!is_copied || !found_again || found_again->extent != found->extent ||
      staged->extent().size <= extent.size ||
      std::memcmp(call.data.data(), staged->data().data(), extent.size) != 0) {
    const std::scoped_lock lock(thread.mutex);
    thread.may_stage_call = false;
    co_return;
  }
  call.staging = {staged, std::exchange(call.data, staged->data()), token};
}

std::size_t FinishStaging(WriteCall& call) {
  // The thread's next request may arrive before `call` is destroyed.
  const ThreadPtr thread = std::move(call.thread);
  if (!call.staging) return call.data.size();
  const std::scoped_lock lock(thread->mutex);
  thread->durable_data = std::move(call.staging->data);
  call.staging->token.reset();
  return call.staging->request_data.size();
}

bool CancelStaging(WriteCall& call, const Status& status) {
  const int code = status.code();
  if (!call.staging || (code != ENOSPC && code != EDQUOT && code != EFBIG)) return false;
  call.data = std::exchange(call.staging, std::nullopt)->request_data;
  call.reservation = {};
  const std::scoped_lock lock(call.thread->mutex);
  call.thread->may_stage_call = false;
  call.thread->end_offset = call.kernel_offset;
  return true;
}

}  // namespace stripeflow::mount
