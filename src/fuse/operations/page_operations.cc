#include "fuse/operations/page_operations.h"

#include "client/write/failed_write.h"
#include "fuse/mount.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::mount {
namespace {

// How long a write waits for a read of its pages. It doubles with each attempt of that read, so
// that writes cannot starve it.
constexpr Duration kFirstReadTimeout = kNoticeTimeout / 4;
constexpr int kMaxLoweringFailureCount = 2;

}  // namespace

Task<Status> ReadPages(Shard& shard, Request& request, std::uint64_t handle_id, Extent extent,
                       bool is_backing_read) {
  // The kernel turns EINTR for a page into EFAULT or SIGBUS.
  request.SetInterruptPolicy(InterruptPolicy::kFatalSignal);
  const std::shared_ptr<FileNode> node = shard.files().GetHandle(handle_id).node;
  const KernelConnection& front = shard.mount().connection();
  const TimePoint start_time = shard.loop().Now();
  Duration timeout = kFirstReadTimeout;
  const auto transfer = std::make_shared<KernelPages::Transfer>(KernelPages::Transfer{
      extent, is_backing_read ? &front.backing->connection() : &front, start_time + timeout});
  const auto end_transfer = node->pages.BeginTransfer(transfer);
  co_await shard.change_monitor().BeginPageRead(*node, extent);
  if (!is_backing_read) node->mapped_pages.RecordFrontRead();
  StoreBlocker& blocker = node->mapped_pages.store_blocker();
  StoreBlocker::BlockPtr block;
  KernelSize& kernel_size = is_backing_read ? node->backing.kernel_size() : node->kernel_size;
  const RequestBufferPool::Buffer buffer = shard.mount().buffers().Acquire();
  const pid_t thread_id = request.caller().pid;
  std::optional<std::uint64_t> size;
  int failure_count = 0;
  const auto is_current = [&] {
    return !transfer->is_outdated && (is_backing_read || blocker.AreStoresBlocked(extent, block));
  };
  const auto limit_read = [&](std::uint64_t data_size) -> Task<std::optional<std::uint64_t>> {
    const auto is_writable = [&] { return is_backing_read && node->mapped_pages.KeepsPages(); };
    if (is_writable()) co_await kernel_size.WaitForRaise(extent);
    co_return kernel_size.LimitPageRead(thread_id, extent, data_size, is_writable());
  };
  while (!size || !is_current()) {
    if (transfer->is_outdated || size) transfer->deadline = shard.loop().Now() + (timeout *= 2);
    transfer->is_outdated = false;
    block.reset();
    co_await DrainBeforeRead(*node, extent);
    if (is_backing_read) {
      SF_CO_RETURN_IF_ERROR(co_await node->mapped_pages.PrepareRead(extent));
    } else {
      SF_CO_ASSIGN_OR_RETURN(block, co_await blocker.BlockStores(extent, timeout));
    }
    SF_CO_ASSIGN_OR_RETURN(const ByteView data,
                           co_await ReadData(shard.link(), node->file, extent, buffer.get()));
    size = co_await limit_read(data.size());
    if (size) continue;
    block.reset();
    kernel_size.RecordReader(thread_id);
    SF_CO_ASSIGN_OR_RETURN(const bool is_lowered, co_await node->LowerKernelSize(kernel_size));
    if (is_lowered) {
      // If the file has grown since the read, the read is repeated.
      size = co_await limit_read(data.size());
    } else if (is_backing_read ||
               (!node->backing.is_attached() && !node->IsBeingWritten(start_time))) {
      // A short reply lowers the inode too, unless the kernel ignores it because of a write. splice
      // would then return the page's padding.
      size = data.size();
    } else if (++failure_count == kMaxLoweringFailureCount) {
      co_return MakeError(EIO, "cannot lower the kernel's size of file={}", node->id);
    }
  }
  // The kernel fills the rest with zeros.
  std::fill(buffer.get() + *size, buffer.get() + extent.size, std::byte{0});
  if (is_backing_read) {
    node->mapped_pages.RecordRead(extent.offset, {buffer.get(), extent.size}, *size,
                                  shard.mount().mapping_registry());
  }
  shard.mount().loads().Record(request.caller(), {.read_byte_count = *size});
  request.ReplyBytes({buffer.get(), *size});
  blocker.FinishRead(std::move(block), thread_id);
  co_return Status();
}

// It must not wait for KernelSize, whose updates may be waiting for these pages.
Task<Status> WritePages(Shard& shard, Request& request, WriteCall call) {
  const Handle& handle = shard.files().GetHandle(call.accessor.handle_id);
  FileNode& node = *handle.node;
  const auto transfer =
      std::make_shared<KernelPages::Transfer>(KernelPages::Transfer{call.GetKernelExtent()});
  const auto end_transfer = node.pages.BeginTransfer(transfer);
  const Status status = co_await node.mapped_pages.WriteBack(*transfer, call.data);
  co_await node.mapped_pages.store_blocker().DelayWriteBack(transfer->extent);
  SF_CO_RETURN_IF_ERROR(status);
  co_await shard.change_monitor().FinishWriteBack(node);
  request.Reply(fuse_reply_write, call.data.size());
  co_return Status();
}

Task<> ShowFailedWrite(Shard& shard, const Request& request, const Status& error) {
  const std::optional<IoCall>& call = request.io_call();
  // A write that gets ESTALE was refused, and its caller repeats it.
  if (!call || std::string_view(call->name) != "write" || error.code() == ESTALE) co_return;
  const TimePoint start_time = shard.loop().Now();
  co_await client::WaitForFailedWrite(shard.loop(), shard.link().engine(), call->file);
  if (const std::shared_ptr<FileNode> node = shard.files().Find(call->file))
    co_await node->mapped_pages.WaitForFailedWrites(start_time);
}

}  // namespace stripeflow::mount
