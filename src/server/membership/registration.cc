#include "server/membership/registration.h"

#include <spdlog/spdlog.h>

#include "net/socket_address.h"
#include "protocol/log_position_messages.h"
#include "protocol/shard_map.h"
#include "server/membership/peer_positions.h"
#include "server/membership/witness_recorder.h"

namespace stripeflow {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kRetryDelay = 250ms;

Status CheckIdentity(const StoreIdentity& identity, std::uint64_t cluster_id, ServerId server_id) {
  if (identity.cluster_id != cluster_id) {
    return MakeError(EMEDIUMTYPE, "the disk belongs to cluster_id={:#x}, not to cluster_id={:#x}",
                     identity.cluster_id, cluster_id);
  }
  if (identity.server_id != server_id) {
    return MakeError(EMEDIUMTYPE, "the disk belongs to server={}, not to server={}",
                     identity.server_id, server_id);
  }
  return {};
}

// The disk is formatted first, so that a crash after the registration finds the registered disk id.
Task<Result<StoreIdentity>> PrepareDisk(EventLoop& loop, Store& store, std::uint64_t cluster_id,
                                        ServerId server_id) {
  if (const std::optional<StoreIdentity> identity = store.GetIdentity()) {
    SF_CO_RETURN_IF_ERROR(CheckIdentity(*identity, cluster_id, server_id));
    co_return *identity;
  }
  const StoreIdentity identity{cluster_id, server_id, loop.GenerateRandom()};
  SF_CO_RETURN_IF_ERROR(co_await store.Start(identity, /*incarnation=*/0));
  co_return identity;
}

Task<Result<RegisterReply>> TakeIncarnation(MetaClient& meta, const RegisterRequest& request,
                                            Duration lease_duration) {
  EventLoop& loop = meta.loop();
  // Refusals are counted, not timed: one call may wait long for the metadata service, and a delayed
  // heartbeat of a dead process looks like a renewal once.
  const std::int64_t max_refusal_count = 3 * lease_duration / kRetryDelay;
  std::int64_t refusal_count = 0;
  while (true) {
    Result<RegisterReply> reply = co_await meta.Register(request, loop.Now() + kCallTimeout);
    const int code = reply.status().code();
    if (code == ETIMEDOUT) {
      // Without etcd, the earlier process's lease does not expire either.
      refusal_count = 0;
    } else if (code != EADDRINUSE || ++refusal_count > max_refusal_count) {
      co_return reply;
    }
    if (refusal_count <= 1) {
      spdlog::info("server {}: waiting to register: {}", request.server, reply.status().message());
    }
    co_await SleepFor(loop, kRetryDelay);
  }
}

}  // namespace

Task<Result<ClusterView>> WaitForView(MetaClient& meta, ServerId server_id) {
  const GetClusterViewRequest request;
  while (true) {
    Result<ClusterView> view = co_await meta.Call(request, meta.loop().Now() + kCallTimeout);
    if (view.status().code() != ETIMEDOUT) co_return view;
    spdlog::warn("server {}: waiting for the metadata service: {}", server_id,
                 view.status().message());
  }
}

Result<std::string> GetAdvertisedAddress(const std::string& advertised_address,
                                         const std::string& bound_address) {
  const std::string& address = advertised_address.empty() ? bound_address : advertised_address;
  SF_ASSIGN_OR_RETURN(const HostAndPort parts, SplitAddress(address));
  if (parts.host == "0.0.0.0" || parts.host == "::") {
    return MakeError(EINVAL, "clients cannot connect to the wildcard address {}: set --advertise",
                     address);
  }
  if (parts.port != "0") return address;
  return address.substr(0, address.rfind(':')) + bound_address.substr(bound_address.rfind(':'));
}

Task<Result<RegisterReply>> RegisterServer(MetaClient& meta, Network& network, Store& store,
                                           const ServerOptions& options,
                                           std::string bound_address) {
  RegisterRequest request{.server = options.server_id,
                          .lock_identity = options.lock_id,
                          .disk_incarnation = store.GetLastIncarnation(),
                          .position = store.GetPosition(),
                          .has_lost_records = store.HasLostRecords(),
                          .accepts_data_loss = options.accepts_data_loss,
                          .witness = ReadStoredWitness(store)};
  request.witness.last_change = *options.last_etcd_change;
  request.failure_domain = options.failure_domain;
  request.domain_boot_id = options.domain_boot_id;
  SF_CO_ASSIGN_OR_RETURN(request.address,
                         GetAdvertisedAddress(options.advertised_address, bound_address));
  request.acting_owner = options.acting_owner;
  request.is_returning = options.absence_count != 0;
  SF_CO_ASSIGN_OR_RETURN(ClusterView view, co_await WaitForView(meta, options.server_id));
  for (bool is_logged = false; !options.IsActing() && IsDiskWithdrawn(view, options.server_id);) {
    if (!std::exchange(is_logged, true))
      spdlog::info("server {}: its shard is drained, so it stays idle", options.server_id);
    co_await SleepFor(meta.loop(), kHeartbeatInterval);
    SF_CO_ASSIGN_OR_RETURN(view, co_await WaitForView(meta, options.server_id));
  }
  if (options.is_replacement) {
    const ServerInfo* replaced = view.FindServer(options.server_id);
    if (replaced == nullptr)
      co_return MakeError(ENXIO, "the cluster has no server={} to replace", options.server_id);
    // A disk that was itself replaced registers like a new one, so that it is not refused.
    if (!request.is_returning && request.disk_incarnation < replaced->incarnation)
      request.disk_incarnation = 0;
  }
  SF_CO_ASSIGN_OR_RETURN(
      const StoreIdentity identity,
      co_await PrepareDisk(meta.loop(), store, view.settings.cluster_id, options.server_id));
  request.cluster_id = identity.cluster_id;
  request.disk_id = identity.disk_id;
  // The check of a stale disk can outlast the lease, so a process that has lost its shard does not
  // repeat it. A rebuilt shard's disk is always stale, and its acting owner serves meanwhile.
  bool is_verified = request.is_returning;
  if (const ServerInfo* self = view.FindServer(options.server_id);
      self != nullptr && self->shard.is_rebuilt && !std::exchange(is_verified, true)) {
    SF_CO_RETURN_IF_ERROR(co_await store.VerifyAllSegments());
  }
  SF_CO_ASSIGN_OR_RETURN(RegisterReply reply,
                         co_await TakeIncarnation(meta, request, view.settings.GetLeaseDuration()));
  // A returning process knows its last position itself. The query of another follows the
  // registration, since it fences the earlier incarnations.
  LogPosition known_position = options.IsActing() ? 0 : options.previous_position;
  // Until the repair that a restore of etcd orders has ended, any server may have the last
  // position.
  const bool follows_restore = view.settings.redundancy == Redundancy::kNone && reply.repair &&
                               reply.disk_state != DiskState::kStale &&
                               reply.view.restore_state != RestoreState::kNone;
  if ((follows_restore || reply.disk_state == DiskState::kUnclean) && !request.is_returning &&
      options.queries_peer_positions) {
    const LogPosition position =
        co_await QueryPeerPositions(meta, network, options, reply, follows_restore);
    known_position = std::max(known_position, position);
  }
  // The pending repair already covers what earlier incarnations have acknowledged.
  if (!follows_restore && reply.repair &&
      GetIncarnation(known_position) < reply.repair->stale_incarnation)
    known_position = 0;
  while (known_position > request.position && reply.disk_state != DiskState::kStale) {
    const PublishPositionRequest publication{options.server_id, reply.incarnation, known_position};
    std::ignore = co_await meta.Call(publication, meta.loop().Now() + kCallTimeout);
    SF_CO_ASSIGN_OR_RETURN(
        reply, co_await TakeIncarnation(meta, request, view.settings.GetLeaseDuration()));
  }
  if (reply.disk_state == DiskState::kStale && !is_verified) {
    SF_CO_RETURN_IF_ERROR(co_await store.VerifyAllSegments());
  }
  SF_CO_RETURN_IF_ERROR(co_await store.Start(identity, reply.incarnation));
  co_return reply;
}

}  // namespace stripeflow
