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

// Whether `addr` and `len` of a read or write are its buffer.
inline bool HasSingleBuffer(const io_uring_sqe& entry) {
  return entry.opcode != IORING_OP_READV && entry.opcode != IORING_OP_WRITEV &&
         (entry.flags & IOSQE_BUFFER_SELECT) == 0;
}

}  // namespace stripeflow::mount
