#include "fuse/operations/walk_operations.h"

#include <span>

#include "base/run_on_executor.h"
#include "fuse/callers/first_lookup.h"
#include "fuse/mount.h"
#include "fuse/operations/create_operations.h"

namespace stripeflow::mount {
namespace {

using WalkPtr = PathWalks::WalkPtr;

Task<PathCall> FetchCall(Shard& shard, pid_t thread_id) {
  return RunOnExecutor(shard.loop(), shard.job_executor(),
                       [thread_id] { return ReadPathCall(thread_id); });
}

struct LocatedCall {
  PathCall call;
  std::optional<PathReference> first_lookup;  // Set only if `call` has the walk's arguments.
};

// A call can end after any request. The next one can have the same arguments, but enter the mount
// at a later directory, if a symbolic link or mount outside has changed. So a walk answers only
// requests that follow a lookup of their own call, which has replaced any earlier call's walk.
Task<LocatedCall> LocateCall(Shard& shard, pid_t thread_id, PathCall walk_call) {
  const auto locate = [thread_id, walk_call = std::move(walk_call),
                       device = shard.mount().connection().device] {
    LocatedCall located{ReadPathCall(thread_id)};
    if (located.call == walk_call)
      located.first_lookup = FindFirstLookup(thread_id, walk_call, device);
    return located;
  };
  return RunOnExecutor(shard.loop(), shard.job_executor(), locate);
}

// Whether PrepareOpen will look up the last names of `walk`. A mkdir keeps its name in the walk,
// which alone can answer if that exists.
bool WillPrepareOpen(Shard& shard, pid_t thread_id, const PathWalk& walk) {
  if (!walk.call.may_be_prepared || !MayDeferCommit(shard, thread_id) ||
      walk.request.names.size() <= walk.directory_count)
    return false;
  FileId directory = walk.request.base;
  for (const std::string& name : std::span(walk.request.names).first(walk.directory_count))
    directory = shard.mount().kernel_directories().FindId({directory, name});
  return shard.prepared_opens().HasOtherThread(thread_id, directory, shard.loop().Now());
}

// Another thread may have shown the kernel a later state of the name. An older one would detach the
// directory that it has there, or move a directory back.
bool ContradictsKernel(Shard& shard, const PathReference& path, const Result<FileInfo>& file) {
  const KernelDirectories& directories = shard.mount().kernel_directories();
  const FileId known_id = directories.FindId(path);
  if (known_id != 0) return !file.ok() || file->id != known_id;
  return file.ok() && directories.Contains(file->id);
}

// Whether the kernel certainly lets `caller` pass `directory`.
bool AllowsSearch(Shard& shard, const fuse_ctx& caller, const FileInfo& directory) {
  const std::optional<Permissions> newest = shard.mount().directories().Find(directory.id);
  if (!newest || newest->version != directory.permission_version) return false;
  if (caller.uid == directory.uid) return (directory.mode & S_IXUSR) != 0;
  const mode_t bits = caller.gid == directory.gid ? S_IXGRP : S_IXGRP | S_IXOTH;
  return directory.acl_entries.empty() && (directory.mode & bits) == bits;
}

// Whether `walk` may answer the kernel's second pass of a rename.
bool MayRepeat(Shard& shard, const fuse_ctx& caller, const PathWalk& walk) {
  if (!walk.IsAtRenameDirectory() || walk.is_repeated || !MayDeferCommit(shard, caller.pid))
    return false;
  // A repetition that ends early costs the whole call.
  if (shard.loop().Now() >= walk.reply_time + PathWalks::kMaxAttributeAge / 2) return false;
  return walk.reply.files.size() >= walk.directory_count &&
         std::ranges::all_of(
             std::span(walk.reply.files).first(walk.directory_count),
             [&](const FileInfo& file) { return AllowsSearch(shard, caller, file); });
}

// Only a lookup of the source right after the repetition shows that it was a second pass. Otherwise
// it may have been the first one of a later call. ESTALE then makes the kernel repeat the rename.
// If it had the name cached, it first sends one more lookup.
Task<Status> ConfirmRepetition(Shard& shard, pid_t thread_id, PathReference path,
                               WalkPtr previous) {
  PathWalks& walks = shard.mount().hints().walks();
  std::optional<PathWalks::RepeatedRename> rename = walks.TakeRepeatedRename(thread_id);
  if (!rename) co_return Status();
  if (path.path != rename->source_name) {
    if (!rename->is_refused) walks.AddRepeatedRename(thread_id, std::move(*rename));
    co_return Status();
  }
  if (previous && previous->is_repeated && previous->IsAtRenameDirectory()) co_return Status();
  if (!rename->is_refused && !MayDeferCommit(shard, thread_id)) co_return Status();
  const PathCall call = co_await FetchCall(shard, thread_id);
  if (call != rename->call) co_return Status();
  rename->is_refused = true;
  walks.AddRepeatedRename(thread_id, std::move(*rename));
  co_return MakeError(ESTALE, "the directory of name={:?} may be from an earlier call", path.path);
}

Task<Status> FetchWalk(Shard& shard, PathWalk& walk) {
  walk.start_time = shard.loop().Now();
  walk.change_count = shard.mount().hints().walks().GetChangeCount();
  if (walk.request.names.size() > 1) {
    walk.request.includes_base = walk.request.base == kRootDirectoryId;
    SF_CO_ASSIGN_OR_RETURN(
        walk.reply, co_await shard.link().LookUpNames(walk.request, shard.link().GetDeadline()));
  } else {
    const PathReference path{walk.request.base, walk.request.names.front()};
    SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await shard.link().LookUpPath(path));
    walk.reply.files.push_back(std::move(file));
  }
  walk.reply_time = shard.loop().Now();
  walk.is_fetched = true;
  co_return Status();
}

// Returns null unless `call` is likely to look up several names from the root directory on.
WalkPtr PlanRootWalk(Shard& shard, pid_t thread_id, PathCall call) {
  const std::string prefix = shard.mount().connection().mount_point + '/';
  const std::size_t start = call.path.starts_with(prefix) ? prefix.size() : 0;
  const PathReference first{kRootDirectoryId,
                            call.path.substr(start, call.path.find('/', start) - start)};
  const WalkPtr walk = PathWalk::Plan(std::move(call), first);
  if (walk && WillPrepareOpen(shard, thread_id, *walk)) walk->OmitLastNames();
  return walk && walk->request.names.size() > 1 ? walk : nullptr;
}

Task<std::optional<FileInfo>> FindRootDirectory(Shard& shard, fuse_ctx caller) {
  NamespaceHints& hints = shard.mount().hints();
  PathWalks& walks = hints.walks();
  const TimePoint now = shard.loop().Now();
  const WalkPtr recent = walks.FindRootWalk();
  if (recent && now < recent->reply_time + kDirectoryAttributeTimeout) co_return recent->reply.base;
  if (caller.pid == 0 || walks.MayKernelCacheRoot(now) || !shard.link().MayLookUpNames() ||
      hints.leased_names().Find({kRootDirectoryId}, now)) {
    co_return std::nullopt;
  }
  PathCall call = co_await FetchCall(shard, caller.pid);
  WalkPtr walk = walks.Take(caller.pid);
  if (!walk || walk->call != call || !walk->reply.base || !MayRepeat(shard, caller, *walk) ||
      !AllowsSearch(shard, caller, *walk->reply.base)) {
    walk = PlanRootWalk(shard, caller.pid, std::move(call));
    if (!walk) co_return std::nullopt;
    const Status status = co_await FetchWalk(shard, *walk);
    if (!status.ok()) co_return std::nullopt;
  }
  walks.Add(caller.pid, walk);
  co_return walk->reply.base;
}

}  // namespace

Task<Result<WalkPtr>> SelectWalk(Shard& shard, fuse_ctx caller, PathReference path) {
  NamespaceHints& hints = shard.mount().hints();
  const pid_t thread_id = caller.pid;
  const WalkPtr previous = hints.walks().Take(thread_id);
  SF_CO_RETURN_IF_ERROR(co_await ConfirmRepetition(shard, thread_id, path, previous));
  const TimePoint now = shard.loop().Now();
  if (thread_id == 0 || hints.leased_names().Find(path, now)) co_return WalkPtr();
  if (previous && path.base == previous->request.base &&
      path.path == previous->request.names.front() && MayRepeat(shard, caller, *previous)) {
    previous->is_repeated = true;
    previous->answered_count = 0;
  }
  const bool may_continue = previous && hints.walks().MayContinue(*previous, path, now);
  // Otherwise the name is probably the last one, or PrepareOpen will look up the next.
  const FileId known_id = shard.mount().kernel_directories().FindId(path);
  const bool may_begin = known_id != 0 && shard.link().MayLookUpNames() &&
                         !(shard.prepared_opens().HasOtherCreator(thread_id, known_id, now) &&
                           MayDeferCommit(shard, thread_id));
  if (!may_continue && !may_begin) co_return WalkPtr();
  PathCall call;
  if (may_continue && previous->answered_count != 0) {
    LocatedCall located = co_await LocateCall(shard, thread_id, previous->call);
    if (located.first_lookup && !HaveEqualFields(*located.first_lookup, path)) co_return previous;
    call = std::move(located.call);
  } else {
    call = co_await FetchCall(shard, thread_id);
    // MayKernelCacheRoot or ConfirmRepetition shows that it is the same call.
    if (may_continue && call == previous->call) co_return previous;
  }
  const WalkPtr walk = may_begin ? PathWalk::Plan(std::move(call), path) : nullptr;
  if (walk && WillPrepareOpen(shard, thread_id, *walk)) walk->OmitLastNames();
  co_return walk;
}

Task<Result<FileInfo>> LookUpInWalk(Shard& shard, pid_t thread_id, WalkPtr walk, PathReference path,
                                    LookupOrigin& origin) {
  PathWalks& walks = shard.mount().hints().walks();
  const bool is_first = walk && !walk->is_fetched;
  if (!walk || (!is_first && (!walks.MayContinue(*walk, path, shard.loop().Now()) ||
                              ContradictsKernel(shard, path, walk->GetNextResult())))) {
    origin.start_time = shard.loop().Now();
    co_return co_await shard.link().LookUpPath(std::move(path));
  }
  if (is_first) {
    const Status status = co_await FetchWalk(shard, *walk);
    // A restore of etcd has lowered the active format version.
    if (status.code() == EPROTONOSUPPORT)
      co_return co_await LookUpInWalk(shard, thread_id, nullptr, std::move(path), origin);
    SF_CO_RETURN_IF_ERROR(status);
  }
  if (walk->is_repeated && walk->answered_count == 0)
    walks.AddRepeatedRename(thread_id, {walk->call, walk->source_name});
  origin.start_time = walk->start_time;
  origin.has_further_name = walk->answered_count < walk->directory_count;
  Result<FileInfo> file = walk->GetNextResult();
  ++walk->answered_count;
  if (!is_first && file.ok() && file->type == FileType::kDirectory) {
    origin.attribute_expiry = walk->reply_time;
    if (!walks.MayHaveChanged({file->id}, *walk))
      *origin.attribute_expiry += kDirectoryAttributeTimeout;
  }
  walks.Add(thread_id, std::move(walk));
  co_return file;
}

Task<std::optional<FileInfo>> FindWalkedDirectory(Shard& shard, fuse_ctx caller, FileId id) {
  if (id == kRootDirectoryId) co_return co_await FindRootDirectory(shard, caller);
  PathWalks& walks = shard.mount().hints().walks();
  const pid_t thread_id = caller.pid;
  const WalkPtr walk = walks.Take(thread_id);
  if (!walk) co_return std::nullopt;
  const std::span<const FileInfo> files =
      std::span(walk->reply.files).first(std::min(walk->answered_count, walk->reply.files.size()));
  const auto directory = std::ranges::find(files, id, &FileInfo::id);
  // A change through this mount is no obstacle, since the reply has no timeout.
  const bool may_answer = directory != files.end() && walk->call.is_absolute() &&
                          shard.loop().Now() < walk->reply_time + PathWalks::kMaxAttributeAge;
  if (may_answer) {
    const LocatedCall located = co_await LocateCall(shard, thread_id, walk->call);
    if (!located.first_lookup || located.first_lookup->base == id) co_return std::nullopt;
  }
  walks.Add(thread_id, walk);
  co_return may_answer ? std::optional(*directory) : std::nullopt;
}

}  // namespace stripeflow::mount
