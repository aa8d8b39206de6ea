#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <limits>

#include "protocol/layout.h"

// lseek with SEEK_END sends a getattr request and then uses the size in the kernel's inode. But the
// kernel discards the reply if it has applied another one since it sent the request, even an older
// one. So when such a reply may have had another size, the mount refreshes the inode itself before
// it answers.
namespace stripeflow::mount {

// The sizes of one file that the kernel has been sent since the last such lseek.
class ReportedSizes {
 public:
  void Add(std::uint64_t size) {
    min_size_ = std::min(min_size_, size);
    max_size_ = std::max(max_size_, size);
  }
  bool HasOtherThan(std::uint64_t size) const { return min_size_ < size || max_size_ > size; }

 private:
  std::uint64_t min_size_ = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t max_size_ = 0;
};

// Makes the kernel store a size for `file` that was queried after this call began, through a
// descriptor of `thread_id`. It blocks on requests to this mount, so it must not run on a shard.
// Returns false if that thread's descriptors are not accessible.
bool RefreshKernelSize(pid_t thread_id, FileId file);

}  // namespace stripeflow::mount
