#include "fuse/data/shim_transfer.h"

#include <sys/stat.h>

#include "fuse/access/privilege_bits.h"
#include "fuse/data/write_routing.h"
#include "fuse/mount.h"
#include "fuse/operations/page_operations.h"
#include "fuse/operations/quota_operations.h"

namespace stripeflow::mount {
namespace {

// Under write-behind, a larger write is buffered only while few calls are in progress. More of them
// keep the disks busy by themselves, and the buffer's one event loop would limit their rate.
constexpr std::size_t kMaxSmallWriteSize = 512 * kKiB - 1;
constexpr std::size_t kMaxBufferedCallCount = 4;

struct Transfer {
  bool is_write() const { return (message.flags & kTransferWrites) != 0; }
  Extent extent() const { return {message.offset, message.size}; }
  MutableByteView data() const { return lease->buffer()->data().first(message.size); }

  std::uint64_t handle_id = 0;
  TransferMessage message;
  std::optional<SharedBufferTable::Lease> lease;
  bool uses_helpers = false;
  SessionId session = 0;  // Of the file's locks.
  QuotaReservation reservation;
  std::shared_ptr<const void> writer_registration;
};

bool IsServable(const Handle& handle, const Transfer& transfer) {
  const TransferMessage& message = transfer.message;
  const int access_mode = handle.flags & O_ACCMODE;
  if (message.file_id != handle.node->id ||
      (access_mode != O_RDWR && access_mode != (transfer.is_write() ? O_WRONLY : O_RDONLY)) ||
      message.size == 0 || message.size > transfer.lease->buffer()->data().size() ||
      message.offset > kMaxFileSize - message.size) {
    return false;
  }
  // Only the kernel's own call first writes back what a mapping has stored in its range.
  if (!handle.node->page_copies.is_empty()) return false;
  // Only the kernel knows whether the caller's write must clear these bits.
  return !transfer.is_write() || (handle.node->permissions().mode & (S_ISUID | S_ISGID)) == 0;
}

// Without `size` the transfer is refused.
Status ReplyTransfer(Shard& shard, Request& request, Transfer& transfer,
                     std::optional<std::uint64_t> size) {
  // The process may use the buffer again as soon as it has the reply.
  transfer.lease.reset();
  TransferMessage& message = transfer.message;
  message.state = size ? TransferState::kDone : TransferState::kRefused;
  message.transferred_size = size.value_or(0);
  LoadAmount load{.request_count = 1};
  (transfer.is_write() ? load.written_byte_count : load.read_byte_count) = size.value_or(0);
  shard.mount().loads().Record(request.caller(), load);
  request.Reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  return {};
}

Task<Status> ReadIntoBuffer(Shard& shard, Request& request, EngineFilePtr file, Transfer transfer) {
  const AssistedTransfer assistance(shard.link(),
                                    transfer.uses_helpers ? transfer.message.size : 0);
  std::vector<ReadExtent> extents = {{transfer.message.offset, transfer.data()}};
  SF_CO_ASSIGN_OR_RETURN(
      const std::uint64_t size,
      co_await shard.link().engine().Read(file, std::move(extents), shard.link().GetDeadline(),
                                          BufferAccess::kShared, &request.progress_time()));
  co_return ReplyTransfer(shard, request, transfer, size);
}

Task<Status> FinishWrite(Shard& shard, Request& request, Transfer transfer) {
  FileNode& node = *shard.files().GetHandle(transfer.handle_id).node;
  const auto update_guard = UpdatePagesUnlessReplied(shard, request, node, transfer.extent());
  node.RecordWrite(transfer.extent().end());
  if (MayHavePrivilegeBits(node) && LacksFsetidCapability(request))
    SF_CO_RETURN_IF_ERROR(co_await ClearPrivilegeBits(shard, request, node));
  co_await node.backing.RaiseSize();
  co_await node.kernel_size.PrepareIoctlWriteReply(transfer.extent());
  if (shard.mount().async_io() != nullptr) co_await node.kernel_size.RunBarrierIfNeeded();
  co_return ReplyTransfer(shard, request, transfer, transfer.message.size);
}

Task<Status> WriteFromBuffer(Shard& shard, Request& request, EngineFilePtr file,
                             Transfer transfer) {
  const AssistedTransfer assistance(shard.link(),
                                    transfer.uses_helpers ? transfer.message.size : 0);
  std::vector<WriteExtent> extents = {{transfer.message.offset, transfer.data()}};
  const Status status = co_await shard.link().WriteUnderLocks(
      transfer.session, file, std::move(extents), BufferAccess::kShared, &request.progress_time());
  // An ioctl does not name its lock owner. So any lock on the file fences the transfer, and once
  // one may be lost, the kernel's request decides.
  if (!status.ok() && transfer.session != 0 &&
      shard.link().session().GetExpiry(transfer.session) <= shard.loop().Now()) {
    co_return ReplyTransfer(shard, request, transfer, std::nullopt);
  }
  SF_CO_RETURN_IF_ERROR(status);
  Shard& owner = shard.mount().GetShard(transfer.message.file_id);
  co_return co_await ContinueOn(owner, shard, request, FinishWrite, std::move(transfer));
}

bool ShouldBuffer(Shard& shard, const Handle& handle, const Transfer& transfer) {
  if (!handle.MayBufferNow() || (transfer.message.flags & kTransferIsSynchronous) != 0)
    return false;
  return transfer.message.size <= kMaxSmallWriteSize ||
         (shard.mount().shared_buffers().lease_count() <= kMaxBufferedCallCount &&
          handle.node->lock_holders.FindEarliestSession(shard.link().session()) == 0);
}

Task<Status> StartWrite(Shard& shard, Request& request, Transfer transfer) {
  Handle& handle = shard.files().GetHandle(transfer.handle_id);
  FileNode& node = *handle.node;
  const Extent extent = transfer.extent();
  if (AsyncIo* const async_io = shard.mount().async_io()) {
    // The thread waits for this call, so no later write needs the entry.
    OverlapTable::Entry entry(async_io->overlaps, node.id, request.caller().pid, extent);
    SF_CO_RETURN_IF_ERROR(
        co_await entry.WaitForPredecessors(shard.loop(), extent, shard.link().GetDeadline()));
  }
  SF_CO_RETURN_IF_ERROR(handle.GetBufferedWriteStatus());
  Result<QuotaReservation> charge = co_await ChargeSize(shard, node, extent.end());
  // The kernel's requests then write the part that fits.
  if (charge.status().code() == EDQUOT)
    co_return ReplyTransfer(shard, request, transfer, std::nullopt);
  SF_CO_ASSIGN_OR_RETURN(transfer.reservation, std::move(charge));
  transfer.writer_registration = RegisterWriter(request, node);
  if (ShouldBuffer(shard, handle, transfer)) {
    if (node.lock_holders.FindEarliestSession(shard.link().session()) != 0) {
      co_return ReplyTransfer(shard, request, transfer, std::nullopt);
    }
    handle.has_unflushed_writes = true;
    const BufferedWriter writer = handle.IdentifyWriter(request.caller().pid);
    SF_CO_ASSIGN_OR_RETURN(
        const bool is_buffered,
        co_await node.write_behind.Add(extent.offset, transfer.data(), /*session=*/0, writer,
                                       transfer.reservation));
    if (is_buffered) co_return co_await FinishWrite(shard, request, std::move(transfer));
  }
  co_await node.write_behind.Drain();
  transfer.session = node.lock_holders.FindEarliestSession(shard.link().session());
  TransferPath path{&shard, node.file};
  if (transfer.session == 0 && !transfer.uses_helpers) {
    path = IsSmallWrite(node.layout, extent.size) ? node.small_writes.ChoosePath(shard, node)
                                                  : handle.transfer_path;
  }
  co_return co_await ContinueOn(*path.shard, shard, request, WriteFromBuffer, path.file,
                                std::move(transfer));
}

}  // namespace

Task<Status> ServeTransfer(Shard& shard, Request& request, std::uint64_t handle_id,
                           TransferMessage message) {
  request.SetDeferredSignals(message.deferred_signals);
  const Handle& handle = shard.files().GetHandle(handle_id);
  SharedBufferTable& buffers = shard.mount().shared_buffers();
  Result<SharedBufferTable::Lease> lease = buffers.Acquire(request.caller().uid, message.buffer_id);
  SF_CO_RETURN_IF_ERROR(lease);
  Transfer transfer{handle_id, message, std::move(*lease)};
  if (!IsServable(handle, transfer))
    co_return ReplyTransfer(shard, request, transfer, std::nullopt);
  transfer.uses_helpers = ShouldUseHelpers(shard.mount(), message.size);
  if (transfer.is_write()) co_return co_await StartWrite(shard, request, std::move(transfer));
  WriteBehindBuffer& write_behind = handle.node->write_behind;
  if (message.offset < write_behind.GetEndOffset()) co_await write_behind.Drain();
  const TransferPath path =
      transfer.uses_helpers ? TransferPath{&shard, handle.node->file} : handle.transfer_path;
  co_return co_await ContinueOn(*path.shard, shard, request, ReadIntoBuffer, path.file,
                                std::move(transfer));
}

}  // namespace stripeflow::mount
