#include "fuse/operations/attribute_operations.h"

#include <sys/statvfs.h>

#include <algorithm>

#include "base/run_on_executor.h"
#include "base/unix_time.h"
#include "fuse/access/privilege_bits.h"
#include "fuse/callers/call_identity.h"
#include "fuse/callers/caller_intent.h"
#include "fuse/connection/hidden_directory.h"
#include "fuse/mount.h"
#include "fuse/names/moved_directories.h"
#include "fuse/operations/data_operations.h"
#include "fuse/operations/listing_prefetch.h"
#include "fuse/operations/quota_operations.h"
#include "protocol/write_time.h"

namespace stripeflow::mount {
namespace {

constexpr std::uint64_t kStatBlockSize = 512;
constexpr std::size_t kPreferredTransferSize = kMiB;
constexpr Duration kLookupResultLifetime = 10ms;
// A dirty page of the truncated inode waits for the reply.
constexpr Duration kTruncateDiscardTimeout = 1s;

void ReplyAttributes(Request& request, const FileInfo& info, std::uint64_t size) {
  const fuse_entry_param entry = MakeEntry(info, size);
  request.Reply(fuse_reply_attr, &entry.attr, entry.attr_timeout);
}

// These two keep the kernel from counting the removal of a name twice: see RemovalTable. Only the
// kernel sees the count in a lookup reply.
void ProtectLinkCount(Shard& shard, const Request& request, const FileInfo& info,
                      fuse_entry_param& entry) {
  if (shard.mount().removals().MayDecrementLinkCount(info, request.caller().pid))
    ++entry.attr.st_nlink;
}

void DiscardReplyDuringRemoval(Shard& shard, const Request& request, const FileInfo& info) {
  if (shard.mount().removals().MayDecrementLinkCount(info, request.caller().pid))
    KernelInode(shard.mount().connection(), info.id).DiscardPendingReplies();
}

// These three are for a directory or a symbolic link.
fuse_entry_param MakeEntryWithoutData(Mount& mount, const FileInfo& info) {
  fuse_entry_param entry = MakeEntry(info, 0);
  // Until the kernel has the directory's new name, each path walk must ask again.
  if (mount.kernel_directories().HasOutdatedName(info)) entry.attr_timeout = 0;
  if (info.id == kRootDirectoryId &&
      !mount.hints().walks().TryCacheRoot(mount.GetNamespaceShard().loop().Now()))
    entry.attr_timeout = 0;
  return entry;
}

void ReplyAttributesWithoutData(Shard& shard, Request& request, FileInfo info) {
  shard.mount().directories().PrepareReply(info, shard.loop().Now());
  const fuse_entry_param entry = MakeEntryWithoutData(shard.mount(), info);
  request.Reply(fuse_reply_attr, &entry.attr, entry.attr_timeout);
}

// The kernel drops a directory's ACL at the lookup of a cached name, but not of a new one. An
// invalidation does that, but also discards the reply, and the kernel checks the owner and the
// sticky bit without asking again.
bool ShouldDropAcl(const Permissions& cached, const Permissions& current) {
  return ListAcls(cached) != ListAcls(current) && HaveEqualOwnership(cached, current);
}

void ReplyEntryWithoutData(Shard& shard, Request& request, FileInfo info,
                           const LookupOrigin& origin, const std::optional<Permissions>& previous) {
  Mount& mount = shard.mount();
  const TimePoint now = shard.loop().Now();
  mount.directories().PrepareReply(info, now);
  const bool has_changed = previous && previous->version != info.permission_version;
  if (mount.directories().TakeHiddenChange(info.id, now) ||
      (has_changed && ShouldDropAcl(*previous, Permissions::FromFile(info)))) {
    // This also expires the attributes, so the permission check asks for them again.
    KernelInode(mount.connection(), info.id).DiscardPendingReplies();
  }
  fuse_entry_param entry = MakeEntryWithoutData(mount, info);
  // The getattr request of the permission check drops the ACL in any case.
  if (has_changed) entry.attr_timeout = 0;
  if (origin.attribute_expiry) {
    const std::chrono::duration<double> timeout = *origin.attribute_expiry - now;
    entry.attr_timeout = std::clamp(timeout.count(), 0.0, entry.attr_timeout);
    // They would replace those that another thread's stat is about to use.
    if (mount.directories().HasNewerTimes(info)) entry.attr_timeout = 0;
  }
  ProtectLinkCount(shard, request, info, entry);
  request.Reply(fuse_reply_entry, &entry);
}

Task<Status> ReplyRegularEntry(Shard& shard, Request& request, FileInfo info,
                               TimePoint start_time) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, shard.files().Update(info));
  node->RecordModeQuery(start_time);
  node->ApplyWriteTimes(node->GetBufferedWriteTime(), info);
  // The kernel refuses to link an inode with a link count of 0, and may discard this reply.
  const bool may_lack_link =
      node->has_lost_link && (node->open_count != 0 || node->kernel_size.StaysInflated());
  // It also keeps its copy of the ACL if the name is new to it.
  if (node->TakeAclChange() || may_lack_link) co_await node->kernel_size.RefreshAttributes();
  co_await node->kernel_size.WaitUntilIdle();
  const std::uint64_t size = node->ChooseLookupSize();
  fuse_entry_param entry = MakeEntry(info, size);
  ProtectLinkCount(shard, request, info, entry);
  node->kernel_size.PrepareAttributeReply(size);
  request.Reply(fuse_reply_entry, &entry);
  node->last_lookup.reset();
  node->was_looked_up = true;
  if (node->open_count == 0) SaveLookupResult(shard, request.caller().pid, *node, {info});
  co_return Status();
}

// Also updates the node's queried size.
Task<Result<FileInfo>> FetchAttributes(Shard& shard, FileNode& node,
                                       std::optional<LookupResult> saved) {
  const TimePoint deadline = shard.link().GetDeadline();
  if (saved) {
    if (!saved->is_new_file || node.NeedsSizeWatch())
      SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(deadline, &shard));
    node.ApplyWriteTimes(/*buffered_time_ns=*/0, saved->info);
    co_return saved->info;
  }
  const std::int64_t write_time_ns = node.GetBufferedWriteTime();
  Task<Result<FileInfo>> lookup = shard.link().LookUpFile(node.id);
  lookup.Start();
  SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(deadline, &shard));
  SF_CO_ASSIGN_OR_RETURN(FileInfo info, co_await lookup);
  if (node.UpdatePermissions(info)) node.kernel_size.RequestRefresh();
  node.ApplyWriteTimes(write_time_ns, info);
  co_return info;
}

fuse_entry_param MakeRegularEntry(const FileInfo& info, std::uint64_t size,
                                  std::uint64_t data_size) {
  fuse_entry_param entry = MakeEntry(info, size);
  // tar takes a file without blocks for one hole, and does not read it.
  entry.attr.st_blocks =
      DivideRoundingUp(std::max(data_size, std::min(size, kBlockSize)), kStatBlockSize);
  return entry;
}

// For a file that is not open here. An open that follows has no size watch, as after a notice.
Task<Status> ReplyWithoutQuery(Shard& shard, Request& request, FileNode& node, FileInfo info,
                               LeasedSize leased) {
  node.RecordSizeNotice();
  node.last_known_size = leased.size;
  ApplyLoggedWriteTime(leased.write_time_ns, info);
  const fuse_entry_param entry =
      MakeRegularEntry(info, leased.size, leased.size - std::min(leased.size, leased.hole_size));
  co_await node.kernel_size.RaiseSize();
  DiscardReplyDuringRemoval(shard, request, info);
  node.kernel_size.PrepareAttributeReply(leased.size);
  request.Reply(fuse_reply_attr, &entry.attr, entry.attr_timeout);
  co_return Status();
}

Task<Status> GetRegularAttributes(Shard& shard, Request& request, std::shared_ptr<FileNode> node,
                                  bool is_for_seek) {
  KernelSize& kernel_size = node->kernel_size;
  if (is_for_seek) kernel_size.RecordInodeLock();
  const bool may_deflate = is_for_seek || kernel_size.writer_count() == 0;
  const FileNode::ExactSizeToken token = may_deflate ? node->GetExactSizeToken() : nullptr;
  const std::optional<LookupResult> saved = co_await TakeLookupResult(shard, request, *node);
  if (saved && !is_for_seek && node->open_count == 0 && node->write_behind.GetEndOffset() == 0) {
    // No program sees the size in the reply that precedes a truncate.
    const std::optional<LeasedSize> size =
        saved->precedes_truncate ? LeasedSize{.size = node->last_known_size}
                                 : AdvanceListing(shard, request.caller().pid, saved->info);
    if (size) co_return co_await ReplyWithoutQuery(shard, request, *node, saved->info, *size);
  }
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await FetchAttributes(shard, *node, saved));
  // Writes and changes of the size make the kernel discard the replies to lookup and getattr.
  co_await node->RefreshKernelPermissions();
  co_await node->backing.CorrectSize();
  const std::uint64_t size = node->queried_size();
  const fuse_entry_param entry = MakeRegularEntry(info, size, node->queried_data_size());
  if (is_for_seek) {
    SF_CO_RETURN_IF_ERROR(co_await kernel_size.PrepareSeek(request.caller().pid));
  } else if (node->open_count == 0) {
    co_await kernel_size.RaiseSize();
  } else {
    if (may_deflate && kernel_size.NeedsDeflation()) co_await kernel_size.LowerSize();
    co_await kernel_size.CorrectSize();
  }
  DiscardReplyDuringRemoval(shard, request, info);
  kernel_size.PrepareAttributeReply(size);
  request.Reply(fuse_reply_attr, &entry.attr, entry.attr_timeout);
  co_return Status();
}

// Lets a program open or truncate a damaged file whose size is lost. Other calls get `failure`.
Task<Status> ReplyWithoutSize(Shard& shard, Request& request, FileNode& node, Status failure) {
  const CallKind kind = co_await FindCallKind(shard, request.caller().pid);
  if (kind != CallKind::kFileOperation) co_return failure;
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(node.id));
  if (node.UpdatePermissions(info)) node.kernel_size.RequestRefresh();
  // With a smaller inode, the kernel would end some reads without a request.
  co_await node.kernel_size.InflateForUnknownSize();
  if (!node.kernel_size.is_inflated()) co_return failure;
  ReplyAttributes(request, info, node.kernel_size.size());
  co_return Status();
}

// Without `uid` and `gid`, the request is from chown(-1, -1), or precedes an unprivileged change of
// the data, which clears the privilege bits by itself.
Task<Result<FileInfo>> ApplyChown(Shard& shard, const Request& request,
                                  SetAttributesRequest update) {
  SF_CO_ASSIGN_OR_RETURN(FileInfo info, co_await shard.link().LookUpFile(update.file));
  if (!update.uid && !update.gid && !CheckOwner(DescribeCaller(request.caller()), info).ok())
    co_return info;
  co_return co_await ChangeOwner(shard, request, info, update.uid, update.gid);
}

Task<Result<FileInfo>> ApplyUpdate(Shard& shard, const Request& request,
                                   SetAttributesRequest update) {
  if (!update.mode && !update.access_time_ns && !update.modification_time_ns)
    co_return co_await ApplyChown(shard, request, update);
  const std::shared_ptr<FileNode> node = shard.files().Find(update.file);
  if (node && update.modification_time_ns)
    co_await shard.link().engine().RequestWriteBack(node->file);
  if (node) co_return co_await node->SetAttributes(request.caller(), update);
  co_return co_await shard.link().SetAttributes(request.caller(), update, std::nullopt);
}

SetAttributesRequest MakeUpdate(FileId id, const struct stat& attributes, int fields,
                                std::int64_t now_ns) {
  constexpr int kNowFields = FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW;
  SetAttributesRequest update{.file = id, .has_current_times = (fields & kNowFields) != 0};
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

Task<Status> DiscardTruncatedPages(std::shared_ptr<FileNode> node, std::uint64_t size) {
  co_await node->pages.Discard({size, 0});
  co_return Status();
}

// A truncate sets the modification time by itself.
Task<Status> TruncateAndReply(Shard& shard, Request& request, SetAttributesRequest update,
                              std::uint64_t size, std::uint64_t handle_id) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node,
                         co_await shard.files().Load(update.file));
  if (handle_id == 0) SF_CO_RETURN_IF_ERROR(node->RecheckOpen(request.caller(), O_WRONLY));
  SF_CO_RETURN_IF_ERROR(co_await Truncate(shard, request, node, size, handle_id));
  const bool has_update = update.mode || update.uid || update.gid;
  Task<Result<FileInfo>> task = has_update ? node->SetAttributes(request.caller(), update)
                                           : shard.link().LookUpFile(node->id);
  const FileNode::ExactSizeToken token =
      node->kernel_size.writer_count() == 0 ? node->GetExactSizeToken() : nullptr;
  Task<Status> query = node->QuerySize(shard.link().GetDeadline());
  query.Start();
  SF_CO_ASSIGN_OR_RETURN(FileInfo info, co_await task);
  std::ignore = co_await query;
  // The kernel drops no page if another host restores the previous size before the reply.
  if (node->pages.may_be_cached()) {
    const Promise<Status> discard = shard.RunDetached(DiscardTruncatedPages(node, size));
    std::ignore = co_await discard.WaitUntil(shard.loop().Now() + kTruncateDiscardTimeout);
  }
  node->ApplyWriteTimes(node->GetBufferedWriteTime(), info);
  const std::uint64_t inode_size =
      co_await node->kernel_size.PrepareTruncateReply(request.caller().pid);
  ReplyAttributes(request, info, inode_size);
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
  attributes.st_nlink =
      info.parent != 0 || info.type == FileType::kDirectory ? 1 + info.other_link_count : 0;
  attributes.st_uid = info.uid;
  attributes.st_gid = info.gid;
  attributes.st_size = info.type == FileType::kSymlink ? info.symlink_target.size() : size;
  attributes.st_blocks = DivideRoundingUp(size, kStatBlockSize);
  attributes.st_blksize = kPreferredTransferSize;
  attributes.st_atim = ToTimespec(info.access_time_ns);
  attributes.st_mtim = ToTimespec(info.modification_time_ns);
  attributes.st_ctim = ToTimespec(info.change_time_ns);
  // Every lookup refreshes a directory's attributes. This only spares the second request that the
  // permission check of the same path walk would make.
  if (info.type == FileType::kDirectory) {
    entry.attr_timeout = std::chrono::duration<double>(kDirectoryAttributeTimeout).count();
  }
  return entry;
}

void SaveLookupResult(Shard& shard, pid_t thread_id, FileNode& node, LookupResult result) {
  result.thread_id = thread_id;
  result.open_count = node.open_count;
  result.expiry = shard.loop().Now() + kLookupResultLifetime;
  if (result.thread_id != 0) node.last_lookup = std::move(result);
}

Task<std::optional<LookupResult>> TakeLookupResult(Shard& shard, const Request& request,
                                                   FileNode& node) {
  const pid_t thread_id = request.caller().pid;
  if (!node.last_lookup || node.last_lookup->thread_id != thread_id) co_return std::nullopt;
  LookupResult lookup = *std::exchange(node.last_lookup, std::nullopt);
  if (shard.loop().Now() >= lookup.expiry) co_return std::nullopt;
  const auto leased = shard.mount().hints().leased_names().Find({node.id}, shard.loop().Now());
  if (leased && !lookup.precedes_truncate && !lookup.is_new_file) {
    lookup.info = **leased;
    if (node.UpdatePermissions(lookup.info)) node.kernel_size.RequestRefresh();
  } else if (!lookup.is_new_file) {
    // A call on a descriptor with O_PATH has no lookup, and the one that opened it no getattr.
    const auto check = [thread_id, name = lookup.info.name] {
      return IsQueryingName(thread_id, name);
    };
    const bool is_same_call = co_await RunOnExecutor(shard.loop(), shard.executor(), check);
    if (!is_same_call) co_return std::nullopt;
  }
  if (node.open_count != lookup.open_count) co_return std::nullopt;
  co_return lookup;
}

void ReplyEntry(Shard& shard, Request& request, const FileInfo& info, const LookupOrigin& origin,
                const std::optional<Permissions>& previous) {
  if (info.type == FileType::kRegular) {
    shard.mount().GetShard(info.id).Submit(std::move(request), ReplyRegularEntry, info,
                                           origin.start_time);
  } else {
    ReplyEntryWithoutData(shard, request, info, origin, previous);
  }
}

Task<Status> GetAttributes(Shard& shard, Request& request, FileId id, bool is_for_seek) {
  const TimePoint now = shard.loop().Now();
  std::optional<FileInfo> directory = shard.mount().hints().FindDirectory(id, now);
  if (directory && !shard.mount().kernel_directories().HasOutdatedName(*directory)) {
    shard.mount().directories().PrepareReply(*directory, now);
    const fuse_entry_param entry = MakeEntry(*directory, 0);
    // Without a timeout, so that the kernel does not extend their validity.
    request.Reply(fuse_reply_attr, &entry.attr, 0.0);
    co_return Status();
  }
  std::shared_ptr<FileNode> node = shard.files().Find(id);
  if (!node) {
    SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(id));
    if (info.type != FileType::kRegular) {
      co_await UpdateKernelName(shard, info, request.caller().pid, now);
      DiscardReplyDuringRemoval(shard, request, info);
      ReplyAttributesWithoutData(shard, request, info);
      co_return Status();
    }
    SF_CO_ASSIGN_OR_RETURN(node, shard.files().Update(info));
  }
  const Status status = co_await GetRegularAttributes(shard, request, node, is_for_seek);
  if (status.code() != EIO) co_return status;
  co_return co_await ReplyWithoutSize(shard, request, *node, status);
}

Task<Status> SetAttributes(Shard& shard, Request& request, FileId id, struct stat attributes,
                           int fields, std::uint64_t handle_id) {
  shard.mount().hints().ForgetDirectory(id);
  const SetAttributesRequest update =
      MakeUpdate(id, attributes, fields, shard.link().meta().clock().GetUnixTimeNs());
  SF_CO_ASSIGN_OR_RETURN(const QuotaReservation reservation,
                         co_await ChargeNewOwners(shard, request.caller(), update));
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    co_return co_await TruncateAndReply(shard, request, update, attributes.st_size, handle_id);
  }
  SF_CO_ASSIGN_OR_RETURN(FileInfo info, co_await ApplyUpdate(shard, request, update));
  if (info.type != FileType::kRegular) {
    shard.mount().hints().walks().RecordChange({id});
    ReplyAttributesWithoutData(shard, request, info);
    co_return Status();
  }
  std::shared_ptr<FileNode> node = shard.files().Find(id);
  if (!node) {
    // It was evicted since the lookup.
    SF_CO_ASSIGN_OR_RETURN(node, shard.files().Update(info));
  }
  node->UpdatePermissions(info);
  node->ApplyWriteTimes(node->GetBufferedWriteTime(), info);
  const std::uint64_t size = co_await node->kernel_size.PrepareSetattr(request.caller().pid);
  ReplyAttributes(request, info, size);
  co_return Status();
}

Task<Status> GetFileSystemStatus(Shard& shard, Request& request) {
  const SpaceStatus space = co_await shard.space_monitor().GetSpace();
  struct statvfs status {};
  status.f_bsize = kPreferredTransferSize;
  status.f_frsize = kBlockSize;
  status.f_blocks = space.capacity_bytes / kBlockSize;
  status.f_bfree =
      (space.capacity_bytes - std::min(space.used_bytes, space.capacity_bytes)) / kBlockSize;
  status.f_bavail = space.available_bytes / kBlockSize;
  status.f_files = shard.space_monitor().metadata_space().GetFileCapacity();
  status.f_ffree = status.f_favail = shard.space_monitor().metadata_space().GetFreeFileCount();
  status.f_namemax = kMaxNameSize;
  request.Reply(fuse_reply_statfs, &status);
  co_return Status();
}

}  // namespace stripeflow::mount
