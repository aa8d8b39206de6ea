#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "fuse/block_publisher.h"
#include "fuse/file_node.h"
#include "fuse/offset_ownership.h"
#include "fuse/shared_buffer.h"

namespace stripeflow::mount {

// The status of a transfer that the process has to repeat with an ordinary system call.
inline constexpr int kRefusedError = ENOLCK;

// Returns the size of the pieces that a transfer of `size` bytes is divided into: whole stripes if
// possible. One that fits into its buffer is divided only if `overlaps_copy`, which needs idle
// CPUs.
std::size_t ChoosePieceSize(std::size_t size, std::size_t buffer_capacity, std::size_t stripe_width,
                            bool overlaps_copy);

// One read or write of the preload library, on the shard of its file. The mount transfers some
// of its pieces while the process copies others. Destruction cancels it.
class ShimTransfer {
 public:
  // `handle` outlives the transfer, and `message` must be valid for it.
  ShimTransfer(Shard& shard, Handle& handle, SharedBufferTable::Lease lease,
               const TransferMessage& message, pid_t thread_id);
  ShimTransfer(const ShimTransfer&) = delete;
  ShimTransfer& operator=(const ShimTransfer&) = delete;
  ~ShimTransfer() { Cancel(); }

  // Runs the transfer once `predecessors` have ended.
  void Start(std::vector<std::weak_ptr<ShimTransfer>> predecessors);
  // Stops it. No version that a server assigns from now on is used (I6).
  void Cancel();
  void SetCopiedSize(std::uint64_t size);
  // Returns once the transfer has ended, or has `size` ready bytes and more to come.
  Task<> WaitUntilReady(std::uint64_t size, TimePoint deadline);

  bool MustPrecede(const ShimTransfer& later) const;
  bool is_write() const { return (flags_ & kTransferWrites) != 0; }
  pid_t thread_id() const { return thread_id_; }
  std::uint64_t ready_size() const { return ready_size_; }
  std::size_t piece_size() const { return piece_size_; }
  bool publishes_blocks() const { return block_publisher_.has_value(); }
  // Set when the transfer has ended.
  const std::optional<Status>& status() const { return status_; }

 private:
  Task<Status> Run(std::vector<std::weak_ptr<ShimTransfer>> predecessors);
  Task<Status> RunWrite();
  Task<Result<bool>> TryWriteBehind();
  Task<> TrackLockExpiry(SessionId session);
  Task<Status> RunPieces();
  bool CanStartPiece(std::uint64_t end) const;
  Task<Result<std::uint64_t>> WritePiece(const TransferPath& path, Extent piece);
  Task<Result<std::uint64_t>> ReadPiece(const TransferPath& path, Extent piece);
  Task<bool> WaitForEarlierPieces(std::uint64_t start);
  void FinishPiece(Extent piece, const Result<std::uint64_t>& size);
  void End(Status status);

  Shard& shard_;
  Handle& handle_;
  const SharedBufferTable::Lease lease_;
  const std::uint32_t flags_;
  const Extent extent_;
  const pid_t thread_id_;
  // It is large and few others are running, so it uses the helper threads of its shard.
  const bool uses_helpers_;
  std::optional<BlockPublisher> block_publisher_;
  std::size_t piece_size_ = 0;
  // Until when a piece may use a new version: while the caller and the file's locks are alive.
  const std::shared_ptr<std::atomic<TimePoint>> expiry_;
  // A request is pending, so its thread cannot exit.
  const std::shared_ptr<std::atomic<bool>> is_awaited_ = std::make_shared<std::atomic<bool>>();
  std::uint64_t copied_size_ = 0;
  std::uint64_t ready_size_ = 0;
  // The results of the pieces that have finished before an earlier one, by their start.
  std::map<std::uint64_t, std::uint64_t> finished_sizes_;
  std::size_t running_piece_count_ = 0;
  bool is_size_final_ = false;  // All bytes are ready, or the file has ended.
  std::optional<Status> status_;
  Condition changed_;
  TaskScope tasks_;
};

// Serves kReportCopyIoctl, on any thread. The report reaches `shard` before any later request does.
void PostCopyReport(Shard& shard, std::uint64_t handle_id, const TransferMessage& message);

// The transfers of one open file description.
class HandleTransfers {
 public:
  // Returns kRefusedError if the kernel has to serve the call.
  Result<std::shared_ptr<ShimTransfer>> Start(Shard& shard, Handle& handle, const fuse_ctx& caller,
                                              const TransferMessage& message);
  // Returns null if there is none.
  std::shared_ptr<ShimTransfer> Find(std::uint64_t buffer_id) const;
  // Cancels `transfer` unless it has ended.
  void Remove(const std::shared_ptr<ShimTransfer>& transfer);
  // Call it at each close. A process may die while it has no request pending, but it cannot be
  // reaped before the mount has answered the close of its descriptors.
  void RemoveOrphans();

  OffsetOwnership& offset_ownership() { return offset_ownership_; }

 private:
  std::map<std::uint64_t, std::shared_ptr<ShimTransfer>> transfers_by_buffer_id_;
  OffsetOwnership offset_ownership_;
};

}  // namespace stripeflow::mount
