#include "fuse/jobs/interrupted_calls.h"

#include <sys/syscall.h>

#include <string_view>
#include <thread>

#include "fuse/callers/call_kind.h"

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

// Whether `call` may store something that its thread has computed without the result of `earlier`.
// An equal request after that is a new call, as in the next step of a loop.
bool MayUseMissingResult(const InterruptedCall& earlier, pid_t thread_id, const IoCall& call) {
  const std::string_view earlier_name = earlier.call.name;
  const std::string_view name = call.name;
  return earlier.thread_id == thread_id && earlier_name != "write" && earlier_name != "fsync" &&
         (name == "write" || name == "copy" || name == "rename");
}

// The kernel returns a short count if it is not the call's first request, so the repetition may
// begin at `request_offset`.
std::optional<CallArguments> FindTransferEnd(const SystemCallInfo& info,
                                             std::uint64_t request_offset) {
  if (info.transfers.size() != 1 || info.block_count != 0 || info.kind == CallKind::kAppend ||
      info.transfers[0].offset < 0) {
    return std::nullopt;
  }
  const auto offset = static_cast<std::uint64_t>(info.transfers[0].offset);
  const std::uint64_t end_offset = offset + info.transfers[0].size;
  if (request_offset < offset || request_offset >= end_offset) return std::nullopt;
  return CallArguments{.end_offset = end_offset};
}

}  // namespace

std::optional<CallArguments> ReadCallArguments(pid_t thread_id, const IoCall& call) {
  if (thread_id == 0) return std::nullopt;
  if (call.end_offset) return CallArguments{.end_offset = *call.end_offset};
  SystemCallInfo info = ReadSystemCall(thread_id);
  for (int count = 0; count < kMaxPollCount && info.kind == CallKind::kRunning; ++count) {
    std::this_thread::sleep_for(kPollInterval);
    info = ReadSystemCall(thread_id);
  }
  if (call.offset) return FindTransferEnd(info, *call.offset);
  if (info.kind == CallKind::kRunning || info.kind == CallKind::kUnreadable ||
      info.kind == CallKind::kOpaqueSubmit || info.block_count != 0) {
    return std::nullopt;
  }
  const std::uint64_t number = info.registers[0];
  if (std::string_view(call.name) == "fsync" || number == SYS_fstat)
    return CallArguments{.number = number};
  // The other calls with a path have further arguments that could differ.
  const bool is_query = number == SYS_newfstatat || number == SYS_statx;
  if (!is_query && number != SYS_openat) return std::nullopt;
  return CallArguments{.number = number,
                       .open_flags = info.open_flags,
                       .path = ReadString(thread_id, info.queried_path_address)};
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
    if (!earlier || earlier->is_repeated || MayUseMissingResult(*earlier, thread_id, call))
      return true;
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
