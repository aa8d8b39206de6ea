#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "mount_protocol/job_message.h"

// A job is a `stripeflow run` process and its descendants. That process has a *job name* as its
// command name, and listens on the abstract socket of that name. So a mount finds a caller's jobs
// in /proc/PID/status, which needs neither ptrace access nor a lock that the caller can hold.
//
// A mount connects before it serves the job's first call. A connection that ends without kGoodbye
// shows that the mount has died. When the command has exited, `run` shuts its side down and waits
// for kGoodbye.
namespace stripeflow {

std::string DescribeDeadMount(std::string_view mount_point);

bool IsJobName(std::string_view name);
bool UsesWriteBehind(std::string_view job_name);

struct JobSocket {
  std::string name;
  FileDescriptor descriptor;
};

// These return non-blocking sockets. The listener has a new job name, and receives credentials.
Result<JobSocket> CreateJobListener(bool uses_write_behind);
Result<FileDescriptor> ConnectToJob(std::string_view job_name);

// Returns the jobs that listen in the network namespace of the calling thread.
Result<std::vector<std::string>> ListJobNames();

// Returns the source for a mount by this process, as /proc/mounts shows it. Outside the initial PID
// namespace it names the namespaces of the mount.
std::string FormatMountSource();
// Whether a mount with `source` can find a job of this process, by its pid or by its socket.
bool CanMountFindJob(std::string_view source);

}  // namespace stripeflow
