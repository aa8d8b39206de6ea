#pragma once

#include <deque>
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

// Like RetryUntilDone, for the steps of many files. A step that keeps failing continues in the
// background, so that it does not delay the caller's other files.
class RetryQueue {
 public:
  struct Step {
    std::string description;
    Function<Task<Status>()> attempt;  // It may outlive the call of Run.
    Callback on_done;
  };

  // At most `concurrency` steps run in the background at a time.
  RetryQueue(RedundancyContext& context, std::size_t concurrency)
      : context_(context), concurrency_(concurrency), step_ended_(context.loop) {}

  // Returns once `step` is done or queued.
  Task<> Run(Step step);
  // Waits until all queued steps are done.
  Task<> Drain();

 private:
  struct Entry {
    Step step;
    TimePoint start_time;
    int failure_count = 0;
  };

  // Returns whether the step is done. After a failure, it returns when the backoff has passed.
  Task<bool> TryStep(Entry& entry);
  Task<> RunWorker();

  RedundancyContext& context_;
  const std::size_t concurrency_;
  std::deque<Entry> entries_;
  std::size_t worker_count_ = 0;
  Condition step_ended_;
  TaskScope workers_;
};

}  // namespace stripeflow
