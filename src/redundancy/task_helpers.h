#pragma once

#include <string>

#include "redundancy/context.h"

namespace stripeflow {

// Runs `run(0)` to `run(count - 1)`, at most `concurrency` at a time. After an error it starts no
// more, and returns that error once the others have finished.
Task<Status> TryForEach(std::size_t count, std::size_t concurrency,
                        Function<Task<Status>(std::size_t)> run);

// Repeats `attempt`, with exponential backoff, until it succeeds or returns ESTALE, which means
// that its file is deleted. Persistent errors are logged with `description`.
Task<> RetryUntilDone(RedundancyContext& context, std::string description,
                      Function<Task<Status>()> attempt);

}  // namespace stripeflow
