#include "meta/membership/registration.h"

#include "meta/active_format.h"
#include "meta/membership/disk_host.h"
#include "meta/membership/failure_domains.h"
#include "meta/membership/log_positions.h"
#include "meta/membership/shard_moves.h"
#include "meta/namespace/file_queries.h"
#include "meta/restore/skipped_files.h"
#include "net/tcp_network.h"
#include "protocol/file_list_cursor.h"
#include "protocol/lost_domains.h"
#include "protocol/shard_map.h"

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMaxTextSize = 256;

Status ValidateRequest(const RegisterRequest& request, const ClusterSettings& settings) {
  if (request.server == kNoServer) return MakeError(EINVAL, "server={} is reserved", kNoServer);
  if (std::max({request.address.size(), request.lock_identity.size(),
                request.failure_domain.size()}) > kMaxTextSize) {
    return MakeError(EINVAL, "address, lock_identity or failure_domain exceeds {} bytes",
                     kMaxTextSize);
  }
  if (request.cluster_id != settings.cluster_id) {
    return MakeError(EMEDIUMTYPE, "the disk belongs to cluster_id={:x}, not to cluster_id={:x}",
                     request.cluster_id, settings.cluster_id);
  }
  return ValidateAddress(request.address);
}

Status CheckPredecessor(const RegisterRequest& request, const Stored<ServerRecord>& stored,
                        const ShardState& shard, const Stored<Incarnation>& restored_disk) {
  const ServerRecord& record = stored.value;
  if (record.is_removed || shard.is_retired) {
    return MakeError(EMEDIUMTYPE, "server={} was removed from the cluster; choose a new id",
                     request.server);
  }
  if (request.expected_incarnation != record.incarnation) {
    return MakeError(kPreconditionError, "server={} has registered again", request.server);
  }
  // A restore may have lost the registration by which this disk replaced the recorded one.
  const bool is_later_disk =
      restored_disk.exists() && request.disk_incarnation > restored_disk.value;
  // A replaced host that starts again must not wait for the next stop of its replacement. A disk
  // that was only mounted late returns on the host of the empty one.
  const std::string disk_address = GetDiskAddress(record, shard);
  const bool has_live_replacement =
      record.is_live && shard.acting_owner == kNoServer && request.address != disk_address;
  const bool is_replaced =
      request.disk_incarnation != 0 &&
      (has_live_replacement || HaveDifferentHosts(request.address, disk_address));
  if ((request.is_returning || is_replaced) && request.disk_id != record.disk_id &&
      !is_later_disk) {
    return MakeError(kSupersededError, "server={} was replaced by the process at {}",
                     request.server, disk_address.empty() ? record.address : disk_address);
  }
  const bool holds_same_lock =
      !request.lock_identity.empty() && request.lock_identity == record.lock_identity;
  if (stored.exists() && !record.is_expired && !holds_same_lock) {
    return MakeError(EADDRINUSE, "the process at {} still holds the lease of server={}",
                     record.address, request.server);
  }
  return {};
}

// Returns why the disk lacks acknowledged records, or an empty string.
std::string ExplainStaleness(const RegisterRequest& request, const ServerRecord& record,
                             const ServerProgress& published) {
  if (request.disk_id != record.disk_id) return "it is empty or has been replaced";
  if (request.has_lost_records) return "its log is damaged";
  if (request.position >= published.position) return "";
  return fmt::format("its log ends at position={:x}, before the published position={:x}",
                     request.position, published.position);
}

// Starts or extends the repair of an unclean or stale disk.
void OrderRepair(ServerRecord& record, const RegisterRequest& request, const RegisterReply& reply,
                 FileId file_id_limit) {
  if (!record.repair) {
    record.repair = PendingRepair{.position = request.position};
    record.repair_view_revision = reply.published.view_revision;
  }
  record.repair->position = std::min(record.repair->position, request.position);
  if (reply.disk_state != DiskState::kStale) return;
  record.repair->stale_incarnation = reply.incarnation;
  record.repair->file_id_limit = file_id_limit;
  record.repair_view_revision = 0;
}

std::vector<ServerId> FindSkippedPeers(const ClusterView& view, ServerId server,
                                       Revision view_revision) {
  std::vector<ServerId> peers;
  for (const ServerInfo& peer : view.servers) {
    if (peer.id != server && peer.expired_revision != 0 && peer.expired_revision <= view_revision) {
      peers.push_back(peer.id);
    }
  }
  return peers;
}

Result<DiskState> ClassifyDisk(const RegisterRequest& request, const ServerRecord& record,
                               const ServerProgress& published, Redundancy redundancy) {
  const std::string staleness = ExplainStaleness(request, record, published);
  if (staleness.empty()) return record.is_shut_down ? DiskState::kCurrent : DiskState::kUnclean;
  if (redundancy == Redundancy::kParity || request.accepts_data_loss) return DiskState::kStale;
  return MakeError(EMEDIUMTYPE,
                   "the disk of server={} is stale: {}. With redundancy=none its data cannot be "
                   "rebuilt; restore the current disk",
                   request.server, staleness);
}

Status CheckFileSurvives(const ClusterView& view, const ListedFile& file, ServerId server) {
  std::vector<ServerId> lost_servers = {server};
  for (const ServerId id : file.layout.servers) {
    const ServerInfo* peer = view.FindServer(id);
    if (peer == nullptr) continue;
    const bool lacks_file = peer->deferred_loss && peer->deferred_loss->AffectsFile(file.id);
    if (!LacksDisk(*peer) && !lacks_file) continue;
    lost_servers.push_back(id);
    if (IsLossCovered(view, file.layout, lost_servers)) continue;
    return MakeError(kMetaUnavailableError,
                     "the disk of server={} is empty or stale, and parity does not cover that "
                     "while server={} is down or lacks its data too. Bring either disk back, or "
                     "give the data up with \"stripeflow server replace --accept-data-loss\"",
                     server, id);
  }
  return {};
}

// The right disk may only be unmounted, and the registration of a stale one gives it up (I20).
Task<Status> CheckLossIsCovered(Operation& operation, ViewCache& views, ServerId server) {
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views.GetCurrentView());
  operation.Watch(kMembershipKey, view->revision);
  const auto is_lost = [](const ServerInfo& peer) { return LacksDisk(peer) || peer.deferred_loss; };
  if (IsLossCoveredInAllFiles(*view, ListLostServers(*view, server, is_lost))) co_return Status();
  RangePager pager;
  for (FileListCursor cursor({.server = server}); cursor.has_more();) {
    SF_CO_ASSIGN_OR_RETURN(const FilePage page,
                           co_await ListFiles(pager, operation, cursor.request()));
    for (const ListedFile& file : page.files) {
      SF_CO_RETURN_IF_ERROR(CheckFileSurvives(*view, file, server));
    }
    cursor.AdvancePast(page);
  }
  co_return Status();
}

}  // namespace

Task<Result<RegisterReply>> RegisterServer(Operation& operation, ViewCache& views,
                                           const RegisterRequest& request) {
  SF_CO_RETURN_IF_ERROR(ValidateRequest(request, views.settings()));
  auto format_check = CheckFormatIsSupported(operation, request.supported_formats,
                                             fmt::format("server={}", request.server));
  SF_CO_RETURN_IF_ERROR(co_await format_check);
  const Redundancy redundancy = views.settings().redundancy;
  const std::string lease_key = kServerLeases.GetKey(request.server);
  SF_CO_ASSIGN_OR_RETURN(auto stored,
                         co_await operation.Read<ServerRecord>(kServers.GetKey(request.server)));
  SF_CO_ASSIGN_OR_RETURN(const auto shard,
                         co_await operation.Read<ShardRecord>(kShards.GetKey(request.server)));
  const ShardState& shard_state = shard.value.state;
  const std::string restored_disk_key = kRestoredDisks.GetKey(request.server);
  SF_CO_ASSIGN_OR_RETURN(const auto restored_disk,
                         co_await operation.Read<Incarnation>(restored_disk_key));
  operation.Delete(restored_disk_key);
  const Status predecessor_status = CheckPredecessor(request, stored, shard_state, restored_disk);
  // A disk that must wait does not recall the shard from its acting owner.
  if (predecessor_status.code() != EADDRINUSE || shard_state.acting_owner == kNoServer) {
    SF_CO_RETURN_IF_ERROR(predecessor_status);
  }
  SF_CO_ASSIGN_OR_RETURN(const auto lease,
                         co_await TakePublishedProgress(operation, request.server));
  ServerRecord& record = stored.value;
  const bool resumes_repair = record.is_degraded && record.disk_id == request.disk_id;
  const bool lacks_records =
      stored.exists() && !ExplainStaleness(request, record, lease.value).empty();
  if (redundancy == Redundancy::kParity && lacks_records && !shard_state.is_rebuilt &&
      !request.accepts_data_loss && !resumes_repair) {
    SF_CO_RETURN_IF_ERROR(co_await CheckLossIsCovered(operation, views, request.server));
  }
  SF_CO_RETURN_IF_ERROR(predecessor_status);
  const Incarnation last_incarnation = std::max(record.incarnation, request.disk_incarnation);
  if (last_incarnation >= kMaxIncarnation) {
    co_return MakeError(EOVERFLOW, "server={} has used all of its incarnations", request.server);
  }
  RegisterReply reply{.incarnation = last_incarnation + 1, .published = lease.value};
  if (stored.exists()) {
    SF_CO_ASSIGN_OR_RETURN(reply.disk_state,
                           ClassifyDisk(request, record, lease.value, redundancy));
  } else {
    SF_CO_ASSIGN_OR_RETURN(const auto last,
                           co_await ReadValue<Marker>(operation.store(), kLastEventKey));
    reply.published.event_revision = last.revision;
  }

  if (shard_state.acting_owner != kNoServer) {
    // The disk lacks the writes since the failover. The event log waits for it until it is rebuilt.
    if (reply.disk_state == DiskState::kCurrent) reply.disk_state = DiskState::kUnclean;
    WriteShard(operation, request.server,
               {{.is_rebuilt = shard_state.is_rebuilt,
                 .has_returned = true,
                 .is_evacuating = shard_state.is_evacuating}});
  }
  if (shard_state.is_rebuilt) reply.disk_state = DiskState::kStale;
  if (shard_state.is_rebuilt && lacks_records) {
    SF_CO_RETURN_IF_ERROR(
        co_await NoteLossOfSkippedFiles(operation, request.server, reply.incarnation));
  }

  ServerProgress progress = reply.published;
  FileId file_id_limit = 0;
  if (reply.disk_state == DiskState::kStale) {
    SF_CO_ASSIGN_OR_RETURN(
        file_id_limit, co_await ReadFileIdLimitOfDisk(operation, request.server, last_incarnation));
    record.is_degraded = !shard_state.is_rebuilt;
    // Keeps the event log until the server has replayed it.
    progress = {.position = shard_state.is_rebuilt ? 0 : progress.position};
  }
  if (reply.disk_state == DiskState::kStale ||
      (reply.disk_state == DiskState::kUnclean && redundancy == Redundancy::kParity)) {
    OrderRepair(record, request, reply, file_id_limit);
  }
  reply.repair = record.repair;
  if (reply.repair) {
    // A skipped peer must see this registration before it gets a lease again.
    SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views.GetCurrentView());
    reply.repair->skipped_peers =
        FindSkippedPeers(*view, request.server, record.repair_view_revision);
    for (const ServerId peer : reply.repair->skipped_peers) {
      operation.Watch(kServers.GetKey(peer), view->FindServer(peer)->expired_revision);
    }
  }
  SF_CHECK(!stored.exists() || request.position >= lease.value.position || reply.repair);  // I11
  SF_CHECK(reply.incarnation > record.incarnation);                                        // I12
  SF_CO_RETURN_IF_ERROR(co_await RegisterDomain(operation, views, request, !stored.exists()));
  record.address = request.address;
  record.incarnation = reply.incarnation;
  record.disk_id = request.disk_id;
  record.lock_identity = request.lock_identity;
  record.is_live = record.is_expired = record.is_shut_down = false;
  WriteServer(operation, request.server, record);
  operation.Write(lease_key, progress);
  co_return reply;
}

}  // namespace stripeflow::meta
