#pragma once

#include <fuse_lowlevel.h>

#include <cstddef>

#include "base/result.h"

namespace stripeflow::mount {

struct KernelProperties {
  // The largest read or write request, into which the kernel splits larger calls. It follows the
  // sysctl fs.fuse.max_pages_limit, while libfuse before 3.17 would stop at 1 MiB.
  std::size_t max_transfer_size = 0;
  // Whether close takes the inode's lock exclusively before it sends a flush request.
  bool flush_takes_lock = false;
};

// Answers the kernel's first request on a newly mounted `session`.
Result<KernelProperties> AnswerInitRequest(fuse_session* session);

// Whether the kernel has ended the connection, after an unmount or `umount -f`.
bool IsAborted(int fuse_descriptor);

}  // namespace stripeflow::mount
