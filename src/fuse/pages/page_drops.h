#pragma once

#include <sys/types.h>

#include <functional>
#include <set>

#include "protocol/layout.h"

// The kernel pins the destination pages of a read before it sends the request. If they belong to a
// shared mapping and are dropped before the reply, the read's bytes are lost. The mount drops such
// pages only past a truncate, or if it cannot keep them current (mapped_pages.h). This module finds
// the reads to which that may have happened. It is thread-safe.
namespace stripeflow::mount {

// Exists while the kernel may be dropping pages below the size of a file to which a program has
// stored. A pin counts as a store.
class PageLoss {
 public:
  PageLoss();
  PageLoss(const PageLoss&) = delete;
  PageLoss& operator=(const PageLoss&) = delete;
  ~PageLoss();
};

std::uint64_t CountEndedPageLosses();
// Whether a PageLoss has existed since CountEndedPageLosses returned `earlier_count`.
bool HasPageLossSince(std::uint64_t earlier_count);
// For a read that may have pinned its pages before a drop, and whose destination is unknown.
void RecordUncheckedRead();
// The same, if that destination can be in a mapping of `file`, and of no file without such a call.
void RecordUncheckedRead(FileId file);
// Of those that may have filled a mapping of `file`.
std::uint64_t CountUncheckedReads(FileId file);

// Runs `discard`, which drops pages of a writable mapping of `file`, and returns its result. It
// blocks.
bool RunPageDrop(FileId file, const std::function<bool()>& discard);

// Calls `reply` and returns true, unless a RunPageDrop has run since the latest
// AcknowledgePageDrops of `thread_id`.
bool ReplyUnlessPagesDropped(pid_t thread_id, const std::function<void()>& reply);
// The same, but only a RunPageDrop of one of `files` counts.
bool ReplyUnlessPagesDropped(pid_t thread_id, const std::set<FileId>& files,
                             const std::function<void()>& reply);
// Call it while `thread_id` waits for a read, so that it has not pinned the pages of its next one.
void AcknowledgePageDrops(pid_t thread_id);

// So that drops cannot starve a read that `thread_id` repeats, this delays each RunPageDrop of
// `files` until ResumePageDrops or a reply above, for at most 250 ms. Returns false while one is in
// progress.
bool SuspendPageDrops(pid_t thread_id, const std::set<FileId>& files);
// Returns whether `thread_id` has called SuspendPageDrops since its previous call.
bool ResumePageDrops(pid_t thread_id);

}  // namespace stripeflow::mount
