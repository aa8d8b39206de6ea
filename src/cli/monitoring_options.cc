#include "cli/monitoring_options.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "cli/service_log.h"

namespace stripeflow {
namespace {

// Writes a log message as a JSON string or as text, on one line either way.
class MessageFormatter final : public spdlog::custom_flag_formatter {
 public:
  explicit MessageFormatter(bool is_json) : is_json_(is_json) {}

  void format(const spdlog::details::log_msg& entry, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const std::string message(entry.payload.begin(), entry.payload.end());
    const std::string text = is_json_ ? FormatJson(message) : EscapeControlCharacters(message);
    output.append(text.data(), text.data() + text.size());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<MessageFormatter>(is_json_);
  }

 private:
  bool is_json_;
};

}  // namespace

void MonitoringOptions::Define(OptionSet& options) {
  options.AddString("metrics-listen", address_, "Address of /metrics and /health, or off")
      .SetValueName("HOST:PORT");
  options.AddFlag("json", logs_json_, "Write each log message as one line of JSON");
}

void MonitoringOptions::SetLogFormat() const {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<MessageFormatter>('*', logs_json_)
      .set_pattern(logs_json_ ? R"({"time":"%Y-%m-%dT%H:%M:%S.%e%z","level":"%l","message":%*})"
                              : "[%Y-%m-%d %H:%M:%S.%e] [%l] %*");
  SetServiceLog("service");
  spdlog::set_formatter(std::move(formatter));
}

Result<std::unique_ptr<MetricsEndpoint>> MonitoringOptions::StartEndpoint(
    EventLoop& loop, Function<MetricList()> collect_metrics) const {
  if (address_ == "off") return std::unique_ptr<MetricsEndpoint>();
  auto endpoint = MetricsEndpoint::Create(loop, address_, std::move(collect_metrics));
  SF_RETURN_IF_ERROR(endpoint.status().WithContext("--metrics-listen"));
  spdlog::info("metrics on http://{}/metrics", (*endpoint)->address());
  return endpoint;
}

}  // namespace stripeflow
