#include "store/log/superblock_writer.h"

#include <algorithm>

namespace stripeflow {
namespace {

// Bounds how long the latest acknowledged batch is indistinguishable from a torn one.
constexpr Duration kProgressInterval = 50ms;

}  // namespace

SuperblockWriter::SuperblockWriter(EventLoop& loop, LogDevice& device, const Superblock& superblock,
                                   Function<void(const Status&)> on_failure)
    : loop_(loop),
      device_(device),
      superblock_(superblock),
      on_failure_(std::move(on_failure)),
      mutex_(loop, 1) {}

void SuperblockWriter::RecordProgress(LogPosition flushed_position) {
  if (flushed_position <= superblock_.flushed_position) return;
  superblock_.flushed_position = flushed_position;
  has_unwritten_progress_ = true;
  if (progress_task_.size() == 0) progress_task_.Spawn(WriteProgress());
}

Task<> SuperblockWriter::WriteProgress() {
  while (has_unwritten_progress_) {
    const TimePoint next_time = loop_.Now() + kProgressInterval;
    Semaphore::Permit lock = co_await mutex_.Acquire();
    if (!has_unwritten_progress_) co_return;
    const Status status = co_await WriteCopy(kProgressInterval);
    if (!status.ok()) {
      on_failure_(status);
      co_return;
    }
    lock.reset();
    co_await SleepUntil(loop_, next_time);
  }
}

Task<Semaphore::Permit> SuperblockWriter::LockWithoutDelay() {
  // Ends the wait of a background update for a flush that it can share.
  if (progress_task_.size() != 0) device_.Flush(0s, [](const Status&) {});
  return mutex_.Acquire();
}

Task<Status> SuperblockWriter::RecordCommit(LogPosition flushed_position) {
  const Semaphore::Permit lock = co_await LockWithoutDelay();
  superblock_.flushed_position = std::max(superblock_.flushed_position, flushed_position);
  co_return co_await WriteCopy(0s);
}

Task<Status> SuperblockWriter::RecordCheckpoint(LogPosition checkpoint_position) {
  const Semaphore::Permit lock = co_await LockWithoutDelay();
  superblock_.checkpoint_position = std::max(superblock_.checkpoint_position, checkpoint_position);
  co_return co_await WriteCopy(0s);
}

Task<Status> SuperblockWriter::RecordLoss(LogPosition position, LogPosition min_index_position) {
  superblock_.flushed_position = std::max(superblock_.flushed_position, position);
  superblock_.checkpoint_position = std::max(superblock_.checkpoint_position, min_index_position);
  return RecordState(superblock_.identity,
                     std::max(superblock_.incarnation, GetIncarnation(position)),
                     /*is_closed_cleanly=*/false);
}

Task<Status> SuperblockWriter::RecordState(StoreIdentity identity, Incarnation incarnation,
                                           bool is_closed_cleanly) {
  const Semaphore::Permit lock = co_await LockWithoutDelay();
  superblock_.identity = identity;
  superblock_.incarnation = incarnation;
  superblock_.is_closed_cleanly = is_closed_cleanly;
  co_return co_await WriteAllCopies();
}

Task<Status> SuperblockWriter::RewriteCopies() {
  const Semaphore::Permit lock = co_await LockWithoutDelay();
  co_return co_await WriteAllCopies();
}

Task<Status> SuperblockWriter::WriteAllCopies() {
  for (std::size_t copy = 0; copy < kSuperblockCopyCount; ++copy) {
    SF_CO_RETURN_IF_ERROR(co_await WriteCopy(0s));
  }
  co_return Status();
}

Task<Status> SuperblockWriter::WriteCopy(Duration max_flush_delay) {
  has_unwritten_progress_ = false;
  ++superblock_.sequence;
  // The first write covers both copies, so that they share an extent. With one for each, ext4
  // rebuilds the file's extent tree in every commit of the first segment.
  BlockBuffer block((superblock_.sequence == 1 ? kSuperblockCopyCount : 1) * kBlockSize);
  std::ranges::fill(block.view(), std::byte{0});
  EncodeSuperblock(superblock_, block.view().first(kBlockSize));
  const ByteView bytes = block.view();
  const Promise<Status> written(loop_);
  device_.Write(GetSuperblockOffset(superblock_.sequence), {bytes},
                [written, block = std::move(block)](Status status) { written.Set(status); });
  SF_CO_RETURN_IF_ERROR(co_await written.Wait());
  co_return co_await device_.WaitForFlush(max_flush_delay);
}

}  // namespace stripeflow
