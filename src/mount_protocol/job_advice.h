#pragma once

#include <optional>
#include <string>

#include "base/event_loop.h"
#include "mount_protocol/job_usage.h"

namespace stripeflow {

// The options of `run` that merge small writes.
struct JobBuffering {
  bool uses_write_behind = false;
  bool has_buffer_size = false;
};

// Names the options that would help, if a long job has spent most of its time in small writes.
std::optional<std::string> AdviseOnJob(const JobUsage& usage, Duration elapsed_time,
                                       JobBuffering buffering);

}  // namespace stripeflow
