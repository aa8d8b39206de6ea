#include "fuse/operations/create_operations.h"

#include <filesystem>
#include <thread>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/callers/caller_intent.h"
#include "fuse/mount.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/handle_operations.h"
#include "fuse/operations/job_operations.h"
#include "fuse/operations/namespace_operations.h"

namespace stripeflow::mount {
namespace {

using OpenPtr = PreparedOpens::OpenPtr;

// A thread that has sent its request may still be runnable.
constexpr Duration kCallPollInterval = 20us;
constexpr int kMaxCallPollCount = 200;

// Returns an empty path unless the thread is in an open with O_CREAT, a removal or a mkdir.
PathCallArguments ReadCallArguments(pid_t thread_id) {
  SystemCallInfo call = ReadSystemCall(thread_id);
  for (int count = 0; call.kind == CallKind::kRunning && count < kMaxCallPollCount; ++count) {
    std::this_thread::sleep_for(kCallPollInterval);
    call = ReadSystemCall(thread_id);
  }
  if (call.may_create_file)
    return {.path = ReadPath(thread_id, call.path_addresses[0]), .flags = call.open_flags};
  if (call.is_mkdir) return {.path = ReadPath(thread_id, call.path_addresses[0]), .is_mkdir = true};
  if (!call.may_remove_file) return {};
  PathCallArguments arguments{.path = ReadPath(thread_id, call.path_addresses[0]),
                              .flags = O_WRONLY | call.open_flags,
                              .is_removal = true};
  if (call.kind != CallKind::kRename) return arguments;
  arguments.target_path = ReadPath(thread_id, call.path_addresses[1]);
  return arguments.target_path.empty() ? PathCallArguments() : arguments;
}

Task<PathCallArguments> FetchArguments(Shard& shard, pid_t thread_id) {
  return RunOnExecutor(shard.loop(), shard.job_executor(),
                       [thread_id] { return ReadCallArguments(thread_id); });
}

// Whether `path` ends in a name that it has only once, in a directory called `directory_name` or in
// its base. The walk's next lookup is then for that name, which ".." could avoid.
bool IsPathInDirectory(const std::filesystem::path& path, const std::string& directory_name,
                       bool may_be_base) {
  const auto first_name = std::ranges::find_if(path, [](const auto& part) { return part != ".."; });
  if (std::find(first_name, path.end(), "..") != path.end()) return false;
  if (!path.has_filename() || path.filename() == "." || path.filename() == "..") return false;
  if (std::ranges::count(path, path.filename()) != 1) return false;
  const std::filesystem::path parent = path.parent_path().lexically_normal();
  return parent.empty() || parent == "." ? may_be_base : parent.filename() == directory_name;
}

std::string FindDirectoryName(Shard& shard, FileId directory) {
  if (directory == kRootDirectoryId) {
    return std::filesystem::path(shard.mount().connection().mount_point).filename();
  }
  return shard.mount().kernel_directories().FindPath(directory).value_or(PathReference()).path;
}

Task<BackingId> RegisterBackingFile(Shard& shard, FileId id) {
  BackingConnection* backing = shard.mount().connection().backing;
  if (backing == nullptr) co_return nullptr;
  const auto register_file = [backing, id] { return backing->RegisterFile(id); };
  const Result<BackingId> result =
      co_await RunOnExecutor(shard.loop(), shard.executor(), register_file);
  co_return result.ok() ? *result : nullptr;
}

Task<Result<PrepareCreateReply>> SendPreparation(Shard& shard, const PathReference& path) {
  return shard.link().CallMeta(PrepareCreateRequest{
      path.base, path.path, {shard.options().stripe_size, shard.options().stripe_count}});
}

Task<Status> FetchName(Shard& shard, OpenPtr open) {
  open->is_fetching = true;
  Status status(ECANCELED, "the lookup was cancelled");
  const ScopeExit end_fetch([&] {
    open->is_fetching = false;
    open->is_outdated |= !status.ok();
    shard.prepared_opens().changed().NotifyAll();
  });
  open->start_time = shard.loop().Now();
  Result<PrepareCreateReply> reply = co_await SendPreparation(shard, open->path);
  if (reply.ok()) {
    open->reply = std::move(*reply);
    open->backing_id = nullptr;
    if (open->reply.reservation && NeedsBackingFile(open->arguments.flags))
      open->backing_id = co_await RegisterBackingFile(shard, open->reply.reservation->id);
  }
  status = reply.status();
  co_return status;
}

// Returns the removal in `directory` that `thread_id` is in, or the open that has still to look up
// a name there. It may be from an earlier call with the same path, whose walk has left the
// directory by a symlink.
Task<OpenPtr> FindCurrentOpen(Shard& shard, pid_t thread_id, FileId directory) {
  PreparedOpens& opens = shard.prepared_opens();
  const OpenPtr open = opens.Find(thread_id);
  if (!open || open->path.base != directory) co_return nullptr;
  if (open->is_looked_up && open->arguments.is_open()) co_return nullptr;
  const PathCallArguments arguments = co_await FetchArguments(shard, thread_id);
  if (arguments != open->arguments) {
    opens.Take(thread_id);
    co_return nullptr;
  }
  while (open->is_fetching || (open->target && open->target->is_fetching))
    co_await opens.changed().Wait();
  co_return open;
}

// Returns null unless the caller is in an open with O_CREAT or a removal, with names in
// `directory`.
Task<OpenPtr> InspectCaller(Shard& shard, const Request& request, FileId directory,
                            const std::string& name) {
  const auto inspect = [&jobs = shard.mount().jobs(), caller = request.caller(), directory,
                        directory_name = name.empty() ? FindDirectoryName(shard, directory) : name,
                        may_be_base = name.empty(), now = shard.loop().Now()]() -> OpenPtr {
    const PathCallArguments arguments = ReadCallArguments(caller.pid);
    const std::filesystem::path path = arguments.path;
    if (!IsPathInDirectory(path, directory_name, may_be_base)) return nullptr;
    PreparedOpen open{
        .path = {directory, path.filename()}, .arguments = arguments, .check_time = now};
    if (const std::filesystem::path target = arguments.target_path; !target.empty()) {
      if (target.parent_path() != path.parent_path() ||
          !IsPathInDirectory(target, directory_name, may_be_base)) {
        return nullptr;
      }
      open.target = std::make_shared<PreparedOpen>(
          PreparedOpen{.path = {directory, target.filename()}, .arguments = arguments});
    } else if (arguments.is_open()) {
      Result<JobSettings> job = jobs.FindJobs(caller);
      if (!job.ok()) return nullptr;
      open.job = std::move(*job);
    }
    open.caller = DescribeCaller(caller);
    return std::make_shared<PreparedOpen>(std::move(open));
  };
  return RunOnExecutor(shard.loop(), shard.job_executor(), inspect);
}

// A walk that the kernel ends with EACCES would leave the result for a later system call.
bool WillLookUp(Shard& shard, const PreparedOpen& open) {
  FileInfo directory = open.reply.directory;
  shard.mount().directories().PrepareReply(directory, shard.loop().Now());
  return !open.caller->has_unknown_groups && CheckEntryCreation(*open.caller, directory).ok();
}

Result<FileInfo> GetLookupResult(const PreparedOpen& open) {
  if (open.reply.file) return *open.reply.file;
  return MakeSystemError(open.path.path, ENOENT);
}

// The ranks that open one shared file all need this, and the first does it for the others.
Task<Status> RefetchName(Shard& shard, pid_t thread_id, OpenPtr open) {
  PreparedOpens& opens = shard.prepared_opens();
  open->is_outdated = false;
  opens.Add(thread_id, open);
  const ScopeExit remove_open([&] {
    if (opens.Find(thread_id) == open) opens.Take(thread_id);
  });
  SF_CO_RETURN_IF_ERROR(co_await FetchName(shard, open));
  if (open->reply.file && !open->is_outdated && opens.Find(thread_id) == open)
    opens.ShareResult(*open);
  co_return Status();
}

// The commit of PreparedOpens::BeginCommit. `creation` belongs to the shard of the reserved id.
Task<Status> CommitCreate(Shard& shard, CreateRequest create, int flags,
                          std::shared_ptr<FileCreation> creation) {
  PreparedOpens& opens = shard.prepared_opens();
  const Result<CreateReply> reply = co_await SendCreate(shard, create);
  shard.mount().hints().ForgetDirectory(create.path.base);
  opens.EndCommit(create.path);
  const int error = reply.status().code();
  Result<FileInfo> outcome = Status(ESTALE, reply.status().message());
  if (reply.ok()) {
    outcome = reply->file;
  } else if (error == kPreconditionError) {
    // They would all fail in the same way, and then commit one at a time.
    for (const OpenPtr& open : opens.ListByRevision(create.reservation->view_revision))
      shard.RunDetached(FetchName(shard, open));
  } else if (error != EEXIST || (flags & O_EXCL) != 0) {
    outcome = reply.status();
  }
  shard.mount().GetShard(create.reservation->id).Post([creation, outcome] {
    creation->outcome = outcome;
    creation->finished.NotifyAll();
  });
  co_return Status();
}

void DeferCreate(Shard& shard, Request& request, PreparedOpen& open, mode_t mode, int flags) {
  CreateRequest create =
      MakeCreateRequest(shard, open.path, FileType::kRegular, mode, *open.caller);
  create.umask = request.caller().umask;
  create.reservation = open.reply.reservation;
  FileInfo info{.id = open.reply.reservation->id,
                .mode = create.mode,
                .uid = create.uid,
                .gid = create.gid,
                .parent = open.path.base,
                .name = open.path.path,
                .layout = open.reply.reservation->layout};
  InheritAttributes(open.reply.directory, create, info);
  Shard& owner = shard.mount().GetShard(info.id);
  const auto creation = std::make_shared<FileCreation>(owner.loop(), request.caller().pid);
  shard.mount().hints().ForgetLookup(request.caller().pid);
  shard.prepared_opens().BeginCommit(open.path);
  OpenUncommitted(
      shard.mount(), request,
      {std::move(info), flags, open.job, shard.loop().Now(), creation, open.backing_id});
  shard.RunDetached(CommitCreate(shard, std::move(create), flags, creation));
}

// `name` is that of `directory` in a lookup request, or empty for a getattr request.
Task<std::optional<FileInfo>> PrepareOpenIn(Shard& shard, const Request& request, FileId directory,
                                            std::string name) {
  PreparedOpens& opens = shard.prepared_opens();
  const pid_t thread_id = request.caller().pid;
  OpenPtr open = co_await FindCurrentOpen(shard, thread_id, directory);
  if (open && !open->IsUsable()) co_return std::nullopt;
  if (!open) {
    if (!MayDeferCommit(shard, thread_id) ||
        !opens.RecordVisit(thread_id, directory, shard.loop().Now())) {
      co_return std::nullopt;
    }
    open = co_await InspectCaller(shard, request, directory, name);
    if (!open) {
      opens.RecordMiss(thread_id, directory);
      co_return std::nullopt;
    }
    opens.Add(thread_id, open);
    std::vector<Task<Status>> fetches;
    for (OpenPtr entry = open; entry; entry = entry->target) {
      entry->is_outdated = opens.IsCommitPending(entry->path);
      fetches.push_back(FetchName(shard, entry));
    }
    co_await WhenAll(std::move(fetches));
  }
  if (open->reply.directory.id == directory && WillLookUp(shard, *open))
    co_return open->reply.directory;
  opens.Take(thread_id);
  co_return std::nullopt;
}

// Returns the part of `removal` that answers a lookup of `name`, or null. A usable source commits
// the mount to its target's result too.
OpenPtr SelectRemovalAnswer(const OpenPtr& removal, const std::string& name) {
  if (!removal->is_looked_up)
    return removal->path.path == name && removal->IsUsable() ? removal : nullptr;
  const OpenPtr& target = removal->target;
  return target && target->path.path == name ? target : nullptr;
}

Task<Result<FileInfo>> ResolveName(Shard& shard, const Request& request, PathReference path,
                                   PathWalks::WalkPtr walk, LookupOrigin& origin) {
  PreparedOpens& opens = shard.prepared_opens();
  const pid_t thread_id = request.caller().pid;
  OpenPtr open = co_await FindCurrentOpen(shard, thread_id, path.base);
  NamespaceHints& hints = shard.mount().hints();
  hints.SetUnverifiedName(thread_id, std::nullopt);
  if (open && !open->arguments.is_open()) {
    const OpenPtr answer = SelectRemovalAnswer(open, path.path);
    if (answer && MayDeferCommit(shard, thread_id)) {
      answer->is_looked_up = true;
      open->check_time = shard.loop().Now();
      origin.start_time = answer->start_time;
      co_return GetLookupResult(*answer);
    }
    open = nullptr;
  }
  if (open && open->path.path != path.path) open = nullptr;
  opens.Take(thread_id);
  // ENOENT would make the kernel drop the name of the file that it is opening.
  while (opens.IsCommitPending(path)) co_await opens.changed().Wait();
  if (open && open->IsUsable() && MayDeferCommit(shard, thread_id)) {
    if (const std::optional<FileInfo>& file = open->reply.file) {
      opens.ShareResult(*open);
      hints.SetUnverifiedName(
          thread_id, UnverifiedName{path, file->id, open->reply.directory.permission_version});
    }
  } else if (open) {
    SF_CO_RETURN_IF_ERROR(co_await RefetchName(shard, thread_id, open));
  } else {
    // Each change of a name through this mount starts with its lookup.
    opens.MarkOutdated(path);
    if (!MayDeferCommit(shard, thread_id) ||
        !opens.HasOtherCreator(thread_id, path.base, shard.loop().Now())) {
      co_return co_await LookUpInWalk(shard, thread_id, std::move(walk), std::move(path), origin);
    }
    open = std::make_shared<PreparedOpen>(PreparedOpen{.path = std::move(path)});
    SF_CO_RETURN_IF_ERROR(co_await FetchName(shard, open));
  }
  origin.start_time = open->start_time;
  if (open->reply.reservation) {
    open->is_looked_up = true;
    open->check_time = shard.loop().Now();
    opens.Add(thread_id, open);
  }
  co_return GetLookupResult(*open);
}

}  // namespace

bool MayDeferCommit(Shard& shard, pid_t thread_id) {
  return thread_id != 0 &&
         !shard.mount().retries().MayBeRetryingOpen(thread_id, shard.loop().Now());
}

Task<std::optional<FileInfo>> PrepareOpen(Shard& shard, const Request& request, FileId directory) {
  return PrepareOpenIn(shard, request, directory, /*name=*/"");
}

Task<Result<FileInfo>> LookUpName(Shard& shard, const Request& request, PathReference path,
                                  LookupOrigin& origin) {
  SF_CO_ASSIGN_OR_RETURN(const PathWalks::WalkPtr walk,
                         co_await SelectWalk(shard, request.caller(), path));
  Task<Result<FileInfo>> lookup = ResolveName(shard, request, path, walk, origin);
  if (walk && walk->answered_count + 1 != walk->directory_count) co_return co_await lookup;
  lookup.Start();
  // The name usually still leads to this directory, so the two calls can overlap.
  const FileId known_id = shard.mount().kernel_directories().FindId(path);
  if (known_id != 0) co_await PrepareOpenIn(shard, request, known_id, path.path);
  Result<FileInfo> file = co_await lookup;
  const FileId directory = file.ok() && file->type == FileType::kDirectory ? file->id : 0;
  if (directory == known_id) co_return file;
  if (known_id != 0) shard.prepared_opens().Take(request.caller().pid);
  if (directory != 0) co_await PrepareOpenIn(shard, request, directory, path.path);
  co_return file;
}

Task<Status> CreateAndOpen(Shard& shard, Request& request, PathReference path, mode_t mode,
                           int flags) {
  PreparedOpens& opens = shard.prepared_opens();
  const fuse_ctx caller = request.caller();
  const OpenPtr open = opens.Take(caller.pid);
  opens.MarkOutdated(path);
  opens.RecordCreate(caller.pid, path.base, shard.loop().Now());
  const bool is_deferred = open && open->is_looked_up && open->arguments.is_open() &&
                           HaveEqualFields(open->path, path) && MayDeferCommit(shard, caller.pid);
  shard.mount().retries().EndOpenRetry(caller.pid);
  if (is_deferred) {
    if (!open->caller) {
      SF_CO_ASSIGN_OR_RETURN(open->job, co_await FindCallerJobs(shard, request));
      open->caller = DescribeCaller(caller);
    }
    DeferCreate(shard, request, *open, mode, flags);
    co_return Status();
  }
  SF_CO_ASSIGN_OR_RETURN(const JobSettings job, co_await FindCallerJobs(shard, request));
  const TimePoint start_time = shard.loop().Now();
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await CreateFile(shard, request, path, mode));
  Shard& owner = shard.mount().GetShard(info.id);
  const auto creation = std::make_shared<FileCreation>(owner.loop(), caller.pid);
  creation->outcome = info;
  owner.Submit(std::move(request), OpenCreated, NewFile{info, flags, job, start_time, creation});
  co_return Status();
}

std::optional<PreparedVersions> TakePreparedRemoval(Shard& shard, pid_t thread_id,
                                                    const PathReference& path) {
  const OpenPtr removal = shard.prepared_opens().Take(thread_id);
  if (!removal || !removal->arguments.is_removal || !HaveEqualFields(removal->path, path))
    return std::nullopt;
  const OpenPtr& target = removal->target;
  if (!removal->is_looked_up || (target && !target->is_looked_up)) return std::nullopt;
  PreparedVersions versions{.source = GetEntryVersion(*removal->reply.file)};
  if (target && target->reply.file) versions.target = GetEntryVersion(*target->reply.file);
  return versions;
}

Task<> WaitForCommits(Shard& shard, FileId directory) {
  PreparedOpens& opens = shard.prepared_opens();
  const std::vector<PathReference> paths = opens.ListPendingCommits(directory);
  for (const PathReference& path : paths) {
    while (opens.IsCommitPending(path)) co_await opens.changed().Wait();
  }
}

Task<Result<std::optional<FileInfo>>> WaitForCreation(Shard& shard, Request& request, FileId id) {
  const std::shared_ptr<FileNode> node = shard.files().Find(id);
  if (!node || !node->creation) co_return std::optional<FileInfo>();
  const std::shared_ptr<FileCreation> creation = node->creation;
  const bool is_creator = creation->thread_id == request.caller().pid && node->open_count != 0;
  if (is_creator) {
    request.SetIoCall({.name = "create", .file = id, .kind = IoCallKind::kMetadata});
    // A program that repeats the open after EINTR would get EEXIST.
    request.SetInterruptPolicy(InterruptPolicy::kFatalSignal);
  }
  while (!creation->outcome) co_await creation->finished.Wait();
  const Result<FileInfo>& outcome = *creation->outcome;
  // After a timeout, the commit may have been applied.
  if (!outcome.ok() && outcome.status().code() != ETIMEDOUT) node->is_unlinked = true;
  if (!is_creator) co_return std::optional<FileInfo>();
  node->creation = nullptr;
  SF_CO_RETURN_IF_ERROR(outcome);
  node->UpdatePermissions(*outcome);
  // The permission check needs no size.
  SaveLookupResult(shard, request.caller().pid, *node, {.info = *outcome, .is_new_file = true});
  co_return std::optional(*outcome);
}

Task<Status> VerifyOpenedName(Shard& shard, const Request& request, FileId id) {
  const pid_t thread_id = request.caller().pid;
  const auto name = shard.mount().hints().TakeUnverifiedName(thread_id, id);
  if (!name) co_return Status();
  // The open may have failed before its permission check, and this may be a later fstat.
  const SystemCallInfo call = co_await WaitForSystemCall(shard, thread_id);
  if (!call.may_create_file && call.kind != CallKind::kUnreadable) co_return Status();
  const Result<PrepareCreateReply> reply = co_await SendPreparation(shard, name->path);
  if (reply.status().code() != ENOENT) SF_CO_RETURN_IF_ERROR(reply);
  if (!reply.ok() || !reply->file || reply->file->id != id ||
      reply->directory.permission_version != name->directory_permission_version) {
    co_return MakeError(ESTALE, "name={:?} has changed since its lookup", name->path.path);
  }
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, shard.files().Update(*reply->file));
  SaveLookupResult(shard, thread_id, *node,
                   {.info = *reply->file, .precedes_truncate = (call.open_flags & O_TRUNC) != 0});
  co_return Status();
}

}  // namespace stripeflow::mount
