#pragma once

#include <sys/types.h>

#include <functional>
#include <set>

#include "protocol/layout.h"

// The kernel pins the destination pages of a read before it sends the request. If they belong to a
// shared mapping and are dropped before the reply, the read's bytes are lost. This module finds the
// reads to which that may have happened. It is thread-safe.
namespace stripeflow::mount {

// Exists while the kernel may be dropping pages of a writable mapping.
class PageDrop {
 public:
  PageDrop();
  PageDrop(const PageDrop&) = delete;
  PageDrop& operator=(const PageDrop&) = delete;
  ~PageDrop();
};

// Runs `discard`, which drops such pages of `file`, and returns its result. It blocks.
bool RunPageDrop(FileId file, const std::function<bool()>& discard);

// Calls `reply` and returns true, unless a PageDrop has existed since the latest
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
