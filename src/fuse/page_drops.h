#pragma once

#include <sys/types.h>

#include <functional>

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

  // Blocks until the replies that have not seen this object are complete.
  void WaitForReplies() const;
};

// Calls `reply` and returns true, unless a PageDrop has existed since the latest
// AcknowledgePageDrops of `thread_id`.
bool ReplyUnlessPagesDropped(pid_t thread_id, const std::function<void()>& reply);
// Call it while `thread_id` waits for a read, so that it has not pinned the pages of its next one.
void AcknowledgePageDrops(pid_t thread_id);

}  // namespace stripeflow::mount
