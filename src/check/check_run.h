#pragma once

#include <functional>

#include "check/check_options.h"
#include "check/recorder.h"

// Violations go to `recorder`. An error means that the check could not be run.
namespace stripeflow::check {

// Runs the workload until `options.duration` has passed, `is_interrupted` returns true or a
// violation is found, and then checks the recovery. After a violation nothing is removed.
Status RunCheck(const CheckOptions& options, Recorder& recorder,
                const std::function<bool()>& is_interrupted);

// Reads the files of an earlier run that had `keeps_files`.
Status VerifyKeptFiles(const CheckOptions& options, Recorder& recorder);

}  // namespace stripeflow::check
