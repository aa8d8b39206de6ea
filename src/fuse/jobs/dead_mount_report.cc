#include "fuse/jobs/dead_mount_report.h"

#include "fuse/jobs/job_table.h"

namespace stripeflow::mount {
namespace {

bool IsJobCall(const fuse_in_header& request) {
  // The kernel's own requests have no pid either, and a call with a path starts with one of these.
  if (request.pid == 0) return request.opcode == FUSE_LOOKUP || request.opcode == FUSE_GETATTR;
  return request.opcode != FUSE_STATFS;
}

}  // namespace

void ReportCallOnDeadMount(std::string_view mount_point, const fuse_in_header& request) {
  if (!IsJobCall(request)) return;
  const fuse_ctx caller{request.uid, request.gid, static_cast<pid_t>(request.pid)};
  std::ignore =
      JobTable(mount_point)
          .ReportFailure({.caller = caller, .description = DescribeDeadMount(mount_point)});
}

}  // namespace stripeflow::mount
