#include "fuse/page_drops.h"

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <shared_mutex>

namespace stripeflow::mount {
namespace {

constexpr int kThreadIdBitCount = 22;  // See PID_MAX_LIMIT.

std::atomic<std::uint64_t> begun_count = 0;
std::atomic<std::uint64_t> ended_count = 0;
// Direct-mapped. An entry has a thread's id, and above it `ended_count` as of an earlier read.
std::array<std::atomic<std::uint64_t>, 4096> previous_reads;
std::shared_mutex reply_mutex;

}  // namespace

PageDrop::PageDrop() { ++begun_count; }

PageDrop::~PageDrop() { ++ended_count; }

void PageDrop::WaitForReplies() const { const std::scoped_lock lock(reply_mutex); }

bool ReplyUnlessPagesDropped(pid_t thread_id, const std::function<void()>& reply) {
  const auto id = static_cast<std::uint64_t>(thread_id);
  const std::uint64_t entry = previous_reads[id % previous_reads.size()];
  const std::uint64_t earlier_count =
      entry % (1 << kThreadIdBitCount) == id ? entry >> kThreadIdBitCount : 0;
  // The first test keeps new replies from starving WaitForReplies.
  if (begun_count != earlier_count) return false;
  const std::shared_lock lock(reply_mutex);
  if (begun_count != earlier_count) return false;
  reply();
  return true;
}

void AcknowledgePageDrops(pid_t thread_id) {
  const auto id = static_cast<std::uint64_t>(thread_id);
  previous_reads[id % previous_reads.size()] = ended_count << kThreadIdBitCount | id;
}

}  // namespace stripeflow::mount
