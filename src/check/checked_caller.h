#pragma once

#include <string>

#include "check/executor.h"
#include "check/file_history.h"
#include "check/recorder.h"

namespace stripeflow::check {

// Makes one worker's calls, records them and reports the results that violate a promise.
class CheckedCaller {
 public:
  CheckedCaller(std::size_t worker_index, Executor& executor, Recorder& recorder)
      : worker_index_(worker_index), executor_(executor), recorder_(recorder) {}

  // Whether a write or an extension may fail with ENOSPC.
  void set_may_fill_disks(bool may_fill_disks) { may_fill_disks_ = may_fill_disks; }
  // While this is set, a timeout or a full disk is a violation too.
  void set_requires_success(bool requires_success) { requires_success_ = requires_success; }

  // Checks only that an error is a documented one, or `allowed_error_code`.
  Outcome MakeCall(const Call& call, int allowed_error_code = 0);
  // `call` is a write, read, size query, truncate or extend of the file that `history` describes.
  Outcome MakeFileCall(const Call& call, FileHistory& history);
  // Reports a violation unless the successful read or size query agrees with `expectation`.
  void CheckQuery(const Call& call, const Outcome& outcome, const Expectation& expectation);
  void ReportViolation(const Call& call, const std::string& explanation);

 private:
  // `history` is null for a call that is not on a file of the workload.
  Outcome Execute(const Call& call, int allowed_error_code, const FileHistory* history);
  bool IsAllowedError(const Call& call, int error_code, const FileHistory* history) const;

  const std::size_t worker_index_;
  Executor& executor_;
  Recorder& recorder_;
  bool may_fill_disks_ = false;
  bool requires_success_ = false;
};

}  // namespace stripeflow::check
