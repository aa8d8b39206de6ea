#include "fuse/io_uring/worker_threads.h"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <chrono>

#include "base/text_file.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kTableSize = 4096;

// Direct-mapped. An entry has a thread's id, and above it the second in which it was no worker.
std::array<std::atomic<std::uint64_t>, kTableSize> other_threads;

}  // namespace

bool MayBeRingWorker(pid_t thread_id) {
  if (thread_id == 0) return false;
  const std::uint64_t second =
      std::chrono::steady_clock::now().time_since_epoch() / std::chrono::seconds(1);
  const std::uint64_t expected_entry = second << 32 | static_cast<std::uint32_t>(thread_id);
  std::atomic<std::uint64_t>& entry = other_threads[thread_id % kTableSize];
  if (entry == expected_entry) return false;
  const Result<std::string> name = ReadTextFile(fmt::format("/proc/{}/comm", thread_id));
  if (!name.ok() || name->starts_with("iou-wrk-")) return true;
  entry = expected_entry;
  return false;
}

}  // namespace stripeflow::mount
