#include <nlohmann/json.hpp>

#include "cli/monitor_command.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cluster/server_paging.h"
#include "config/units.h"
#include "protocol/peer_messages.h"

namespace stripeflow {
namespace {

class ScrubCommand final : public MonitorCommand {
 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    const ClusterSnapshot snapshot = monitor.TakeSnapshot(10s);
    SF_RETURN_IF_ERROR(snapshot.metadata_status);
    const Status status = ScrubServers(monitor, snapshot);
    if (is_json()) {
      PrintJson({{"verified_bytes", counts_.verified_bytes},
                 {"repaired_count", counts_.repaired_count},
                 {"unrecoverable_count", counts_.unrecoverable_count},
                 {"is_complete", status.ok()}});
    } else {
      fmt::print("verified {}; repaired records: {}; unrecoverable fragments: {}\n",
                 FormatSize(counts_.verified_bytes), counts_.repaired_count,
                 counts_.unrecoverable_count);
    }
    SF_RETURN_IF_ERROR(status.WithContext("the scrub is incomplete"));
    if (counts_.unrecoverable_count == 0) return {};
    return {EIO, "data is lost; `stripeflow damaged` lists the affected files"};
  }

  Status ScrubServers(ClusterMonitor& monitor, const ClusterSnapshot& snapshot) {
    std::vector<ServerInfo> servers;
    std::uint64_t used_bytes = 0;
    for (const ServerSnapshot& server : snapshot.servers) {
      servers.push_back(server.info);
      if (server.status.ok()) used_bytes += server.status->space.used_bytes;
    }
    ProgressBar progress("scrub");
    return CallPagesOnServers<ScrubRequest>(monitor, servers, [&](const ScrubReply& reply) {
      counts_.Add(reply.counts);
      progress.Update(counts_.verified_bytes, std::max(used_bytes, counts_.verified_bytes));
      return reply.next ? std::optional(ScrubRequest{*reply.next}) : std::nullopt;
    });
  }

  ScrubCounts counts_;
};

const CommandRegistration<ScrubCommand> kRegistration({
    .name = "scrub",
    .summary = "Verify all stored data, and repair what fails its checksum",
    .details = "Every server reads its data and parity from the disk, yielding to clients, and "
               "replaces damaged records from the other servers. Afterwards the servers check in "
               "the background that every live byte has parity. The exit status is 1 if data is "
               "lost or a server could not be scrubbed.",
    .examples = {"stripeflow scrub", "stripeflow scrub --json | jq .repaired_count"},
});

}  // namespace
}  // namespace stripeflow
