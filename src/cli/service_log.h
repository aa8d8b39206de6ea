#pragma once

#include <spdlog/common.h>

namespace stripeflow {

// Makes `destination` the log of a long-running process. While it blocks, as a full pipe does,
// messages are queued and then dropped, so that the process keeps serving.
void SetServiceLog(const std::string& name, spdlog::sink_ptr destination);
// The same with standard error.
void SetServiceLog(const std::string& name);

}  // namespace stripeflow
