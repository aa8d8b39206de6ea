#include "fuse/operations/namespace_operations.h"

#include <cstdio>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/callers/caller.h"
#include "fuse/mount.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/create_operations.h"
#include "fuse/operations/listing_prefetch.h"
#include "fuse/operations/orphan_operations.h"
#include "fuse/operations/quota_operations.h"
#include "mount_protocol/removal_ioctl.h"
#include "protocol/extended_attribute_messages.h"

namespace stripeflow::mount {
namespace {

// How long a thread that the mount cannot see may take to process a reply.
constexpr Duration kHiddenThreadReplyTime = 2s;

Result<FileType> ToFileType(mode_t mode) {
  if (S_ISREG(mode)) return FileType::kRegular;
  if (S_ISDIR(mode)) return FileType::kDirectory;
  if (S_ISLNK(mode)) return FileType::kSymlink;
  return MakeError(EPERM, "the file type of mode={:o} is not supported", mode);
}

// A slow reply may be the stored outcome of an earlier copy of the request.
void SaveDirectory(Shard& shard, const std::optional<FileInfo>& directory, TimePoint start_time) {
  const TimePoint now = shard.loop().Now();
  if (directory && now - start_time < kMaxDirectoryAttributeAge) {
    shard.mount().hints().SaveDirectory(*directory, now);
  }
}

// A change that has been sent may apply whatever its caller does, and a program that repeats it
// after EINTR would get EEXIST or ENOENT.
void ForbidInterruption(Request& request) {
  request.SetInterruptPolicy(InterruptPolicy::kFatalSignal);
}

FileId GetUnlinkedFile(const RemoveRequest& request) { return request.expected.file; }
FileId GetUnlinkedFile(const RenameRequest& request) { return request.expected_target.file; }

void RecordChange(Shard& shard, const PathReference& path) {
  shard.mount().hints().walks().RecordChange(path);
}
void RecordChange(Shard& shard, const RemoveRequest& request) { RecordChange(shard, request.path); }
void RecordChange(Shard& shard, const RenameRequest& request) {
  RecordChange(shard, request.source);
  RecordChange(shard, request.target);
}

// For the versions of TakePreparedRemoval.
template <typename MetaRequest>
Task<Result<RemoveReply>> SendPrepared(ClusterLink& link, MetaRequest request,
                                       std::atomic<FileId>& unlinked_file) {
  unlinked_file = GetUnlinkedFile(request);
  Result<RemoveReply> reply = co_await link.CallMeta(request);
  if (reply.status().code() == kPreconditionError)
    co_return Status(ESTALE, reply.status().message());
  co_return reply;
}

Task<Result<RemoveReply>> SendUnprepared(ClusterLink& link, RemoveRequest request,
                                         std::atomic<FileId>& unlinked_file) {
  return link.meta().Remove(std::move(request), link.GetDeadline(), &unlinked_file);
}

Task<Result<RemoveReply>> SendUnprepared(ClusterLink& link, RenameRequest request,
                                         std::atomic<FileId>& unlinked_file) {
  return link.meta().Rename(std::move(request), link.GetDeadline(), &unlinked_file);
}

// Sends a RemoveRequest or RenameRequest. The file that loses its name always becomes an orphan
// first, so that opening a file needs no call to the metadata service. Returns that file, or 0.
template <typename MetaRequest>
Task<Result<FileId>> RemoveName(Shard& shard, RemovalTable::Removal& removal, MetaRequest request,
                                bool is_prepared) {
  ClusterLink& link = shard.link();
  Orphan orphan{.pin = link.PinSession()};
  SF_CO_ASSIGN_OR_RETURN(orphan.session, co_await link.session().Open(link.GetDeadline()));
  request.orphan_session = orphan.session;
  co_await shard.releases().SendDelayedReleases();
  const TimePoint start_time = shard.loop().Now();
  std::optional<FileId> orphan_id;  // Set once the outcome is known.
  // It also runs if the call is cancelled, after which the request may still be applied.
  const ScopeExit post_adoption([&] {
    const FileId id = orphan_id.value_or(removal.file);
    if (id == 0) return;
    shard.mount().retries().EndHold(removal.thread_id, id);
    // The removals of RemoveNames have no path.
    orphan.is_known_to_kernel = orphan_id && !removal.path.path.empty();
    auto* adopt = orphan_id ? AdoptOrphan : AdoptPossibleOrphan;
    Shard& owner = shard.mount().GetShard(id);
    owner.Post([&owner, adopt, id, orphan] { adopt(owner, id, orphan); });
  });
  Task<Result<RemoveReply>> call = is_prepared ? SendPrepared(link, request, removal.file)
                                               : SendUnprepared(link, request, removal.file);
  const Result<RemoveReply> reply = co_await call;
  RecordChange(shard, request);
  if (const FileId id = removal.file; reply.ok() && id != 0 && reply->removed_file == 0) {
    Shard& owner = shard.mount().GetShard(id);
    owner.Post([&owner, id] {
      if (const std::shared_ptr<FileNode> node = owner.files().Find(id)) node->has_lost_link = true;
    });
  }
  if (reply.status().code() != ETIMEDOUT) orphan_id = reply.ok() ? reply->removed_file : 0;
  if (reply.status().code() == kSessionLostError) {
    link.session().MarkLost(orphan.session);
    co_return co_await RemoveName(shard, removal, request, is_prepared);
  }
  SF_CO_RETURN_IF_ERROR(reply);
  SaveDirectory(shard, reply->directory, start_time);
  co_return reply->removed_file;
}

Task<> KeepUntilReplyIsProcessed(Shard& shard, std::shared_ptr<RemovalTable::Removal> removal) {
  if (removal->thread_id == 0) co_await SleepFor(shard.loop(), kHiddenThreadReplyTime);
  const auto wait = [thread_id = removal->thread_id] {
    WaitUntilReplyIsProcessed(thread_id);
    return true;
  };
  co_await RunOnExecutor(shard.loop(), shard.executor(), wait);
}

// `orphan_id` is the result of RemoveName.
void ReplyToRemoval(Shard& shard, Request& request, std::shared_ptr<RemovalTable::Removal> removal,
                    FileId orphan_id) {
  request.ReplyStatus(0);
  if (removal->file != orphan_id)
    shard.RunUntilShutdown(KeepUntilReplyIsProcessed(shard, std::move(removal)));
}

Task<Status> SendDirectoryRemoval(Shard& shard, RemoveRequest remove) {
  SF_CO_ASSIGN_OR_RETURN(const RemoveReply reply,
                         co_await shard.link().meta().Remove(remove, shard.link().GetDeadline()));
  RecordChange(shard, remove);
  shard.mount().kernel_directories().RecordRemoval(remove.path, reply.removed_file);
  co_return Status();
}

// The kernel does not learn of it, as if another mount had removed the name.
Task<Status> SendRemoval(Shard& shard, pid_t thread_id, RemoveRequest remove) {
  if (remove.is_directory) co_return co_await SendDirectoryRemoval(shard, remove);
  RemovalTable::Removal removal{.thread_id = thread_id};
  co_return (co_await RemoveName(shard, removal, remove, /*is_prepared=*/false)).status();
}

// The metadata service refuses a new name for a file whose buffered write has failed, so it must
// know the outcome of each.
Task<Status> SettleBufferedWrites(Shard& shard, Request& request, FileId id) {
  const std::shared_ptr<FileNode> node = shard.files().Find(id);
  if (!node) co_return Status();
  ForbidInterruption(request);
  co_await node->write_behind.DrainAndRemoveIntent();
  const std::optional<Status>& failure = node->write_behind.failure_marker().pending_failure();
  co_return failure ? MakeFailedWriteError(id, failure->message()) : Status();
}

Task<Status> SendRename(Shard& shard, Request& request, RenameRequest rename, bool is_prepared) {
  for (const FileId id : {rename.source.base, rename.target.base})
    shard.mount().hints().ForgetDirectory(id);
  ForbidInterruption(request);
  const auto removal = shard.mount().removals().BeginRemoval(request.caller().pid, rename.target);
  const ScopeExit mark_outdated([&] {
    shard.prepared_opens().MarkOutdated(rename.source);
    shard.prepared_opens().MarkOutdated(rename.target);
  });
  SF_CO_ASSIGN_OR_RETURN(const FileId removed_id,
                         co_await RemoveName(shard, *removal, rename, is_prepared));
  if (request.caller().pid == 0) {
    shard.mount().hints().aliases().RecordHiddenRename(rename.target, shard.loop().Now());
  }
  shard.mount().kernel_directories().RecordRename(rename.source, rename.target, removed_id);
  ReplyToRemoval(shard, request, removal, removed_id);
  co_return Status();
}

// Runs on the shard of `source_id`.
Task<Status> SettleAndRename(Shard& shard, Request& request, FileId source_id, RenameRequest rename,
                             bool is_prepared) {
  SF_CO_RETURN_IF_ERROR(co_await SettleBufferedWrites(shard, request, source_id));
  co_return co_await ContinueOn(shard.mount().GetNamespaceShard(), shard, request, SendRename,
                                std::move(rename), is_prepared);
}

}  // namespace

CreateRequest MakeCreateRequest(const Shard& shard, PathReference path, FileType type, mode_t mode,
                                const Caller& caller) {
  return {.path = std::move(path),
          .type = type,
          .mode = mode & ALLPERMS,
          .uid = caller.uid,
          .gid = caller.gid,
          .default_striping = {shard.options().stripe_size, shard.options().stripe_count},
          .caller = caller};
}

Task<Result<CreateReply>> SendCreate(Shard& shard, const CreateRequest& create) {
  const Result<QuotaReservation> reservation = co_await ChargeNewFile(shard, create);
  if (reservation.status().code() == EDQUOT) {
    // The count may include a file that another mount has just created under this name.
    const Result<FileInfo> file = co_await shard.link().LookUpPath(create.path);
    if (file.ok()) co_return MakeSystemError(create.path.path, EEXIST);
  }
  SF_CO_RETURN_IF_ERROR(reservation);
  shard.mount().hints().ForgetDirectory(create.path.base);
  Result<CreateReply> reply = co_await shard.link().CallMeta(create);
  RecordChange(shard, create.path);
  co_return reply;
}

Task<Result<FileInfo>> CreateFile(Shard& shard, Request& request, PathReference path, mode_t mode,
                                  std::string symlink_target) {
  const fuse_ctx caller = request.caller();
  SF_CO_ASSIGN_OR_RETURN(const FileType type, ToFileType(mode));
  CreateRequest create =
      MakeCreateRequest(shard, std::move(path), type, mode, DescribeCaller(caller));
  create.umask = caller.umask;
  create.symlink_target = std::move(symlink_target);
  ForbidInterruption(request);
  shard.mount().hints().ForgetLookup(caller.pid);
  const TimePoint start_time = shard.loop().Now();
  SF_CO_ASSIGN_OR_RETURN(CreateReply reply, co_await SendCreate(shard, create));
  SaveDirectory(shard, reply.directory, start_time);
  co_return std::move(reply.file);
}

Task<Status> MakeNode(Shard& shard, Request& request, PathReference path, mode_t mode,
                      std::string symlink_target) {
  shard.prepared_opens().Take(request.caller().pid);
  const ScopeExit mark_outdated([&] { shard.prepared_opens().MarkOutdated(path); });
  SF_CO_ASSIGN_OR_RETURN(FileInfo info,
                         co_await CreateFile(shard, request, path, mode, symlink_target));
  shard.mount().directories().PrepareReply(info, shard.loop().Now());
  shard.mount().kernel_directories().RecordLookup(path, info);
  const fuse_entry_param entry = MakeEntry(info, 0);
  request.Reply(fuse_reply_entry, &entry);
  co_return Status();
}

Task<Status> Link(Shard& shard, Request& request, FileId id, PathReference path) {
  if (shard.mount().hints().aliases().RecordUse(id)) {
    co_return MakeError(ESTALE, "the source of the link was renamed by another mount");
  }
  SF_CO_RETURN_IF_ERROR(co_await SettleBufferedWrites(shard, request, id));
  shard.mount().hints().ForgetDirectory(path.base);
  shard.mount().hints().ForgetLookup(request.caller().pid);
  ForbidInterruption(request);
  const LinkRequest link{id, std::move(path), DescribeCaller(request.caller())};
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().CallMeta(link));
  RecordChange(shard, link.path);
  std::uint64_t size = 0;
  if (info.type == FileType::kRegular) {
    SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, shard.files().Update(info));
    // As in setattr, the kernel holds the inode's lock and always stores this size.
    size = co_await node->kernel_size.PrepareSetattr(request.caller().pid);
  }
  const fuse_entry_param entry = MakeEntry(info, size);
  request.Reply(fuse_reply_entry, &entry);
  co_return Status();
}

Task<Status> ReadSymlink(Shard& shard, Request& request, FileId id) {
  SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpFile(id));
  request.Reply(fuse_reply_readlink, info.symlink_target.c_str());
  co_return Status();
}

Task<Status> Unlink(Shard& shard, Request& request, PathReference path) {
  NamespaceHints& hints = shard.mount().hints();
  hints.ForgetDirectory(path.base);
  RemoveRequest remove{.path = std::move(path), .caller = DescribeCaller(request.caller())};
  remove.expected = hints.TakeLookup(request.caller().pid, remove.path).value_or(EntryVersion());
  const auto prepared = TakePreparedRemoval(shard, request.caller().pid, remove.path);
  if (prepared) remove.expected = prepared->source;
  hints.ForgetLookup(request.caller().pid);
  AdvanceListingByRemoval(shard, request.caller().pid, remove.path.base, remove.expected.file);
  ForbidInterruption(request);
  const auto removal = shard.mount().removals().BeginRemoval(request.caller().pid, remove.path);
  const ScopeExit mark_outdated([&] { shard.prepared_opens().MarkOutdated(remove.path); });
  SF_CO_ASSIGN_OR_RETURN(const FileId removed_id,
                         co_await RemoveName(shard, *removal, remove, prepared.has_value()));
  hints.RecordRemoval(request.caller().pid, remove.path.base, shard.loop().Now());
  ReplyToRemoval(shard, request, removal, removed_id);
  co_return Status();
}

Task<Status> RemoveDirectory(Shard& shard, Request& request, PathReference path) {
  shard.mount().hints().ForgetDirectory(path.base);
  shard.mount().hints().ForgetLookup(request.caller().pid);
  const RemoveRequest remove{
      .path = std::move(path), .is_directory = true, .caller = DescribeCaller(request.caller())};
  ForbidInterruption(request);
  SF_CO_RETURN_IF_ERROR(co_await SendDirectoryRemoval(shard, remove));
  shard.mount().hints().RecordRemoval(request.caller().pid, remove.path.base, shard.loop().Now());
  co_return Status();
}

Task<Status> RemoveNames(Shard& shard, Request& request, FileId directory, std::string names,
                         bool are_directories) {
  NamespaceHints& hints = shard.mount().hints();
  if (!hints.TakeRecentRemoval(request.caller().pid, directory, shard.loop().Now()))
    co_return MakeError(EPERM, "the thread has not just removed a name in file={}", directory);
  RemoveRequest remove{.is_directory = are_directories, .caller = DescribeCaller(request.caller())};
  std::vector<Task<Status>> removals;
  for (std::size_t offset = 0; offset < names.size() && names[offset] != '\0';
       offset += remove.path.path.size() + 1) {
    remove.path = {directory, &names[offset]};
    const std::string& name = remove.path.path;
    if (name.find('/') != std::string::npos || name == "." || name == ".." ||
        removals.size() == RemovalMessage::kMaxNameCount) {
      co_return MakeError(EINVAL, "name={:?} is not a single component, or has an index above {}",
                          name, RemovalMessage::kMaxNameCount - 1);
    }
    removals.push_back(SendRemoval(shard, request.caller().pid, remove));
  }
  ForbidInterruption(request);
  const std::vector<Status> results = co_await WhenAll(std::move(removals));
  // The replies have saved its attributes in any order.
  hints.ForgetDirectory(directory);
  KernelInode(shard.mount().connection(), directory).DiscardPendingReplies();
  for (const Status& result : results) {
    if (!result.ok() && result.code() != ENOENT) co_return result;
  }
  request.Reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return Status();
}

Task<Status> Rename(Shard& shard, Request& request, PathReference source, PathReference target,
                    unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    co_return MakeError(EINVAL, "rename flags={:#x} are not supported", flags);
  }
  // If the kernel's last successful lookup was of the source, it has found no target.
  const EntryVersion source_version =
      shard.mount().hints().TakeLookup(request.caller().pid, source).value_or(EntryVersion());
  shard.mount().hints().ForgetLookup(request.caller().pid);
  const auto prepared = TakePreparedRemoval(shard, request.caller().pid, source);
  const RenameRequest rename{.source = std::move(source),
                             .target = std::move(target),
                             .allows_replace = flags == 0,
                             .expected_source = prepared ? prepared->source : source_version,
                             .expected_target = prepared ? prepared->target : EntryVersion(),
                             .caller = DescribeCaller(request.caller())};
  if (!WriteBehindBudget::IsUsed() && !FailureMarker::HasPendingFailures() &&
      !shard.mount().write_intents().HasIntents())
    co_return co_await SendRename(shard, request, rename, prepared.has_value());
  FileId source_id = rename.expected_source.file;
  if (source_id == 0) {
    ForbidInterruption(request);
    SF_CO_ASSIGN_OR_RETURN(const FileInfo info, co_await shard.link().LookUpPath(rename.source));
    source_id = info.id;
  }
  co_return co_await ContinueOn(shard.mount().GetShard(source_id), shard, request, SettleAndRename,
                                source_id, rename, prepared.has_value());
}

}  // namespace stripeflow::mount
