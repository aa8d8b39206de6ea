#pragma once

#include <sys/types.h>

namespace stripeflow::mount {

// Returns like fork. The child blocks all signals, and keeps only the given descriptors, as 0
// and 1. Each may be -1.
pid_t StartChildProcess(const char* name, int first_descriptor, int second_descriptor);
// Kills and reaps the child, unless `process_id` is negative.
void StopChildProcess(pid_t process_id);

}  // namespace stripeflow::mount
