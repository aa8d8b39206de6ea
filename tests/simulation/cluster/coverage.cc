#include "simulation/cluster/coverage.h"

namespace stripeflow::simulation {

void Coverage::AddServer(const ServerStatus& status) {
  Add("server.busy_writes", status.writes.busy_count);
  Add("server.busy_reads", status.reads.busy_count);
  Add("server.revoked_credits", status.revoked_credit_count);
  Add("server.cleaned_bytes", status.disk.cleaned_bytes);
  Add("server.checksum_errors", status.disk.checksum_error_count);
  Add("server.delegated_bytes", status.handoff.delegated_bytes);
  Add("server.returned_bytes", status.handoff.returned_bytes);
  Add("server.rebuilt_bytes", status.rebuild.rebuilt_bytes);
  Add("server.stopped_while_catching_up", status.state == ServerState::kCatchingUp);
  Add("server.stopped_while_rebuilding", status.state == ServerState::kRebuilding);
  Add("server.stopped_without_lease", status.state == ServerState::kNoLease);
}

void Coverage::AddClient(const ClientStatistics& statistics) {
  Add("client.retries", statistics.retry_count);
  Add("client.parity_bytes", statistics.parity_byte_count);
  Add("client.reconstructed_bytes", statistics.reconstructed_byte_count);
}

}  // namespace stripeflow::simulation
