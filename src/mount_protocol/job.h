#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "mount_protocol/job_report.h"

namespace stripeflow {

inline constexpr const char* kWriteBehindVariable = "STRIPEFLOW_WRITE_BEHIND";

struct JobSettings {
  std::string job_id;  // Empty outside a job.
  bool uses_write_behind = false;
};

// Parses the contents of /proc/PID/environ.
JobSettings ParseJobSettings(std::string_view environment);

// Receives the reports of one job.
class JobListener {
 public:
  static Result<JobListener> Create();

  const std::string& job_id() const { return job_id_; }
  // Readable when a report is queued.
  int descriptor() const { return socket_.get(); }
  // Returns the next report without blocking. The kernel drops datagrams without the job's secret.
  // Those of users other than this process's user and root are dropped too, unless it runs as root.
  std::optional<std::string> ReceiveReport();

 private:
  JobListener(std::string job_id, FileDescriptor socket)
      : job_id_(std::move(job_id)), socket_(std::move(socket)) {}

  std::string job_id_;
  FileDescriptor socket_;
};

}  // namespace stripeflow
