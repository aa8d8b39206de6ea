#include "store/io/log_device.h"

#include <spdlog/spdlog.h>

#include "store/io/disk_probe.h"
#include "store/log/superblock.h"

namespace stripeflow {
namespace {

constexpr int kBlockReadAttemptCount = 8;
constexpr Duration kBlockRetryDelay = 5ms;
// Up to this size, nothing gains from the end of a write before that of its flush.
constexpr std::uint64_t kMaxSmallWriteSize = 256 * kKiB;

// Linux has many codes for a failed request, such as ENODATA for a medium error, EILSEQ, EAGAIN and
// EUCLEAN. The callers give some of them other meanings.
Status ConvertToIoError(const Status& status) {
  return status.ok() ? status : Status(EIO, status.message());
}

template <typename View>
std::uint64_t GetTotalSize(const std::vector<View>& buffers) {
  std::uint64_t size = 0;
  for (const View& buffer : buffers) size += buffer.size();
  return size;
}

// `owner` stays alive until the operation completes, even if the waiting task is cancelled.
Disk::Completion MakeCompletion(Promise<Status> promise, std::shared_ptr<void> owner = nullptr) {
  return [promise, owner](Status status) { promise.Set(std::move(status)); };
}

template <typename... Operations>
std::vector<DiskOperation> MakeChain(Operations... operations) {
  std::vector<DiskOperation> chain;
  (chain.push_back(std::move(operations)), ...);
  return chain;
}

}  // namespace

void LogDevice::Submit(std::vector<DiskOperation> chain) {
  if (is_probing_) return deferred_chains_.push_back(std::move(chain));
  disk_.Submit(std::move(chain));
}

void LogDevice::FinishRequest(Direction direction, const DiskCost& cost) {
  scheduler_.FinishRequest(direction, cost);
  if (scheduler_.model().needs_probe()) StartProbe();
}

void LogDevice::StartProbe() {
  if (is_probing_ || !probe_source_ || scheduler_.model().is_operation_rate_configured()) return;
  is_probing_ = true;
  probe_task_.Spawn(MeasureOperationRate(loop_, disk_, probe_source_()), [this](double rate) {
    spdlog::debug("the disk has operation_rate={:.0f}", rate);
    scheduler_.RecordProbe(rate);
    is_probing_ = false;
    for (auto& chain : std::exchange(deferred_chains_, {})) disk_.Submit(std::move(chain));
    probe_finished_.NotifyAll();
  });
}

Task<> LogDevice::Probe() {
  StartProbe();
  if (is_probing_) co_await probe_finished_.Wait();
}

void LogDevice::Read(std::uint64_t offset, std::vector<MutableByteView> buffers, Callback inspect,
                     Disk::Completion on_done) {
  const DiskCost cost = scheduler_.BeginRead(GetTotalSize(buffers));
  auto finish = [this, cost, on_done = std::move(on_done)](const Status& status) {
    FinishRequest(Direction::kRead, cost);
    on_done(ConvertToIoError(status));
  };
  Submit(MakeChain(
      DiskOperation{DiskRead{offset, std::move(buffers), std::move(inspect)}, std::move(finish)}));
}

Task<Result<SharedBytes>> LogDevice::ReadRange(std::uint64_t offset, std::size_t size) {
  const std::size_t padding = offset % kBlockSize;
  const auto buffer = std::make_shared<BlockBuffer>(padding + size);
  const Promise<Status> done(loop_);
  Read(
      offset - padding, {buffer->view()}, [] {}, MakeCompletion(done, buffer));
  SF_CO_RETURN_IF_ERROR(co_await done.Wait());
  co_return SharedBytes{buffer->view().subspan(padding, size), buffer};
}

Task<Result<SharedBytes>> LogDevice::ReadRangeSkippingBadBlocks(std::uint64_t offset,
                                                                std::size_t size) {
  const std::size_t padding = offset % kBlockSize;
  const auto blocks = std::make_shared<ByteVector>(RoundUp(padding + size, kBlockSize));
  SF_CO_RETURN_IF_ERROR(co_await CopyReadableBlocks(offset - padding, *blocks));
  co_return SharedBytes{ByteView(*blocks).subspan(padding, size), blocks};
}

Task<Status> LogDevice::CopyReadableBlocks(std::uint64_t offset, MutableByteView target) {
  for (int attempt = 0; attempt < kBlockReadAttemptCount; ++attempt) {
    const Result<SharedBytes> bytes = co_await ReadRange(offset, target.size());
    if (bytes.ok()) {
      std::ranges::copy(bytes->view, target.begin());
      co_return Status();
    }
    const bool is_disk_readable = co_await IsSuperblockReadable();
    if (!is_disk_readable) co_return bytes.status();
    if (target.size() > kBlockSize) {
      const std::size_t half_size = RoundUp(target.size() / 2, kBlockSize);
      SF_CO_RETURN_IF_ERROR(co_await CopyReadableBlocks(offset, target.first(half_size)));
      co_return co_await CopyReadableBlocks(offset + half_size, target.subspan(half_size));
    }
    co_await SleepFor(loop_, kBlockRetryDelay);
  }
  ++skipped_block_count_;
  spdlog::warn("the block at offset={} of the log is unreadable", offset);
  co_return Status();
}

Task<bool> LogDevice::IsSuperblockReadable() {
  for (std::size_t copy = 0; copy < kSuperblockCopyCount; ++copy) {
    const Result<SharedBytes> block = co_await ReadRange(copy * kBlockSize, kBlockSize);
    if (block.ok()) co_return true;
  }
  co_return false;
}

void LogDevice::Write(std::uint64_t offset, std::vector<ByteView> buffers,
                      Disk::Completion on_done) {
  Submit(MakeChain(BeginWrite({offset, std::move(buffers)}, std::move(on_done))));
}

DiskOperation LogDevice::BeginWrite(DiskWrite write, Disk::Completion on_done) {
  const DiskCost cost = scheduler_.BeginWrite(GetTotalSize(write.buffers));
  return {std::move(write), [this, cost, on_done = std::move(on_done)](const Status& status) {
            FinishRequest(Direction::kWrite, cost);
            RecordOutcome(status);
            on_done(ConvertToIoError(status));
          }};
}

Task<Status> LogDevice::Allocate(std::uint64_t offset, std::uint64_t size) {
  const Promise<Status> done(loop_);
  disk_.Allocate(offset, size, MakeCompletion(done));
  return done.Wait();
}

Task<Status> LogDevice::RefreshSpace() {
  const Promise<Status> done(loop_);
  disk_.RefreshSpace(MakeCompletion(done));
  return done.Wait();
}

Task<Status> LogDevice::Truncate(std::uint64_t size) {
  const Promise<Status> done(loop_);
  disk_.Truncate(size, MakeCompletion(done));
  return done.Wait();
}

void LogDevice::Flush(Duration max_delay, Disk::Completion on_done) {
  flush_waiters_.push_back(std::move(on_done));
  flush_due_time_ = std::min(flush_due_time_, loop_.Now() + max_delay);
  StartFlushIfDue();
}

Task<Status> LogDevice::WaitForFlush(Duration max_delay) {
  const Promise<Status> done(loop_);
  Flush(max_delay, MakeCompletion(done));
  return done.Wait();
}

void LogDevice::WriteAndFlush(std::uint64_t offset, std::vector<ByteView> buffers,
                              Disk::Completion on_written, Disk::Completion on_flushed) {
  SF_CHECK(!is_flushing_);
  flush_waiters_.push_back(std::move(on_flushed));
  const std::uint64_t size = GetTotalSize(buffers);
  // A small write and its flush are one request to the scheduler.
  const bool is_small = size <= kMaxSmallWriteSize;
  const std::optional<DiskCost> cost =
      is_small ? std::nullopt : std::optional(scheduler_.BeginWrite(size));
  auto finish_write = [this, cost, on_written = std::move(on_written)](const Status& status) {
    if (cost) {
      FinishRequest(Direction::kWrite, *cost);
      flush_start_time_ = loop_.Now();
    }
    RecordOutcome(status);
    on_written(ConvertToIoError(status));
  };
  DiskOperation write{DiskWrite{offset, std::move(buffers)}, std::move(finish_write),
                      /*may_complete_with_next=*/is_small};
  DiskOperation flush = BeginFlush(is_small ? size : 0);
  Submit(MakeChain(std::move(write), std::move(flush)));
}

void LogDevice::StartFlushIfDue() {
  if (is_flushing_ || flush_waiters_.empty()) return;
  const TimePoint now = loop_.Now();
  if (now < flush_due_time_) {
    flush_timer_.StartAt(flush_due_time_, [this] { StartFlushIfDue(); });
    return;
  }
  Submit(MakeChain(BeginFlush()));
}

DiskOperation LogDevice::BeginFlush(std::uint64_t write_size) {
  flush_timer_.Cancel();
  flush_due_time_ = TimePoint::max();
  is_flushing_ = true;
  flush_start_time_ = loop_.Now();
  const DiskCost cost = scheduler_.BeginFlush(write_size);
  return {DiskFlush(),
          [this, cost, waiters = std::exchange(flush_waiters_, {})](const Status& status) {
            FinishRequest(Direction::kWrite, cost);
            RecordOutcome(status);
            FinishFlush(waiters);
          }};
}

void LogDevice::FinishFlush(const std::vector<Disk::Completion>& waiters) {
  const TimePoint now = loop_.Now();
  ++flush_count_;
  flush_time_ += now - flush_start_time_;
  for (const Disk::Completion& waiter : waiters) waiter(failure_);
  is_flushing_ = false;
  StartFlushIfDue();
}

void LogDevice::RecordOutcome(const Status& status) {
  if (failure_.ok()) failure_ = ConvertToIoError(status);
}

void LogDevice::ReportStatistics(StoreStatistics& statistics) const {
  const LoadMonitor& reads = scheduler_.GetMonitor(Direction::kRead);
  const LoadMonitor& writes = scheduler_.GetMonitor(Direction::kWrite);
  statistics.written_bytes = writes.total_size();
  statistics.read_bytes = reads.total_size();
  statistics.flush_count = flush_count_;
  statistics.flush_time = flush_time_;
  statistics.write_busy_time = writes.busy_timer().GetTotal(loop_.Now());
  statistics.read_busy_time = reads.busy_timer().GetTotal(loop_.Now());
}

}  // namespace stripeflow
