#pragma once

#include <memory>

#include "simulator/scheduler.h"

namespace spdlog {
class logger;
}

namespace stripeflow::simulation {

// While it exists, spdlog's default logger writes to standard error with virtual times. The level
// stays as it was.
class VirtualTimeLog {
 public:
  explicit VirtualTimeLog(const simulator::Scheduler& scheduler);
  VirtualTimeLog(const VirtualTimeLog&) = delete;
  VirtualTimeLog& operator=(const VirtualTimeLog&) = delete;
  ~VirtualTimeLog();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace stripeflow::simulation
