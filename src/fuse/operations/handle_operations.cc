#include "fuse/operations/handle_operations.h"

#include <linux/fuse.h>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "client/call.h"
#include "fuse/callers/caller.h"
#include "fuse/mount.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/claim_operations.h"
#include "fuse/operations/data_operations.h"
#include "fuse/operations/lock_operations.h"
#include "fuse/operations/orphan_operations.h"
#include "fuse/operations/quota_operations.h"
#include "mount_protocol/interrupting_signals.h"
#include "mount_protocol/system_call.h"
#include "protocol/migration_messages.h"

namespace stripeflow::mount {
namespace {

// How long close waits for the metadata service. The work continues in the background.
constexpr Duration kCloseTimeout = 5s;
// FOPEN_PARALLEL_DIRECT_WRITES of Linux 6.2. Older kernels ignore it.
constexpr std::uint32_t kParallelDirectWrites = 1 << 6;
// FOPEN_PASSTHROUGH of Linux 6.9. With FOPEN_DIRECT_IO it applies only to mmap.
constexpr std::uint32_t kPassthrough = 1 << 7;

// fuse_open_out of Linux 6.9.
struct OpenReply {
  std::uint64_t handle_id = 0;
  std::uint32_t flags = 0;
  std::uint32_t backing_id = 0;
};

struct CreateRequestReply {
  fuse_entry_out entry;
  OpenReply open;
};

// libfuse 3.14 cannot set kParallelDirectWrites, so these replies use the kernel's structures.
OpenReply MakeOpenReply(const Handle& handle) {
  const std::uint32_t flags =
      FOPEN_DIRECT_IO | kParallelDirectWrites | (handle.skips_flush ? FOPEN_NOFLUSH : 0);
  if (handle.node && handle.node->backing.is_attached())
    return {handle.id, flags | kPassthrough, handle.node->backing.id()};
  return {handle.id, flags};
}

fuse_entry_out MakeEntryReply(const FileInfo& info, std::uint64_t size) {
  const struct stat source = MakeEntry(info, 0).attr;
  fuse_entry_out entry{.nodeid = info.id};
  entry.attr.ino = source.st_ino;
  entry.attr.size = size;
  entry.attr.atime = source.st_atim.tv_sec;
  entry.attr.mtime = source.st_mtim.tv_sec;
  entry.attr.ctime = source.st_ctim.tv_sec;
  entry.attr.mode = source.st_mode;
  entry.attr.nlink = source.st_nlink;
  entry.attr.uid = source.st_uid;
  entry.attr.gid = source.st_gid;
  entry.attr.blksize = source.st_blksize;
  return entry;
}

// Returns the settings of a handle for `owner`, without its node. Thread-safe.
Handle MakeHandle(Shard& owner, const FileInfo& info, int flags, JobSettings job) {
  job.uses_write_behind |= owner.options().uses_write_behind || info.uses_write_behind;
  Handle handle{.id = owner.files().AllocateHandleId(), .flags = flags, .job = std::move(job)};
  // A close that takes the inode's lock waits for every write in progress, and every later write
  // waits for it. So it is skipped, unless it has to report buffered writes or release locks.
  handle.skips_flush = owner.mount().connection().flush_takes_lock && !handle.may_buffer();
  return handle;
}

// `settings` are from MakeHandle.
Handle& OpenHandle(Shard& shard, pid_t thread_id, const std::shared_ptr<FileNode>& node,
                   Handle settings) {
  Handle& handle =
      shard.files().OpenHandle(settings.id, node, settings.flags, std::move(settings.job));
  handle.skips_flush = settings.skips_flush && !node->lock_holders.NeedsFlush(thread_id);
  if (handle.can_write() && (handle.flags & O_APPEND) != 0)
    node->kernel_size.RecordAppender(thread_id, /*is_synchronous=*/true);
  if (handle.may_buffer()) shard.mount().leased_blocks().AddBufferingHandle(node->id);
  if (handle.can_write() && !shard.record_checks().contains(node->id))
    shard.record_checks().emplace(
        node->id,
        std::make_shared<RecordCheck>(shard.loop(), node->file->known_size.truncate_revision));
  handle.transfer_path = {&shard, node->file};
  // One event loop would limit the throughput of a file that many processes share.
  if (node->open_count > 1) {
    handle.transfer_path = {&shard.mount().GetShardInRotation(), node->OpenEngineFile()};
  }
  return handle;
}

Handle& OpenFirstHandle(Shard& shard, const std::shared_ptr<FileNode>& node, const NewFile& file,
                        bool is_limited_writer, Handle settings) {
  const pid_t thread_id = file.creation->thread_id;
  node->kernel_size.RecordOpener(is_limited_writer);
  node->kernel_size.RecordCreate(KernelSize::ChooseInitialSize(file.flags, is_limited_writer));
  Handle& handle = OpenHandle(shard, thread_id, node, std::move(settings));
  node->has_all_page_copies = node->read_write_count != 0;
  node->watch.size_time = file.start_time;
  node->RecordModeQuery(file.start_time);
  // The kernel's permission check asks for the attributes before open returns.
  SaveLookupResult(shard, thread_id, *node, {.info = file.info, .is_new_file = true});
  return handle;
}

bool IsBeingKilled(pid_t thread_id) {
  const std::optional<SignalSet> pending = ReadPendingSignals(thread_id);
  return pending && pending->Contains(SIGKILL);
}

Task<bool> AreAllBeingKilled(Shard& shard, std::set<pid_t> process_ids) {
  return RunOnExecutor(shard.loop(), shard.executor(), [process_ids = std::move(process_ids)] {
    return std::ranges::all_of(process_ids, IsBeingKilled);
  });
}

Task<Status> DrainBuffer(WriteBehindBuffer& buffer) {
  co_await buffer.DrainAndRemoveIntent();
  co_return Status();
}

// Once a close has returned, its process can be reaped and started again on another mount. So its
// buffered writes must get no new version from then on (I6), and an early return discards them.
// Only a killed process returns early, if its writes are stalled and share no batch with those of a
// process that is not.
Task<Status> DrainForClose(Shard& shard, Request& request, const Handle& handle) {
  WriteBehindBuffer& buffer = handle.node->write_behind;
  if (buffer.is_empty() && !buffer.has_intent() && !buffer.failure_marker().pending_failure())
    co_return Status();
  const pid_t process_id = ReadProcessId(request.caller().pid);
  const auto is_own = [&](const BufferedWriter& writer) {
    return writer.handle_id == handle.id &&
           (writer.process_id == process_id || writer.process_id == 0 || process_id == 0);
  };
  bool is_drained = false;
  const ScopeExit discard_unless_drained([&] {
    if (is_drained || shard.is_stopping()) return;  // The shutdown flushes the buffer.
    const std::uint64_t failure_count = buffer.failure_count();
    buffer.Discard(is_own);
    if (buffer.failure_count() != failure_count) request.RecordDroppedWrites();
  });
  request.SetInterruptPolicy(InterruptPolicy::kNever);
  RunningTask<Status> drain(shard.loop(), DrainBuffer(buffer));
  while (true) {
    is_drained = co_await drain.WaitUntil(shard.loop().Now() + kInterruptPollInterval);
    if (is_drained) break;
    const bool is_stalled = buffer.progress_time() <= shard.loop().Now() - kInterruptDelay;
    if (!is_stalled || !IsBeingKilled(request.caller().pid)) continue;
    const bool may_discard = co_await AreAllBeingKilled(shard, buffer.ListSharingProcesses(is_own));
    if (may_discard) co_return Status(EINTR, "interrupted");
  }
  request.SetInterruptPolicy(InterruptPolicy::kTerminationOrExit);
  co_return Status();
}

Task<Status> WriteBackAndUnlock(Shard& shard, std::shared_ptr<FileNode> node,
                                LockHolders::Key owner) {
  co_await node->WriteBackStores({});
  co_return co_await ReleaseClosedLocks(shard, node, owner);
}

Task<Status> FinishRelease(Shard& shard, std::shared_ptr<FileNode> node, std::uint64_t handle_id) {
  std::vector<Orphan> orphans;
  if (node->open_count == 0) orphans.swap(node->orphans);
  for (const LockHolders::Key& owner : node->lock_holders.CloseByHandle(handle_id)) {
    std::ignore = co_await ReleaseClosedLocks(shard, node, owner);
  }
  co_await node->write_behind.DrainAndRemoveIntent();
  co_await node->mapped_pages.SecureStores();
  if (node->open_count == 0) co_await node->appender.ReleaseLock();
  for (Orphan& orphan : orphans) AdoptOrphan(shard, node->id, std::move(orphan));
  // The node must not be evicted before that.
  co_await node->write_behind.failure_marker().WaitUntilStored();
  co_return Status();
}

void CloseHandle(Shard& shard, std::uint64_t handle_id) {
  const std::shared_ptr<FileNode> node = shard.files().GetHandle(handle_id).node;
  LeasedBlockTable& leased_blocks = shard.mount().leased_blocks();
  leased_blocks.Remove(node->id, handle_id);
  if (shard.files().GetHandle(handle_id).may_buffer())
    leased_blocks.RemoveBufferingHandle(node->id);
  shard.files().CloseHandle(handle_id);
  node->backing.RemoveExpectedOpen(handle_id);
  if (node->read_write_count == 0) {
    node->mapped_pages.Clear();
    node->has_all_page_copies = false;
  }
  if (node->open_count == 0) {
    if (node->backing.is_mapped()) leased_blocks.RemoveBufferingHandle(node->id);
    node->backing.Detach();
    shard.record_checks().erase(node->id);
  }
  shard.RunDetached(FinishRelease(shard, node, handle_id));
}

template <typename Reply>
void ReplyOrClose(Shard& shard, Request& request, const Handle& handle, const Reply& reply) {
  if (!request.ReplyBytes(std::as_bytes(std::span(&reply, 1)))) CloseHandle(shard, handle.id);
}

void ReplyToCreate(Shard& shard, Request& request, const Handle& handle, const FileInfo& info,
                   std::uint64_t size) {
  const CreateRequestReply reply{MakeEntryReply(info, size), MakeOpenReply(handle)};
  ReplyOrClose(shard, request, handle, reply);
}

// Opens a file that may have data. `created` is set for a create request.
Task<Status> OpenAndReply(Shard& shard, Request& request, std::shared_ptr<FileNode> node, int flags,
                          JobSettings job, const FileInfo* created) {
  SF_CO_RETURN_IF_ERROR(co_await PreventReplacement(shard, *node));
  node->kernel_size.RecordOpener(KernelSize::IsLimitedWriter(request.caller().pid, flags));
  const Handle& handle = OpenHandle(shard, request.caller().pid, node,
                                    MakeHandle(shard, node->last_info(), flags, std::move(job)));
  const ScopeExit close_if_cancelled([&] {
    if (request.is_pending()) CloseHandle(shard, handle.id);
  });
  if (handle.can_write()) SF_CO_RETURN_IF_ERROR(co_await LoadQuotas(shard, *node));
  SF_CO_RETURN_IF_ERROR(co_await node->backing.Attach());
  if (handle.can_read() && handle.can_write() && !node->has_all_page_copies) {
    if (node->backing.is_mapped()) co_await node->pages.Discard({});
    node->has_all_page_copies = true;
  }
  if (node->kernel_size.NeedsDeflation()) {
    const Result<bool> is_lowered = co_await node->LowerKernelSize(node->kernel_size);
    if ((flags & O_APPEND) != 0 && is_lowered.status().code() != ESTALE)
      SF_CO_RETURN_IF_ERROR(is_lowered);
  }
  co_await node->kernel_size.PrepareOpen(flags);
  if (handle.can_write()) co_await shard.change_monitor().ReplaceOtherShardsWatch(node);
  co_await shard.change_monitor().CoverSizeChange(node);
  co_await node->backing.ExpectOpen(request.caller().pid, handle.id);
  if (created == nullptr) {
    ReplyOrClose(shard, request, handle, MakeOpenReply(handle));
  } else {
    const std::uint64_t size = co_await node->kernel_size.PrepareCreateReply(request.caller().pid);
    ReplyToCreate(shard, request, handle, *created, size);
  }
  co_return Status();
}

}  // namespace

Task<Status> OpenCreated(Shard& shard, Request& request, NewFile file) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, shard.files().Update(file.info));
  const pid_t thread_id = request.caller().pid;
  node->creation = file.creation;
  if (NeedsBackingFile(file.flags))
    SF_CO_RETURN_IF_ERROR(co_await node->backing.Attach(std::move(file.backing_id)));
  node->RecordModeQuery(file.start_time);
  SF_CO_RETURN_IF_ERROR(co_await PreventReplacement(shard, *node));
  const bool is_limited_writer = KernelSize::IsLimitedWriter(thread_id, file.flags);
  const Handle& handle = OpenFirstHandle(shard, node, file, is_limited_writer,
                                         MakeHandle(shard, file.info, file.flags, file.job));
  co_await node->backing.ExpectOpen(thread_id, handle.id);
  ReplyToCreate(shard, request, handle, file.info,
                KernelSize::ChooseInitialSize(file.flags, is_limited_writer));
  co_return Status();
}

void OpenUncommitted(Mount& mount, Request& request, NewFile file) {
  Shard& owner = mount.GetShard(file.info.id);
  // The kernel opens a backing file through the file's shard, under the same lock.
  // Once the mount is registered, it sees the handle when it answers any claim of the file.
  if (NeedsBackingFile(file.flags) || !mount.claims().IsRegistered() ||
      !ClientEngine::OpenFile({file.info.id, file.info.layout}).ok())
    return owner.Submit(std::move(request), OpenCreated, std::move(file));
  const bool is_limited_writer = KernelSize::IsLimitedWriter(request.caller().pid, file.flags);
  const Handle handle = MakeHandle(owner, file.info, file.flags, file.job);
  const CreateRequestReply reply{
      MakeEntryReply(file.info, KernelSize::ChooseInitialSize(file.flags, is_limited_writer)),
      MakeOpenReply(handle)};
  // Each request for the file follows the reply, and so follows this in the shard's queue.
  owner.Post([&owner, file = std::move(file), is_limited_writer, handle] {
    const std::shared_ptr<FileNode> node = *owner.files().Update(file.info);
    node->creation = file.creation;
    OpenFirstHandle(owner, node, file, is_limited_writer, handle);
  });
  if (!request.ReplyBytes(std::as_bytes(std::span(&reply, 1))))
    owner.Post([&owner, handle_id = handle.id] { CloseHandle(owner, handle_id); });
}

Task<Status> OpenExisting(Shard& shard, Request& request, FileInfo info, int flags,
                          JobSettings job) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, shard.files().Update(info));
  // The kernel skips both steps for a file that a create request returns.
  SF_CO_RETURN_IF_ERROR(CheckOpen(request.caller(), node->permissions(), flags));
  if ((flags & O_TRUNC) != 0) {
    const Status status = co_await Truncate(shard, request, node, 0, /*handle_id=*/0);
    if (status.code() != ESTALE) SF_CO_RETURN_IF_ERROR(status);
    const CheckNotMigratedRequest check{info.id};
    if (!status.ok()) SF_CO_RETURN_IF_ERROR(co_await shard.link().CallMeta(check));
  }
  co_return co_await OpenAndReply(shard, request, node, flags, std::move(job), &info);
}

Task<Status> Open(Shard& shard, Request& request, FileId id, int flags, JobSettings job,
                  bool accepts_deleted) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<FileNode> node, co_await shard.files().Load(id));
  SF_CO_RETURN_IF_ERROR(node->RecheckOpen(request.caller(), flags));
  if (node->is_unlinked && node->open_count == 0 && !accepts_deleted) {
    co_return MakeError(ESTALE, "file={} was removed", id);
  }
  shard.mount().hints().listings().RecordOpen(request.caller().pid, node->last_info(),
                                              /*can_write=*/(flags & O_ACCMODE) != O_RDONLY);
  co_return co_await OpenAndReply(shard, request, node, flags, std::move(job), nullptr);
}

Task<Status> Flush(Shard& shard, Request& request, Accessor accessor) {
  request.SetInterruptPolicy(InterruptPolicy::kTerminationOrExit);
  Handle& handle = shard.files().GetHandle(accessor.handle_id);
  const std::shared_ptr<FileNode> node = handle.node;
  handle.has_unflushed_writes = false;
  std::optional<Promise<Status>> unlock;
  const LockHolders::Key owner(LockKind::kFcntl, accessor.owner);
  if (node->lock_holders.MarkClosed(owner)) {
    unlock = shard.RunDetached(WriteBackAndUnlock(shard, node, owner));
  }
  if (handle.can_write()) {
    SF_CO_RETURN_IF_ERROR(co_await DrainForClose(shard, request, handle));
    co_await node->WriteBackStores({});
    co_await shard.link().engine().WaitForWatchers(node->id);
  }
  // A barrier would make an unmount fail with EBUSY.
  co_await node->kernel_size.WaitForBarrier();
  if (unlock) std::ignore = co_await unlock->WaitUntil(shard.loop().Now() + kCloseTimeout);
  if (handle.can_write()) {
    SF_CO_RETURN_IF_ERROR(handle.TakeWriteBackFailure());
    SF_CO_RETURN_IF_ERROR(co_await handle.SecureStores());
  }
  co_return handle.GetBufferedWriteStatus();
}

Task<Status> Synchronize(Shard& shard, Request& /*request*/, std::uint64_t handle_id) {
  Handle& handle = shard.files().GetHandle(handle_id);
  FileNode& node = *handle.node;
  const std::uint64_t failure_count = node.write_behind.failure_count();
  handle.has_unflushed_writes = false;
  SF_CO_RETURN_IF_ERROR(co_await handle.SecureStores());
  co_await node.WaitUntilVisible();
  co_await node.write_behind.RemoveIntent();
  co_return node.write_behind.failure_count() != failure_count ? node.write_behind.last_failure()
                                                               : handle.GetBufferedWriteStatus();
}

Task<Status> SynchronizeWithStores(Shard& shard, Request& request, std::uint64_t handle_id) {
  Handle& handle = shard.files().GetHandle(handle_id);
  handle.node->kernel_size.RecordInodeLock();
  co_await handle.node->WriteBackStores({});
  SF_CO_RETURN_IF_ERROR(handle.TakeWriteBackFailure());
  co_return co_await Synchronize(shard, request, handle_id);
}

Task<Status> Release(Shard& shard, Request& /*request*/, std::uint64_t handle_id) {
  Handle& handle = shard.files().GetHandle(handle_id);
  // Those stores need the copies and the backing inode, which can end with this handle.
  if (handle.can_read() && handle.can_write())
    co_await handle.node->mapped_pages.WaitForDeferredStores({});
  if (--handle.kernel_file_count == 0) CloseHandle(shard, handle_id);
  co_return Status();
}

}  // namespace stripeflow::mount
