#pragma once

#include <linux/io_uring.h>
#include <sys/types.h>

#include <vector>

namespace stripeflow::mount {

// Returns the submission queue entries of each io_uring of the thread's process, or none without
// ptrace access. A submitted entry remains until its slot is reused. It may block, so it must not
// run on a shard.
std::vector<io_uring_sqe> ReadRingEntries(pid_t thread_id);
// Returns false if /proc shows that the process has no descriptor or mapping of a ring. Unlike the
// entries, Yama does not hide those. It may block too.
bool MayHaveRing(pid_t thread_id);

}  // namespace stripeflow::mount
