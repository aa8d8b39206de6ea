#pragma once

#include <sys/types.h>

namespace stripeflow::mount {

// Whether a thread is a worker of io_uring, or has exited. It is false for a `thread_id` of 0. It
// needs no ptrace access, reads /proc once a second for any other thread, and is thread-safe.
bool MayBeRingWorker(pid_t thread_id);

}  // namespace stripeflow::mount
