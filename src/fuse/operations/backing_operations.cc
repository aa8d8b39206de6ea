#include "fuse/operations/backing_operations.h"

#include "fuse/mount.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/handle_operations.h"
#include "fuse/operations/page_operations.h"

namespace stripeflow::mount {
namespace {

fuse_entry_param MakeBackingEntry(FileId id, std::uint64_t size) {
  fuse_entry_param entry = MakeEntry({.id = id, .type = FileType::kRegular, .mode = S_IRUSR}, size);
  entry.attr.st_nlink = 1;
  return entry;
}

// Returns 0 without one. The page copies last for as long as such a handle is open.
std::uint64_t FindReadWriteHandle(Shard& shard, FileId id) {
  for (const auto& [handle_id, handle] : shard.files().handles()) {
    if (handle.node->id == id && handle.can_read() && handle.can_write()) return handle_id;
  }
  return 0;
}

}  // namespace

void LookUpBackingFile(Request request, FileId id) {
  fuse_entry_param entry = MakeBackingEntry(id, 0);
  // A second lookup would set the size of an inode that is in use.
  entry.entry_timeout = kUnlimitedTimeoutSeconds;
  request.Reply(fuse_reply_entry, &entry);
}

Task<Status> GetBackingAttributes(Shard& shard, Request& request, FileId id) {
  const std::shared_ptr<FileNode> node = shard.files().Find(id);
  if (!node) co_return MakeError(ENOENT, "file={} has no backing file", id);
  KernelSize& kernel_size = node->backing.kernel_size();
  const fuse_entry_param entry = MakeBackingEntry(id, kernel_size.size());
  kernel_size.PrepareAttributeReply(kernel_size.size());
  request.Reply(fuse_reply_attr, &entry.attr, entry.attr_timeout);
  co_return Status();
}

Task<Status> OpenBackingFile(Shard& shard, Request& request, FileId id) {
  const std::shared_ptr<FileNode> node = shard.files().Find(id);
  fuse_file_info file{};
  const pid_t thread_id = request.caller().pid;
  file.fh = node ? node->backing.FindExpectedOpen(thread_id) : 0;
  if (file.fh != 0) {
    node->backing.RemoveExpectedOpen(file.fh);
  } else if (node && shard.mount().connection().backing->write_back_process().IsWorker(thread_id)) {
    file.fh = FindReadWriteHandle(shard, id);
  }
  if (file.fh == 0) co_return MakeError(EACCES, "pid={} has not opened file={}", thread_id, id);
  ++shard.files().GetHandle(file.fh).kernel_file_count;
  file.keep_cache = 1;
  if (request.Reply(fuse_reply_open, &file)) co_return Status();
  co_return co_await Release(shard, request, file.fh);
}

Task<Status> ReadBackingPages(Shard& shard, Request& request, std::uint64_t handle_id,
                              Extent extent) {
  const std::shared_ptr<FileNode>& node = shard.files().GetHandle(handle_id).node;
  // A read must reach this shard, which first writes back the stores.
  if (!node->backing.is_mapped()) shard.mount().leased_blocks().AddBufferingHandle(node->id);
  node->backing.RecordPageRead();
  return ReadPages(shard, request, handle_id, extent, /*is_backing_read=*/true);
}

Task<Status> WriteBackingPages(Shard& shard, Request& request, WriteCall call) {
  const std::shared_ptr<FileNode> node = shard.files().GetHandle(call.accessor.handle_id).node;
  const Status status = co_await WritePages(shard, request, std::move(call));
  if (!status.ok()) node->write_back_failure = std::make_shared<Status>(status);
  co_return status;
}

Task<Status> SynchronizeBackingFile(Shard& shard, Request& request, std::uint64_t handle_id) {
  // The kernel sends this request only after it has reported all earlier failures.
  std::ignore = shard.files().GetHandle(handle_id).TakeWriteBackFailure();
  return Synchronize(shard, request, handle_id);
}

}  // namespace stripeflow::mount
