#include "fuse/operations/path_operations.h"

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/callers/call_identity.h"
#include "fuse/callers/caller.h"
#include "fuse/callers/caller_intent.h"
#include "fuse/mount.h"
#include "fuse/names/moved_directories.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/create_operations.h"
#include "fuse/operations/handle_operations.h"
#include "fuse/operations/job_operations.h"
#include "fuse/operations/namespace_operations.h"
#include "fuse/operations/orphan_operations.h"
#include "protocol/migration_messages.h"

namespace stripeflow::mount {
namespace {

// A lookup must also work while the servers are down.
constexpr Duration kSizeTimeout = 1s;

Task<CallRegisters> FetchCallRegisters(Shard& shard, const Request& request) {
  return RunOnExecutor(shard.loop(), shard.executor(),
                       [thread_id = request.caller().pid] { return ReadCallRegisters(thread_id); });
}

// The kernel discards the attributes of a lookup if it has meanwhile applied an older reply, and
// answers stat from that one. Returns whether that can happen to this lookup of `name`.
Task<bool> MayStatMissTimes(Shard& shard, pid_t thread_id, std::string name, const FileInfo& info) {
  if (!shard.mount().directories().MayHideTimes(info, shard.loop().Now())) co_return false;
  const PreparedOpens::OpenPtr open = shard.prepared_opens().Find(thread_id);
  if (open && open->path.base == info.id) co_return false;
  const auto check = [thread_id, name] { return IsQueryingDirectory(thread_id, name); };
  co_return co_await RunOnExecutor(shard.loop(), shard.job_executor(), check);
}

std::optional<FileSnapshot> FindSnapshot(Shard& shard, const Request& request, FileId id) {
  return shard.mount().retries().FindSnapshot(request.caller().pid, id, shard.loop().Now());
}

Task<Result<std::uint64_t>> QuerySize(Shard& shard, const FileInfo& info) {
  if (info.type != FileType::kRegular) co_return std::uint64_t{0};
  SF_CO_ASSIGN_OR_RETURN(const EngineFilePtr file, ClientEngine::OpenFile({info.id, info.layout}));
  co_return co_await shard.link().engine().GetSize(file, shard.loop().Now() + kSizeTimeout);
}

// Returns false if `info` has been deleted, so that its name must be looked up again.
Task<bool> SaveSnapshot(Shard& shard, const Request& request, const FileInfo& info) {
  const CallRegisters call = co_await FetchCallRegisters(shard, request);
  if (info.type == FileType::kRegular &&
      !shard.mount().retries().TryHold({request.caller().pid, info.id, call, shard.loop().Now()}))
    co_return false;
  const Result<std::uint64_t> size = co_await QuerySize(shard, info);
  if (size.ok()) {
    shard.mount().retries().SaveSnapshot(request.caller().pid, {info, *size, call},
                                         shard.loop().Now());
  }
  co_return size.status().code() != ESTALE;
}

// Answers as if the call had preceded the deletion. A migrated file lives on in its copy instead.
Task<Status> ReplyDeleted(Shard& shard, Request& request, FileInfo info, std::uint64_t size) {
  SF_CO_RETURN_IF_ERROR(co_await shard.link().CallMeta(CheckNotMigratedRequest{info.id}));
  info.parent = 0;
  const fuse_entry_param entry = MakeEntry(info, size);
  request.Reply(fuse_reply_attr, &entry.attr, 0.0);
  co_return Status();
}

// Whether the rename `call` is from `old_name` to `new_name`.
bool IsRenameBetween(pid_t thread_id, const SystemCallInfo& call, const std::string& old_name,
                     const std::string& new_name) {
  const auto read_name = [&](std::uint64_t address) {
    return (ReadPath(thread_id, address) / "").parent_path().filename();
  };
  return read_name(call.path_addresses[0]) == old_name &&
         read_name(call.path_addresses[1]) == new_name;
}

// Replies ESTALE to what may be the lookup of a rename's target, on which the kernel repeats any
// call that could succeed. If it had the name cached, it first sends one more lookup, which is
// refused too. The repetition then differs from that lookup by its getattr request for `parent`.
bool RefusePossibleRename(Shard& shard, Request& request, FileId parent) {
  constexpr int kMaxLookupCountPerName = 2;
  Mount& mount = shard.mount();
  if (mount.hints().CountRefusal(request.caller().pid) > kMaxLookupCountPerName) return false;
  KernelInode(mount.connection(), parent).DiscardPendingReplies();
  mount.retries().BeginRetry(request.caller().pid, shard.loop().Now());
  request.ReplyStatus(ESTALE);
  return true;
}

void ReplyAlias(Request& request, const FileInfo& info, FileId alias_id) {
  fuse_entry_param entry = MakeEntry(info, 0);
  entry.attr_timeout = 0;
  entry.ino = alias_id;
  request.Reply(fuse_reply_entry, &entry);
}

// See RenameAliases.
Task<bool> ReplyIfRenamedConcurrently(Shard& shard, Request& request, const PathReference& path,
                                      const FileInfo& info) {
  RenameAliases& aliases = shard.mount().hints().aliases();
  const pid_t thread_id = request.caller().pid;
  if (thread_id == 0) {
    const std::optional<FileId> alias_id =
        aliases.RecordHiddenLookup(path, info, shard.loop().Now());
    if (alias_id) ReplyAlias(request, info, *alias_id);
    co_return alias_id.has_value();
  }
  const std::optional<std::string> old_name =
      shard.mount().hints().FindNameBeforeRename(thread_id, path, info);
  if (!old_name) co_return false;
  const SystemCallInfo call = co_await WaitForSystemCall(shard, thread_id);
  // Some other calls could not use that inode, and would not be repeated.
  if (call.kind != CallKind::kRename)
    co_return MayBeRename(call.kind) && RefusePossibleRename(shard, request, path.base);
  const auto check = [thread_id, call, old_name = *old_name, new_name = path.path] {
    return IsRenameBetween(thread_id, call, old_name, new_name);
  };
  const bool is_same_rename = co_await RunOnExecutor(shard.loop(), shard.executor(), check);
  if (!is_same_rename) co_return false;
  ReplyAlias(request, info, aliases.CreateAlias());
  co_return true;
}

// Whether the request is known to look up the new name of a mkdir, link or symlink. The kernel does
// not repeat such a call if it refuses a moved directory.
Task<bool> IsLookupOfNewName(Shard& shard, pid_t thread_id) {
  const SystemCallInfo call = co_await WaitForSystemCall(shard, thread_id);
  if (call.kind != CallKind::kNameChange) co_return false;
  const auto check = [thread_id] {
    const std::string stack = ReadKernelStack(thread_id);
    const auto contains = [&](const char* name) { return stack.find(name) != std::string::npos; };
    // An error in a revalidation would detach the directory.
    return contains("filename_create") && !contains("fuse_dentry_revalidate") &&
           (contains("lookup_one_qstr_excl") || contains("__lookup_hash"));
  };
  co_return co_await RunOnExecutor(shard.loop(), shard.job_executor(), check);
}

// The kernel may refuse a moved directory, and then repeats the path walk once. Without attributes
// of the parent, that walk sends the getattr request that fuse/names/moved_directories.h needs.
void RecordLookup(Mount& mount, const PathReference& path, const FileInfo& file) {
  mount.kernel_directories().RecordLookup(path, file);
  for (const FileId id : {path.base, file.id}) {
    if (!mount.kernel_directories().ListMovedChildren(id).empty()) {
      KernelInode(mount.connection(), id).DiscardPendingReplies();
    }
  }
}

}  // namespace

Task<bool> IsSnapshotOfCall(Shard& shard, const Request& request,
                            std::optional<FileSnapshot> snapshot) {
  if (!snapshot) co_return false;
  const CallRegisters call = co_await FetchCallRegisters(shard, request);
  co_return call == snapshot->call;
}

Task<Status> LookUpPath(Shard& shard, Request& request, PathReference path) {
  const bool is_retrying =
      shard.mount().retries().BeginLookup(request.caller().pid, shard.loop().Now());
  bool has_waited = false;
  for (FileId deleted_id = 0;;) {
    LookupOrigin origin;
    const Result<FileInfo> result = co_await LookUpName(shard, request, path, origin);
    shard.mount().hints().RecordSearch(request.caller().pid, path.base, shard.loop().Now());
    if (result.status().code() == ENOENT) shard.mount().kernel_directories().RecordRemoval(path, 0);
    SF_CO_ASSIGN_OR_RETURN(const FileInfo info, result);
    const TimePoint now = shard.loop().Now();
    // Only once, so that a series of changes cannot starve the lookup.
    const TimePoint lookup_time =
        has_waited ? now : shard.mount().directories().ScheduleLookup(info, now);
    if (lookup_time > now) {
      has_waited = true;
      co_await SleepUntil(shard.loop(), lookup_time);
      continue;
    }
    if (shard.mount().kernel_directories().HasOutdatedName(info)) {
      const bool is_new_name = co_await IsLookupOfNewName(shard, request.caller().pid);
      if (is_new_name) co_return MakeSystemError(path.path, EEXIST);
    }
    bool needs_getattr = false;
    if (info.type == FileType::kDirectory && !origin.has_further_name)
      needs_getattr = co_await MayStatMissTimes(shard, request.caller().pid, path.path, info);
    const bool is_answered = co_await ReplyIfRenamedConcurrently(shard, request, path, info);
    if (is_answered) co_return Status();
    shard.mount().hints().SaveLookup(request.caller().pid, path, info, origin.start_time,
                                     shard.loop().Now());
    // After a restore of etcd, a name can lead to a deleted file for good.
    if (is_retrying && std::exchange(deleted_id, info.id) != info.id) {
      const bool exists = co_await SaveSnapshot(shard, request, info);
      if (!exists) continue;
    }
    const auto previous = shard.mount().kernel_directories().FindPermissions(info.id);
    RecordLookup(shard.mount(), path, info);
    if (needs_getattr) KernelInode(shard.mount().connection(), info.id).DiscardPendingReplies();
    ReplyEntry(shard, request, info, origin, previous);
    co_return Status();
  }
}

Task<Status> GetPathAttributes(Shard& shard, Request& request, FileId id, bool is_for_seek) {
  shard.mount().hints().aliases().RecordUse(id);
  shard.mount().hints().RuleOutRename(request.caller().pid);
  if (const std::optional<FileInfo> directory =
          shard.mount().kernel_directories().FindRemoved(id)) {
    fuse_entry_param entry = MakeEntry(*directory, 0);
    entry.attr.st_nlink = 0;
    request.Reply(fuse_reply_attr, &entry.attr, 0.0);
    co_return Status();
  }
  if (id == kRootDirectoryId)
    shard.mount().hints().walks().RemoveUnstartedWalk(request.caller().pid);
  co_await UpdateKernelNamesOfChildren(shard, id);
  if (&shard == &shard.mount().GetNamespaceShard()) {
    std::optional<FileInfo> directory = co_await PrepareOpen(shard, request, id);
    if (!directory) directory = co_await FindWalkedDirectory(shard, request.caller(), id);
    if (directory && !shard.mount().kernel_directories().HasOutdatedName(*directory)) {
      shard.mount().directories().PrepareReply(*directory, shard.loop().Now());
      const fuse_entry_param entry = MakeEntry(*directory, 0);
      request.Reply(fuse_reply_attr, &entry.attr, 0.0);
      co_return Status();
    }
  }
  SF_CO_ASSIGN_OR_RETURN(const std::optional<FileInfo> created,
                         co_await WaitForCreation(shard, request, id));
  SF_CO_RETURN_IF_ERROR(co_await VerifyOpenedName(shard, request, id));
  const std::optional<FileSnapshot> snapshot =
      shard.mount().retries().TakeAttributes(request.caller().pid, id, shard.loop().Now());
  const Status status = co_await GetAttributes(shard, request, id, is_for_seek);
  if (status.code() != ESTALE || is_for_seek) co_return status;
  // The open has taken effect, so it must not be repeated if another mount deletes the file.
  if (created) co_return co_await ReplyDeleted(shard, request, *created, /*size=*/0);
  const bool is_repetition = co_await IsSnapshotOfCall(shard, request, snapshot);
  if (!is_repetition) co_return status;
  co_return co_await ReplyDeleted(shard, request, snapshot->info, snapshot->size);
}

Task<Status> SetPathAttributes(Shard& shard, Request& request, FileId id, struct stat attributes,
                               int fields, std::uint64_t handle_id) {
  shard.mount().hints().aliases().RecordUse(id);
  const std::optional<FileSnapshot> snapshot = FindSnapshot(shard, request, id);
  const Status status = co_await SetAttributes(shard, request, id, attributes, fields, handle_id);
  if (status.code() != ESTALE || handle_id != 0) co_return status;
  const bool is_repetition = co_await IsSnapshotOfCall(shard, request, snapshot);
  if (!is_repetition) co_return status;
  co_return co_await ReplyDeleted(shard, request, snapshot->info, snapshot->size);
}

Task<Status> ReadPathSymlink(Shard& shard, Request& request, FileId id) {
  shard.mount().hints().aliases().RecordUse(id);
  // The target of a symbolic link never changes.
  const std::optional<FileSnapshot> snapshot = FindSnapshot(shard, request, id);
  if (!snapshot) co_return co_await ReadSymlink(shard, request, id);
  request.Reply(fuse_reply_readlink, snapshot->info.symlink_target.c_str());
  co_return Status();
}

Task<Status> OpenPath(Shard& shard, Request& request, FileId id, int flags) {
  shard.mount().hints().aliases().RecordUse(id);
  SF_CO_RETURN_IF_ERROR(co_await WaitForCreation(shard, request, id));
  const std::optional<FileSnapshot> snapshot = FindSnapshot(shard, request, id);
  SF_CO_ASSIGN_OR_RETURN(JobSettings job, co_await FindCallerJobs(shard, request));
  if (snapshot && !shard.files().Find(id))
    SF_CO_RETURN_IF_ERROR(shard.files().Update(snapshot->info));
  RetryTable& retries = shard.mount().retries();
  const bool is_held = retries.HasHold(request.caller().pid, id, shard.loop().Now());
  const std::vector<Orphan> orphans = shard.mount().GetNamespaceShard().releases().TakePending(id);
  const ScopeExit end_hold([&] {
    if (is_held) retries.EndHold(request.caller().pid, id);
    for (const Orphan& orphan : orphans) AdoptOrphan(shard, id, orphan);
  });
  co_return co_await Open(shard, request, id, flags, std::move(job),
                          /*accepts_deleted=*/is_held || !orphans.empty());
}

Task<Status> CreatePath(Shard& shard, Request& request, PathReference path, mode_t mode,
                        int flags) {
  const bool is_retrying =
      shard.mount().retries().MayBeRetryingOpen(request.caller().pid, shard.loop().Now());
  const LookupRequest lookup{.path = path};
  while (true) {
    const Status status = co_await CreateAndOpen(shard, request, path, mode, flags);
    if (status.code() != EEXIST || (flags & O_EXCL) != 0) co_return status;
    // Another mount was first. The kernel opens such a file best by itself.
    if (!is_retrying) co_return Status(ESTALE, status.message());
    const Result<FileInfo> info = co_await shard.link().CallMeta(lookup);
    if (info.status().code() == ENOENT) continue;
    SF_CO_RETURN_IF_ERROR(info);
    if (info->type != FileType::kRegular) {
      // Only the kernel can follow a symbolic link.
      co_return MakeError(info->type == FileType::kDirectory ? EISDIR : EEXIST,
                          "{} was created concurrently and is not a regular file", path.path);
    }
    const bool exists = co_await SaveSnapshot(shard, request, *info);
    if (!exists) continue;
    SF_CO_ASSIGN_OR_RETURN(const JobSettings job, co_await FindCallerJobs(shard, request));
    shard.mount().GetShard(info->id).Submit(std::move(request), OpenExisting, *info, flags, job);
    co_return Status();
  }
}

}  // namespace stripeflow::mount
