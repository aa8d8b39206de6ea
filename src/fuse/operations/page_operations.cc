#include "fuse/operations/page_operations.h"

#include "fuse/mount.h"
#include "fuse/pages/page_drops.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::mount {
namespace {

// How long a write waits for a read of its pages. It doubles with each attempt of that read, so
// that writes cannot starve it.
constexpr Duration kFirstReadTimeout = kNoticeTimeout / 4;
constexpr int kMaxLoweringFailureCount = 2;

// The descriptors of so many changes would take more space than the pages.
bool IsFragmented(const std::vector<WriteExtent>& changes, ByteView pages) {
  constexpr std::size_t kMinCount = 64;
  constexpr std::size_t kDescriptorSize = 64;
  return changes.size() > std::max(kMinCount, pages.size() / kDescriptorSize);
}

Task<Status> DropPagesAndCopies(std::shared_ptr<FileNode> node) {
  const std::uint64_t record_count = node->page_copies.record_count();
  co_await node->pages.Discard({});
  node->page_copies.DropUpTo(record_count);
  node->is_dropping_page_copies = false;
  co_return Status();
}

void RecordPageCopies(Shard& shard, const std::shared_ptr<FileNode>& node, std::uint64_t offset,
                      ByteView data) {
  // A later writer's open or mmap drops these pages, so it needs no copy of them.
  if (node->read_write_count == 0) return;
  if (node->page_copies.IsOverLimit() && !std::exchange(node->is_dropping_page_copies, true)) {
    shard.RunDetached(DropPagesAndCopies(node));
  }
  node->page_copies.Record(offset, data);
  node->pages.RecordWritablePages();
  if (!node->mapping_registration)
    node->mapping_registration = shard.mount().mapping_registry().RegisterMount();
}

// Writes the pages whole, if their unchanged bytes undo no other write. Returns false otherwise.
Task<Result<bool>> TryReplacePages(Shard& shard, FileNode& node, const WriteCall& call,
                                   SessionId session) {
  const std::optional<ByteVector> copies = node.page_copies.GetBytes(call.GetKernelExtent());
  // The homes report the old buffered writes of other connections only.
  if (!copies || !node.write_behind.is_idle()) co_return false;
  // The writes of the same engine do not give way to it.
  const auto check_no_writes = [&node, start_time = shard.loop().Now()] {
    return node.IsBeingWritten(start_time) ? Status(ESTALE, "this mount writes to the file")
                                           : Status();
  };
  Task<Status> replacement =
      node.appender.Replace(call.kernel_offset, *copies, call.data, {session}, check_no_writes);
  const Status status = co_await replacement;
  if (status.code() == ETIMEDOUT) co_return status;
  co_return status.ok();
}

// Leaves out the bytes that a truncate has removed, since they would extend the file again.
Task<Status> WriteChanges(Shard& shard, FileNode& node, WriteCall& call,
                          KernelPages::Transfer& transfer) {
  Semaphore::Permit truncate_permit;
  if (node.truncate_token.use_count() > 1) {
    // The truncate may be waiting for a host that waits for these pages.
    transfer.deadline = TimePoint::min();
    truncate_permit = co_await node.truncate_mutex.Acquire();
    transfer.deadline = TimePoint::max();
    SF_CO_RETURN_IF_ERROR(co_await node.QuerySize(shard.link().GetDeadline()));
    const Extent extent = call.GetKernelExtent();
    call.data = call.data.first(std::clamp(node.queried_size(), extent.offset, extent.end()) -
                                extent.offset);
  }
  std::vector<WriteExtent> changes = node.page_copies.FindChanges(call.kernel_offset, call.data);
  if (changes.empty()) co_return Status();
  const std::uint64_t end_offset = changes.back().offset + changes.back().data.size();
  co_await node.write_behind.Drain();
  const SessionId session = node.lock_holders.FindEarliestWriterSession(shard.link().session());
  Semaphore::Permit permit;
  if (IsFragmented(changes, call.data)) {
    changes = std::vector<WriteExtent>();
    // The holder of the append lock may be waiting for these pages.
    transfer.deadline = TimePoint::min();
    permit = co_await node.fragmented_write_back_mutex.Acquire();
    SF_CO_ASSIGN_OR_RETURN(const bool is_replaced,
                           co_await TryReplacePages(shard, node, call, session));
    transfer.deadline = TimePoint::max();
    if (!is_replaced) changes = node.page_copies.FindChanges(call.kernel_offset, call.data);
  }
  if (!changes.empty()) {
    SF_CO_RETURN_IF_ERROR(
        co_await shard.link().WriteBackUnderLocks(session, node.file, std::move(changes)));
  }
  node.RecordWrite(end_offset);
  co_return Status();
}

}  // namespace

Task<Status> ReadPages(Shard& shard, Request& request, std::shared_ptr<FileNode> node,
                       Extent extent, bool is_backing_read) {
  const KernelConnection& front = shard.mount().connection();
  const TimePoint start_time = shard.loop().Now();
  Duration timeout = kFirstReadTimeout;
  const auto transfer = std::make_shared<KernelPages::Transfer>(KernelPages::Transfer{
      extent, is_backing_read ? &front.backing->connection() : &front, start_time + timeout});
  const auto end_transfer = node->pages.BeginTransfer(transfer);
  co_await shard.change_monitor().BeginPageRead(*node, extent);
  co_await node->backing.DiscardOtherPages(extent, is_backing_read);
  KernelSize& kernel_size = is_backing_read ? node->backing.kernel_size() : node->kernel_size;
  const RequestBufferPool::Buffer buffer = shard.mount().buffers().Acquire();
  const pid_t thread_id = request.caller().pid;
  std::optional<std::uint64_t> size;
  int failure_count = 0;
  while (!size || transfer->is_outdated) {
    if (std::exchange(transfer->is_outdated, false))
      transfer->deadline = shard.loop().Now() + (timeout *= 2);
    co_await DrainBeforeRead(*node, extent);
    SF_CO_ASSIGN_OR_RETURN(const ByteView data,
                           co_await ReadData(shard.link(), node->file, extent, buffer.get()));
    size = kernel_size.LimitPageRead(thread_id, extent, data.size());
    if (size) continue;
    kernel_size.RecordReader(thread_id);
    SF_CO_ASSIGN_OR_RETURN(const bool is_lowered, co_await node->LowerKernelSize(kernel_size));
    if (is_lowered) {
      // If the file has grown since the read, the read is repeated.
      size = kernel_size.LimitPageRead(thread_id, extent, data.size());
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
  if (is_backing_read || !node->backing.is_attached())
    RecordPageCopies(shard, node, extent.offset, {buffer.get(), extent.size});
  shard.mount().loads().Record(request.caller(), {.read_byte_count = *size});
  request.ReplyBytes({buffer.get(), *size});
  co_return Status();
}

// It must not wait for KernelSize, whose updates may be waiting for these pages.
Task<Status> WritePages(Shard& shard, Request& request, WriteCall call) {
  const Handle& handle = shard.files().GetHandle(call.accessor.handle_id);
  FileNode& node = *handle.node;
  const auto transfer =
      std::make_shared<KernelPages::Transfer>(KernelPages::Transfer{call.GetKernelExtent()});
  const auto end_transfer = node.pages.BeginTransfer(transfer);
  const PageDrop drop;  // The kernel also writes back the pages that it is dropping by itself.
  const ByteView pages = call.data;
  PageCopies& copies = node.page_copies;
  const Status status = co_await WriteChanges(shard, node, call, *transfer);
  if (!status.ok()) {
    copies.RecordFailedWrite(copies.FindChanges(call.kernel_offset, pages));
    co_return status;
  }
  copies.Record(call.kernel_offset, pages);
  co_await shard.change_monitor().FinishWriteBack(node);
  request.Reply(fuse_reply_write, pages.size());
  co_return Status();
}

}  // namespace stripeflow::mount
