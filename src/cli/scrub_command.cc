#include <nlohmann/json.hpp>

#include "cli/monitor_command.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cluster/damaged_files.h"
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
    Status status = ScrubServers(monitor, snapshot);
    // Bytes of which every record is lost are known only from damage marks.
    const DamagedFiles damaged = ListDamagedFiles(monitor, snapshot.view.servers, kPageTimeout);
    if (status.ok()) status = damaged.completeness;
    if (status.ok()) status = CheckAllDisksWereRead(monitor, snapshot.view);
    if (is_json()) {
      PrintJson({{"verified_bytes", counts_.verified_bytes},
                 {"repaired_count", counts_.repaired_count},
                 {"unrecoverable_count", counts_.unrecoverable_count},
                 {"damaged_file_count", damaged.files.size()},
                 {"is_complete", status.ok()}});
    } else {
      fmt::print(
          "verified {}; repaired records: {}; unrecoverable fragments: {}; damaged files: {}\n",
          FormatSize(counts_.verified_bytes), counts_.repaired_count, counts_.unrecoverable_count,
          damaged.files.size());
    }
    SF_RETURN_IF_ERROR(status.WithContext("the scrub is incomplete"));
    if (counts_.unrecoverable_count == 0 && damaged.files.empty()) return {};
    return {EIO, "data is lost; `stripeflow damaged` lists the affected files"};
  }

  static Status CheckAllDisksWereRead(ClusterMonitor& monitor, const ClusterView& initial_view) {
    SF_ASSIGN_OR_RETURN(const ClusterView view,
                        monitor.CallMeta(GetClusterViewRequest(), kMetaTimeout));
    for (const ServerInfo& initial : initial_view.servers) {
      if (initial.HasAbsentDisk()) {
        return MakeError(EHOSTDOWN, "the disk of server={} is absent, and its data is not rebuilt",
                         initial.id);
      }
      const ServerInfo* server = view.FindServer(initial.id);
      if (server != nullptr && server->incarnation != initial.incarnation) {
        return MakeError(EAGAIN, "server={} restarted or failed over during the scrub", initial.id);
      }
    }
    return {};
  }

  Status ScrubServers(ClusterMonitor& monitor, const ClusterSnapshot& snapshot) {
    std::vector<ServerInfo> servers = snapshot.view.servers;
    std::erase_if(servers, [](const ServerInfo& server) { return server.HasAbsentDisk(); });
    std::uint64_t used_bytes = 0;
    for (const ServerSnapshot& server : snapshot.servers) {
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
               "lost, or if a server that is not rebuilt could not be scrubbed.",
    .examples = {"stripeflow scrub", "stripeflow scrub --json | jq .repaired_count"},
});

}  // namespace
}  // namespace stripeflow
