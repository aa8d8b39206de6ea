#pragma once

#include <cstddef>
#include <functional>

#include "base/result.h"

namespace stripeflow {

// Runs `run(0)` to `run(count - 1)`, started in that order, on at most `thread_count` threads.
// After the first error no further index starts, and that error is returned.
Status RunInParallel(std::size_t count, std::size_t thread_count,
                     const std::function<Status(std::size_t index)>& run);

// As RunInParallel, but an index starts only after all earlier ones with another stage have ended.
Status RunInStages(std::size_t count, std::size_t thread_count,
                   const std::function<std::size_t(std::size_t index)>& get_stage,
                   const std::function<Status(std::size_t index)>& run);

}  // namespace stripeflow
