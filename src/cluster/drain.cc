#include "cluster/drain.h"

#include "config/units.h"
#include "protocol/file_list_cursor.h"
#include "tools/file_copy.h"
#include "tools/file_tree.h"

namespace stripeflow {
namespace {

constexpr Duration kCallTimeout = 1min;
constexpr Duration kSnapshotTimeout = 10s;

std::string GetTemporaryTag(ServerId server) { return fmt::format("drain-{}-", server); }

// Refuses what would predictably fail after the seal.
Status CheckCluster(const ClusterSnapshot& snapshot, const ListedFile& file, std::uint64_t size) {
  SF_RETURN_IF_ERROR(snapshot.metadata_status);
  for (const ServerId id : file.layout.servers) {
    const ServerSnapshot* server = snapshot.FindServer(id);
    if (server == nullptr || server->GetState() != "healthy") {
      return MakeError(EHOSTDOWN, "server {} is not healthy; restart or replace it first", id);
    }
  }
  std::uint64_t server_count = 0;
  std::uint64_t min_available_size = kMaxFileSize;
  for (const ServerSnapshot& server : snapshot.servers) {
    if (server.info.is_draining || !server.IsServing()) continue;
    ++server_count;
    min_available_size = std::min(min_available_size, server.status->space.available_bytes);
  }
  const std::uint64_t parity_count = file.layout.redundancy == Redundancy::kParity ? 1 : 0;
  if (server_count <= parity_count) {
    return MakeError(ENOSPC, "{} servers are not draining, and the file needs {}", server_count,
                     parity_count + 1);
  }
  const std::uint64_t data_count =
      std::min<std::uint64_t>(server_count - parity_count, file.layout.stripe_count);
  if (size / data_count <= min_available_size) return {};
  return MakeError(ENOSPC, "a copy needs {} on each server, and one has only {}",
                   FormatSize(size / data_count), FormatSize(min_available_size));
}

Status SealFile(ClusterMonitor& monitor, const ClusterSnapshot& snapshot, const ListedFile& file) {
  const SealRequest request{file.id};
  std::vector<Task<Result<EmptyReply>>> calls;
  calls.reserve(file.layout.servers.size());
  for (const ServerId id : file.layout.servers) {
    Channel& channel = monitor.GetChannel(snapshot.FindServer(id)->info);
    calls.push_back(channel.Call(request, monitor.loop().Now() + kCallTimeout));
  }
  for (const Result<EmptyReply>& reply : monitor.loop().RunTask(WhenAll(std::move(calls)))) {
    SF_RETURN_IF_ERROR(reply);
  }
  return {};
}

Result<FileInfo> LookUpFile(ClusterMonitor& monitor, PathReference path) {
  return monitor.CallMeta(LookupRequest{std::move(path)}, kCallTimeout);
}

// The rename fails if `original` has been renamed or truncated since it was looked up, or gets
// another mode or owner than its copy.
Status ReplaceFile(ClusterMonitor& monitor, const FileInfo& original,
                   const FileAttributes& sealed_attributes, FileAccess& copied_file) {
  SF_ASSIGN_OR_RETURN(FileInfo latest, LookUpFile(monitor, {original.id}));
  // The sealed file's time includes the writes that only its servers have logged.
  if (latest.superseded_write_time_ns == original.superseded_write_time_ns) {
    latest.modification_time_ns = sealed_attributes.modification_time_ns;
  }
  SF_RETURN_IF_ERROR(copied_file.SetAttributes(
      {latest.mode, latest.uid, latest.gid, latest.access_time_ns, latest.modification_time_ns}));
  SF_ASSIGN_OR_RETURN(const FileId copy_id, copied_file.GetId());
  SF_ASSIGN_OR_RETURN(const FileInfo copy, LookUpFile(monitor, {copy_id}));
  const RenameRequest request{.source = {copy.parent, copy.name},
                              .target = {original.parent, original.name},
                              .expected_source = GetEntryVersion(copy),
                              .expected_target = GetEntryVersion(original),
                              .expected_target_permission_version = latest.permission_version};
  return monitor.CallMeta(request, kCallTimeout).status();
}

// Returns the directory and the name of `file`.
Result<Location> LocateFile(FileSystem& cluster, const ListedFile& listed, const FileInfo& file) {
  if (file.parent == 0) return MakeError(EAGAIN, "it was unlinked");
  SF_ASSIGN_OR_RETURN(DirectoryPtr directory,
                      cluster.OpenDirectory(GetParentPath(listed.path), file.parent));
  return Location{std::move(directory), file.name};
}

// Returns the metadata of `file`, and fills in a copy of it onto itself.
Result<FileInfo> PlanCopy(ClusterMonitor& monitor, FileSystem& cluster, const ListedFile& file,
                          FileCopy& copy) {
  SF_ASSIGN_OR_RETURN(FileInfo original, LookUpFile(monitor, {file.id}));
  if (original.other_link_count >= kMaxReplacedLinkCount) {
    return MakeError(EMLINK, "its link_count={} exceeds {}", original.other_link_count + 1,
                     kMaxReplacedLinkCount);
  }
  SF_ASSIGN_OR_RETURN(copy.source, LocateFile(cluster, file, original));
  copy.target = copy.source;
  SF_ASSIGN_OR_RETURN(copy.attributes, copy.source.directory->Stat(copy.source.path));
  if (copy.attributes.id != file.id) return MakeError(EAGAIN, "it was renamed");
  return original;
}

Status RemoveCopy(ClusterMonitor& monitor, FileId id, std::string_view tag) {
  SF_ASSIGN_OR_RETURN(const FileInfo copy, LookUpFile(monitor, {id}));
  if (!IsTemporaryName(copy.name, tag)) return {};
  const RemoveRequest request{.path = {copy.parent, copy.name}, .expected = GetEntryVersion(copy)};
  return monitor.CallMeta(request, kCallTimeout).status();
}

Status SealAndReplace(ClusterMonitor& monitor, FileSystem& cluster, const ListedFile& file,
                      CopyOptions options) {
  FileCopy copy;
  SF_RETURN_IF_ERROR(PlanCopy(monitor, cluster, file, copy));
  const ClusterSnapshot snapshot = monitor.TakeSnapshot(kSnapshotTimeout);
  SF_RETURN_IF_ERROR(CheckCluster(snapshot, file, copy.attributes.size));
  SF_RETURN_IF_ERROR(SealFile(monitor, snapshot, file));

  SF_ASSIGN_OR_RETURN(const FileInfo original, PlanCopy(monitor, cluster, file, copy));
  std::unique_ptr<FileAccess> copied_file;
  options.take_copy = [&](std::unique_ptr<FileAccess> taken) { copied_file = std::move(taken); };
  Status status = CopyFiles({copy}, options);
  if (status.ok()) status = ReplaceFile(monitor, original, copy.attributes, *copied_file);
  if (!status.ok() && copied_file) {
    std::ignore = RemoveCopy(monitor, *copied_file->GetId(), options.temporary_tag);
  }
  return status;
}

}  // namespace

Result<std::vector<ListedFile>> ListFilesOfServer(ClusterMonitor& monitor, ServerId server) {
  std::vector<ListedFile> files;
  for (FileListCursor cursor({.server = server, .includes_paths = true}); cursor.has_more();) {
    SF_ASSIGN_OR_RETURN(FilePage page, monitor.CallMeta(cursor.request(), kCallTimeout));
    std::ranges::move(page.files, std::back_inserter(files));
    cursor.AdvancePast(page);
  }
  return files;
}

Status RemoveAbandonedCopies(ClusterMonitor& monitor, ServerId server) {
  for (FileListCursor cursor({.includes_paths = true}); cursor.has_more();) {
    SF_ASSIGN_OR_RETURN(const FilePage page, monitor.CallMeta(cursor.request(), kCallTimeout));
    for (const ListedFile& file : page.files) {
      const std::string tag = GetTemporaryTag(server);
      if (!IsTemporaryName(GetBaseName(file.path), tag)) continue;
      const Status status = RemoveCopy(monitor, file.id, tag);
      if (status.code() != ESTALE && status.code() != kPreconditionError) {
        SF_RETURN_IF_ERROR(IgnoreError(status, ENOENT));
      }
    }
    cursor.AdvancePast(page);
  }
  return {};
}

Status MigrateFile(ClusterMonitor& monitor, FileSystem& cluster, ServerId server,
                   const ListedFile& file,
                   const std::function<Status(std::uint64_t copied_size)>& on_progress) {
  // The copy stays private until it has its owner.
  const CopyOptions options{.umask = 0077,
                            .stripe_size = file.layout.stripe_size,
                            .stripe_count = file.layout.stripe_count,
                            .temporary_tag = GetTemporaryTag(server),
                            .on_progress = [&](std::uint64_t copied_size, std::uint64_t /*total*/) {
                              return on_progress(copied_size);
                            }};
  const Status status = SealAndReplace(monitor, cluster, file, options);
  if (status.ok() || LookUpFile(monitor, {file.id}).status().code() == ESTALE) return {};
  const bool is_changed = status.code() == kPreconditionError || status.code() == ENOENT;
  return Status(is_changed ? EAGAIN : status.code(), status.message())
      .WithContext("cannot migrate " + cluster.FormatPath(file.path));
}

}  // namespace stripeflow
