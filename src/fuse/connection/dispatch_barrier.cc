#include "fuse/connection/dispatch_barrier.h"

#include <unistd.h>

#include <thread>

#include "base/event_loop.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kPollInterval = 20us;

}  // namespace

void DispatchBarrier::BeginRead(std::size_t reader_index) {
  Reader& reader = readers_[reader_index];
  if (reader.thread_id == 0) reader.thread_id = ::gettid();
  ++reader.step_count;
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
