#include "store/log_writer.h"

#include <algorithm>

namespace stripeflow {
namespace {

// The measurements behind these values are in journal/batch-policy.md.
constexpr std::size_t kMaxWriteCount = 2;
constexpr std::size_t kMinOverlappingSize = 1 * kMiB;
constexpr std::size_t kTargetBatchSize = 2 * kMiB;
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
      geometry_(geometry),
      segments_(segments),
      listener_(listener),
      cursor_(head),
      flushed_position_(head.previous_position) {}

std::size_t LogWriter::GetMaxRecordSize() const {
  return std::min<std::size_t>(geometry_.segment_size, kMaxBatchSize) - 3 * kBlockSize;
}

void LogWriter::Append(PendingAppend append) {
  queue_.Push(std::move(append));
  Resume();
}

void LogWriter::Resume() {
  // Deferring gathers the records of all events that are ready now.
  if (!std::exchange(is_scheduled_, true)) loop_.Defer(guard_.Bind([this] { WriteBatches(); }));
}

bool LogWriter::ShouldWrite() const {
  if (is_stopped_ || queue_.empty()) return false;
  return unflushed_.empty() ||
         (queue_.size() >= kMinOverlappingSize && write_count_ < kMaxWriteCount &&
          unflushed_.size() < kMaxUnflushedBatchCount);
}

void LogWriter::WriteBatches() {
  is_scheduled_ = is_blocked_ = is_exhausted_ = false;
  const std::uint64_t generation = cursor_.generation;
  while (!is_blocked_ && ShouldWrite()) {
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
    if (!is_blocked_) WriteBatch(std::move(selection), next);
  }
  if (is_blocked_ || cursor_.generation != generation) listener_.HandleSpaceDemand();
}

LogWriter::Selection LogWriter::SelectRecords() {
  // The last block of a segment is kept for a batch without entries that leads to the next one.
  const std::size_t free_size = geometry_.segment_size - cursor_.offset - kBlockSize;
  Selection selection;
  while (const PendingAppend* candidate = queue_.Peek(segments_)) {
    BatchSizer sizer = selection.sizer;
    sizer.Add(candidate->entry, candidate->encoded_size);
    selection.ends_segment = sizer.GetSize() > free_size;
    if (selection.ends_segment) break;
    if (sizer.GetSize() > kTargetBatchSize && !selection.entries.empty()) break;
    selection.sizer = sizer;
    PendingAppend append = queue_.Pop();
    selection.entries.push_back(std::move(append.entry));
    selection.data.push_back(std::move(append.data));
    selection.tickets.push_back(std::move(append.ticket));
  }
  return selection;
}

void LogWriter::WriteBatch(Selection selection, const LogCursor& next) {
  static_assert(kTargetBatchSize / kBlockSize <= Disk::kMaxBufferCount);
  BatchHeader header{geometry_.log_id, cursor_, next, flushed_position_,
                     std::move(selection.entries)};
  header.next.previous_position = ++last_position_;
  const std::uint64_t offset = geometry_.GetDiskOffset(cursor_.segment, cursor_.offset);
  cursor_ = header.next;

  EncodedBatch encoded = EncodeBatch(std::move(header), selection.data);
  std::vector<ByteView> buffers = {encoded.head.view()};
  for (std::size_t index = 0; index < selection.data.size(); ++index) {
    if (encoded.batch.header.entries[index].is_aligned) {
      buffers.push_back(selection.data[index].view);
    } else {
      selection.data[index] = {};
    }
  }
  unflushed_.push_back({std::move(encoded.batch), std::move(selection.tickets)});
  ++write_count_;
  device_.Write(offset, std::move(buffers),
                [this, position = last_position_, head = std::move(encoded.head),
                 data = std::move(selection.data)](const Status& status) mutable {
                  data.clear();
                  FinishWrite(position, status);
                });
}

void LogWriter::FinishWrite(LogPosition position, const Status& status) {
  if (is_stopped_) return;
  if (!status.ok()) return listener_.HandleFailure(status);
  --write_count_;
  unflushed_[position - unflushed_.front().batch.header.position()].is_written = true;
  FlushWrittenBatches();
  Resume();
}

void LogWriter::FlushWrittenBatches() {
  const auto first_unwritten = std::ranges::find(unflushed_, false, &UnflushedBatch::is_written);
  const auto batch_count = static_cast<std::size_t>(first_unwritten - unflushed_.begin());
  if (is_flushing_ || batch_count == 0) return;
  is_flushing_ = true;
  device_.Flush(0s,
                [this, batch_count](const Status& status) { FinishFlush(batch_count, status); });
}

void LogWriter::FinishFlush(std::size_t batch_count, const Status& status) {
  if (is_stopped_) return;
  if (!status.ok()) return listener_.HandleFailure(status);
  is_flushing_ = false;
  FlushedBatches flushed;
  for (; batch_count > 0; --batch_count, unflushed_.pop_front()) {
    flushed.batches.push_back(std::move(unflushed_.front().batch));
    std::ranges::move(unflushed_.front().tickets, std::back_inserter(flushed.tickets));
  }
  flushed_position_ = flushed.batches.back().header.position();
  FlushWrittenBatches();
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
