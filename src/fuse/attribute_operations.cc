#include "fuse/attribute_operations.h"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/data_operations.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

constexpr std::int64_t kNsPerSecond = 1'000'000'000;
constexpr std::uint64_t kStatBlockSize = 512;
// Every lookup refreshes a directory's attributes. This only spares the second request that the
// permission check of the same path walk would make.
constexpr double kDirectoryAttributeTimeoutSeconds = 0.01;
constexpr Duration kSizeHintTimeout = 500ms;
constexpr Duration kLookupResultLifetime = 10ms;

timespec ToTimespec(std::int64_t time_ns) {
  const std::int64_t remainder = (time_ns % kNsPerSecond + kNsPerSecond) % kNsPerSecond;
  return {(time_ns - remainder) / kNsPerSecond, remainder};
}

// Clamps to the representable range, from the year 1677 to 2262.
std::int64_t ToNanoseconds(const timespec& time) {
  constexpr std::int64_t kMaxSeconds = std::numeric_limits<std::int64_t>::max() / kNsPerSecond - 1;
  return std::clamp<std::int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNsPerSecond +
         time.tv_nsec;
}

void ApplyWriteTime(std::int64_t write_time_ns, FileInfo& info) {
  if (write_time_ns == 0) return;
  info.modification_time_ns = write_time_ns;
  info.change_time_ns = std::max(info.change_time_ns, write_time_ns);
}

void ReplyAttributes(Request& request, const FileInfo& info, std::uint64_t size) {
  const fuse_entry_param entry = MakeEntry(info, size);
  request.Reply(fuse_reply_attr, &entry.attr, entry.attr_timeout);
}

// The size for a reply that must work while servers are down. The kernel asks again before stat or
// lseek report a size, but mmap uses this one, so it is exact whenever the servers answer promptly.
Task<Result<std::uint64_t>> QuerySizeHint(Shard& shard, FileNode& node) {
  while (true) {
    Result<std::uint64_t> size = co_await node.QuerySize(shard.loop().Now() + kSizeHintTimeout);
    // The kernel would keep an inexact size in preference to that of an overlapping getattr.
    if (size.status().code() != ETIMEDOUT || node.pending_getattr_count == 0) co_return size;
  }
}

Task<Result<FileInfo>> ResolveName(Shard& shard, PathReference path) {
  NameHints& hints = shard.name_hints();
  if (const std::optional<FileId> id = hints.Find(path.base, path.path)) {
    Result<FileInfo> info = co_await shard.link().LookUpFile(*id);
    if (info.ok() && info->parent == path.base && info->name == path.path) co_return info;
    if (!info.ok() && info.status().code() != ESTALE) co_return info;
    hints.Remove(path.base, path.path);
  }
  const LookupRequest lookup{.path = path};
  Result<FileInfo> info = co_await shard.link().CallMeta(lookup);
  if (info.ok()) hints.Add(path.base, path.path, info->id);
  co_return info;
}

Task<Status> ReplyRegularEntry(Shard& shard, Request& request, FileInfo info) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, shard.files().Update(info));
  const Result<std::uint64_t> size = co_await QuerySizeHint(shard, *node);
  ApplyWriteTime(node->GetUnpublishedWriteTime(), info);
  const fuse_entry_param entry = MakeEntry(info, size.ok() ? *size : node->last_known_size);
  node->reported_sizes.Add(entry.attr.st_size);
  request.Reply(fuse_reply_entry, &entry);
  node->last_lookup.reset();
  // While the file is not open here, a thread reaches it only through a path. So its next getattr
  // belongs to this system call, or follows a newer lookup.
  if (size.ok() && node->open_count == 0) SaveLookupResult(shard, request, *node, info, *size);
  co_return Status();
}

bool ReplyFromLookup(Shard& shard, Request& request, FileNode& node) {
  if (!node.last_lookup || node.last_lookup->thread_id != request.caller().pid) return false;
  const LookupResult lookup = *std::exchange(node.last_lookup, std::nullopt);
  if (node.open_count != lookup.open_count || shard.loop().Now() >= lookup.expiry) return false;
  ReplyAttributes(request, lookup.info, lookup.size);
  return true;
}

Task<Status> SetRegularAttributes(Shard& shard, Request& request, std::shared_ptr<FileNode> node,
                                  SetAttributesRequest update) {
  Task<Result<std::uint64_t>> size_query = QuerySizeHint(shard, *node);
  size_query.Start();
  SF_CO_ASSIGN_OR_RETURN(FileInfo info, co_await node->SetAttributes(update));
  const Result<std::uint64_t> size = co_await size_query;
  ApplyWriteTime(node->GetUnpublishedWriteTime(), info);
  ReplyAttributes(request, info, size.ok() ? *size : node->last_known_size);
  co_return Status();
}

// See kernel_size.h.
Task<> PrepareSeek(Shard& shard, pid_t thread_id, FileNode& node, std::uint64_t size) {
  if (node.reported_sizes.HasOtherThan(size) || node.pending_query_count != 0) {
    node.reported_sizes = {};
    Task<bool> refresh = RunOnExecutor(shard.loop(), shard.executor(), [thread_id, id = node.id] {
      return RefreshKernelSize(thread_id, id);
    });
    const bool is_refreshed = co_await refresh;
    if (!is_refreshed)
      spdlog::warn("cannot refresh the size of file={} for pid={}", node.id, thread_id);
  }
}

Task<Status> GetRegularAttributes(Shard& shard, Request& request, std::shared_ptr<FileNode> node,
                                  bool is_for_seek) {
  if (ReplyFromLookup(shard, request, *node)) co_return Status();
  ++node->pending_getattr_count;
  const ScopeExit end_getattr([&node] { --node->pending_getattr_count; });
  const std::int64_t write_time_ns = node->GetUnpublishedWriteTime();
  Task<Result<FileInfo>> lookup = shard.link().LookUpFile(node->id);
  lookup.Start();
  const std::uint64_t resize_count = node->resizes.finished_count();
  SF_CO_ASSIGN_OR_RETURN(std::uint64_t size, co_await node->QuerySize(shard.link().GetDeadline()));
  if (!is_for_seek) node->reported_sizes.Add(size);
  SF_CO_ASSIGN_OR_RETURN(FileInfo info, co_await lookup);
  if (node->resizes.HasResizedSince(resize_count)) {
    co_await node->resizes.WaitForCurrentResize();
    SF_CO_ASSIGN_OR_RETURN(size, co_await node->QuerySize(shard.link().GetDeadline()));
    if (!is_for_seek) node->reported_sizes.Add(size);
  }
  if (is_for_seek) co_await PrepareSeek(shard, request.caller().pid, *node, size);
  ApplyWriteTime(write_time_ns, info);
  ReplyAttributes(request, info, size);
  co_return Status();
}

SetAttributesRequest MakeUpdate(FileId id, const struct stat& attributes, int fields,
                                std::int64_t now_ns) {
  SetAttributesRequest update{.file = id};
  if ((fields & FUSE_SET_ATTR_MODE) != 0) update.mode = attributes.st_mode & ALLPERMS;
  if ((fields & FUSE_SET_ATTR_UID) != 0) update.uid = attributes.st_uid;
  if ((fields & FUSE_SET_ATTR_GID) != 0) update.gid = attributes.st_gid;
  if ((fields & FUSE_SET_ATTR_ATIME) != 0) {
    const bool is_now = (fields & FUSE_SET_ATTR_ATIME_NOW) != 0;
    update.access_time_ns = is_now ? now_ns : ToNanoseconds(attributes.st_atim);
  }
  if ((fields & FUSE_SET_ATTR_MTIME) != 0) {
    const bool is_now = (fields & FUSE_SET_ATTR_MTIME_NOW) != 0;
    update.modification_time_ns = is_now ? now_ns : ToNanoseconds(attributes.st_mtim);
  }
  return update;
}

// A truncate sets the modification time by itself.
Task<Status> TruncateAndReply(Shard& shard, Request& request, SetAttributesRequest update,
                              std::uint64_t size, std::uint64_t handle_id) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node,
                         co_await shard.files().Load(update.file));
  const auto resize = node->resizes.BeginResize();
  SF_CO_RETURN_IF_ERROR(co_await Truncate(shard, request, node, size, handle_id));
  const bool has_update = update.mode || update.uid || update.gid;
  Task<Result<FileInfo>> task =
      has_update ? node->SetAttributes(update) : shard.link().LookUpFile(node->id);
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await task);
  ReplyAttributes(request, info, size);
  co_return Status();
}

}  // namespace

mode_t ToTypeBits(FileType type) {
  if (type == FileType::kDirectory) return S_IFDIR;
  return type == FileType::kSymlink ? S_IFLNK : S_IFREG;
}

fuse_entry_param MakeEntry(const FileInfo& info, std::uint64_t size) {
  fuse_entry_param entry{.ino = info.id};
  struct stat& attributes = entry.attr;
  attributes.st_ino = info.id;
  attributes.st_mode = ToTypeBits(info.type) | info.mode;
  // 1 tells tools such as find that the link count of a directory is not maintained.
  attributes.st_nlink = info.parent != 0 || info.type == FileType::kDirectory ? 1 : 0;
  attributes.st_uid = info.uid;
  attributes.st_gid = info.gid;
  attributes.st_size = info.type == FileType::kSymlink ? info.symlink_target.size() : size;
  attributes.st_blocks = DivideRoundingUp(size, kStatBlockSize);
  attributes.st_blksize = kMaxTransferSize;
  attributes.st_atim = ToTimespec(info.access_time_ns);
  attributes.st_mtim = ToTimespec(info.modification_time_ns);
  attributes.st_ctim = ToTimespec(info.change_time_ns);
  if (info.type == FileType::kDirectory) entry.attr_timeout = kDirectoryAttributeTimeoutSeconds;
  return entry;
}

void SaveLookupResult(Shard& shard, const Request& request, FileNode& node, const FileInfo& info,
                      std::uint64_t size) {
  const pid_t thread_id = request.caller().pid;
  if (thread_id == 0) return;
  node.last_lookup = {info, size, thread_id, node.open_count,
                      shard.loop().Now() + kLookupResultLifetime};
}

Task<Status> LookUp(Shard& shard, Request& request, PathReference path) {
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await ResolveName(shard, path));
  if (info.type == FileType::kRegular) {
    shard.mount().GetShard(info.id).Submit(std::move(request), ReplyRegularEntry, info);
  } else {
    const fuse_entry_param entry = MakeEntry(info, 0);
    request.Reply(fuse_reply_entry, &entry);
  }
  co_return Status();
}

Task<Status> GetAttributes(Shard& shard, Request& request, FileId id, bool is_for_seek) {
  std::shared_ptr<FileNode> node = shard.files().Find(id);
  if (!node) {
    SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(id));
    if (info.type != FileType::kRegular) {
      ReplyAttributes(request, info, 0);
      co_return Status();
    }
    SF_CO_ASSIGN_OR_RETURN(node, shard.files().Update(info));
  }
  co_return co_await GetRegularAttributes(shard, request, node, is_for_seek);
}

Task<Status> SetAttributes(Shard& shard, Request& request, FileId id, struct stat attributes,
                           int fields, std::uint64_t handle_id) {
  const SetAttributesRequest update =
      MakeUpdate(id, attributes, fields, shard.loop().GetUnixTimeNs());
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    co_return co_await TruncateAndReply(shard, request, update, attributes.st_size, handle_id);
  }
  if (const std::shared_ptr<FileNode> node = shard.files().Find(id)) {
    co_return co_await SetRegularAttributes(shard, request, node, update);
  }
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().meta().SetAttributes(
                                                  update, shard.link().GetDeadline()));
  // A regular file gets here only if its node was evicted since the lookup.
  if (info.type == FileType::kRegular) co_return co_await GetAttributes(shard, request, id, false);
  ReplyAttributes(request, info, 0);
  co_return Status();
}

Task<Status> GetFileSystemStatus(Shard& shard, Request& request) {
  const SpaceStatus space = co_await shard.space_monitor().GetSpace();
  struct statvfs status {};
  status.f_bsize = kMaxTransferSize;
  status.f_frsize = kBlockSize;
  status.f_blocks = space.capacity_bytes / kBlockSize;
  status.f_bfree =
      (space.capacity_bytes - std::min(space.used_bytes, space.capacity_bytes)) / kBlockSize;
  status.f_bavail = space.available_bytes / kBlockSize;
  status.f_namemax = kMaxNameSize;
  request.Reply(fuse_reply_statfs, &status);
  co_return Status();
}

}  // namespace stripeflow::mount
