#include "fuse/connection/dispatch_barrier.h"

#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/event_loop.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kPollInterval = 20us;
constexpr std::uint64_t kRequestIdStep = 2;
constexpr std::size_t kMaxMissingIdCount = 1024;
// It stands for the missing ids that were not recorded. No request has it.
constexpr std::uint64_t kUnknownId = 1;
// After it, a missing request has probably been withdrawn.
constexpr Duration kMissingRequestTimeout = 2ms;

}  // namespace

void DispatchBarrier::BeginRead(std::size_t reader_index) {
  Reader& reader = readers_[reader_index];
  if (reader.thread_id == 0) reader.thread_id = ::gettid();
  ++reader.step_count;
}

void DispatchBarrier::EndRead(std::size_t reader_index) {
  Reader& reader = readers_[reader_index];
  ++reader.step_count;
  if (reader.write_id == 0) return;
  {
    const std::scoped_lock lock(mutex_);
    reader.write_id = 0;
  }
  state_changed_.notify_all();
}

void DispatchBarrier::OrderRequest(std::size_t reader_index, const fuse_in_header& request) {
  std::unique_lock lock(mutex_);
  Reader& reader = readers_[reader_index];
  reader.ordered_step_count = reader.step_count;
  // These have the ids of others.
  if (request.opcode == FUSE_INTERRUPT || request.opcode == FUSE_NOTIFY_REPLY) return;
  const std::uint64_t id = request.unique;
  RecordRequestId(id);
  if (request.opcode != FUSE_WRITE && request.opcode != FUSE_IOCTL) return;
  // An ioctl may be the preload library's write. Its thread sends nothing before the reply.
  if (request.opcode == FUSE_WRITE) reader.write_id = id;
  reader.caller_id = request.pid;
  const auto has_earlier_ids = [&] { return missing_ids_.empty() || *missing_ids_.begin() > id; };
  if (!state_changed_.wait_for(lock, kMissingRequestTimeout, has_earlier_ids)) {
    WaitForCopies(lock);
    missing_ids_.erase(missing_ids_.begin(), missing_ids_.lower_bound(id));
    state_changed_.notify_all();
  }
  state_changed_.wait(lock, [&] {
    return std::ranges::none_of(readers_, [&](const Reader& other) {
      return other.write_id != 0 && other.write_id < id && other.caller_id == request.pid;
    });
  });
}

void DispatchBarrier::RecordRequestId(std::uint64_t id) {
  if (id <= max_request_id_) {
    if (missing_ids_.erase(id) != 0) state_changed_.notify_all();
    return;
  }
  for (std::uint64_t missing_id = std::exchange(max_request_id_, id) + kRequestIdStep;
       missing_id < id; missing_id += kRequestIdStep) {
    if (missing_ids_.size() >= kMaxMissingIdCount) {
      missing_ids_ = {kUnknownId};
      return;
    }
    missing_ids_.insert(missing_id);
  }
}

void DispatchBarrier::WaitForCopies(std::unique_lock<std::mutex>& lock) {
  for (const Reader& reader : readers_) {
    const std::uint64_t count = reader.step_count;
    while (count % 2 != 0 && reader.step_count == count && reader.ordered_step_count != count) {
      ::tgkill(::getpid(), reader.thread_id, kWakeupSignal);
      state_changed_.wait_for(lock, kPollInterval);
    }
  }
}

void DispatchBarrier::WaitForReaders() const {
  std::vector<std::pair<const Reader*, std::uint64_t>> pending;
  for (const Reader& reader : readers_) {
    if (const std::uint64_t count = reader.step_count; count % 2 != 0)
      pending.emplace_back(&reader, count);
  }
  while (!pending.empty()) {
    // An idle reader looks like one that is copying a request, but only the former is interrupted.
    for (const auto& entry : pending) ::tgkill(::getpid(), entry.first->thread_id, kWakeupSignal);
    std::this_thread::sleep_for(kPollInterval);
    std::erase_if(pending,
                  [](const auto& entry) { return entry.first->step_count != entry.second; });
  }
}

}  // namespace stripeflow::mount
