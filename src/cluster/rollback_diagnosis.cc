#include "cluster/rollback_diagnosis.h"

#include "base/async.h"
#include "protocol/format_messages.h"
#include "protocol/rollback_messages.h"

namespace stripeflow {

void CheckRollbacks(ClusterMonitor& monitor, const ClusterSnapshot& snapshot, Duration timeout,
                    std::vector<Finding>& findings) {
  // The other checks report a service or server that does not answer.
  const Result<ActiveFormat> format = monitor.CallMeta(GetActiveFormatRequest(), timeout);
  if (!format.ok() || format->version < kRollbackFormatVersion) return;
  const GetRollbackRequest request;
  std::vector<ServerId> ids;
  std::vector<Task<Result<RollbackReply>>> calls;
  for (const ServerSnapshot& server : snapshot.servers) {
    if (!server.IsServing() || server.info.IsActing()) continue;
    ids.push_back(server.info.id);
    calls.push_back(monitor.GetChannel(server.info).Call(request, monitor.loop().Now() + timeout));
  }
  const auto replies = monitor.loop().RunTask(WhenAll(std::move(calls)));
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (!replies[index].ok() || !replies[index]->is_rolled_back) continue;
    findings.push_back(
        {fmt::format("server {}", ids[index]), Severity::kError,
         "its disk was rolled back at a crash, so writes from just before that crash may be lost",
         "verify or rewrite the files that were being written then, and restart the server to end "
         "this report"});
  }
}

}  // namespace stripeflow
