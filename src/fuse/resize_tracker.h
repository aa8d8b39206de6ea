#pragma once

#include <cstdint>

#include "base/async.h"
#include "base/scope_exit.h"

namespace stripeflow::mount {

// The truncates and fallocates of one file, which the kernel sends one at a time. While one is in
// progress, the kernel ignores the size in a getattr reply, and stat returns the inode's size,
// which lacks the changes of other mounts. So such a reply must wait.
class ResizeTracker {
 public:
  explicit ResizeTracker(EventLoop& loop) : finished_(loop) {}

  // Keep the result until the request has its reply.
  [[nodiscard]] auto BeginResize() {
    ++begun_count_;
    return ScopeExit([this] {
      ++finished_count_;
      finished_.NotifyAll();
    });
  }

  std::uint64_t finished_count() const { return finished_count_; }
  // Whether any resize was in progress since finished_count() returned `earlier_count`.
  bool HasResizedSince(std::uint64_t earlier_count) const { return begun_count_ != earlier_count; }
  // Does not wait for resizes that begin later, so a series of them starves nothing.
  Task<> WaitForCurrentResize() {
    const std::uint64_t count = begun_count_;
    while (finished_count_ < count) co_await finished_.Wait();
  }

 private:
  std::uint64_t begun_count_ = 0;
  std::uint64_t finished_count_ = 0;
  Condition finished_;
};

}  // namespace stripeflow::mount
