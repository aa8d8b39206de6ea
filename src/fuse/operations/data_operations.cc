#include "fuse/operations/data_operations.h"

#include "base/scope_exit.h"
#include "client/write/mode_change.h"
#include "fuse/access/privilege_bits.h"
#include "fuse/async_io/concurrent_requests.h"
#include "fuse/callers/call_restart.h"
#include "fuse/callers/caller_intent.h"
#include "fuse/data/write_routing.h"
#include "fuse/io_uring/worker_threads.h"
#include "fuse/mount.h"
#include "fuse/operations/append_operation.h"
#include "fuse/operations/page_operations.h"
#include "fuse/operations/quota_operations.h"
#include "fuse/operations/read_announcement.h"
#include "fuse/operations/staged_write.h"
#include "fuse/pages/read_reply.h"
#include "protocol/query_messages.h"

namespace stripeflow::mount {
namespace {

bool MayBuffer(const Handle& handle, const Request& request, const WriteCall& call) {
  // The request of a copy lacks the descriptor's flags. io_uring closes a registered file without
  // a flush request, and only its workers write without O_DIRECT.
  return handle.MayBufferNow() && !call.is_copy && !call.may_be_append &&
         (call.flags & (O_APPEND | O_DSYNC | O_DIRECT)) == 0 &&
         !MayBeRingWorker(request.caller().pid);
}

// Returns the session that holds the locks of `accessor`, or 0. Fails if they are lost.
Task<Result<SessionId>> VerifyLocks(Shard& shard, const Request& request, const FileNode& node,
                                    Accessor accessor) {
  accessor.thread_id = request.caller().pid;
  const SessionId session = node.lock_holders.FindSession(accessor, shard.link().session());
  SF_CO_RETURN_IF_ERROR(co_await shard.link().VerifyLocks(session));
  co_return session;
}

// Completes `transfer`. The two refusals that are no failure of the caller's job get their reply
// here.
Task<Result<RingOffsetGuard::TransferPtr>> ApplyRingGuard(Shard& shard, Request& request,
                                                          const FileNode& node,
                                                          RingOffsetGuard& guard,
                                                          TransferRequest transfer) {
  transfer.thread_id = request.caller().pid;
  transfer.file = {shard.mount().connection().device, node.id};
  transfer.is_full = shard.mount().buffers().IsFullTransfer(transfer.extent.size);
  transfer.is_only_handle = node.open_count == 1;
  Result<RingOffsetGuard::TransferPtr> admitted = co_await guard.AdmitRequest(shard, transfer);
  if (admitted.status().code() == RingOffsetGuard::kContinuationError) request.ReplyStatus(EIO);
  if (admitted.status().code() == EAGAIN) request.ReplyStatus(EAGAIN);
  co_return admitted;
}

// Serves the writes that need the file's own shard. Returns false for the others.
Task<Result<bool>> WriteOnOwnShard(Shard& shard, Request& request, Handle& handle,
                                   WriteCall& call) {
  FileNode& node = *handle.node;
  SF_CO_RETURN_IF_ERROR(handle.GetBufferedWriteStatus());
  auto charge = (call.flags & O_APPEND) != 0
                    ? ChargeAppend(shard, node, call.data.size())
                    : ChargeSize(shard, node, call.offset + call.data.size());
  SF_CO_ASSIGN_OR_RETURN(call.reservation, co_await charge);
  SF_CO_ASSIGN_OR_RETURN(const SessionId session,
                         co_await VerifyLocks(shard, request, node, call.accessor));
  call.writer_registration = RegisterWriter(request, node, call.clears_privileges);
  if (call.clears_privileges && MayHavePrivilegeBits(node))
    SF_CO_RETURN_IF_ERROR(co_await ClearPrivilegeBits(shard, request, node));
  co_await node.WriteBackStoresForTransfer({call.offset, call.data.size()},
                                           shard.write_back_executor());
  if (MayBuffer(handle, request, call)) {
    handle.has_unflushed_writes = true;
    const BufferedWriter writer = handle.IdentifyWriter(request.caller().pid);
    SF_CO_ASSIGN_OR_RETURN(
        const bool is_buffered,
        co_await node.write_behind.Add(call.offset, call.data, session, writer, call.reservation));
    if (is_buffered) co_return true;
  }
  co_await node.write_behind.Drain();
  if ((call.flags & O_APPEND) != 0) {
    SF_CO_RETURN_IF_ERROR(co_await Append(shard, request, node, call, session));
    co_return true;
  }
  if (call.may_be_append) {
    SF_CO_RETURN_IF_ERROR(co_await WritePossibleAppend(shard, request, node, call, session));
    co_return true;
  }
  if (session == 0) co_return false;
  std::vector<WriteExtent> extents = {{call.offset, call.data}};
  const EngineFilePtr file = FenceByProcess(request, call, node.file);
  SF_CO_RETURN_IF_ERROR(co_await shard.link().WriteUnderLocks(
      session, file, std::move(extents), BufferAccess::kExclusive, &request.progress_time()));
  co_return true;
}

Task<Status> FinishWrite(Shard& shard, Request& request, WriteCall call, Status status) {
  Handle& handle = shard.files().GetHandle(call.accessor.handle_id);
  if (call.ticket && !status.ok()) call.ticket->SetResult(status);
  if (status.code() == kRestartError) {
    request.ReplyStatus(call.system_call.repeats_after_eagain ? EAGAIN : kRestartError);
    co_return Status();
  }
  if (CancelStaging(call, status)) co_return co_await Write(shard, request, std::move(call));
  SF_CO_RETURN_IF_ERROR(status);
  const Extent extent{call.offset, call.data.size()};
  const auto update_guard = UpdatePagesUnlessReplied(shard, request, *handle.node, extent);
  handle.node->RecordWrite(extent.end());
  if (call.MayBeAppend()) handle.node->kernel_size.RecordAppendRequest(call.data.size());
  // This write's own acknowledgements may be the first to report a change of mode.
  if (call.clears_privileges && MayHavePrivilegeBits(*handle.node))
    SF_CO_RETURN_IF_ERROR(co_await ClearPrivilegeBits(shard, request, *handle.node));
  const auto append_end =
      call.MayBeAppend() ? std::optional(call.GetKernelExtent().end()) : std::nullopt;
  co_await handle.node->backing.RaiseSize();
  co_await handle.node->kernel_size.PrepareWriteReply(extent, append_end, call.holds_inode_lock);
  if (call.ticket) call.ticket->SetResult({});
  if (call.is_copy) handle.node->kernel_size.RecordCopyReply();
  shard.mount().loads().Record(request.caller(), {.written_byte_count = call.data.size()});
  RingOffsetGuard::FinishTransfer(call.ring_transfer, call.data.size());
  request.Reply(fuse_reply_write, FinishStaging(call));
  co_return Status();
}

Task<Status> TransferWrite(Shard& shard, Request& request, EngineFilePtr file, WriteCall call,
                           Shard* owner, bool uses_helpers) {
  const AssistedTransfer assistance(shard.link(), uses_helpers ? call.data.size() : 0);
  std::vector<WriteExtent> extents = {{call.offset, call.data}};
  const Status status = co_await shard.link().engine().Write(
      FenceByProcess(request, call, file), std::move(extents), shard.link().GetDeadline(),
      BufferAccess::kExclusive, &request.progress_time());
  co_return co_await ContinueOn(*owner, shard, request, FinishWrite, std::move(call), status);
}

Task<Status> TransferRead(Shard& shard, Request& request, EngineFilePtr file, ReadCall call) {
  if (!call.is_file_being_written) co_await AnnounceReadCall(shard, request, file, call.extent);
  const RequestBufferPool::Buffer buffer = shard.mount().buffers().Acquire();
  const Result<ByteView> data =
      co_await ReadData(shard.link(), file, call.extent, buffer.get(), &request.progress_time());
  SF_CO_RETURN_IF_ERROR(data);
  shard.mount().leased_blocks().StoreSuccessors(call.file, call.accessor.handle_id, {&shard, file},
                                                call.extent);
  shard.mount().loads().Record(request.caller(), {.read_byte_count = data->size()});
  co_return co_await ReplyToRead(shard, request, call, *data);
}

Task<Status> ReadBuffered(Shard& shard, Request& request, WriteBehindBuffer& write_behind,
                          ReadCall call) {
  const RequestBufferPool::Buffer buffer = shard.mount().buffers().Acquire();
  const MutableByteView bytes(buffer.get(), call.extent.size);
  SF_CO_ASSIGN_OR_RETURN(const std::uint64_t size,
                         co_await write_behind.Read(call.extent.offset, bytes));
  shard.mount().loads().Record(request.caller(), {.read_byte_count = size});
  co_return co_await ReplyToRead(shard, request, call, bytes.first(size));
}

// Calls ClientEngine::Truncate or ClientEngine::Extend after the earlier writes.
template <typename Method, typename... Arguments>
Task<Status> ChangeSize(Shard& shard, const Request& request, FileNode& node,
                        std::uint64_t handle_id, Method method, std::uint64_t size,
                        Arguments... arguments) {
  node.kernel_size.RecordInodeLock();
  const KernelSize::WriteToken token = node.kernel_size.BeginWrite();
  shard.files().RevokeWindows(node.id);
  co_await shard.change_monitor().ReplaceOtherShardsWatch(shard.files().Find(node.id));
  co_await node.write_behind.Drain();
  SF_CO_ASSIGN_OR_RETURN(const QuotaReservation reservation,
                         co_await ChargeSize(shard, node, size));
  const Accessor accessor{.handle_id = handle_id};
  SF_CO_ASSIGN_OR_RETURN(const SessionId session,
                         co_await VerifyLocks(shard, request, node, accessor));
  // A call by path has just looked the mode up.
  const bool may_have_bits =
      handle_id != 0 || client::GetPrivilegeBits(node.permissions().mode) != 0;
  if (may_have_bits && LacksFsetidCapability(request))
    SF_CO_RETURN_IF_ERROR(co_await ClearPrivilegeBits(shard, request, node));
  ClusterLink& link = shard.link();
  Task<Status> change = (link.engine().*method)(link.FenceFile(session, node.file), size,
                                                link.GetDeadline(), arguments...);
  co_return ConvertFenceError(co_await change);
}

Task<Status> TruncateBackingFile(Shard& shard, std::shared_ptr<FileNode> node, std::uint64_t size) {
  // Another host may have extended the file since the truncate.
  std::ignore = co_await node->QuerySize(shard.link().GetDeadline());
  co_await node->backing.Truncate(size);
  co_return Status();
}

}  // namespace

Task<> DrainBeforeRead(FileNode& node, Extent extent) {
  // A buffered write changes no byte past its end.
  if (extent.offset < node.write_behind.GetEndOffset()) co_await node.write_behind.Drain();
}

Task<Result<ByteView>> ReadData(ClusterLink& link, EngineFilePtr file, Extent extent,
                                std::byte* buffer, TimePoint* progress_time) {
  std::vector<ReadExtent> extents = {{extent.offset, {buffer, extent.size}}};
  SF_CO_ASSIGN_OR_RETURN(const std::uint64_t size,
                         co_await link.engine().Read(file, std::move(extents), link.GetDeadline(),
                                                     BufferAccess::kExclusive, progress_time));
  co_return ByteView(buffer, size);
}

Task<Status> Read(Shard& shard, Request& request, ReadCall call) {
  const std::size_t max_size = shard.mount().buffers().max_transfer_size();
  if (call.extent.size > max_size) {
    co_return MakeError(EIO, "read size={} exceeds {}", call.extent.size, max_size);
  }
  Handle& handle = shard.files().GetHandle(call.accessor.handle_id);
  if (call.fills_page_cache())
    co_return co_await ReadPages(shard, request, handle.id, call.extent,
                                 /*is_backing_read=*/false);
  WatchCaller(shard, request, call.accessor.owner);
  if (call.ring_guard) {
    const TransferRequest transfer{
        .id = call.request_id, .extent = call.extent, .flags = call.flags};
    SF_CO_ASSIGN_OR_RETURN(call.ring_transfer, co_await ApplyRingGuard(shard, request, *handle.node,
                                                                       *call.ring_guard, transfer));
  }
  co_await handle.node->WriteBackStoresForTransfer(call.extent, shard.write_back_executor());
  if (call.extent.offset < handle.node->write_behind.GetEndOffset())
    co_return co_await ReadBuffered(shard, request, handle.node->write_behind, std::move(call));
  call.is_file_being_written = handle.node->IsBeingWritten(shard.loop().Now() - kReadLeaseTerm);
  const TransferPath path = handle.path_rotation.ChoosePath(
      handle.transfer_path, *handle.node, call.flags, call.extent.size, call.rotation_token);
  co_return co_await ContinueOn(*path.shard, shard, request, TransferRead, path.file,
                                std::move(call));
}

Task<Status> Copy(Shard& shard, Request& request, std::uint64_t source_handle_id, Extent source,
                  FileId target, WriteCall write) {
  FileNode& node = *shard.files().GetHandle(source_handle_id).node;
  source.size = std::min(source.size, shard.mount().buffers().max_transfer_size());
  write.buffer = shard.mount().buffers().Acquire();
  co_await node.WriteBackStores(source);
  co_await DrainBeforeRead(node, source);
  const Result<ByteView> data = co_await ReadData(shard.link(), node.file, source,
                                                  write.buffer.get(), &request.progress_time());
  SF_CO_RETURN_IF_ERROR(data);
  write.data = *data;
  write.clears_privileges = LacksFsetidCapability(request);
  if (write.data.empty()) {
    request.Reply(fuse_reply_write, 0);
  } else {
    request.SetIoCall({"write", target, write.accessor.handle_id});
    shard.mount().GetShard(target).Submit(std::move(request), Write, std::move(write));
  }
  co_return Status();
}

Task<Status> Write(Shard& shard, Request& request, WriteCall call) {
  Handle& handle = shard.files().GetHandle(call.accessor.handle_id);
  call.token = handle.node->kernel_size.BeginWrite();
  WatchCaller(shard, request, call.accessor.owner);
  // The requests are in the kernel's order only until their first suspension.
  AsyncIo* const async_io = shard.mount().async_io();
  if (async_io != nullptr && !call.overlap_entry) {
    call.overlap_entry = std::make_unique<OverlapTable::Entry>(
        async_io->overlaps, handle.node->id, request.caller().pid, call.GetKernelExtent());
  }
  if (const Status status = co_await ResolveWrite(shard, handle, request, call); !status.ok())
    co_return co_await FinishWrite(shard, request, std::move(call), status);
  if (call.ring_guard) {
    const TransferRequest transfer{.id = call.request_id,
                                   .extent = call.GetKernelExtent(),
                                   .is_write = true,
                                   .flags = call.flags,
                                   .may_be_append = call.may_be_append};
    SF_CO_ASSIGN_OR_RETURN(call.ring_transfer, co_await ApplyRingGuard(shard, request, *handle.node,
                                                                       *call.ring_guard, transfer));
  }
  SF_CO_RETURN_IF_ERROR(RefuseRestOfAppend(handle, call));
  if (!call.MayBeAppend()) {
    if (call.holds_inode_lock) handle.node->kernel_size.RecordAppendEnd();
    if (call.ticket) std::exchange(call.ticket, nullptr)->SetResult({});
  }
  co_await StageCall(shard, request, *handle.node, call,
                     !call.MayBeAppend() && !call.ring_guard && !MayBuffer(handle, request, call));
  if (call.overlap_entry) {
    const Status status = co_await call.overlap_entry->WaitForPredecessors(
        shard.loop(), {call.offset, call.data.size()}, shard.link().GetDeadline());
    if (!status.ok()) co_return co_await FinishWrite(shard, request, std::move(call), status);
  }
  Result<bool> is_written = Status(EINTR, "interrupted");
  {
    const ScopeExit record_result([&] { RecordAppendResult(handle, call, is_written.status()); });
    is_written = co_await WriteOnOwnShard(shard, request, handle, call);
  }
  if (!is_written.ok() || *is_written) {
    co_return co_await FinishWrite(shard, request, std::move(call), is_written.status());
  }
  FileNode& node = *handle.node;
  const bool uses_helpers = call.staging && ShouldUseHelpers(shard.mount(), call.data.size());
  TransferPath path = handle.path_rotation.ChoosePath(handle.transfer_path, node, call.flags,
                                                      call.data.size(), call.rotation_token);
  if (uses_helpers) path = {&shard, node.file};
  if (IsSmallWrite(node.layout, call.data.size())) path = node.small_writes.ChoosePath(shard, node);
  co_return co_await ContinueOn(*path.shard, shard, request, TransferWrite, path.file,
                                std::move(call), &shard, uses_helpers);
}

Task<Status> Allocate(Shard& shard, Request& request, std::uint64_t handle_id, int mode,
                      Extent extent) {
  if (mode != 0) co_return MakeError(EOPNOTSUPP, "fallocate mode={:#x} is not supported", mode);
  const Handle& handle = shard.files().GetHandle(handle_id);
  FileNode& node = *handle.node;
  const Status status =
      co_await ChangeSize(shard, request, node, handle_id, &ClientEngine::Extend, extent.end());
  if (status.ok()) {
    node.RecordWrite(extent.end());
    co_await node.backing.RaiseSize();
    // No page has changed. A read that holds one cannot lower the inode before this reply.
    co_await node.kernel_size.PrepareWriteReply(/*extent=*/std::nullopt);
  }
  co_return status;
}

Task<Status> Truncate(Shard& shard, const Request& request, std::shared_ptr<FileNode> node,
                      std::uint64_t size, std::uint64_t handle_id) {
  if (handle_id != 0) {
    Handle& handle = shard.files().GetHandle(handle_id);
    SF_CO_ASSIGN_OR_RETURN(const bool is_requested,
                           co_await ResolveTruncate(shard, handle, request.caller().pid, size));
    if (!is_requested) {
      node->RecordWrite(size);
      co_return Status();
    }
  }
  co_await node->WriteBackStores({});
  SF_CO_RETURN_IF_ERROR(co_await ChangeSize(shard, request, *node, handle_id,
                                            &ClientEngine::Truncate, size, request.caller().uid));
  node->last_known_size = size;
  RecordOwnTruncate(shard, *node);
  if (size == 0) node->write_behind.failure_marker().Cancel();
  if (!node->backing.NeedsSizeUpdates()) co_return Status();
  const Promise<Status> done = shard.RunDetached(TruncateBackingFile(shard, node, size));
  co_return co_await done.Wait();
}

}  // namespace stripeflow::mount
