#include "fuse/page_operations.h"

#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

Task<Status> DropPagesAndCopies(std::shared_ptr<FileNode> node) {
  const std::uint64_t record_count = node->page_copies.record_count();
  co_await node->kernel_size.DiscardPages();
  node->page_copies.DropUpTo(record_count);
  node->is_dropping_page_copies = false;
  co_return Status();
}

}  // namespace

Task<Status> PreparePageReadReply(Shard& shard, ReadCall call, ByteView data) {
  const std::shared_ptr<FileNode> node = shard.files().GetHandle(call.accessor.handle_id).node;
  const std::uint64_t end_offset = call.extent.offset + data.size();
  if (data.size() < call.extent.size && node->kernel_size.RecordShortPageRead(end_offset)) {
    SF_CO_RETURN_IF_ERROR(co_await node->QuerySize(shard.link().GetDeadline()));
    co_await node->kernel_size.LowerForPageRead(end_offset);
  }
  // An open drops the cached pages, so a later writer needs no copy of these.
  if (node->kernel_size.writer_count() == 0) co_return Status();
  if (node->page_copies.IsOverLimit() && !std::exchange(node->is_dropping_page_copies, true)) {
    shard.RunDetached(DropPagesAndCopies(node));
  }
  node->page_copies.Record(call.extent.offset, data);
  co_return Status();
}

// It must not wait for KernelSize, whose updates may be waiting for these pages.
Task<Status> WritePages(Shard& shard, Request& request, WriteCall call) {
  const Handle& handle = shard.files().GetHandle(call.accessor.handle_id);
  FileNode& node = *handle.node;
  std::vector<WriteExtent> changes = node.page_copies.FindChanges(call.kernel_offset, call.data);
  if (!changes.empty()) {
    const std::uint64_t end_offset = changes.back().offset + changes.back().data.size();
    co_await node.write_behind.Drain();
    const SessionId session = node.lock_holders.FindEarliestSession(shard.link().session());
    const Status status =
        co_await shard.link().WriteUnderLocks(session, node.file, std::move(changes));
    SF_CO_RETURN_IF_ERROR(status);
    node.RecordWrite(end_offset);
    node.page_copies.Record(call.kernel_offset, call.data);
  }
  request.Reply(fuse_reply_write, call.data.size());
  co_return Status();
}

}  // namespace stripeflow::mount
