#include "redundancy/repair/fragment_repair_queue.h"

#include <algorithm>

#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// Thousands of writers have one window each in memory at a time.
constexpr std::size_t kWindowFragmentCount = 128;
// 2 TiB of 64 KiB fragments, in about 25 MiB.
constexpr std::size_t kMaxWindowCount = 1 << 18;
// 48 MiB. Beyond it, the order is only approximate.
constexpr std::size_t kMaxFragmentCount = 1 << 20;
constexpr std::size_t kConcurrentRepairCount = 128;

}  // namespace

FragmentRepairQueue::FragmentRepairQueue(RedundancyContext& context, FragmentRecovery& recovery)
    : context_(context),
      recovery_(recovery),
      drain_mutex_(context.loop, 1),
      repair_ended_(context.loop) {}

Task<> FragmentRepairQueue::AddFile(FileId file) {
  PendingWindow rest{file};
  while (rest.range.start < rest.range.end) {
    const WindowBound start = rest.range.start;
    const std::vector<PendingFragment> fragments = co_await ListMissingFragments(rest);
    if (fragments.empty()) continue;
    windows_.emplace(std::ranges::min(fragments).write_version,
                     PendingWindow{file, {start, rest.range.start}});
    if (windows_.size() >= kMaxWindowCount) co_await Drain();
  }
}

Task<std::vector<FragmentRepairQueue::PendingFragment>> FragmentRepairQueue::ListMissingFragments(
    PendingWindow& window) {
  const std::size_t limit = std::min(kWindowFragmentCount, context_.options.page_size);
  LocalWindow page{window.range.end};
  const auto list_page = [&]() -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(page, co_await ListWindow(context_.store, window.file,
                                                     context_.server_id(), window.range, limit));
    co_return Status();
  };
  co_await RetryUntilDone(context_, "the listing of missing fragments", list_page);
  std::vector<PendingFragment> fragments;
  for (const WindowFragment& listed : page.fragments) {
    const FragmentKey key = listed.entry.fragment.GetKey();
    const WindowBound bound = WindowBound::FromKey(key);
    if (listed.entry.state != FragmentState::kMissing || listed.live_extents.empty() ||
        bound < window.range.start || bound >= page.end) {
      continue;
    }
    // The tag of a trimmed copy is the version at which it was written.
    fragments.push_back({std::max(key.version, key.tag), window.file, key});
  }
  window.range.start = page.end;
  co_return fragments;
}

Task<> FragmentRepairQueue::Drain() {
  const Semaphore::Permit lock = co_await drain_mutex_.Acquire();
  while (!windows_.empty() || !fragments_.empty()) {
    if (IsWindowNext()) {
      co_await LoadNextWindow();
      continue;
    }
    while (repairs_.size() >= kConcurrentRepairCount) co_await repair_ended_.Wait();
    repairs_.Spawn(RepairFragment(fragments_.top()));
    fragments_.pop();
  }
  fragments_ = {};
  while (repairs_.size() != 0) co_await repair_ended_.Wait();
}

bool FragmentRepairQueue::IsWindowNext() const {
  if (fragments_.empty()) return true;
  return !windows_.empty() && fragments_.size() < kMaxFragmentCount &&
         windows_.begin()->first <= fragments_.top().write_version;
}

// New writes may have made the window longer than one page.
Task<> FragmentRepairQueue::LoadNextWindow() {
  PendingWindow window = windows_.extract(windows_.begin()).mapped();
  while (window.range.start < window.range.end) {
    const std::vector<PendingFragment> fragments = co_await ListMissingFragments(window);
    for (const PendingFragment& fragment : fragments) fragments_.push(fragment);
  }
}

Task<> FragmentRepairQueue::RepairFragment(PendingFragment fragment) {
  const auto repair = [&]() -> Task<Status> {
    const TimePoint start_time = context_.loop.Now();
    const Result<RepairOutcome> outcome =
        co_await recovery_.RepairFragment(fragment.file, fragment.key);
    co_await context_.throttle.YieldToForeground(start_time);
    co_return outcome.status();
  };
  co_await RetryUntilDone(context_, fmt::format("the rebuild of file={}", fragment.file), repair);
  repair_ended_.NotifyAll();
}

}  // namespace stripeflow
