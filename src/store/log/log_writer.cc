#include "store/log/log_writer.h"

#include <algorithm>

namespace stripeflow {
namespace {

// The measurements behind these values are in journal/batch-policy.md.
constexpr std::size_t kMaxEarlyWriteCount = 2;
constexpr std::size_t kMaxWriteCount = 5;
// The header and the zeros take the other two buffers of a write.
constexpr std::size_t kMaxAlignedCount = Disk::kMaxBufferCount - 2;
// The block layer splits a write of more scattered pages than the disk accepts, often 128.
constexpr std::size_t kMinContiguousSize = 384 * kKiB;
// Bounds the headers in memory, and the data that recovery must verify.
constexpr std::size_t kMaxUnflushedBatchCount = 64;

}  // namespace

struct LogWriter::Selection {
  std::vector<LogEntry> entries;
  std::vector<SharedBytes> data;
  std::vector<AppendTicket> tickets;
  BatchSizer sizer;
  // The next record does not fit into this segment.
  bool ends_segment = false;
};

LogWriter::LogWriter(EventLoop& loop, LogDevice& device, const LogGeometry& geometry,
                     SegmentTable& segments, const LogCursor& head, Listener& listener)
    : loop_(loop),
      device_(device),
      scheduler_(device.scheduler()),
      geometry_(geometry),
      segments_(segments),
      listener_(listener),
      cursor_(head),
      flushed_position_(head.previous_position),
      // The lowest free segment is used first, so those that were never written are the last.
      written_end_(head.segment + 1 == segments.allocated_count()
                       ? geometry.GetDiskOffset(head.segment, head.offset)
                       : geometry.GetDiskOffset(segments.allocated_count(), 0)),
      commit_timer_(loop) {}

std::size_t LogWriter::GetMaxRecordSize() const {
  return std::min<std::size_t>(geometry_.segment_size, kMaxBatchSize) - 3 * kBlockSize;
}

void LogWriter::Append(PendingAppend append) {
  if (const TimePoint end_time = loop_.Now() + append.max_commit_delay;
      end_time < delay_end_time_) {
    delay_end_time_ = end_time;
    delay_timer_.Cancel();
    if (append.max_commit_delay > 0s) delay_timer_.StartAt(end_time, [this] { Resume(); });
  }
  backlog_.AddRecord(loop_.Now(), append.GetSize());
  queue_.Push(std::move(append));
  Resume();
}

void LogWriter::Resume() {
  // Deferring gathers the records of all events that are ready now.
  if (!std::exchange(is_scheduled_, true)) loop_.Defer(guard_.Bind([this] { Advance(); }));
}

void LogWriter::Advance() {
  is_scheduled_ = is_blocked_ = is_exhausted_ = false;
  if (is_stopped_) return;
  const std::uint64_t generation = cursor_.generation;
  while (ShouldWriteEarly()) WriteNextBatch(/*starts_commit=*/false);
  StartCommitIfDue();
  FlushIfWritten();
  if (is_blocked_ || cursor_.generation != generation) listener_.HandleSpaceDemand();
}

bool LogWriter::CanWrite(std::size_t max_write_count) const {
  return !is_blocked_ && !is_filling_ && !queue_.empty() && write_count_ < max_write_count &&
         unflushed_.size() < kMaxUnflushedBatchCount;
}

bool LogWriter::ShouldWriteEarly() const {
  // While a write keeps a fast disk busy, a small second one would only cost CPU time. So would
  // one for records that can wait.
  const std::size_t min_size =
      (write_count_ > 0 && scheduler_.IsWritingFast()) || delay_timer_.is_pending()
          ? scheduler_.GetBatchSize()
          : scheduler_.GetEarlyWriteSize();
  return CanWrite(kMaxEarlyWriteCount) && queue_.size() >= min_size &&
         (scheduler_.ShouldOverlapCommits() || (committing_count_ == 0 && !IsCommitFull()));
}

void LogWriter::StartCommitIfDue() {
  if (committing_count_ != 0 || (unflushed_.empty() && queue_.empty())) return;
  if (delay_timer_.is_pending() && !IsCommitFull()) return;
  const TimePoint due_time = scheduler_.GetCommitTime(backlog_);
  if (loop_.Now() < due_time && !IsCommitFull()) {
    if (!commit_timer_.is_pending()) commit_timer_.StartAt(due_time, [this] { Resume(); });
    return;
  }
  commit_timer_.Cancel();
  while (CanWrite(kMaxWriteCount) && !IsCommitFull()) WriteNextBatch(/*starts_commit=*/true);
  if (unflushed_.empty()) return;
  committing_count_ = unflushed_.size();
  uncommitted_size_ = 0;
  scheduler_.RecordCommitStart(std::exchange(backlog_, {}));
  delay_timer_.Cancel();
  if (queue_.empty()) delay_end_time_ = TimePoint::max();
}

void LogWriter::WriteNextBatch(bool starts_commit) {
  Selection selection = SelectRecords();
  LogCursor next = cursor_;
  const std::optional<std::uint32_t> segment =
      selection.ends_segment ? segments_.Open(cursor_.generation + 1) : std::nullopt;
  if (segment) {
    next = {.generation = cursor_.generation + 1, .segment = *segment};
  } else {
    next.offset += selection.sizer.GetSize();
    is_blocked_ = selection.entries.empty();
    is_exhausted_ = is_blocked_ && selection.ends_segment;
  }
  if (!is_blocked_) WriteBatch(std::move(selection), next, starts_commit);
}

LogWriter::Selection LogWriter::SelectRecords() {
  // The last block of a segment is kept for a batch without entries that leads to the next one.
  const std::size_t free_size = geometry_.segment_size - cursor_.offset - kBlockSize;
  const std::size_t target_size = scheduler_.GetBatchSize();
  std::size_t aligned_count = 0;
  Selection selection;
  while (const PendingAppend* candidate = queue_.Peek(segments_)) {
    BatchSizer sizer = selection.sizer;
    sizer.Add(candidate->entry, candidate->encoded_size);
    selection.ends_segment = sizer.GetSize() > free_size;
    if (selection.ends_segment || sizer.GetSize() > kMaxBatchSize) break;
    selection.sizer = sizer;
    PendingAppend append = queue_.Pop();
    if (append.entry.is_aligned) ++aligned_count;
    selection.entries.push_back(std::move(append.entry));
    selection.data.push_back(std::move(append.data));
    selection.tickets.push_back(std::move(append.ticket));
    if (sizer.GetSize() >= target_size || aligned_count == kMaxAlignedCount) break;
  }
  return selection;
}

void LogWriter::WriteBatch(Selection selection, const LogCursor& next, bool starts_commit) {
  BatchHeader header{geometry_.log_id, cursor_, next, flushed_position_,
                     std::move(selection.entries)};
  header.next.previous_position = ++last_position_;
  const std::uint64_t offset = geometry_.GetDiskOffset(cursor_.segment, cursor_.offset);
  cursor_ = header.next;

  EncodedBatch encoded = EncodeBatch(std::move(header), selection.data, hasher_);
  std::vector<ByteView> buffers = {MakeContiguous(encoded.head.view())};
  for (std::size_t index = 0; index < selection.data.size(); ++index) {
    if (encoded.batch.header.entries[index].is_aligned) {
      buffers.push_back(selection.data[index].view);
    } else {
      selection.data[index] = {};
    }
  }
  const std::size_t fill_size = AddZeros(encoded.batch, buffers);
  is_filling_ = fill_size != 0;
  uncommitted_size_ += encoded.batch.size;
  unflushed_.push_back({std::move(encoded.batch), std::move(selection.tickets), fill_size});
  ++write_count_;
  auto on_written = [this, position = last_position_, head = std::move(encoded.head),
                     data = std::move(selection.data)](const Status& status) mutable {
    data.clear();
    FinishWrite(position, status);
  };
  if (starts_commit && write_count_ == 1 && queue_.empty() && !device_.is_flushing()) {
    is_flushing_ = true;
    device_.WriteAndFlush(offset, std::move(buffers), std::move(on_written),
                          [this](const Status& status) { FinishFlush(status); });
  } else {
    device_.Write(offset, std::move(buffers), std::move(on_written));
  }
}

ByteView LogWriter::MakeContiguous(ByteView head) {
  if (!scheduler_.AreWriteOperationsScarce() || write_count_ != 0 ||
      head.size() < kMinContiguousSize || head.size() > kHugePageSize) {
    return head;
  }
  if (!contiguous_head_) contiguous_head_ = BlockBuffer::AllocateOnHugePages(kHugePageSize);
  std::ranges::copy(head, contiguous_head_->view().begin());
  return contiguous_head_->view().first(head.size());
}

std::size_t LogWriter::AddZeros(const LogBatch& batch, std::vector<ByteView>& buffers) {
  const LogCursor& start = batch.header.start;
  const std::uint32_t batch_end = start.offset + batch.size;
  const std::uint64_t end = geometry_.GetDiskOffset(start.segment, batch_end);
  if (end <= written_end_) return 0;
  const std::size_t fill_size = scheduler_.RecordFirstWrite(geometry_.segment_size - batch_end);
  written_end_ = end + fill_size;
  if (fill_size == 0) return 0;
  if (!zeros_) {
    zeros_ = BlockBuffer::AllocateOnHugePages(IoScheduler::kMaxZeroFillSize);
    std::ranges::fill(zeros_->view(), std::byte{0});
  }
  buffers.push_back(zeros_->view().first(fill_size));
  return fill_size;
}

void LogWriter::FinishWrite(LogPosition position, const Status& status) {
  if (is_stopped_) return;
  if (!status.ok()) return listener_.HandleFailure(status);
  --write_count_;
  UnflushedBatch& written = unflushed_[position - unflushed_.front().batch.header.position()];
  written.is_written = true;
  if (written.fill_size != 0) is_filling_ = false;
  unmeasured_size_ += written.batch.size;
  FlushIfWritten();
  Resume();
}

void LogWriter::FlushIfWritten() {
  if (is_flushing_ || committing_count_ == 0) return;
  const auto first_unwritten = std::ranges::find(unflushed_, false, &UnflushedBatch::is_written);
  const auto written_count = static_cast<std::size_t>(first_unwritten - unflushed_.begin());
  if (written_count < committing_count_) return;
  for (; committing_count_ < written_count; ++committing_count_) {
    uncommitted_size_ -= unflushed_[committing_count_].batch.size;
  }
  is_flushing_ = true;
  device_.Flush(0s, [this](const Status& status) { FinishFlush(status); });
}

void LogWriter::FinishFlush(const Status& status) {
  if (is_stopped_ || !status.ok()) return FinishCommit(status);
  listener_.RecordCommit(unflushed_[committing_count_ - 1].batch.header.position(),
                         [this](const Status& outcome) { FinishCommit(outcome); });
}

void LogWriter::FinishCommit(const Status& status) {
  if (is_stopped_) return;
  if (!status.ok()) return listener_.HandleFailure(status);
  is_flushing_ = false;
  scheduler_.RecordCommit(std::exchange(unmeasured_size_, 0));
  backlog_.last_event_time = loop_.Now();
  FlushedBatches flushed;
  for (; committing_count_ > 0; --committing_count_, unflushed_.pop_front()) {
    SF_CHECK(unflushed_.front().is_written);  // I8
    flushed.batches.push_back(std::move(unflushed_.front().batch));
    std::ranges::move(unflushed_.front().tickets, std::back_inserter(flushed.tickets));
  }
  flushed_position_ = flushed.batches.back().header.position();
  Resume();
  listener_.HandleFlushed(std::move(flushed));
}

std::vector<AppendTicket> LogWriter::TakeBlocked() {
  std::vector<AppendTicket> tickets;
  for (PendingAppend& append : queue_.TakeBlocked()) tickets.push_back(std::move(append.ticket));
  is_blocked_ = is_exhausted_ = false;
  Resume();
  return tickets;
}

std::vector<AppendTicket> LogWriter::Stop() {
  is_stopped_ = true;
  std::vector<AppendTicket> tickets;
  for (UnflushedBatch& batch : std::exchange(unflushed_, {})) {
    std::ranges::move(batch.tickets, std::back_inserter(tickets));
  }
  while (!queue_.empty()) std::ranges::move(TakeBlocked(), std::back_inserter(tickets));
  return tickets;
}

}  // namespace stripeflow
