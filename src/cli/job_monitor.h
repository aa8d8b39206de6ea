#pragma once

#include <poll.h>

#include <list>
#include <map>
#include <set>

#include "mount_protocol/job.h"
#include "mount_protocol/mount_table.h"

namespace stripeflow {

// Makes this process the root of a job, and collects the failures of the job's I/O: see
// mount_protocol/job.h.
class JobMonitor {
 public:
  // Sets kJobVariable. Fails if a mount could not find the job.
  Status Start(bool uses_write_behind);

  // ReceiveFailures has work when one of these is ready.
  std::vector<pollfd> GetEvents() const;
  // Returns the causes of the new failures, without blocking.
  std::vector<std::string> ReceiveFailures();
  // Ends the job, waits for the mounts that it has used, and returns its remaining failures.
  std::vector<std::string> Finish();
  // Call it after Finish.
  const JobUsage& usage() const { return usage_; }

 private:
  struct Connection {
    FileDescriptor socket;
    std::optional<std::string> mount_point;  // Set once a trusted user has sent kHello.
  };

  // A mount that the job may use, as it was at the job's start.
  struct InitialMount {
    MountEntry entry;
    MountIdentity identity;
  };

  Status InspectMounts();
  // Returns nullopt if the call that the library reports was meant for another file system.
  std::optional<std::string> DescribeLibraryReport(const JobMessage& message) const;
  Status SetJobVariable(std::string_view job_name);
  // Returns false if the connection has ended.
  bool ReceiveMessages(Connection& connection, std::vector<std::string>& failures);
  void ReceiveFromConnections(std::vector<std::string>& failures);

  FileDescriptor listener_;
  std::uint64_t secret_ = 0;
  std::vector<InitialMount> initial_mounts_;
  std::set<uid_t> trusted_uids_;
  // The mount points of the descriptors that the job inherits. No open announces their use.
  std::map<int, std::string> inherited_descriptors_;
  std::list<Connection> connections_;
  JobUsage usage_;
};

}  // namespace stripeflow
