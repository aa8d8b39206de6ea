#pragma once

#include <fuse_lowlevel.h>

#include <cstddef>

#include "base/result.h"

namespace stripeflow::mount {

// Answers the kernel's first request on a newly mounted `session`. Returns the largest size of a
// read or write request, into which the kernel splits larger calls. It follows the sysctl
// fs.fuse.max_pages_limit, while libfuse before 3.17 would stop at 1 MiB.
Result<std::size_t> AnswerInitRequest(fuse_session* session);

}  // namespace stripeflow::mount
