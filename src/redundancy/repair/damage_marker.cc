#include "redundancy/repair/damage_marker.h"

#include <spdlog/spdlog.h>

#include "protocol/lost_domains.h"
#include "redundancy/catch_up/scan_service.h"
#include "redundancy/file_cursor.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentFileCount = 256;

std::vector<ServerId> ListServers(const LossMap& losses) {
  std::vector<ServerId> servers;
  for (const auto& [server, loss] : losses) servers.push_back(server);
  return servers;
}

// False if no file can need a mark, which saves their listing.
bool MayExceedParity(const RedundancyContext& context, std::vector<ServerId> lossy_servers) {
  const bool has_loss = context.GetRecordLoss().has_value();
  if (context.settings.redundancy == Redundancy::kNone) return has_loss;
  if (!has_loss && !context.repair.IsScanningAfterReturn()) return false;
  if (has_loss) lossy_servers.push_back(context.server_id());
  return !IsLossCoveredInAllFiles(context.peers.view(), lossy_servers);
}

// True while only the peers describe what was written or rebuilt under an acting owner.
bool IsReturningFromFailover(const RedundancyContext& context) {
  return context.repair.IsScanningAfterReturn() && context.GetShardState().has_returned;
}

}  // namespace

std::vector<ServerId> ListUnmarkedLosses(const LossMap& losses, FileId file, const FileState& state,
                                         ServerId shard) {
  std::vector<ServerId> servers;
  for (const auto& [server, loss] : losses) {
    const bool is_marked =
        state.GetDamageVersion(shard) != 0 && state.GetDamageVersion(server) >= loss.version;
    if (loss.AffectsFile(file) && !is_marked) servers.push_back(server);
  }
  return servers;
}

DamageMarker::DamageMarker(RedundancyContext& context)
    : context_(context), marking_mutex_(context.loop, 1) {
  context.HandleCalls(*this, &DamageMarker::HandleDamage);
}

Task<Status> DamageMarker::MarkSharedFiles(LossMap losses) {
  const Semaphore::Permit lock = co_await marking_mutex_.Acquire();
  auto current_losses = std::make_pair(losses, context_.GetRecordLoss());
  const std::vector<ServerId> peers = ListServers(losses);
  if (current_losses == marked_losses_ || !MayExceedParity(context_, peers)) co_return Status();
  std::size_t file_count = 0;
  for (FileCursor cursor(context_); cursor.has_more();) {
    SF_CO_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, co_await cursor.ListNextPage());
    const auto mark_file = [&](std::size_t index) -> Task<Status> {
      const Result<bool> is_damaged = co_await MarkFileIfDamaged(files[index], losses);
      if (is_damaged.ok() && *is_damaged) ++file_count;
      co_return is_damaged.status().code() == ESTALE ? Status() : is_damaged.status();
    };
    SF_CO_RETURN_IF_ERROR(co_await TryForEach(files.size(), kConcurrentFileCount, mark_file));
  }
  // A file that was deleted meanwhile has no mark, so it needs its tombstone before any read.
  SF_CO_RETURN_IF_ERROR(co_await context_.host.SyncFileEvents());
  if (file_count != 0) {
    spdlog::error("more is lost than parity covers: file_count={} are damaged; lossy_peers=[{}]",
                  file_count, fmt::join(peers, ","));
  }
  marked_losses_ = std::move(current_losses);
  co_return Status();
}

Task<Result<bool>> DamageMarker::MarkFileIfDamaged(const ListedFile& file,
                                                   const LossMap& all_losses) {
  const ServerId self = context_.server_id();
  LossMap losses = all_losses;
  std::erase_if(losses, [&](const auto& entry) {
    return !IsInServerSet(file.layout, entry.first) || !entry.second.AffectsFile(file.id);
  });
  std::vector<ServerId> peers = ListServers(losses);
  std::vector<ServerId> lossy_servers = peers;
  lossy_servers.push_back(self);
  Version version = 0;
  const std::optional<RecordLoss> own_loss = context_.GetRecordLoss();
  if (own_loss && own_loss->AffectsFile(file.id) &&
      (file.layout.redundancy == Redundancy::kNone ||
       !IsLossCovered(context_.peers.view(), file.layout, lossy_servers))) {
    version = own_loss->version;
  }
  if (IsReturningFromFailover(context_) && peers.size() > 1) {
    SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file.id));
    if (!IsLossCovered(context_.peers.view(), file.layout,
                       ListUnmarkedLosses(losses, file.id, state, self))) {
      version = context_.GetFirstVersion();
    }
  }
  if (version == 0) co_return false;
  SF_CO_RETURN_IF_ERROR(co_await MarkFile(file.id, file.layout, version, std::move(peers)));
  co_return true;
}

Task<Status> DamageMarker::MarkFile(FileId file, const Layout& layout, Version version,
                                    std::vector<ServerId> peers) {
  const ServerId self = context_.server_id();
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file));
  DamageRequest request{.file = file, .sender = {self, context_.options.incarnation}};
  SF_CO_ASSIGN_OR_RETURN(request.marks, co_await ListForeignMarks(file, layout, state));
  if (request.marks.empty() && state.GetDamageVersion(self) >= version) co_return Status();
  // ListUnmarkedLosses takes a peer's mark as proof that the marks of all shards that had an acting
  // owner cover that peer's loss. That includes this shard, and `version` may precede its failover.
  if (!request.marks.empty() && IsReturningFromFailover(context_)) {
    version = std::max(version, context_.GetFirstVersion());
  }
  request.marks.push_back({self, version});
  // ListUnmarkedLosses relies on finding this server's mark only together with the earlier ones.
  request.marks.insert(request.marks.end(), state.damage_marks.begin(), state.damage_marks.end());
  for (const ServerId peer : peers) {
    SF_CO_RETURN_IF_ERROR(co_await context_.peers.Call(peer, request, kIndexCallTimeout));
  }
  const Result<EmptyReply> reply = co_await HandleDamage(request);
  co_return reply.status();
}

Task<Result<std::vector<DamageMark>>> DamageMarker::ListForeignMarks(FileId file,
                                                                     const Layout& layout,
                                                                     const FileState& state) {
  std::vector<DamageMark> marks;
  LossMap own_loss;
  if (const auto loss = context_.GetRecordLoss()) own_loss[context_.server_id()] = *loss;
  for (const ServerId shard : layout.servers) {
    if (ListUnmarkedLosses(own_loss, file, state, shard).empty()) continue;
    SF_CO_ASSIGN_OR_RETURN(const Version limit, co_await GetForeignVersionLimit(shard));
    if (limit != 0) marks.push_back({shard, limit});
  }
  co_return marks;
}

Task<Result<Version>> DamageMarker::GetForeignVersionLimit(ServerId shard) {
  const ServerInfo* info = context_.peers.view().FindServer(shard);
  if (shard == context_.server_id() || info == nullptr ||
      (!info->IsActing() && !info->shard.has_returned)) {
    co_return Version{0};
  }
  if (!foreign_version_limits_.contains(shard)) {
    SF_CO_ASSIGN_OR_RETURN(const ScanReply reply,
                           co_await FetchScanSummary(context_, shard, kIndexCallTimeout));
    foreign_version_limits_.try_emplace(shard, reply.foreign_version_limit);
  }
  co_return foreign_version_limits_.at(shard);
}

Task<Result<EmptyReply>> DamageMarker::HandleDamage(DamageRequest request) {
  SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence(request.sender));
  UpdateFile update{request.file};
  update.update.Merge({.damage_marks = std::move(request.marks)});
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, update));
  co_return EmptyReply{};
}

}  // namespace stripeflow
