#include "simulation/cluster/virtual_time_log.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace stripeflow::simulation {
namespace {

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const simulator::Scheduler& scheduler)
      : scheduler_(scheduler), start_time_(scheduler.Now()) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::chrono::duration<double> time = scheduler_.Now() - start_time_;
    fmt::print(stderr, "{:11.6f} [{}] {}\n", time.count(), scheduler_.running_process(),
               message.payload);
  }
  void flush_() override {}

  const simulator::Scheduler& scheduler_;
  const TimePoint start_time_;
};

}  // namespace

VirtualTimeLog::VirtualTimeLog(const simulator::Scheduler& scheduler)
    : previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("", std::make_shared<VirtualTimeSink>(scheduler));
  logger->set_level(previous_logger_->level());
  spdlog::set_default_logger(std::move(logger));
}

VirtualTimeLog::~VirtualTimeLog() { spdlog::set_default_logger(previous_logger_); }

}  // namespace stripeflow::simulation
