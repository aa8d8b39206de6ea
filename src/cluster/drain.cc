#include "cluster/drain.h"

#include <numeric>
#include "cluster/migration_steps.h"
#include "config/units.h"
#include "meta/namespace/placement.h"
#include "meta_client/draining.h"
#include "protocol/file_list_cursor.h"
#include "protocol/meta_restore_messages.h"
#include "protocol/placement.h"
#include "protocol/query_messages.h"
#include "protocol/rebalance_messages.h"
#include "tools/file_copy.h"
#include "tools/file_tree.h"

namespace stripeflow {
namespace {

constexpr std::uint32_t kSeekFragmentCount = 256;
constexpr Duration kSnapshotTimeout = 10s;

// Returns the incarnations of the servers of `layout`. Each must be healthy or rebuilt.
Result<std::vector<Dependency>> ListIncarnations(const ClusterSnapshot& snapshot,
                                                 const Layout& layout) {
  std::vector<Dependency> incarnations;
  for (const ServerId id : layout.servers) {
    const ServerSnapshot* server = snapshot.FindServer(id);
    if (server == nullptr) return MakeError(ESTALE, "server {} was removed", id);
    const bool is_rebuilt = server->info.IsActing() && server->info.shard.is_rebuilt;
    if (!is_rebuilt && (server->info.shard.is_evacuating || server->GetState() != "healthy")) {
      return MakeUnhealthyServerError(*server);
    }
    incarnations.push_back({id, server->info.incarnation});
  }
  return incarnations;
}

// Returns an upper bound of the bytes of one home of `file` that are not holes.
Task<std::uint64_t> QueryHomeDataSize(ClusterMonitor& monitor, const ServerInfo& home,
                                      const FileInfo& file, std::uint64_t local_size) {
  const TimePoint deadline = monitor.loop().Now() + kSnapshotTimeout;
  const SizeRequest query{.file = file.id, .min_revision = file.last_truncate.revision};
  const Result<SizeReply> summary = co_await monitor.GetChannel(home).Call(query, deadline);
  if (!summary.ok()) co_return local_size;
  if (summary->data_size) co_return std::min(*summary->data_size, local_size);
  // An acting owner does not count them, so this subtracts the holes that it finds in time.
  SeekRequest request{.file = file.id,
                      .home = home.id,
                      .finds_data = true,
                      .block_size = 1,
                      .fragment_count = kSeekFragmentCount,
                      .min_revision = query.min_revision};
  std::uint64_t hole_size = 0;
  for (std::uint64_t offset = 0; offset < local_size;) {
    request.range = {offset, local_size - offset};
    const Result<SeekReply> reply = co_await monitor.GetChannel(home).Call(request, deadline);
    if (!reply.ok()) break;
    if (request.finds_data) hole_size += reply->offset - offset;
    if (reply->is_found) request.finds_data = !request.finds_data;
    offset = reply->offset;
  }
  co_return local_size - hole_size;
}

// The same for all homes. It is `size` if they do not answer.
std::uint64_t QueryDataSize(ClusterMonitor& monitor, const ClusterView& view, const FileInfo& file,
                            std::uint64_t size) {
  std::vector<Task<std::uint64_t>> calls;
  for (std::uint32_t index = 0; index < file.layout.stripe_count; ++index) {
    const ServerInfo* server = view.FindServer(file.layout.servers[index]);
    if (server == nullptr) return size;
    calls.push_back(
        QueryHomeDataSize(monitor, *server, file, file.layout.GetLocalSize(index, size)));
  }
  const std::vector<std::uint64_t> sizes = monitor.loop().RunTask(WhenAll(std::move(calls)));
  return std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0});
}

// Refuses a copy that would predictably fail after the seal.
Status CheckRoomForCopy(const ClusterSnapshot& snapshot, const ListedFile& file,
                        std::uint64_t size) {
  SF_ASSIGN_OR_RETURN(const Layout layout,
                      meta::ChooseLayout(snapshot.view, file.id, file.layout.stripe_size,
                                         file.layout.stripe_count));
  std::uint64_t min_available_size = kMaxFileSize;
  for (const ServerSnapshot& server : snapshot.servers) {
    if (server.info.is_draining || server.info.IsActing() || !server.IsServing()) continue;
    min_available_size = std::min(min_available_size, server.status->space.available_bytes);
  }
  const double stored_size = size * (1 + GetParityFraction(snapshot.view, layout.servers));
  const std::uint64_t needed_size = std::max(
      size / layout.stripe_count, static_cast<std::uint64_t>(stored_size / layout.servers.size()));
  if (needed_size <= min_available_size) return {};
  return MakeError(ENOSPC, "a copy needs {} on each server, and one has only {}",
                   FormatSize(needed_size), FormatSize(min_available_size));
}

// Returns a copy of `original` onto itself. `path` is for messages.
Result<FileCopy> PlanCopy(FileSystem& cluster, const std::string& path, const FileInfo& original) {
  if (original.parent == 0) return MakeError(EAGAIN, "it was unlinked");
  SF_ASSIGN_OR_RETURN(DirectoryPtr directory,
                      cluster.OpenDirectory(GetParentPath(path), original.parent));
  SF_ASSIGN_OR_RETURN(FileAttributes attributes, directory->Stat(original.name));
  if (attributes.id != original.id) return MakeError(EAGAIN, "it was renamed");
  const Location location{std::move(directory), original.name};
  return FileCopy{location, location, std::move(attributes)};
}

// Completes and sends `request`, whose `original` is fenced. It sets `request.copy` once the copy
// is complete; an incomplete one is removed.
Status SealAndReplace(ClusterMonitor& monitor, FileSystem& cluster, const std::string& path,
                      CopyOptions options, std::optional<std::uint64_t> claim_id,
                      ReplaceFileRequest& request) {
  const EntryVersion fenced_version = GetEntryVersion(request.original);
  const Revision revision = fenced_version.entry_revision;
  const MigrationState seal(MakeSealSequence(revision));
  const auto send_seal = [&](bool suspends_reads) {
    return UpdateMigration(monitor, request.original, seal, suspends_reads,
                           /*yields_to_writes=*/claim_id.has_value());
  };
  SF_ASSIGN_OR_RETURN(const MigrationState state, send_seal(/*suspends_reads=*/false));
  // Its times must be from after the last write.
  SF_ASSIGN_OR_RETURN(request.original, LookUpFile(monitor, request.original.id));
  if (state.GetSealSequence() != seal.GetSealSequence() ||
      GetEntryVersion(request.original) != fenced_version) {
    return MakeError(EAGAIN, "it was renamed, linked or truncated, or another drain is using it");
  }
  SF_ASSIGN_OR_RETURN(FileCopy plan, PlanCopy(cluster, path, request.original));
  // A job may list or remove the file's directory meanwhile, so the copy is created there only if
  // it must inherit that directory's striping.
  if (options.stripe_size != 0 && options.stripe_count != 0) {
    SF_ASSIGN_OR_RETURN(plan.target.directory, cluster.OpenDirectory("/", kRootDirectoryId));
    plan.target.path = MakeTemporaryName(options.temporary_tag);
  }
  options.take_copy = [&](std::unique_ptr<FileAccess> copy) { request.copy = *copy->GetId(); };
  SF_RETURN_IF_ERROR(CopyFiles({plan}, options));

  SF_ASSIGN_OR_RETURN(const FileInfo copy, LookUpFile(monitor, request.copy));
  const RegisterCopyRequest registration{fenced_version, GetEntryVersion(copy)};
  SF_RETURN_IF_ERROR(monitor.CallMeta(registration, kMigrationCallTimeout));
  std::vector<FileId> originals = state.GetOrigin().originals;
  if (originals.size() == kMaxOriginalCount) originals.erase(originals.begin());
  originals.push_back(request.original.id);
  request.origin = {revision, std::move(originals), copy.layout,
                    plan.attributes.modification_time_ns, monitor.meta().clock().GetUnixTimeNs()};
  SF_RETURN_IF_ERROR(UpdateMigration(monitor, copy, MigrationState(0, request.origin)));
  SF_RETURN_IF_ERROR(send_seal(/*suspends_reads=*/true));
  if (!claim_id) return monitor.CallMeta(request, kMigrationCallTimeout).status();
  return monitor.CallMeta(ReplaceClaimedFileRequest{request, *claim_id}, kMigrationCallTimeout)
      .status();
}

Status ReplaceByCopy(ClusterMonitor& monitor, FileSystem& cluster, const ClusterSnapshot& snapshot,
                     const ListedFile& file, const CopyOptions& options,
                     std::optional<std::uint64_t> claim_id) {
  ReplaceFileRequest request;
  SF_ASSIGN_OR_RETURN(request.sealed_servers, ListIncarnations(snapshot, file.layout));
  SF_ASSIGN_OR_RETURN(const FileInfo original, LookUpFile(monitor, file.id));
  const FenceMigrationsRequest fence{GetEntryVersion(original), /*checks_replacement=*/true};
  SF_ASSIGN_OR_RETURN(request.original, monitor.CallMeta(fence, kMigrationCallTimeout));

  const std::uint64_t seal_sequence = MakeSealSequence(request.original.entry_revision);
  const Status status = SealAndReplace(monitor, cluster, file.path, options, claim_id, request);
  if (status.ok()) return {};
  // The next drain removes a copy that stays.
  if (request.copy != 0) std::ignore = RemoveCopy(monitor, request.copy);
  const Status unseal_status = UnsealFile(monitor, file.id, seal_sequence);
  if (!unseal_status.ok()) {
    return MakeError(EROFS, "{}; it stays read-only until its servers have unsealed it: {}",
                     status.message(), unseal_status.message());
  }
  // A concurrent drain or a user has removed the copy.
  return {status.code() == ESTALE ? EAGAIN : status.code(), status.message()};
}

Status TryMigrateFile(ClusterMonitor& monitor, FileSystem& cluster, const ListedFile& file,
                      const CopyOptions& options) {
  const ClusterSnapshot snapshot = monitor.TakeSnapshot(kSnapshotTimeout);
  SF_RETURN_IF_ERROR(snapshot.metadata_status);
  // The size query would wait for an unhealthy server.
  SF_RETURN_IF_ERROR(ListIncarnations(snapshot, file.layout));
  SF_ASSIGN_OR_RETURN(const FileSizes sizes, QueryFileSizes(monitor, cluster, snapshot.view, file));
  SF_RETURN_IF_ERROR(CheckRoomForCopy(snapshot, file, sizes.data_size));
  return ReplaceByCopy(monitor, cluster, snapshot, file, options, std::nullopt);
}

CopyOptions MakeCopyOptions(const Layout& layout, std::string tag,
                            const std::function<Status(std::uint64_t copied_size)>& on_progress) {
  // The copy stays private until it has its owner.
  return {.umask = 0077,
          .stripe_size = layout.stripe_size,
          .stripe_count = layout.stripe_count,
          .temporary_tag = std::move(tag),
          .on_progress = [&](std::uint64_t copied_size, std::uint64_t /*total*/) {
            return on_progress(copied_size);
          }};
}

// Returns ESTALE if the file is gone, and EAGAIN if it is in use.
Status ExplainFailure(ClusterMonitor& monitor, FileSystem& cluster, const ListedFile& file,
                      const Status& status) {
  if (status.ok()) return {};
  if (Status lookup = LookUpFile(monitor, file.id).status(); lookup.code() == ESTALE) return lookup;
  const bool is_in_use =
      status.code() == kPreconditionError || status.code() == ENOENT || status.code() == ETXTBSY;
  return Status(is_in_use ? EAGAIN : status.code(), status.message())
      .WithContext("cannot migrate " + cluster.FormatPath(file.path));
}

}  // namespace

Result<std::vector<ListedFile>> ListFilesOfServer(ClusterMonitor& monitor, ServerId server) {
  std::vector<ListedFile> files;
  for (FileListCursor cursor({.server = server, .includes_paths = true}); cursor.has_more();) {
    SF_ASSIGN_OR_RETURN(FilePage page, monitor.CallMeta(cursor.request(), kMigrationCallTimeout));
    std::ranges::move(page.files, std::back_inserter(files));
    cursor.AdvancePast(page);
  }
  return files;
}

Status SetDraining(ClusterMonitor& monitor, ServerId server, bool is_draining, Duration timeout) {
  return monitor.loop().RunTask(SetServerDraining(monitor.meta(), server, is_draining, timeout));
}

Status WaitForSnapshots(ClusterMonitor& monitor, bool awaits_down_servers) {
  SF_ASSIGN_OR_RETURN(const ClusterView view,
                      monitor.CallMeta(GetClusterViewRequest(), kMigrationCallTimeout));
  const WaitForSnapshotsRequest request{.view_revision = view.revision,
                                        .awaits_down_servers = awaits_down_servers};
  return monitor.CallMeta(request, kMigrationCallTimeout).status();
}

Status MakeCancellationError(ServerId server) {
  return MakeError(ECANCELED, "the drain of server {} was cancelled", server);
}

Status MakeUnhealthyServerError(const ServerSnapshot& server) {
  if (server.info.shard.is_evacuating) {
    return MakeError(EHOSTDOWN, "server {} is being drained; wait for that first", server.info.id);
  }
  return MakeError(EHOSTDOWN, "server {} is {}; restart or replace it first", server.info.id,
                   server.GetState());
}

Status MigrateFile(ClusterMonitor& monitor, FileSystem& cluster, ServerId server,
                   const ListedFile& file,
                   const std::function<Status(std::uint64_t copied_size)>& on_progress,
                   SalvageReport* salvage) {
  CopyOptions options = MakeCopyOptions(file.layout, GetCopyTag(server), on_progress);
  options.salvage = salvage;
  const Status status = TryMigrateFile(monitor, cluster, file, options);
  return IgnoreError(ExplainFailure(monitor, cluster, file, status), ESTALE);
}

Result<FileSizes> QueryFileSizes(ClusterMonitor& monitor, FileSystem& cluster,
                                 const ClusterView& view, const ListedFile& file) {
  SF_ASSIGN_OR_RETURN(const FileInfo original, LookUpFile(monitor, file.id));
  SF_ASSIGN_OR_RETURN(const FileCopy plan, PlanCopy(cluster, file.path, original));
  const std::uint64_t size = plan.attributes.size;
  return FileSizes{size, QueryDataSize(monitor, view, original, size)};
}

Status MoveClaimedFile(ClusterMonitor& monitor, FileSystem& cluster,
                       const ClusterSnapshot& snapshot, const ListedFile& file,
                       const ClaimedMove& move) {
  CopyOptions options = MakeCopyOptions(file.layout, kRebalanceTag, move.on_progress);
  options.stripe_count = move.stripe_count;
  options.accepts_target = [&](const FileAttributes& copy) {
    Layout layout = file.layout;
    layout.stripe_count = copy.stripe_count;
    layout.servers = copy.servers;
    return move.accepts_layout(layout);
  };
  const Status status = ReplaceByCopy(monitor, cluster, snapshot, file, options, move.claim_id);
  return ExplainFailure(monitor, cluster, file, status);
}

}  // namespace stripeflow
