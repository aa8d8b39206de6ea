#include "fuse/operations/ioctl_operations.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/run_on_executor.h"
#include "fuse/data/shim_transfer.h"
#include "fuse/mount.h"
#include "fuse/operations/directory_lock_operations.h"
#include "fuse/operations/namespace_operations.h"
#include "fuse/operations/sync_operation.h"
#include "fuse/operations/user_operations.h"
#include "fuse/operations/window_operation.h"
#include "mount_protocol/directory_lock_ioctl.h"
#include "mount_protocol/removal_ioctl.h"

namespace stripeflow::mount {
namespace {

template <typename Message>
void ReplyMessage(Request& request, const Message& message) {
  request.Reply(fuse_reply_ioctl, 0, &message, sizeof(message));
}

Result<BufferRegistration> MapBuffer(SharedBufferTable& table, const fuse_ctx& caller,
                                     const BufferRegistration& registration) {
  if (registration.capacity < kMinBufferCapacity || registration.capacity > kMaxBufferCapacity) {
    return MakeError(EINVAL, "capacity={} is not between {} and {}", registration.capacity,
                     kMinBufferCapacity, kMaxBufferCapacity);
  }
  SF_ASSIGN_OR_RETURN(const FileDescriptor memory,
                      OpenSealedMemory(caller.pid, caller.uid, registration.descriptor,
                                       sizeof(SharedBufferHeader) + registration.capacity));
  return table.Register(caller.uid, caller.pid, memory, registration);
}

Task<Status> RegisterBuffer(Shard& shard, Request& request, BufferRegistration registration) {
  auto map_buffer = [&table = shard.mount().shared_buffers(), caller = request.caller(),
                     registration] { return MapBuffer(table, caller, registration); };
  const Result<BufferRegistration> reply =
      co_await RunOnExecutor(shard.loop(), shard.executor(), map_buffer);
  static std::atomic<bool> has_warned = false;
  if (!reply.ok() && !has_warned.exchange(true)) {
    spdlog::warn("pid={} and possibly later processes get no shared buffer, so they are slower: {}",
                 request.caller().pid, reply.status().message());
  }
  ReplyMessage(request, reply.ok() ? *reply : BufferRegistration());
  co_return Status();
}

Task<Status> ReportSizeLimit(Shard& /*shard*/, Request& /*request*/) {
  co_return Status(EFBIG, "the call exceeds the RLIMIT_FSIZE of its process");
}

template <typename Message>
Message ReadMessage(const void* input, std::size_t input_size) {
  // The kernel takes the size from the command.
  SF_CHECK(input_size == sizeof(Message));
  Message message;
  std::memcpy(&message, input, sizeof(message));
  return message;
}

}  // namespace

void ServeIoctl(fuse_req_t raw, fuse_ino_t id, unsigned command, void* /*argument*/,
                fuse_file_info* file, unsigned flags, const void* input, size_t input_size,
                size_t /*output_size*/) {
  Shard& shard = static_cast<Mount*>(fuse_req_userdata(raw))->GetShard(id);
  const bool is_regular = (flags & FUSE_IOCTL_DIR) == 0;
  if (command == kProbeIoctl) {
    fuse_reply_ioctl(raw, kShimProtocolVersion, nullptr, 0);
  } else if (is_regular && command == kTransferIoctl) {
    const auto message = ReadMessage<TransferMessage>(input, input_size);
    const IoCall call{.name = (message.flags & kTransferWrites) != 0 ? "write" : "read",
                      .file = id,
                      .handle_id = file->fh,
                      .offset = message.offset,
                      .end_offset = message.offset + message.size,
                      .buffer_id = message.buffer_id};
    shard.Submit(Request(raw, call), ServeTransfer, file->fh, message);
  } else if (is_regular && command == kReportSizeLimitIoctl) {
    shard.Submit(Request(raw, IoCall{"write", id, file->fh}), ReportSizeLimit);
  } else if (is_regular && command == kAnnounceRepetitionIoctl) {
    shard.mount().jobs().interrupted_calls().ExpectRepetition(fuse_req_ctx(raw)->pid, file->fh);
    fuse_reply_ioctl(raw, 0, nullptr, 0);
  } else if (is_regular && command == kFillWindowIoctl) {
    shard.Submit(Request(raw), FillWindow, file->fh, ReadMessage<WindowMessage>(input, input_size));
  } else if (is_regular && command == kRegisterBufferIoctl) {
    shard.Submit(Request(raw), RegisterBuffer, ReadMessage<BufferRegistration>(input, input_size));
  } else if (command == kSynchronizeMountIoctl) {
    shard.Submit(Request(raw), SynchronizeMount);
  } else if (command == kGetStripingIoctl) {
    shard.Submit(Request(raw), GetStriping, id);
  } else if (command == kSetStripingIoctl) {
    shard.Submit(Request(raw), SetStriping, id, ReadMessage<StripingMessage>(input, input_size));
  } else if (command == kGetWriteBehindIoctl) {
    shard.Submit(Request(raw), GetWriteBehind, id);
  } else if (command == kSetWriteBehindIoctl) {
    shard.Submit(Request(raw), SetWriteBehind, id,
                 ReadMessage<WriteBehindMessage>(input, input_size));
  } else if (!is_regular && command == kRemoveNamesIoctl) {
    const auto message = ReadMessage<RemovalMessage>(input, input_size);
    shard.mount().GetNamespaceShard().Submit(
        Request(raw), RemoveNames, id, std::string(message.names.begin(), message.names.end()),
        message.are_directories != 0);
  } else if (!is_regular &&
             (command == kLockDirectoryIoctl || command == kWaitForDirectoryLockIoctl)) {
    shard.mount().GetNamespaceShard().Submit(
        Request(raw, IoCall{.name = "lock", .file = id, .kind = IoCallKind::kLock}),
        command == kLockDirectoryIoctl ? LockDirectory : WaitForDirectoryLock, id, file->fh,
        ReadMessage<int>(input, input_size));
  } else if (command == kGetUserQuotaIoctl || command == kGetGroupQuotaIoctl) {
    const OwnerKind kind = command == kGetUserQuotaIoctl ? OwnerKind::kUser : OwnerKind::kGroup;
    shard.Submit(Request(raw), GetQuota, kind, ReadMessage<QuotaMessage>(input, input_size));
  } else {
    fuse_reply_err(raw, ENOTTY);
  }
}

}  // namespace stripeflow::mount
