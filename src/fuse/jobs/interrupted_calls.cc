#include "fuse/jobs/interrupted_calls.h"

#include <string_view>
#include <thread>

#include "base/crc32c.h"
#include "fuse/callers/blocked_call.h"
#include "fuse/callers/call_kind.h"
#include "fuse/data/shared_buffer.h"

namespace stripeflow::mount {
namespace {

// The thread of an asynchronous request may never sleep.
constexpr int kMaxPollCount = 1000;
constexpr Duration kPollInterval = 1ms;

bool IsEqualRequest(const InterruptedCall& earlier, pid_t thread_id, const IoCall& call) {
  return earlier.thread_id == thread_id && std::string_view(earlier.call.name) == call.name &&
         earlier.call.file == call.file && earlier.call.handle_id == call.handle_id &&
         earlier.call.offset == call.offset;
}

// The kernel returns a short count if it is not the call's first request, so the repetition may
// begin at `request_offset`.
std::optional<CallArguments> ReadWriteArguments(pid_t thread_id, const SystemCallInfo& info,
                                                std::uint64_t request_offset) {
  if (info.transfers.size() != 1 || info.kind == CallKind::kAppend || info.transfers[0].offset < 0)
    return std::nullopt;
  const BlockedCall call{
      {static_cast<std::uint64_t>(info.transfers[0].offset), info.transfers[0].size},
      info.write_buffers};
  if (request_offset < call.extent.offset || request_offset >= call.extent.end())
    return std::nullopt;
  CallArguments arguments{.end_offset = call.extent.end()};
  ByteVector block;
  for (std::uint64_t offset = request_offset; offset < call.extent.end(); offset += block.size()) {
    block.resize(std::min<std::uint64_t>(kMiB, call.extent.end() - offset));
    if (CopyCallData(thread_id, call, offset, block) != block.size()) return std::nullopt;
    arguments.checksum = ComputeCrc32c(block, arguments.checksum);
  }
  return arguments;
}

}  // namespace

bool IsRepeatable(const IoCall& call) {
  const std::string_view name = call.name;
  return (name == "write" || name == "fsync") && !call.has_dropped_writes;
}

std::optional<CallArguments> ReadCallArguments(const fuse_ctx& caller, const IoCall& call,
                                               SharedBufferTable& buffers) {
  if (caller.pid == 0) return std::nullopt;
  if (call.end_offset) {
    const std::shared_ptr<SharedBuffer> buffer = buffers.Find(caller.uid, call.buffer_id);
    const std::uint64_t size = *call.end_offset - *call.offset;
    if (!buffer || size > buffer->data().size()) return std::nullopt;
    return CallArguments{*call.end_offset, ComputeCrc32c(buffer->data().first(size))};
  }
  SystemCallInfo info = ReadSystemCall(caller.pid);
  for (int count = 0; count < kMaxPollCount && info.kind == CallKind::kRunning; ++count) {
    std::this_thread::sleep_for(kPollInterval);
    info = ReadSystemCall(caller.pid);
  }
  if (info.kind == CallKind::kRunning || info.kind == CallKind::kUnreadable ||
      info.kind == CallKind::kOpaqueSubmit || info.block_count != 0) {
    return std::nullopt;
  }
  if (call.offset) return ReadWriteArguments(caller.pid, info, *call.offset);
  return CallArguments{.number = info.registers[0]};
}

void InterruptedCalls::Add(const std::shared_ptr<InterruptedCall>& call) {
  const std::scoped_lock lock(mutex_);
  calls_.push_front(call);
  is_empty_ = false;
}

bool InterruptedCalls::HasEqualRequest(pid_t thread_id, const IoCall& call) {
  if (is_empty_) return false;
  const std::scoped_lock lock(mutex_);
  bool has_request = false;
  std::erase_if(calls_, [&](const std::weak_ptr<InterruptedCall>& reference) {
    const std::shared_ptr<InterruptedCall> earlier = reference.lock();
    if (!earlier || earlier->is_repeated) return true;
    has_request |= IsEqualRequest(*earlier, thread_id, call);
    return false;
  });
  is_empty_ = calls_.empty();
  return has_request;
}

void InterruptedCalls::ExpectRepetition(pid_t thread_id, std::uint64_t handle_id) {
  const std::scoped_lock lock(mutex_);
  for (const std::weak_ptr<InterruptedCall>& reference : calls_) {
    const std::shared_ptr<InterruptedCall> earlier = reference.lock();
    if (!earlier || earlier->thread_id != thread_id || earlier->call.handle_id != handle_id)
      continue;
    earlier->is_repetition_expected = true;
    return;
  }
}

void InterruptedCalls::RecordRepetition(pid_t thread_id, const IoCall& call,
                                        const std::optional<CallArguments>& arguments) {
  const std::scoped_lock lock(mutex_);
  for (const std::weak_ptr<InterruptedCall>& reference : calls_) {
    const std::shared_ptr<InterruptedCall> earlier = reference.lock();
    if (!earlier || !IsEqualRequest(*earlier, thread_id, call)) continue;
    if (earlier->is_repetition_expected || (arguments && earlier->arguments == arguments))
      earlier->is_repeated = true;
  }
}

}  // namespace stripeflow::mount
