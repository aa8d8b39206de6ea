#include "check/recorder.h"

#include <fmt/chrono.h>

#include <filesystem>

namespace stripeflow::check {
namespace {

constexpr std::size_t kMaxExplanationCount = 20;

std::string FormatTime(Recorder::WallTime time) {
  const auto microseconds = time.time_since_epoch() / std::chrono::microseconds(1) % 1'000'000;
  return fmt::format("{:%T}.{:06}", fmt::localtime(std::chrono::system_clock::to_time_t(time)),
                     microseconds);
}

}  // namespace

Status Recorder::OpenHistory(const std::string& path) {
  if (std::filesystem::is_regular_file(path)) return MakeSystemError(path, EEXIST);
  history_.open(path);
  return history_ ? Status() : MakeSystemError("cannot create " + path);
}

void Recorder::RecordCall(std::size_t worker_index, WallTime begin_time, const Call& call,
                          const Outcome& outcome) {
  const std::lock_guard lock(mutex_);
  ++report_.call_counts[GetCallName(call.kind)];
  if (!outcome.ok()) {
    ++report_.error_counts[GetErrorName(outcome.error_code)];
  } else if (call.kind == CallKind::kWrite) {
    report_.written_byte_count += GetTotalSize(call.ranges);
  }
  report_.checked_byte_count += outcome.data.size();
  if (!history_.is_open()) return;
  WriteLine(fmt::format("began={} worker={} {} -> {}", FormatTime(begin_time), worker_index,
                        DescribeCall(call), DescribeOutcome(outcome)));
}

void Recorder::RecordFault(const std::string& kind, const std::string& target) {
  RecordEvent(fmt::format("FAULT {} {}", kind, target));
  const std::lock_guard lock(mutex_);
  ++report_.fault_counts[kind];
}

void Recorder::RecordViolation(const std::string& explanation) {
  RecordEvent("VIOLATION " + explanation);
  const std::lock_guard lock(mutex_);
  if (++report_.violation_count > kMaxExplanationCount) return;
  report_.violations.push_back(FormatTime(std::chrono::system_clock::now()) + " " + explanation);
}

void Recorder::RecordEvent(const std::string& text) {
  const std::lock_guard lock(mutex_);
  WriteLine(text);
  history_.flush();
}

void Recorder::RecordServerMemory(std::uint64_t size) {
  const std::lock_guard lock(mutex_);
  report_.peak_server_memory = std::max(report_.peak_server_memory, size);
}

bool Recorder::HasViolation() const {
  const std::lock_guard lock(mutex_);
  return report_.violation_count != 0;
}

Report Recorder::GetReport() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

void Recorder::WriteLine(const std::string& text) {
  history_ << FormatTime(std::chrono::system_clock::now()) << ' ' << text << '\n';
}

}  // namespace stripeflow::check
