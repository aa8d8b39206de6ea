#pragma once

#include <map>
#include <queue>

#include "redundancy/repair/fragment_recovery.h"

namespace stripeflow {

// Repairs this home's missing fragments in the order in which they were written, across files. The
// peers' logs have about the same order, so their reads are nearly sequential. In bounded memory:
// it keeps the ranges of windows, and lists a window's fragments again when their turn comes.
class FragmentRepairQueue {
 public:
  FragmentRepairQueue(RedundancyContext& context, FragmentRecovery& recovery);

  // Adds the live missing fragments of `file`. It drains the queue whenever that is full.
  Task<> AddFile(FileId file);
  // Finishes once every added fragment is repaired, or has turned out to be lost or deleted.
  Task<> Drain();

 private:
  struct PendingWindow {
    FileId file = 0;
    WindowRange range;
  };
  struct PendingFragment {
    Version write_version = 0;
    FileId file = 0;
    FragmentKey key;
    // NOLINTNEXTLINE(modernize-use-nullptr): clang 14 misreads the generated comparison with 0.
    auto operator<=>(const PendingFragment&) const = default;
  };

  // Lists one page and advances `window.range.start`, to the end if the file is deleted.
  Task<std::vector<PendingFragment>> ListMissingFragments(PendingWindow& window);
  bool IsWindowNext() const;
  Task<> LoadNextWindow();
  Task<> RepairFragment(PendingFragment fragment);

  RedundancyContext& context_;
  FragmentRecovery& recovery_;
  std::multimap<Version, PendingWindow> windows_;  // By their lowest `write_version`.
  std::priority_queue<PendingFragment, std::vector<PendingFragment>, std::greater<>> fragments_;
  Semaphore drain_mutex_;
  Condition repair_ended_;
  TaskScope repairs_;
};

}  // namespace stripeflow
