#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "net/frame.h"
#include "protocol/meta_types.h"

// What users and jobs ask of the mounts. A metadata service keeps it in memory only.
namespace stripeflow {

inline constexpr Duration kLoadReportInterval = 1s;
inline constexpr std::size_t kMaxJobNameSize = 32;
inline constexpr std::size_t kMaxLoadEntryCount = 256;
// The sum of the jobs or users that exceed a limit on their number.
inline constexpr const char* kOtherJobs = "(other)";
inline constexpr std::uint32_t kOtherUsers = UINT32_MAX;

struct LoadAmount {
  std::uint64_t read_byte_count = 0;
  std::uint64_t written_byte_count = 0;
  std::uint64_t request_count = 0;
  SF_FIELDS(read_byte_count, written_byte_count, request_count)

  LoadAmount& operator+=(const LoadAmount& other) {
    read_byte_count += other.read_byte_count;
    written_byte_count += other.written_byte_count;
    request_count += other.request_count;
    return *this;
  }
  // For ranking. A request counts as one default stripe unit.
  std::uint64_t GetWeight() const {
    return read_byte_count + written_byte_count + request_count * 64 * kKiB;
  }
};

struct JobLoad {
  std::uint32_t uid = 0;
  std::string job;
  LoadAmount amount;
  bool is_batch_job = false;  // `job` is a batch system's id, and not the name of a command.
  SF_FIELDS(uid, job, amount, is_batch_job)
};

// Adds up equal jobs and orders them by descending weight. Those past `max_count` - 1 become one.
std::vector<JobLoad> RankJobLoads(const std::vector<JobLoad>& loads, std::size_t max_count);

struct ReportLoadRequest {
  static constexpr MessageType kType = 152;
  using Reply = EmptyReply;
  std::uint64_t mount_id = 0;  // Random.
  std::uint64_t duration_ms = 0;
  std::vector<JobLoad> loads;  // Since the previous report.
  SF_FIELDS(mount_id, duration_ms, loads)
};

struct LoadRates {
  std::vector<JobLoad> loads;  // Per second.
  SF_FIELDS(loads)
};

// Covers only the mounts that report to the service that is asked.
struct GetLoadRequest {
  static constexpr MessageType kType = 153;
  using Reply = LoadRates;
  SF_FIELDS()
};

}  // namespace stripeflow
