#include "fuse/operations/walk_operations.h"

#include <span>

#include "base/run_on_executor.h"
#include "fuse/mount.h"
#include "fuse/operations/create_operations.h"

namespace stripeflow::mount {
namespace {

using WalkPtr = PathWalks::WalkPtr;

Task<PathCall> FetchCall(Shard& shard, pid_t thread_id) {
  return RunOnExecutor(shard.loop(), shard.job_executor(),
                       [thread_id] { return ReadPathCall(thread_id); });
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
  co_return Status();
}

}  // namespace

Task<WalkPtr> SelectWalk(Shard& shard, pid_t thread_id, PathReference path) {
  NamespaceHints& hints = shard.mount().hints();
  const TimePoint now = shard.loop().Now();
  const WalkPtr previous = hints.walks().Take(thread_id);
  if (thread_id == 0 || hints.leased_names().Find(path, now)) co_return nullptr;
  const bool may_continue = previous && hints.walks().MayContinue(*previous, path, now);
  // Otherwise the name is probably the last one, or PrepareOpen will look up the next.
  const FileId known_id = shard.mount().kernel_directories().FindId(path);
  const bool may_begin = known_id != 0 && shard.link().MayLookUpNames() &&
                         !(shard.prepared_opens().HasOtherCreator(thread_id, known_id, now) &&
                           MayDeferCommit(shard, thread_id));
  if (!may_continue && !may_begin) co_return nullptr;
  PathCall call = co_await FetchCall(shard, thread_id);
  if (may_continue && call == previous->call) co_return previous;
  const WalkPtr walk = may_begin ? PathWalk::Plan(std::move(call), path, previous.get()) : nullptr;
  if (walk && WillPrepareOpen(shard, thread_id, *walk)) walk->OmitLastNames();
  co_return walk;
}

Task<Result<FileInfo>> LookUpInWalk(Shard& shard, pid_t thread_id, WalkPtr walk, PathReference path,
                                    LookupOrigin& origin) {
  PathWalks& walks = shard.mount().hints().walks();
  const bool is_first = walk && walk->answered_count == 0;
  if (!walk || (!is_first && (!walks.MayContinue(*walk, path, shard.loop().Now()) ||
                              ContradictsKernel(shard, path, walk->GetNextResult())))) {
    origin.start_time = shard.loop().Now();
    co_return co_await shard.link().LookUpPath(std::move(path));
  }
  if (is_first) SF_CO_RETURN_IF_ERROR(co_await FetchWalk(shard, *walk));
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

Task<std::optional<FileInfo>> FindWalkedDirectory(Shard& shard, pid_t thread_id, FileId id) {
  PathWalks& walks = shard.mount().hints().walks();
  if (id == kRootDirectoryId) {
    const WalkPtr walk = walks.FindRootWalk();
    const bool is_recent =
        walk && shard.loop().Now() < walk->reply_time + kDirectoryAttributeTimeout;
    co_return is_recent ? walk->reply.base : std::nullopt;
  }
  const WalkPtr walk = walks.Take(thread_id);
  if (!walk) co_return std::nullopt;
  const std::span<const FileInfo> files =
      std::span(walk->reply.files).first(std::min(walk->answered_count, walk->reply.files.size()));
  const auto directory = std::ranges::find(files, id, &FileInfo::id);
  // The same relative path could start at that directory in a later call.
  const bool may_answer = directory != files.end() && walk->call.is_absolute() &&
                          !walks.MayHaveChanged({id}, *walk) &&
                          shard.loop().Now() < walk->reply_time + PathWalks::kMaxAttributeAge;
  if (may_answer) {
    const PathCall call = co_await FetchCall(shard, thread_id);
    if (call != walk->call) co_return std::nullopt;
  }
  walks.Add(thread_id, walk);
  co_return may_answer ? std::optional(*directory) : std::nullopt;
}

}  // namespace stripeflow::mount
