#include "fuse/callers/blocked_call.h"

#include <sys/resource.h>

#include <algorithm>
#include <thread>

#include "base/event_loop.h"
#include "base/text_file.h"
#include "fuse/callers/call_kind.h"
#include "fuse/callers/caller.h"
#include "mount_protocol/shim_protocol.h"

namespace stripeflow::mount {
namespace {

// A synchronous caller sleeps as soon as it has a CPU. An asynchronous one may never sleep.
constexpr Duration kMaxCpuTime = 1ms;
constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 1s;

std::optional<Duration> ReadCpuTime(pid_t thread_id) {
  const Result<std::string> text = ReadTextFile(fmt::format("/proc/{}/schedstat", thread_id));
  if (!text.ok()) return std::nullopt;
  return std::chrono::nanoseconds(std::strtoll(text->c_str(), nullptr, 10));
}

SystemCallInfo WaitUntilBlocked(pid_t thread_id, const Function<bool()>& should_wait) {
  SystemCallInfo call = ReadSystemCall(thread_id);
  if (call.kind != CallKind::kRunning) return call;
  const std::optional<Duration> start_time = ReadCpuTime(thread_id);
  for (Duration interval = kMinPollInterval; start_time && interval < kMaxPollInterval;
       interval += interval / 4) {
    std::this_thread::sleep_for(interval);
    const bool has_run = ReadCpuTime(thread_id) > *start_time + kMaxCpuTime;
    call = ReadSystemCall(thread_id);
    if (call.kind != CallKind::kRunning || has_run || !should_wait()) break;
  }
  return call;
}

// Returns 0 if the limit is unknown.
std::uint64_t ReadSizeLimit(pid_t thread_id) {
  rlimit limit{};
  ::prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit);
  return limit.rlim_cur;
}

}  // namespace

std::optional<BlockedCall> FindBlockedCall(const CallRequest& request,
                                           const Function<bool()>& should_wait) {
  SystemCallInfo info = WaitUntilBlocked(request.thread_id, should_wait);
  if (request.is_write ? info.write_buffers.empty() || info.kind != CallKind::kWrite : !info.read)
    return std::nullopt;
  const TransferArguments& arguments = info.transfers.front();
  BlockedCall call{
      .buffers = request.is_write ? std::move(info.write_buffers) : std::move(info.read->buffers),
      .uses_file_offset = arguments.offset < 0};
  const std::uint64_t size = std::min(arguments.size, kMaxTransferSize);
  if (size <= request.extent.size) return BlockedCall{request.extent};
  // The kernel moves the file offset only at the end of the call.
  const std::optional<std::uint64_t> file_offset =
      ReadFileOffset(request.thread_id, arguments.descriptor, request.file);
  if (!file_offset) return std::nullopt;
  const std::uint64_t offset = call.uses_file_offset ? *file_offset : arguments.offset;
  std::uint64_t end = offset + size;
  if (request.is_write) end = std::min(end, ReadSizeLimit(request.thread_id));
  if (request.extent.offset < offset || request.extent.end() > end) return std::nullopt;
  call.extent = {offset, end - offset};
  return call;
}

std::size_t CopyCallData(pid_t thread_id, const BlockedCall& call, std::uint64_t offset,
                         MutableByteView target) {
  std::vector<iovec> sources;
  std::uint64_t skipped_size = offset - call.extent.offset;
  for (const iovec& buffer : call.buffers) {
    const std::uint64_t start = std::min(skipped_size, buffer.iov_len);
    skipped_size -= start;
    if (start < buffer.iov_len)
      sources.push_back({static_cast<std::byte*>(buffer.iov_base) + start, buffer.iov_len - start});
  }
  const iovec own{target.data(), target.size()};
  return std::max<ssize_t>(
      ::process_vm_readv(thread_id, &own, 1, sources.data(), sources.size(), 0), 0);
}

}  // namespace stripeflow::mount
