#pragma once

#include <chrono>
#include <fstream>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "check/call.h"

namespace stripeflow::check {

struct Report {
  std::map<std::string, std::uint64_t> call_counts;   // By kind, including failed calls.
  std::map<std::string, std::uint64_t> error_counts;  // By errno name.
  std::map<std::string, std::uint64_t> fault_counts;  // By kind.
  std::uint64_t written_byte_count = 0;
  std::uint64_t checked_byte_count = 0;
  std::uint64_t peak_server_memory = 0;  // 0 if it was not measured.
  std::uint64_t violation_count = 0;
  std::vector<std::string> violations;  // The first ones.
};

// Counts calls, faults and violations, and logs each as a line of the history file. Thread-safe.
class Recorder {
 public:
  using WallTime = std::chrono::system_clock::time_point;

  // Without this call nothing is logged. Fails if `path` exists.
  Status OpenHistory(const std::string& path);

  void RecordCall(std::size_t worker_index, WallTime begin_time, const Call& call,
                  const Outcome& outcome);
  void RecordFault(const std::string& kind, const std::string& target);
  void RecordViolation(const std::string& explanation);
  void RecordEvent(const std::string& text);
  void RecordServerMemory(std::uint64_t size);

  bool HasViolation() const;
  Report GetReport() const;

 private:
  void WriteLine(const std::string& text);

  mutable std::mutex mutex_;
  Report report_;
  std::ofstream history_;
};

}  // namespace stripeflow::check
