#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "net/format_versions.h"
#include "net/frame.h"
#include "protocol/cluster_settings.h"
#include "protocol/etcd_progress_messages.h"
#include "protocol/file_state.h"
#include "protocol/layout.h"
#include "protocol/meta_types.h"
#include "protocol/pool_set.h"
#include "protocol/record_loss.h"

// Membership of the storage servers, and the file event log.
namespace stripeflow {

// Servers and client sessions renew their leases at this interval.
inline constexpr Duration kHeartbeatInterval = 1s;
// A later incarnation has registered, or the server was removed. The process must exit.
inline constexpr int kSupersededError = EKEYREVOKED;
// The server's shard has gone, or is going, to an acting owner. The server registers again.
inline constexpr int kShardMovedError = EREMCHG;

// An entry of the shard map. A shard is what layouts name by a server id.
struct ShardState {
  // The server that runs the shard's acting owner while its disk is absent, or kNoServer.
  ServerId acting_owner = kNoServer;
  bool is_rebuild_due = false;
  // Other disks have all data and parity of the absent one. That lasts until a disk serves the
  // shard again, which is later than its registration.
  bool is_rebuilt = false;
  // The disk waits to register, so the acting owner must release the shard.
  bool is_recalled = false;
  // From the return of the shard to its disk until the end of the repair that follows.
  bool has_returned = false;
  // The server gives the shard up for good, and it is rebuilt without delay.
  bool is_evacuating = false;
  // The server was removed after that. The acting owner stays for as long as files name the shard.
  bool is_retired = false;
  SF_FIELDS(acting_owner, is_rebuild_due, is_rebuilt, is_recalled, has_returned, is_evacuating,
            is_retired)
};

// The lowest server id in a failure domain.
using DomainId = ServerId;

// The names are empty until the server has registered with one.
struct ServerDomain {
  std::string configured_name;
  // Of the domain in force. It follows `configured_name` when no disk is lost.
  std::string name;
  // The server has placed its share of the stored data by the domains of this revision.
  Revision regrouped_revision = 0;
  SF_FIELDS(configured_name, name, regrouped_revision)
};

inline constexpr std::uint8_t kMeanPlacementWeight = 32;

// While `IsActing()`, the address, the incarnation and the lease are those of the acting owner.
struct ServerInfo {
  bool IsActing() const { return shard.acting_owner != kNoServer; }
  // Whether data, parity and size marks can be stored here.
  bool HasLiveDisk() const { return is_live && !IsActing(); }
  // Whether some data or parity is only on a disk that the shard has left.
  bool HasAbsentDisk() const { return IsActing() && !shard.is_rebuilt; }
  // Whether it may have lost records of the files that a restored etcd lacks.
  bool MayLackUnknownFiles() const { return has_skipped_files || is_degraded; }
  DomainId GetDomain() const { return domain_id.value_or(id); }

  ServerId id = 0;
  std::string address;
  Incarnation incarnation = 0;
  // Heartbeats arrive. Only a hint: a server that is not live may still hold its lease.
  bool is_live = false;
  // From the registration of a stale disk until the server reports that it has recovered.
  bool is_degraded = false;
  // It has a PendingRepair, as every degraded server has.
  bool needs_repair = false;
  // New layouts leave it out.
  bool is_draining = false;
  // 0 while the server may hold a lease. Otherwise it has answered nothing since this revision,
  // and it gets a newer view before it answers again.
  Revision expired_revision = 0;
  bool is_shut_down = false;  // It has released its lease.
  ShardState shard;
  // It has far less free space than the others, so new layouts leave it out if they can.
  bool is_short_of_space = false;
  // Of the latest record that this incarnation has given up its shard, or that a client cannot
  // reach it. Otherwise 0.
  Revision unfit_revision = 0;
  ServerDomain domain;
  std::optional<DomainId> domain_id;  // Unset while any server has no domain name.
  // It is in the server set of a file that has no server in another domain.
  bool has_single_domain_file = false;
  // A repair or rebuild of its disk has left out the files that a restored etcd lacked.
  bool has_skipped_files = false;
  // Those of the files that a later restore has brought back, until a repair or rebuild covers
  // them.
  std::optional<RecordLoss> deferred_loss;
  std::uint64_t capacity_bytes = 0;  // Including the rebuild reserve. 0 if it was never reported.
  // From a restore of etcd until the end of its repair, or a drain. Another disk may have been
  // rolled back unnoticed, so no scan skips this one, and its shard gets no acting owner.
  bool is_awaited = false;
  PoolId pool = 0;
  // Its relative share of the stripes of new files, which follows its free space.
  std::uint8_t placement_weight = kMeanPlacementWeight;
  SF_FIELDS(id, address, incarnation, is_live, is_degraded, needs_repair, is_draining,
            expired_revision, is_shut_down, shard, is_short_of_space, unfit_revision, domain,
            domain_id, has_single_domain_file, has_skipped_files, deferred_loss, capacity_bytes,
            is_awaited, pool, placement_weight)
};

enum class RestoreState : std::uint8_t {
  kNone,     // etcd was never restored from a backup.
  kPending,  // No server may register until enough have sent a ReportMembershipRequest.
  kFinished,
};

struct ClusterView {
  Revision revision = 0;  // Of the last change.
  ClusterSettings settings;
  std::vector<ServerInfo> servers;  // By id.
  bool has_failover = false;        // Shards move when their leases end. It needs parity.
  // Of the last change of domains after which stored data may violate I19.
  Revision domain_revision = 0;
  // There are several domains, and all files that span them are known to meet I19.
  bool are_domains_protected = false;
  RestoreState restore_state = RestoreState::kNone;
  FileIdRange retained_ids;          // See FileIdFloorReply. Their release keeps `end`.
  std::int64_t service_time_ns = 0;  // Only in the reply to GetClusterViewRequest.
  // By pool: the pools with which it may share a file, itself included. Empty if there is one pool.
  std::vector<PoolSet> pool_links;
  // If not 0, `servers` has only those that have changed since the view of this revision.
  Revision base_revision = 0;
  SF_FIELDS(pool_links, base_revision, revision, settings, servers, domain_revision,
            are_domains_protected, has_failover, restore_state, retained_ids, service_time_ns)

  // Null if there is no such server.
  const ServerInfo* FindServer(ServerId id) const {
    const auto found = std::ranges::lower_bound(servers, id, {}, &ServerInfo::id);
    return found != servers.end() && found->id == id ? &*found : nullptr;
  }
  bool IsActing(ServerId id) const {
    const ServerInfo* server = FindServer(id);
    return server != nullptr && server->IsActing();
  }
  bool HasAbsentDisk(const Layout& layout) const {
    return std::ranges::any_of(layout.servers, [this](ServerId id) {
      return IsActing(id) && FindServer(id)->HasAbsentDisk();
    });
  }
  // The failure domain of the server's disk.
  DomainId GetDomain(ServerId id) const {
    const ServerInfo* server = FindServer(id);
    return server != nullptr ? server->GetDomain() : id;
  }
  PoolId GetPool(ServerId id) const {
    const ServerInfo* server = FindServer(id);
    return server != nullptr ? server->pool : kNoPool;
  }
  // False only if no file that existed at `revision` has both servers in its server set.
  bool MayShareFile(ServerId first, ServerId second) const;
  // Returns the whole view for `update`, whose `base_revision` is 0 or this view's revision.
  ClusterView ApplyUpdate(ClusterView update) const;
  // Retired servers do not count.
  std::size_t CountDomains() const;
  // Whether parity covers the loss of both disks at once, in the files that span several domains.
  bool ShareFailureDomain(ServerId first, ServerId second) const {
    return first == second || (are_domains_protected && GetDomain(first) == GetDomain(second));
  }
};

// The view is current as of some time during the call.
struct GetClusterViewRequest {
  static constexpr MessageType kType = 160;
  using Reply = ClusterView;
  Revision known_revision = 0;  // If set, the reply may have it as its `base_revision`.
  SF_FIELDS(known_revision)
};

// What a server has made durable.
struct ServerProgress {
  LogPosition position = 0;
  // The revision of a view that the server had saved *before* it took `position`. A peer whose
  // `expired_revision` is from 1 to this value holds nothing that depends on a later position.
  Revision view_revision = 0;
  // File events up to this revision are in the log at or before `position`.
  Revision event_revision = 0;
  SF_FIELDS(position, view_revision, event_revision)
};

// What a server has seen of etcd. An etcd that is behind it has lost acknowledged changes.
struct EtcdWitness {
  // Increases with each accepted restore.
  std::uint64_t generation = 0;
  // Of a renewal of the server's own lease.
  Revision lease_revision = 0;
  // The end of the event log was at least here.
  Revision event_revision = 0;
  EtcdChange last_change;
  SF_FIELDS(generation, lease_revision, event_revision, last_change)

  std::string ToString() const {
    return fmt::format("generation={} lease_revision={} event_revision={}", generation,
                       lease_revision, event_revision);
  }
};

enum class DiskState : std::uint8_t {
  kNew,      // The first registration of this server id.
  kCurrent,  // At the position of a clean shutdown.
  kUnclean,  // At or past the published position.
  kStale,    // Another disk than last time, before the published position, or with lost records.
};

// What a server must do on a stale disk and, with parity, after an unclean shutdown. It outlasts
// restarts, until a heartbeat has `is_recovered`.
struct PendingRepair {
  // The disk holds everything that was acknowledged at or before this position.
  LogPosition position = 0;
  // The latest registration of a stale disk, or 0 if there was none.
  Incarnation stale_incarnation = 0;
  // Files that existed at that registration have lower ids, and no later file does.
  FileId file_id_limit = 0;
  // Peers that have had no lease since before `position`, so they hold nothing that the disk lacks.
  std::vector<ServerId> skipped_peers;
  SF_FIELDS(position, stale_incarnation, file_id_limit, skipped_peers)
};

struct RegisterReply {
  Incarnation incarnation = 0;
  DiskState disk_state = DiskState::kNew;
  // The last that earlier incarnations published. For kNew, `event_revision` is where to start.
  ServerProgress published;
  std::optional<PendingRepair> repair;
  ClusterView view;  // Includes this registration.
  SF_FIELDS(incarnation, disk_state, published, repair, view)
};

// Assigns the next incarnation. It grants no lease: the first heartbeat does. Use
// MetaClient::Register, which fills in `expected_incarnation`.
//
// The call waits while the lease of a silent process runs out. EADDRINUSE if another process has
// renewed the lease within half its duration. EMEDIUMTYPE for a disk of another cluster, a removed
// server, and a stale disk in a cluster without parity. With parity, a stale disk waits while
// another failure domain lacks a disk.
struct RegisterRequest {
  static constexpr MessageType kType = 161;
  using Reply = RegisterReply;
  ServerId server = 0;
  std::string address;
  // From the superblock. Format an empty disk first, with the cluster id of the view.
  std::uint64_t cluster_id = 0;
  std::uint64_t disk_id = 0;
  // Names the exclusive lock that the process holds: boot id, device and inode of the locked file.
  // If it equals the previous process's, that process is dead and its lease is not waited for.
  std::string lock_identity;
  // From the superblock. The new incarnation is above it.
  Incarnation disk_incarnation = 0;
  LogPosition position = 0;
  bool has_lost_records = false;
  // Admits a stale disk whose loss no parity covers. Its repair marks the files as damaged.
  bool accepts_data_loss = false;
  // The last incarnation, as the process saw it; 0 for a new server. A delayed request of a process
  // that has died therefore cannot supersede its successor.
  Incarnation expected_incarnation = 0;
  // For an acting owner, the server that runs it. See RegisterActingOwner.
  ServerId acting_owner = kNoServer;
  // After kShardMovedError. It fails with kSupersededError if another disk has registered since.
  bool is_returning = false;
  std::string failure_domain;  // Empty leaves it unchanged.
  // The host's boot id, unless `failure_domain` is configured. A change of that name then also
  // applies to the servers that have registered the earlier name since the same boot.
  std::string domain_boot_id;
  EtcdWitness witness;
  // EPROTONOSUPPORT unless they contain the cluster's active format version.
  FormatVersions supported_formats = GetSupportedFormatVersions();
  RequestId request_id;
  SF_FIELDS(server, address, cluster_id, disk_id, lock_identity, disk_incarnation, position,
            has_lost_records, accepts_data_loss, expected_incarnation, acting_owner, is_returning,
            failure_domain, domain_boot_id, witness, supported_formats, request_id)
};

// A deletion or a truncate, as the update that each server of the file's server set merges.
struct FileEvent {
  Revision revision = 0;
  FileId file = 0;
  FileState update;
  SF_FIELDS(revision, file, update)
};

// One server's events in (`after_revision`, `through_revision`], by revision. The log lacks events
// that every server has reported as applied.
struct FileEventPage {
  std::vector<FileEvent> events;
  Revision through_revision = 0;
  // If false, the page covers every event that was committed before the call.
  bool has_more = false;
  // Up to this revision, deletions may be missing, and so may truncates that a later event
  // replaces.
  Revision horizon = 0;
  SF_FIELDS(events, through_revision, has_more, horizon)
};

struct GetFileEventsRequest {
  static constexpr MessageType kType = 162;
  using Reply = FileEventPage;
  ServerId server = 0;
  Revision after_revision = 0;
  SF_FIELDS(server, after_revision)
};

struct HeartbeatReply {
  // Whether etcd has changed by more than heartbeats since `witness`.
  bool AdvancesWitness(const EtcdWitness& witness) const {
    return generation != witness.generation ||
           std::max(last_mutation_revision, view ? view->revision : 0) > witness.lease_revision;
  }

  // Set if it is newer than `known_view_revision`, which may be its `base_revision`. Raise the
  // fences from it *before* extending the lease.
  std::optional<ClusterView> view;
  FileEventPage events;
  // For the server's next EtcdWitness.
  std::uint64_t generation = 0;
  Revision lease_revision = 0;
  // Of the last change to the namespace or the membership that a caller has requested.
  Revision last_mutation_revision = 0;
  SF_FIELDS(view, events, generation, lease_revision, last_mutation_revision)
};

// Renews the lease, also after it has expired, and publishes `progress`.
struct HeartbeatRequest {
  static constexpr MessageType kType = 163;
  using Reply = HeartbeatReply;
  ServerId server = 0;
  Incarnation incarnation = 0;
  ServerProgress progress;
  Revision known_view_revision = 0;
  Revision events_after_revision = 0;
  // Ends the PendingRepair and `is_degraded`. Rebuild and re-protection have finished in this
  // incarnation, at or before `progress.position`. From an acting owner: the shard is rebuilt.
  bool is_recovered = false;
  EtcdWitness witness;
  // The disk is about to store records for clients and peers, which ends ShardState::is_rebuilt.
  bool uses_disk = false;
  SF_FIELDS(server, incarnation, progress, known_view_revision, events_after_revision, is_recovered,
            witness, uses_disk)
};

// Ends the incarnation and its lease. The server has stopped answering, and its log ends at
// `progress.position`.
struct ShutDownRequest {
  static constexpr MessageType kType = 164;
  using Reply = EmptyReply;
  ServerId server = 0;
  Incarnation incarnation = 0;
  ServerProgress progress;
  bool is_unfit = false;  // The server gives up its shard, so no restart is waited for.
  SF_FIELDS(server, incarnation, progress, is_unfit)
};

// From a client that gets answers from all other failure domains, but none from this live server.
// The server gives up its shard if parity covers that. ENXIO if there is no such server.
struct ReportUnreachableRequest {
  static constexpr MessageType kType = 182;
  using Reply = EmptyReply;
  ServerId server = 0;
  Incarnation incarnation = 0;
  SF_FIELDS(server, incarnation)
};

struct ProgressBarrierReply {
  Revision new_barrier = 0;
  // For each barrier up to this one, every server that may share a file with the requester has
  // published a position that it took after the barrier's creation. 0 while one has a
  // PendingRepair.
  Revision passed_barrier = 0;
  SF_FIELDS(new_barrier, passed_barrier)
};

// Creates a barrier: a revision of the event log without an event, which the servers then report as
// `ServerProgress::event_revision`.
struct ProgressBarrierRequest {
  static constexpr MessageType kType = 169;
  using Reply = ProgressBarrierReply;
  ServerId server = kNoServer;  // The default may share a file with every server.
  SF_FIELDS(server)
};

// Declares the contents of etcd current, although they lack acknowledged changes.
struct AcceptRestoreRequest {
  static constexpr MessageType kType = 167;
  using Reply = EmptyReply;
  SF_FIELDS()
};

// Puts the server's configured domain in force if that is due. Otherwise it raises
// ServerDomain::regrouped_revision, and sets ServerInfo::has_single_domain_file.
struct UpdateDomainRequest {
  static constexpr MessageType kType = 180;
  using Reply = EmptyReply;
  ServerId server = 0;
  Revision regrouped_revision = 0;
  bool has_single_domain_file = false;
  SF_FIELDS(server, regrouped_revision, has_single_domain_file)
};

struct ReportSpaceRequest {
  static constexpr MessageType kType = 181;
  using Reply = EmptyReply;
  ServerId server = 0;
  bool is_short_of_space = false;
  std::uint64_t capacity_bytes = 0;
  SF_FIELDS(server, is_short_of_space, capacity_bytes)
};

// ENXIO if there is no such server.
struct SetDrainingRequest {
  static constexpr MessageType kType = 165;
  using Reply = EmptyReply;
  ServerId server = 0;
  bool is_draining = true;
  // Sets ShardState::is_evacuating, which ends only with the draining. ENOTSUP without failover.
  bool evacuates = false;
  // If set, the request is conditional on this ClusterView::revision.
  std::optional<Revision> expected_view_revision;
  RequestId request_id;
  SF_FIELDS(server, is_draining, evacuates, expected_view_revision, request_id)
};

// Retires a server id for good. ENOTEMPTY unless it is draining, and either its shard is evacuated
// or it is in no file's server set.
struct RemoveServerRequest {
  static constexpr MessageType kType = 166;
  using Reply = EmptyReply;
  ServerId server = 0;
  SF_FIELDS(server)
};

}  // namespace stripeflow
