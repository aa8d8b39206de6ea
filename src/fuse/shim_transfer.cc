#include "fuse/shim_transfer.h"

#include <sys/stat.h>

#include <algorithm>

#include "fuse/caller.h"
#include "fuse/mount.h"
#include "fuse/quota_operations.h"
#include "fuse/write_routing.h"
#include "mount_protocol/system_call.h"

namespace stripeflow::mount {
namespace {

// Under write-behind, smaller writes go to the mount's buffer.
constexpr std::size_t kWriteBehindSizeLimit = 512 * kKiB;
constexpr std::size_t kMaxPieceSize = 16 * kMiB;
// With more, the shards alone keep the CPUs busy, and use them better than helpers do.
constexpr std::size_t kMaxIdleTransferCount = 2;
constexpr std::size_t kMaxPendingReportCount = 1024;

// Returns where the bytes `piece` of a transfer at `offset` are in the file and in `buffer`.
template <typename BufferExtent>
std::vector<BufferExtent> MapPiece(const SharedBuffer& buffer, std::uint64_t offset, Extent piece) {
  const MutableByteView data = buffer.data();
  const std::size_t index = piece.offset % data.size();
  const std::size_t first_size = std::min(piece.size, data.size() - index);
  std::vector<BufferExtent> extents = {{offset + piece.offset, data.subspan(index, first_size)}};
  if (first_size < piece.size) {
    extents.push_back({offset + piece.offset + first_size, data.first(piece.size - first_size)});
  }
  return extents;
}

Task<bool> SkipSizeMark() { co_return false; }

Status CheckTransfer(const Handle& handle, const TransferMessage& message) {
  const bool is_write = (message.flags & kTransferWrites) != 0;
  const int access_mode = handle.flags & O_ACCMODE;
  if (access_mode != O_RDWR && access_mode != (is_write ? O_WRONLY : O_RDONLY)) {
    return MakeError(kRefusedError, "access_mode={} forbids the transfer", access_mode);
  }
  if (message.size == 0 || message.size > kMaxTransferSize ||
      message.offset > kMaxFileSize - message.size) {
    return MakeError(kRefusedError, "offset={} and size={} are out of range", message.offset,
                     message.size);
  }
  // Only the kernel knows whether the caller's write must clear these bits.
  const std::uint32_t mode = handle.node->permissions().mode;
  if (is_write && (mode & (S_ISUID | S_ISGID)) != 0) {
    return MakeError(kRefusedError, "the file has mode={:o}", mode);
  }
  return {};
}

}  // namespace

std::size_t ChoosePieceSize(std::size_t size, std::size_t buffer_capacity, std::size_t stripe_width,
                            bool overlaps_copy) {
  if (size <= buffer_capacity && (size <= kMaxUndividedSize || !overlaps_copy)) return size;
  // The process fills or empties one part of the buffer while the mount uses the other.
  const std::size_t max_size = buffer_capacity / 2;
  if (stripe_width > max_size) return max_size;
  const std::size_t target_size = std::clamp(size / 2, kMaxUndividedSize, kMaxPieceSize);
  return std::max(std::min(target_size, max_size) / stripe_width, std::size_t{1}) * stripe_width;
}

ShimTransfer::ShimTransfer(Shard& shard, Handle& handle, SharedBufferTable::Lease lease,
                           const TransferMessage& message, pid_t thread_id)
    : shard_(shard),
      handle_(handle),
      lease_(std::move(lease)),
      flags_(message.flags),
      extent_{message.offset, message.size},
      thread_id_(thread_id),
      uses_helpers_(message.size >= kMaxUndividedSize &&
                    shard.mount().shared_buffers().lease_count() <= kMaxIdleTransferCount),
      expiry_(std::make_shared<std::atomic<TimePoint>>(TimePoint::max())),
      changed_(shard.loop()) {
  const SharedBuffer& buffer = *lease_.buffer();
  buffer.ResetProgress();
  if (uses_helpers_ && !is_write() && (flags_ & kTransferAcceptsBlocks) != 0) {
    block_publisher_.emplace(buffer, extent_.size);
  }
  const Layout& layout = handle.node->layout;
  piece_size_ = ChoosePieceSize(extent_.size, buffer.data().size(),
                                std::size_t{layout.stripe_size} * layout.stripe_count,
                                /*overlaps_copy=*/uses_helpers_ && !publishes_blocks());
  SetCopiedSize(message.copied_size);
}

void ShimTransfer::Start(std::vector<std::weak_ptr<ShimTransfer>> predecessors) {
  tasks_.Spawn(Run(std::move(predecessors)), [this](Status status) { End(std::move(status)); });
}

void ShimTransfer::Cancel() {
  End({kRefusedError, "the transfer was cancelled"});
  tasks_.CancelAll();
}

void ShimTransfer::SetCopiedSize(std::uint64_t size) {
  size = std::min(size, is_write() ? extent_.size : ready_size_);
  if (size <= copied_size_) return;
  copied_size_ = size;
  changed_.NotifyAll();
}

Task<> ShimTransfer::WaitUntilReady(std::uint64_t size, TimePoint deadline) {
  *is_awaited_ = true;
  const ScopeExit end_wait([is_awaited = is_awaited_] { *is_awaited = false; });
  while (!status_ && (ready_size_ < size || is_size_final_) && shard_.loop().Now() < deadline) {
    co_await changed_.WaitUntil(deadline);
  }
}

bool ShimTransfer::MustPrecede(const ShimTransfer& later) const {
  return (flags_ & later.flags_ & kTransferIsOrdered) != 0 && (is_write() || later.is_write()) &&
         extent_.offset < later.extent_.end() && later.extent_.offset < extent_.end();
}

Task<Status> ShimTransfer::Run(std::vector<std::weak_ptr<ShimTransfer>> predecessors) {
  for (const std::weak_ptr<ShimTransfer>& predecessor : predecessors) {
    // A reference would keep the predecessor's buffer leased after its result was collected.
    while (!predecessor.expired() && !predecessor.lock()->status_) {
      Condition& predecessor_changed = predecessor.lock()->changed_;
      co_await predecessor_changed.Wait();
    }
  }
  if (is_write()) co_return co_await RunWrite();
  WriteBehindBuffer& write_behind = handle_.node->write_behind;
  if (extent_.offset < write_behind.GetEndOffset()) co_await write_behind.Drain();
  co_return co_await RunPieces();
}

Task<Status> ShimTransfer::RunWrite() {
  FileNode& node = *handle_.node;
  SF_CO_RETURN_IF_ERROR(handle_.GetBufferedWriteStatus());
  const Status charge = co_await ChargeSize(shard_, node, extent_.end());
  // The kernel's requests then write the part that fits.
  if (charge.code() == EDQUOT) co_return Status(kRefusedError, charge.message());
  SF_CO_RETURN_IF_ERROR(charge);
  SF_CO_ASSIGN_OR_RETURN(const bool is_buffered, co_await TryWriteBehind());
  if (!is_buffered) {
    co_await node.write_behind.Drain();
    // An ioctl does not name its lock owner. So any lock on the file fences the transfer, and once
    // one may be lost, the kernel's request decides.
    const SessionId session = node.lock_holders.FindEarliestSession(shard_.link().session());
    if (session != 0) tasks_.Spawn(TrackLockExpiry(session));
    SF_CO_RETURN_IF_ERROR(co_await RunPieces());
    if (shard_.loop().Now() >= expiry_->load()) co_return Status(kRefusedError, "a lock expired");
  }
  node.RecordWrite(extent_.end());
  co_await node.kernel_size.PrepareIoctlWriteReply(extent_);
  co_return Status();
}

Task<Result<bool>> ShimTransfer::TryWriteBehind() {
  FileNode& node = *handle_.node;
  if (!handle_.job.uses_write_behind || (flags_ & kTransferIsSynchronous) != 0 ||
      extent_.size >= kWriteBehindSizeLimit) {
    co_return false;
  }
  if (node.lock_holders.FindEarliestSession(shard_.link().session()) != 0 ||
      std::min(copied_size_, piece_size_) < extent_.size) {
    co_return Status(kRefusedError, "the kernel's request has to be buffered");
  }
  const bool is_buffered = co_await node.write_behind.Add(
      extent_.offset, lease_.buffer()->data().first(extent_.size), /*session=*/0);
  if (is_buffered) ready_size_ = extent_.size;
  co_return is_buffered;
}

Task<> ShimTransfer::TrackLockExpiry(SessionId session) {
  while (!status_) {
    *expiry_ = shard_.link().session().GetExpiry(session);
    if (shard_.loop().Now() >= expiry_->load()) End({kRefusedError, "a lock expired"});
    co_await SleepFor(shard_.loop(), kInterruptPollInterval);
  }
}

Task<Status> ShimTransfer::RunPieces() {
  FileNode& node = *handle_.node;
  const TransferPath own_path{&shard_, node.file};
  const TransferPath spread_path = is_write() && IsSmallWrite(node.layout, extent_.size)
                                       ? node.small_writes.ChoosePath(shard_, node)
                                       : handle_.transfer_path;
  const std::uint64_t assisted_size = uses_helpers_ ? extent_.size : 0;
  shard_.link().helpers().BeginTransfer(assisted_size);
  const ScopeExit end_assistance([&] { shard_.link().helpers().EndTransfer(assisted_size); });
  for (std::uint64_t start = 0; start < extent_.size; start += piece_size_) {
    const Extent piece{start, std::min(piece_size_, extent_.size - start)};
    while (!status_ && !is_size_final_ && !CanStartPiece(piece.end())) {
      co_await changed_.Wait();
    }
    if (status_ || is_size_final_) break;
    // The last piece of a write waits for the others, so it needs this object's event loop.
    const bool is_gated = is_write() && start != 0 && piece.end() == extent_.size;
    const TransferPath& path = is_gated || uses_helpers_ ? own_path : spread_path;
    ++running_piece_count_;
    tasks_.Spawn(is_write() ? WritePiece(path, piece) : ReadPiece(path, piece),
                 [this, piece](const Result<std::uint64_t>& size) { FinishPiece(piece, size); });
  }
  // A piece past the end of the file may still store into the buffer, which the process will reuse.
  while (!status_ && running_piece_count_ != 0) co_await changed_.Wait();
  co_return status_.value_or(Status());
}

bool ShimTransfer::CanStartPiece(std::uint64_t end) const {
  const std::size_t capacity = lease_.buffer()->data().size();
  return is_write() ? end <= std::min(copied_size_, ready_size_ + capacity)
                    : end <= copied_size_ + capacity;
}

Task<Result<std::uint64_t>> ShimTransfer::WritePiece(const TransferPath& path, Extent piece) {
  // The size grows once, when all pieces are durable (I7).
  SizeMarkGate gate;
  if (piece.end() < extent_.size) {
    gate = SkipSizeMark;
  } else if (piece.offset != 0) {
    gate = [this, piece] { return WaitForEarlierPieces(piece.offset); };
  }
  ClusterLink& link = path.shard->link();
  // Without a flush request, RemoveOrphans does not run before the process is reaped.
  const bool sees_closes = shard_.transfers()[handle_.id].offset_ownership().sees_closes();
  const auto fence = [&link, expiry = expiry_, sees_closes, is_awaited = is_awaited_,
                      thread_id = thread_id_] {
    return link.loop().Now() < expiry->load() &&
           (sees_closes || *is_awaited || !IsThreadExiting(thread_id));
  };
  EngineFilePtr file = ClientEngine::AddFence(path.file, fence);
  auto write = [&link, file = std::move(file), buffer = lease_.buffer(), offset = extent_.offset,
                piece, gate = std::move(gate)]() mutable {
    return link.engine().Write(file, MapPiece<WriteExtent>(*buffer, offset, piece),
                               link.GetDeadline(), BufferAccess::kShared, std::move(gate));
  };
  Task<Status> task = path.shard->remote_tasks().Run<Status>(shard_.loop(), std::move(write));
  SF_CO_RETURN_IF_ERROR(co_await task);
  co_return piece.size;
}

Task<Result<std::uint64_t>> ShimTransfer::ReadPiece(const TransferPath& path, Extent piece) {
  // With a publisher the piece runs on this event loop, so it ends with this task.
  std::optional<BlockPublisher::PieceObserver> observer;
  if (block_publisher_) observer.emplace(*block_publisher_, piece.offset);
  auto read = [&link = path.shard->link(), file = path.file, buffer = lease_.buffer(),
               offset = extent_.offset, piece, observer = observer ? &*observer : nullptr] {
    return link.engine().Read(file, MapPiece<ReadExtent>(*buffer, offset, piece),
                              link.GetDeadline(), BufferAccess::kShared, observer);
  };
  Task<Result<std::uint64_t>> task =
      path.shard->remote_tasks().Run<Result<std::uint64_t>>(shard_.loop(), std::move(read));
  co_return co_await task;
}

Task<bool> ShimTransfer::WaitForEarlierPieces(std::uint64_t start) {
  while (!status_ && ready_size_ < start) co_await changed_.Wait();
  co_return !status_;
}

void ShimTransfer::FinishPiece(Extent piece, const Result<std::uint64_t>& size) {
  --running_piece_count_;
  changed_.NotifyAll();
  if (status_ || is_size_final_) return;
  if (!size.ok()) return End(size.status());
  finished_sizes_.emplace(piece.offset, *size);
  while (!is_size_final_) {
    const auto next = finished_sizes_.extract(ready_size_);
    if (!next) break;
    ready_size_ += next.mapped();
    is_size_final_ = ready_size_ == extent_.size || next.mapped() < piece_size_;
  }
  lease_.buffer()->SetReadySize(ready_size_);
}

void ShimTransfer::End(Status status) {
  if (status_) return;
  *expiry_ = TimePoint::min();
  status_ = std::move(status);
  lease_.buffer()->SetTransferFinished();
  changed_.NotifyAll();
}

void PostCopyReport(Shard& shard, std::uint64_t handle_id, const TransferMessage& message) {
  static std::atomic<std::size_t> pending_count = 0;
  if (pending_count >= kMaxPendingReportCount) return;  // I2
  ++pending_count;
  shard.Post([&shard, handle_id, message] {
    --pending_count;
    const auto transfers = shard.transfers().find(handle_id);
    if (transfers == shard.transfers().end()) return;
    const std::shared_ptr<ShimTransfer> transfer = transfers->second.Find(message.buffer_id);
    if (transfer) transfer->SetCopiedSize(message.copied_size);
  });
}

Result<std::shared_ptr<ShimTransfer>> HandleTransfers::Start(Shard& shard, Handle& handle,
                                                             const fuse_ctx& caller,
                                                             const TransferMessage& message) {
  SF_RETURN_IF_ERROR(CheckTransfer(handle, message));
  Result<SharedBufferTable::Lease> lease =
      shard.mount().shared_buffers().Acquire(caller.uid, message.buffer_id);
  if (!lease.ok()) return Status(kRefusedError, lease.status().message());
  auto transfer =
      std::make_shared<ShimTransfer>(shard, handle, std::move(*lease), message, caller.pid);
  std::vector<std::weak_ptr<ShimTransfer>> predecessors;
  for (const auto& [buffer_id, other] : transfers_by_buffer_id_) {
    if (other->MustPrecede(*transfer)) predecessors.push_back(other);
  }
  transfers_by_buffer_id_.emplace(message.buffer_id, transfer);
  transfer->Start(std::move(predecessors));
  return transfer;
}

std::shared_ptr<ShimTransfer> HandleTransfers::Find(std::uint64_t buffer_id) const {
  const auto entry = transfers_by_buffer_id_.find(buffer_id);
  return entry == transfers_by_buffer_id_.end() ? nullptr : entry->second;
}

void HandleTransfers::Remove(const std::shared_ptr<ShimTransfer>& transfer) {
  transfer->Cancel();
  std::erase_if(transfers_by_buffer_id_,
                [&](const auto& entry) { return entry.second == transfer; });
}

void HandleTransfers::RemoveOrphans() {
  std::erase_if(transfers_by_buffer_id_, [](const auto& entry) {
    // A pending request holds another reference.
    return entry.second.use_count() == 1 && IsThreadExiting(entry.second->thread_id());
  });
}

}  // namespace stripeflow::mount
