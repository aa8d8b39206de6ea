#include "fuse/ioctl_operations.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/run_on_executor.h"
#include "fuse/create_steps.h"
#include "fuse/data_operations.h"
#include "fuse/mount.h"
#include "fuse/shim_transfer.h"
#include "fuse/user_operations.h"
#include "fuse/window_operation.h"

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

Task<Status> AdvanceTransfer(Shard& shard, const Request& request, Handle& handle,
                             TransferMessage& message) {
  HandleTransfers& transfers = shard.transfers()[handle.id];
  std::shared_ptr<ShimTransfer> transfer = transfers.Find(message.buffer_id);
  if (message.action == TransferAction::kStart) {
    // Only the kernel's own call first writes back what a mapping has stored in its range.
    if (!handle.node->page_copies.is_empty()) co_return Status(kRefusedError, "the file is mapped");
    SF_CO_ASSIGN_OR_RETURN(transfer, transfers.Start(shard, handle, request.caller(), message));
  }
  if (!transfer) co_return Status(kRefusedError, "the transfer is unknown");
  // This also ends the transfer of a caller that is killed while it waits.
  bool is_running = false;
  const ScopeExit remove_transfer([&] {
    if (!is_running) transfers.Remove(transfer);
  });
  if (message.action == TransferAction::kCancel) transfer->Cancel();
  transfer->SetCopiedSize(message.copied_size);
  if (message.action != TransferAction::kStart || !transfer->publishes_blocks()) {
    co_await transfer->WaitUntilReady(message.wait_size,
                                      shard.loop().Now() + message.timeout_ms * 1ms);
  }
  message.publishes_blocks = transfer->publishes_blocks() ? 1 : 0;
  is_running = !transfer->status();
  message.state = is_running ? TransferState::kRunning : TransferState::kDone;
  message.ready_size = transfer->ready_size();
  message.piece_size = transfer->piece_size();
  message.is_offset_shared = transfers.offset_ownership().is_shared() ? 1 : 0;
  const Status status = transfer->status().value_or(Status());
  if (status.code() == kRefusedError) co_return status;
  if (!is_running && status.ok()) {
    LoadAmount load{.request_count = 1};
    (transfer->is_write() ? load.written_byte_count : load.read_byte_count) =
        transfer->ready_size();
    shard.mount().loads().Record(request.caller(), load);
  }
  co_return status;
}

Task<Status> ServeTransfer(Shard& shard, Request& request, std::uint64_t handle_id,
                           TransferMessage message) {
  const Status status =
      co_await AdvanceTransfer(shard, request, shard.files().GetHandle(handle_id), message);
  if (status.code() == kRefusedError) {
    message.state = TransferState::kRefused;
  } else if (!status.ok()) {
    co_return status;
  }
  ReplyMessage(request, message);
  co_return Status();
}

Task<Status> ClaimOffset(Shard& shard, Request& request, std::uint64_t handle_id,
                         OffsetClaim claim) {
  const bool is_claimed =
      shard.transfers()[handle_id].offset_ownership().Claim(request.caller().pid, claim);
  request.Reply(fuse_reply_ioctl, is_claimed ? 1 : 0, nullptr, 0);
  co_return Status();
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

void ServeIoctl(fuse_req_t raw, fuse_ino_t id, unsigned command, void* argument,
                fuse_file_info* file, unsigned flags, const void* input, size_t input_size,
                size_t /*output_size*/) {
  Shard& shard = static_cast<Mount*>(fuse_req_userdata(raw))->GetShard(id);
  const bool is_regular = (flags & FUSE_IOCTL_DIR) == 0;
  if (command == kProbeIoctl) {
    fuse_reply_ioctl(raw, kShimProtocolVersion, nullptr, 0);
  } else if (is_regular && command == kTransferIoctl) {
    shard.Submit(Request(raw), ServeTransfer, file->fh,
                 ReadMessage<TransferMessage>(input, input_size));
  } else if (is_regular && command == kFillWindowIoctl) {
    shard.Submit(Request(raw), FillWindow, file->fh, ReadMessage<WindowMessage>(input, input_size));
  } else if (is_regular && command == kReportCopyIoctl) {
    PostCopyReport(shard, file->fh, ReadMessage<TransferMessage>(input, input_size));
    fuse_reply_ioctl(raw, 0, nullptr, 0);
  } else if (is_regular && command == kRegisterBufferIoctl) {
    shard.Submit(Request(raw), RegisterBuffer, ReadMessage<BufferRegistration>(input, input_size));
  } else if (is_regular && command == kClaimOffsetIoctl) {
    shard.Submit(Request(raw), ClaimOffset, file->fh,
                 static_cast<OffsetClaim>(reinterpret_cast<std::uintptr_t>(argument)));
  } else if (!is_regular && command == kCreateIoctl) {
    shard.mount().GetNamespaceShard().Submit(Request(raw), ServeCreateStep, id, file->fh,
                                             ReadMessage<CreateMessage>(input, input_size));
  } else if (command == kGetStripingIoctl) {
    shard.Submit(Request(raw), GetStriping, id);
  } else if (command == kSetStripingIoctl) {
    shard.Submit(Request(raw), SetStriping, id, ReadMessage<StripingMessage>(input, input_size));
  } else if (command == kGetQuotaIoctl) {
    shard.Submit(Request(raw), GetQuota, ReadMessage<QuotaMessage>(input, input_size));
  } else {
    fuse_reply_err(raw, ENOTTY);
  }
}

}  // namespace stripeflow::mount
