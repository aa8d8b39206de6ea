#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "mount_protocol/job_usage.h"

// What mounts and the preload library send to `run`: see job.h.
namespace stripeflow {

// For the preload library. Each of its tab-separated entries is a decimal number, a space and a
// text. The first has the job's secret and name. Each other has the device and mount point of a
// mount at the job's start.
inline constexpr const char* kJobVariable = "STRIPEFLOW_JOB";
inline constexpr std::size_t kMaxJobVariableSize = 32768;
// The size of the buffers of C streams, in decimal: see `run --buffer-size`.
inline constexpr const char* kBufferSizeVariable = "STRIPEFLOW_BUFFER_SIZE";

enum class JobMessageType : std::uint64_t {
  kHello,
  kFailure,
  // The mount cannot see the caller, which has `file_id` open and waits until the job has closed
  // the connection, or the mount has.
  kUnattributedFailure,
  kGoodbye,
  // The library sends each of the others on a connection of its own, with the job's `secret`.
  // A call may have been meant for a mount that is dead. `text` is its resolved path, and `device`
  // that of its base directory.
  kUnservedCall,
  // The kernel has refused to truncate a file of `device`, for RLIMIT_FSIZE.
  kRefusedTruncate,
  // Like kUnservedCall, but the caller has found no mount at the mount point. It may be unmounted,
  // covered, or absent only from the caller's mount namespace.
  kCallWithoutMount,
};

struct JobMessage {
  // Truncates `text`.
  static JobMessage Create(JobMessageType type, std::string_view text = {});
  static JobMessage CreateGoodbye(const JobUsage& usage);
  std::string GetText() const;
  JobUsage GetUsage() const;

  JobMessageType type = JobMessageType::kHello;
  std::uint64_t device = 0;
  union {
    std::uint64_t file_id = 0;
    std::uint64_t secret;
  };
  // The mount point for kHello, a JobUsage for kGoodbye, or the cause of a failure.
  std::array<char, 1024> text{};
};

// Whether the canonical `path` is `directory` or below it.
constexpr bool IsPathWithin(std::string_view path, std::string_view directory) {
  return path.size() >= directory.size() &&
         std::string_view(path.data(), directory.size()) == directory &&
         (path.size() == directory.size() || path[directory.size()] == '/');
}

}  // namespace stripeflow
