#include "store/log_device.h"

#include "base/async.h"

namespace stripeflow {
namespace {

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

void BusyTimer::Begin(TimePoint now) {
  if (count_++ == 0) since_ = now;
}

void BusyTimer::End(TimePoint now) {
  if (--count_ == 0) total_ += now - since_;
}

void LogDevice::Read(std::uint64_t offset, std::vector<MutableByteView> buffers, Callback inspect,
                     Disk::Completion on_done) {
  const std::uint64_t size = GetTotalSize(buffers);
  read_timer_.Begin(loop_.Now());
  auto finish = [this, size, on_done = std::move(on_done)](Status status) {
    read_timer_.End(loop_.Now());
    read_bytes_ += size;
    on_done(std::move(status));
  };
  disk_.Submit(MakeChain(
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

void LogDevice::Write(std::uint64_t offset, std::vector<ByteView> buffers,
                      Disk::Completion on_done) {
  disk_.Submit(MakeChain(BeginWrite({offset, std::move(buffers)}, std::move(on_done))));
}

DiskOperation LogDevice::BeginWrite(DiskWrite write, Disk::Completion on_done) {
  write_timer_.Begin(loop_.Now());
  const std::uint64_t size = GetTotalSize(write.buffers);
  return {std::move(write), [this, size, on_done = std::move(on_done)](Status status) {
            write_timer_.End(loop_.Now());
            written_bytes_ += size;
            RecordOutcome(status);
            on_done(std::move(status));
          }};
}

Task<Status> LogDevice::Allocate(std::uint64_t offset, std::uint64_t size) {
  const Promise<Status> done(loop_);
  disk_.Allocate(offset, size, MakeCompletion(done));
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
  DiskOperation write = BeginWrite({offset, std::move(buffers)},
                                   [this, on_written = std::move(on_written)](Status status) {
                                     flush_start_time_ = loop_.Now();
                                     on_written(std::move(status));
                                   });
  disk_.Submit(MakeChain(std::move(write), BeginFlush()));
}

void LogDevice::StartFlushIfDue() {
  if (is_flushing_ || flush_waiters_.empty()) return;
  const TimePoint now = loop_.Now();
  if (now < flush_due_time_) {
    flush_timer_.StartAt(flush_due_time_, [this] { StartFlushIfDue(); });
    return;
  }
  disk_.Submit(MakeChain(BeginFlush()));
}

DiskOperation LogDevice::BeginFlush() {
  flush_timer_.Cancel();
  flush_due_time_ = TimePoint::max();
  is_flushing_ = true;
  flush_start_time_ = loop_.Now();
  write_timer_.Begin(flush_start_time_);
  return {DiskFlush(), [this, waiters = std::exchange(flush_waiters_, {})](const Status& status) {
            RecordOutcome(status);
            FinishFlush(waiters);
          }};
}

void LogDevice::FinishFlush(const std::vector<Disk::Completion>& waiters) {
  const TimePoint now = loop_.Now();
  write_timer_.End(now);
  ++flush_count_;
  flush_time_ += now - flush_start_time_;
  for (const Disk::Completion& waiter : waiters) waiter(failure_);
  is_flushing_ = false;
  StartFlushIfDue();
}

void LogDevice::RecordOutcome(const Status& status) {
  if (failure_.ok()) failure_ = status;
}

void LogDevice::ReportStatistics(StoreStatistics& statistics) const {
  statistics.written_bytes = written_bytes_;
  statistics.read_bytes = read_bytes_;
  statistics.flush_count = flush_count_;
  statistics.flush_time = flush_time_;
  statistics.write_busy_time = GetWriteBusyTime();
  statistics.read_busy_time = read_timer_.GetTotal(loop_.Now());
}

}  // namespace stripeflow
