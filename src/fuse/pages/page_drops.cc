#include "fuse/pages/page_drops.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <mutex>
#include <shared_mutex>

#include "base/event_loop.h"

namespace stripeflow::mount {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr int kThreadIdBitCount = 22;  // See PID_MAX_LIMIT.
// Well below kNoticeTimeout, after which another host's write no longer waits for the drop.
constexpr Duration kMaxSuspensionTime = 250ms;
constexpr std::size_t kTableSize = 4096;

struct FileDrops {
  std::atomic<std::size_t> active_count = 0;
  std::atomic<std::uint64_t> last_ended_count = 0;  // `ended_count` after its latest drop.
  std::atomic<std::uint64_t> unchecked_read_count = 0;
};

struct Suspension {
  std::set<FileId> files;
  SteadyClock::time_point expiry;
};

std::atomic<std::uint64_t> begun_count = 0;
std::atomic<std::uint64_t> ended_count = 0;
std::atomic<std::uint64_t> begun_loss_count = 0;
std::atomic<std::uint64_t> ended_loss_count = 0;
std::atomic<std::uint64_t> unchecked_read_count = 0;
// Direct-mapped. An entry has a thread's id, and above it `ended_count` as of an earlier read.
std::array<std::atomic<std::uint64_t>, kTableSize> previous_reads;
std::array<FileDrops, kTableSize> file_drops;  // Files whose ids collide share an entry.
std::shared_mutex reply_mutex;
std::mutex suspension_mutex;
std::map<std::size_t, Suspension> suspensions;  // By thread id, modulo kTableSize.
std::array<std::atomic<pid_t>, kTableSize> suspending_thread_ids;  // With the same index.
std::condition_variable suspension_ended;

std::uint64_t GetAcknowledgedCount(pid_t thread_id) {
  const auto id = static_cast<std::uint64_t>(thread_id);
  const std::uint64_t entry = previous_reads[id % kTableSize];
  return entry % (1 << kThreadIdBitCount) == id ? entry >> kThreadIdBitCount : 0;
}

template <typename Predicate>
bool ReplyUnless(Predicate has_drop, pid_t thread_id, const std::function<void()>& reply) {
  // The first test keeps new replies from starving RunPageDrop.
  if (has_drop()) return false;
  const std::shared_lock lock(reply_mutex);
  if (has_drop()) return false;
  ResumePageDrops(thread_id);
  reply();
  return true;
}

// Requires `suspension_mutex`.
bool IsSuspended(FileId file) {
  return std::ranges::any_of(suspensions, [&, now = SteadyClock::now()](const auto& entry) {
    return now < entry.second.expiry && entry.second.files.contains(file);
  });
}

}  // namespace

PageLoss::PageLoss() { ++begun_loss_count; }

PageLoss::~PageLoss() { ++ended_loss_count; }

std::uint64_t CountEndedPageLosses() { return ended_loss_count; }

bool HasPageLossSince(std::uint64_t earlier_count) { return begun_loss_count != earlier_count; }

void RecordUncheckedRead() { ++unchecked_read_count; }

void RecordUncheckedRead(FileId file) { ++file_drops[file % kTableSize].unchecked_read_count; }

std::uint64_t CountUncheckedReads(FileId file) {
  return unchecked_read_count + file_drops[file % kTableSize].unchecked_read_count;
}

bool RunPageDrop(FileId file, const std::function<bool()>& discard) {
  const auto deadline = SteadyClock::now() + kMaxSuspensionTime;
  FileDrops& drops = file_drops[file % kTableSize];
  std::unique_lock lock(suspension_mutex);
  while (IsSuspended(file) && SteadyClock::now() < deadline) {
    suspension_ended.wait_until(lock, deadline);
  }
  ++drops.active_count;
  lock.unlock();
  ++begun_count;
  // This waits for the replies that have not seen the drop.
  std::unique_lock(reply_mutex).unlock();
  const bool result = discard();
  ++ended_count;
  lock.lock();
  drops.last_ended_count = ended_count.load();
  --drops.active_count;
  return result;
}

bool ReplyUnlessPagesDropped(pid_t thread_id, const std::function<void()>& reply) {
  const std::uint64_t earlier_count = GetAcknowledgedCount(thread_id);
  return ReplyUnless([&] { return begun_count != earlier_count; }, thread_id, reply);
}

bool ReplyUnlessPagesDropped(pid_t thread_id, const std::set<FileId>& files,
                             const std::function<void()>& reply) {
  const auto has_drop = [earlier_count = GetAcknowledgedCount(thread_id)](FileId file) {
    const FileDrops& drops = file_drops[file % kTableSize];
    return drops.active_count != 0 || drops.last_ended_count > earlier_count;
  };
  return ReplyUnless([&] { return std::ranges::any_of(files, has_drop); }, thread_id, reply);
}

void AcknowledgePageDrops(pid_t thread_id) {
  const auto id = static_cast<std::uint64_t>(thread_id);
  previous_reads[id % kTableSize] = ended_count << kThreadIdBitCount | id;
}

bool SuspendPageDrops(pid_t thread_id, const std::set<FileId>& files) {
  const std::scoped_lock lock(suspension_mutex);
  suspensions[thread_id % kTableSize] = {files, SteadyClock::now() + kMaxSuspensionTime};
  suspending_thread_ids[thread_id % kTableSize] = thread_id;
  return std::ranges::all_of(
      files, [](FileId file) { return file_drops[file % kTableSize].active_count == 0; });
}

bool ResumePageDrops(pid_t thread_id) {
  if (thread_id == 0 || suspending_thread_ids[thread_id % kTableSize] != thread_id) return false;
  const std::scoped_lock lock(suspension_mutex);
  suspending_thread_ids[thread_id % kTableSize] = 0;
  suspensions.erase(thread_id % kTableSize);
  suspension_ended.notify_all();
  return true;
}

}  // namespace stripeflow::mount
