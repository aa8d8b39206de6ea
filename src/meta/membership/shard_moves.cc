#include "meta/membership/shard_moves.h"

#include "meta/membership/disk_host.h"
#include "protocol/shard_map.h"

namespace stripeflow::meta {

void WriteShard(Operation& operation, ServerId id, const ShardRecord& record) {
  operation.Write(kShards.GetKey(id), record);
  operation.Write(kMembershipKey, Marker());
}

Task<Result<FileId>> ReadFileIdLimitOfDisk(Operation& operation, ServerId id,
                                           Incarnation incarnation) {
  SF_CO_ASSIGN_OR_RETURN(const auto absence,
                         co_await operation.Read<AbsenceRecord>(kAbsences.GetKey(id)));
  if (absence.exists() && absence.value.incarnation == incarnation)
    co_return absence.value.file_id_limit;
  SF_CO_ASSIGN_OR_RETURN(const auto next_id, co_await operation.Read<FileId>(kNextFileIdKey));
  co_return next_id.value;
}

Task<Result<GetAbsenceReply>> GetAbsence(Operation& operation, const GetAbsenceRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const auto server,
                         co_await operation.Read<ServerRecord>(kServers.GetKey(request.server)));
  SF_CO_ASSIGN_OR_RETURN(
      const FileId file_id_limit,
      co_await ReadFileIdLimitOfDisk(operation, request.server, server.value.incarnation));
  co_return GetAbsenceReply{file_id_limit};
}

Task<Result<RegisterReply>> RegisterActingOwner(Operation& operation, ViewCache& views,
                                                const RegisterRequest& request) {
  const ServerId id = request.server;
  SF_CO_ASSIGN_OR_RETURN(auto server, co_await operation.Read<ServerRecord>(kServers.GetKey(id)));
  SF_CO_ASSIGN_OR_RETURN(auto shard, co_await operation.Read<ShardRecord>(kShards.GetKey(id)));
  SF_CO_ASSIGN_OR_RETURN(const auto lease,
                         co_await operation.Read<ServerProgress>(kServerLeases.GetKey(id)));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views.GetCurrentView());
  ServerRecord& record = server.value;
  if (!record.is_expired || record.is_removed || record.incarnation >= kMaxIncarnation - 1 ||
      record.incarnation != request.expected_incarnation ||
      ChooseActingOwner(*view, id) == kNoServer) {
    co_return MakeError(ECANCELED, "shard={} needs no acting owner after incarnation={}", id,
                        request.expected_incarnation);
  }
  ShardState& state = shard.value.state;
  if (state.acting_owner == kNoServer) {
    if (!record.is_shut_down && views.recoveries().MayBeReturning(*view, *view->FindServer(id))) {
      co_return MakeError(ECANCELED, "server={} may be returning with other servers", id);
    }
    shard.value.disk_incarnation = record.incarnation;
    shard.value.absence_ns = 0;
  }
  SaveDiskAddress(record, state);
  state.acting_owner = request.acting_owner;
  state.is_recalled = false;
  // A disk has registered, but has never served.
  if (state.is_rebuilt && std::exchange(state.has_returned, false)) record.repair.reset();
  WriteShard(operation, id, shard.value);
  SF_CO_ASSIGN_OR_RETURN(const FileId file_id_limit,
                         co_await ReadFileIdLimitOfDisk(operation, id, record.incarnation));
  operation.Write(kAbsences.GetKey(id), AbsenceRecord{record.incarnation + 1, file_id_limit});

  // The disk id, the pending repair and the published progress stay those of the disk.
  record.address = request.address;
  ++record.incarnation;
  record.is_live = record.is_expired = record.is_shut_down = false;
  WriteServer(operation, id, record);
  operation.Write(kServerLeases.GetKey(id), lease.value);
  RegisterReply reply{.incarnation = record.incarnation, .published = lease.value};
  SF_CO_ASSIGN_OR_RETURN(const auto last,
                         co_await ReadValue<Marker>(operation.store(), kLastEventKey));
  reply.published.event_revision = last.revision;
  co_return reply;
}

Task<Result<bool>> RecallShard(Operation& operation, ServerId id) {
  SF_CO_ASSIGN_OR_RETURN(auto shard, co_await operation.Read<ShardRecord>(kShards.GetKey(id)));
  ShardState& state = shard.value.state;
  if (state.acting_owner == kNoServer) co_return false;
  if (!std::exchange(state.is_recalled, true)) WriteShard(operation, id, shard.value);
  co_return true;
}

Task<Status> MarkDiskInUse(Operation& operation, ServerId id) {
  SF_CO_ASSIGN_OR_RETURN(auto shard, co_await operation.Read<ShardRecord>(kShards.GetKey(id)));
  ShardState& state = shard.value.state;
  if (state.acting_owner == kNoServer && std::exchange(state.is_rebuilt, false)) {
    WriteShard(operation, id, shard.value);
  }
  co_return Status();
}

Task<Status> FinishShardRepair(Operation& operation, ServerId id) {
  SF_CO_ASSIGN_OR_RETURN(auto shard, co_await operation.Read<ShardRecord>(kShards.GetKey(id)));
  ShardState& state = shard.value.state;
  if (state.acting_owner == kNoServer && !state.has_returned) co_return Status();
  state.is_rebuilt = state.acting_owner != kNoServer;
  state.has_returned = false;
  WriteShard(operation, id, shard.value);
  co_return Status();
}

}  // namespace stripeflow::meta
