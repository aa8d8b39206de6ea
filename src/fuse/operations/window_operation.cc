#include "fuse/operations/window_operation.h"

#include <cstring>

#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

Status ReplyWindow(Request& request, const WindowMessage& message) {
  request.Reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  return {};
}

// Runs on the shard that reads for the handle.
Task<Status> CopyLeasedBytes(Shard& shard, Request& request, EngineFilePtr file,
                             std::shared_ptr<SharedBufferTable::Lease> buffer_lease,
                             WindowMessage message) {
  ClientEngine& engine = shard.link().engine();
  const MutableByteView window = buffer_lease->buffer()->data().first(kWindowCapacity);
  const TimePoint start_time = shard.loop().Now();
  TimePoint expiry = TimePoint::max();
  while (message.size < window.size()) {
    const Extent rest{message.offset + message.size, window.size() - message.size};
    const std::optional<LeasedBytes> block = engine.ReadLeasedBytes(file, rest);
    if (!block) break;
    const std::size_t size = std::min(block->extent.end() - rest.offset, rest.size);
    std::memcpy(&window[message.size], &block->data[rest.offset - block->extent.offset], size);
    message.size += size;
    expiry = std::min(expiry, block->expiry);
  }
  if (message.size != 0)
    message.lifetime_ns = std::chrono::nanoseconds(expiry - start_time).count();
  shard.mount().loads().Record(request.caller(),
                               {.read_byte_count = message.size, .request_count = 1});
  // The process may use the buffer again as soon as it has the reply.
  buffer_lease.reset();
  co_return ReplyWindow(request, message);
}

}  // namespace

Task<Status> FillWindow(Shard& shard, Request& request, std::uint64_t handle_id,
                        WindowMessage message) {
  const Handle& handle = shard.files().GetHandle(handle_id);
  const KernelSize& kernel_size = handle.node->kernel_size;
  message.size = message.lifetime_ns = 0;
  // The mount's own writes do not wait for its leases.
  if (!handle.can_read() || kernel_size.writer_count() != 0 || kernel_size.has_active_write() ||
      handle.node->write_behind.GetEndOffset() != 0) {
    co_return ReplyWindow(request, message);
  }
  Result<SharedBufferTable::Lease> lease =
      shard.mount().shared_buffers().Acquire(request.caller().uid, message.buffer_id);
  if (!lease.ok()) co_return lease.status();
  shard.files().AddWindow(handle.node->id, lease->buffer());
  auto shared_lease = std::make_shared<SharedBufferTable::Lease>(std::move(*lease));
  const TransferPath& path = handle.transfer_path;
  if (path.shard == &shard) {
    co_return co_await CopyLeasedBytes(shard, request, path.file, std::move(shared_lease), message);
  }
  path.shard->Submit(std::move(request), CopyLeasedBytes, path.file, std::move(shared_lease),
                     message);
  co_return Status();
}

}  // namespace stripeflow::mount
