#include "meta/placement/pool_updater.h"

#include <spdlog/spdlog.h>

#include "meta/active_format.h"
#include "meta/placement/placement_changes.h"
#include "meta/placement/pool_records.h"
#include "protocol/file_list_cursor.h"

namespace stripeflow::meta {
namespace {

// After a listing, the next waits for this multiple of its duration.
constexpr int kListingPauseFactor = 16;

// Whether the servers may have files that etcd lacks, or have not compared their disks yet.
bool IsRestoring(const ClusterView& view) {
  return view.restore_state == RestoreState::kPending || !view.retained_ids.empty() ||
         std::ranges::any_of(view.servers, &ServerInfo::is_awaited);
}

bool HasLinks(const ClusterView& view) {
  return view.pool_links != MakeUnlinkedPools(view.pool_links.size());
}

// Returns the revision at which a server last changed its pool.
Task<Result<Revision>> ReadMoveRevision(Operation& operation) {
  SF_CO_ASSIGN_OR_RETURN(const auto pools, co_await operation.Read<Marker>(kPoolsKey));
  SF_CO_ASSIGN_OR_RETURN(const auto move, co_await operation.Read<Revision>(kPoolMoveKey));
  co_return move.exists() ? move.value : pools.revision;
}

// Call it before kPoolsKey is rewritten only for new servers.
Task<Status> KeepMoveRevision(Operation& operation) {
  const Status format_status = co_await CheckFormatIsActive(operation, kPoolMoveFormatVersion);
  if (format_status.code() == EPROTONOSUPPORT) co_return Status();
  SF_CO_RETURN_IF_ERROR(format_status);
  SF_CO_ASSIGN_OR_RETURN(const Revision revision, co_await ReadMoveRevision(operation));
  operation.Write(kPoolMoveKey, revision);
  co_return Status();
}

}  // namespace

Task<Status> PoolUpdater::UpdateMembers() {
  if (!PlanPools(views_.cached_view(), limits_)) co_return Status();
  auto update =
      runner_.Run<EmptyReply>([this](Operation& operation) { return WritePlan(operation); });
  co_return (co_await update).status();
}

Task<Result<EmptyReply>> PoolUpdater::WritePlan(Operation& operation) {
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
  const std::optional<PoolPlan> plan = PlanPools(*view, limits_);
  if (!plan || IsRestoring(*view)) co_return EmptyReply();
  operation.Watch(kMembershipKey, view->revision);
  if (plan->moves_servers) {
    operation.Delete(kPoolMoveKey);
  } else {
    SF_CO_RETURN_IF_ERROR(co_await KeepMoveRevision(operation));
  }
  if (plan->links.empty()) {
    operation.Delete(kPoolsKey);
    operation.Delete(kPoolLinksKey);
  } else {
    operation.Write(kPoolsKey, PoolsRecord{restore.value.generation, plan->members});
    operation.Write(kPoolLinksKey, plan->links);
  }
  SF_CO_RETURN_IF_ERROR(co_await WritePlacementChange(operation));
  co_return EmptyReply();
}

Task<Status> PoolUpdater::RemoveUnusedLinks() {
  const TimePoint start_time = runner_.loop().Now();
  if (!HasLinks(views_.cached_view()) || start_time < next_listing_time_) co_return Status();
  Operation operation(runner_.store(), /*is_retry=*/false);
  SF_CO_RETURN_IF_ERROR(co_await operation.Read<Marker>(kWideFileKey));
  SF_CO_RETURN_IF_ERROR(co_await operation.Read<RestoreRecord>(kRestoreKey));
  SF_CO_ASSIGN_OR_RETURN(const Revision move_revision, co_await ReadMoveRevision(operation));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
  if (usage_.move_revision == move_revision && usage_.links == view->pool_links) {
    SF_CO_ASSIGN_OR_RETURN(const bool are_links_used, co_await CheckFilesExist(usage_.files));
    if (are_links_used) co_return Status();
  }
  SF_CO_ASSIGN_OR_RETURN(const bool is_published,
                         co_await CheckRevisionIsPublished(*view, move_revision));
  if (!is_published) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(usage_, co_await FindUsedLinks(*view));
  usage_.move_revision = move_revision;
  const TimePoint end_time = runner_.loop().Now();
  next_listing_time_ = end_time + kListingPauseFactor * (end_time - start_time);
  if (usage_.links == view->pool_links) co_return Status();
  operation.Write(kPoolLinksKey, usage_.links);
  SF_CO_RETURN_IF_ERROR(co_await WritePlacementChange(operation));
  const Status status = (co_await operation.Commit()).status();
  if (status.ok()) spdlog::info("removed the links between pools that share no file");
  co_return IsConflict(status) ? Status() : status;
}

Task<Result<bool>> PoolUpdater::CheckFilesExist(const std::vector<FileId>& files) {
  Transaction read;
  for (const FileId file : files) read.reads.push_back({kFiles.GetKey(file)});
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await runner_.store().Execute(read));
  co_return std::ranges::none_of(result.ranges,
                                 [](const RangeResult& range) { return range.entries.empty(); });
}

// Until then, the only copy of a server's log position may be in its previous pool.
Task<Result<bool>> PoolUpdater::CheckRevisionIsPublished(const ClusterView& view,
                                                         Revision revision) {
  const KeyRange range = kServerLeases.GetRange();
  SF_CO_ASSIGN_OR_RETURN(const RangeResult leases, co_await ReadRange(runner_.store(), range));
  for (const KeyValue& lease : leases.entries) {
    const ServerInfo* server =
        view.FindServer(static_cast<ServerId>(kServerLeases.ParseId(lease.key)));
    if (server == nullptr || server->shard.is_rebuilt) continue;
    SF_CO_ASSIGN_OR_RETURN(const ServerProgress progress, DecodeValue<ServerProgress>(lease));
    if (progress.view_revision < revision) co_return false;
  }
  co_return true;
}

Task<Result<PoolUpdater::LinkUsage>> PoolUpdater::FindUsedLinks(const ClusterView& view) {
  LinkUsage usage{.links = MakeUnlinkedPools(view.pool_links.size())};
  for (FileListCursor cursor; cursor.has_more() && usage.links != view.pool_links;) {
    SF_CO_ASSIGN_OR_RETURN(const FilePage page, co_await layouts_.ListFiles(cursor.request()));
    for (const ListedFile& file : page.files) {
      const PoolSet pools = GetPools(view, file.layout);
      if (LinkPools(pools, pools, usage.links)) usage.files.push_back(file.id);
    }
    cursor.AdvancePast(page);
  }
  co_return usage;
}

}  // namespace stripeflow::meta
