#include "redundancy/catch_up/peer_losses.h"

#include "protocol/lost_domains.h"
#include "redundancy/catch_up/scan_service.h"

namespace stripeflow {

Task<Result<bool>> PeerLosses::CheckScanNeeded(ServerId peer) {
  if (const Result<bool> needs_scan = DecideScan(peer); needs_scan.ok()) co_return needs_scan;
  // One listing serves the scans of all absent peers.
  std::set<ServerId> servers = absent_peers_;
  for (const ServerId id : ListLossyServers(peer)) servers.insert(id);
  for (const ServerId id : context_.peers.ListLinkedIds(context_.server_id())) {
    if (HasAbsentDisk(id)) servers.insert(id);
  }
  SF_CO_RETURN_IF_ERROR(co_await survey_.ListServerSets(std::move(servers)));
  if (!context_.peers.Contains(peer))
    co_return MakeError(kRetryError, "server={} is removed", peer);
  co_return DecideScan(peer);
}

// An absent disk uses up the fault budget, so a disk at its published position need not wait for
// it.
Result<bool> PeerLosses::DecideScan(ServerId peer) {
  const ClusterView& view = context_.peers.view();
  const ServerInfo& info = *view.FindServer(peer);
  if (info.is_awaited && context_.HasStaleDisk()) return true;
  // After a restore, the server that starts later exchanges the file events in both directions.
  if (context_.settings.redundancy == Redundancy::kNone && !context_.repair.has_lost_records())
    return info.expired_revision == 0;
  if (!info.IsActing() && !HasAbsentDisk(peer)) {
    const bool is_complete =
        !context_.HasStaleDisk() && !context_.repair.has_lost_records() && !has_returned_;
    if (!is_complete || info.expired_revision == 0) return true;
    absent_peers_.insert(peer);
    return false;
  }
  if (!HasAbsentDisk(peer)) return false;
  // A fragment is described in one more domain than parity covers, none of them twice.
  const bool has_loss = context_.GetRecordLoss().has_value();
  const bool is_in_own_domain =
      CountLostDomainsInAnyFile(view, std::array{peer, context_.server_id()}) == 1;
  if (has_returned_ || (has_loss && !is_in_own_domain)) {
    std::vector<ServerId> servers = ListLossyServers(peer);
    std::ranges::copy_if(absent_peers_, std::back_inserter(servers),
                         std::bind_front(&PeerLosses::HasAbsentDisk, this));
    if (!survey_.IsLossCovered(peer, servers)) {
      return MakeError(kRetryError,
                       "the disk of server={} is absent, and servers=[{}] lack records", peer,
                       fmt::join(servers, ","));
    }
    servers.insert(servers.end(), absent_peers_.begin(), absent_peers_.end());
    if (!survey_.IsLossCovered(peer, servers)) RescanAbsentPeers();
  }
  absent_peers_.insert(peer);
  return false;
}

std::vector<ServerId> PeerLosses::ListLossyServers(ServerId peer) const {
  std::vector<ServerId> servers = {peer};
  if (context_.GetRecordLoss()) servers.push_back(context_.server_id());
  for (const auto& [lossy_peer, loss] : lossy_peers_) servers.push_back(lossy_peer);
  return servers;
}

bool PeerLosses::HasAbsentDisk(ServerId peer) const {
  const ClusterView& view = context_.peers.view();
  const ServerInfo* info = view.FindServer(peer);
  if (info == nullptr) return false;
  if (info->IsActing() || view.has_failover || !has_returned_) return info->HasAbsentDisk();
  return info->expired_revision != 0 && !info->is_awaited;
}

// Losses exceed the parity only if their repairs overlap. A repair ends after a pass over each
// of the peer's files, and a pass waits until this server has caught up on the file. A repaired
// peer therefore shares no file with this server that still depends on a scan.
Task<Status> PeerLosses::RemoveRepairedPeers(ServerId peer, Duration timeout) {
  if (!NeedsAllDescriptors()) co_return Status();
  const LossMap earlier_losses = lossy_peers_;
  for (const auto& [earlier_peer, loss] : earlier_losses) {
    const ClusterView& view = context_.peers.view();
    if (CountLostDomainsInAnyFile(view, std::array{earlier_peer, peer}) == 1) continue;
    std::vector<ServerId> servers = ListLossyServers(peer);
    servers.insert(servers.end(), absent_peers_.begin(), absent_peers_.end());
    if (survey_.IsLossCovered(peer, servers)) break;
    SF_CO_ASSIGN_OR_RETURN(const bool is_lossy, co_await QueryLostRecords(earlier_peer, timeout));
    if (!is_lossy) lossy_peers_.erase(earlier_peer);
  }
  co_return Status();
}

Task<Result<bool>> PeerLosses::RecheckLossyPeers(ServerId peer, Duration timeout) {
  if (!has_returned_ || lossy_peers_.contains(peer)) co_return true;
  SF_CO_RETURN_IF_ERROR(co_await RemoveRepairedPeers(peer, timeout));
  if (lossy_peers_.empty()) co_return true;
  // The reply of `peer` may be older than the other losses.
  co_return co_await QueryLostRecords(peer, timeout);
}

Task<Result<bool>> PeerLosses::QueryLostRecords(ServerId peer, Duration timeout) {
  if (!context_.peers.Contains(peer)) co_return false;
  const ServerInfo& info = *context_.peers.view().FindServer(peer);
  if (info.HasAbsentDisk()) {
    co_return MakeError(kRetryError, "the disk of server={} is absent", peer);
  }
  if (info.IsActing()) co_return info.deferred_loss.has_value();
  SF_CO_ASSIGN_OR_RETURN(const ScanReply reply, co_await FetchScanSummary(context_, peer, timeout));
  co_return reply.loss.has_value();
}

Task<Status> PeerLosses::AddLossyPeer(ServerId peer, const RecordLoss& loss, Duration timeout) {
  SF_CO_ASSIGN_OR_RETURN(const bool is_lossy, co_await RecheckLossyPeers(peer, timeout));
  if (is_lossy && lossy_peers_.insert_or_assign(peer, loss).second && NeedsAllDescriptors()) {
    RescanAbsentPeers();
  }
  co_return Status();
}

}  // namespace stripeflow
