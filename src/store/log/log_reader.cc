#include "store/log/log_reader.h"

#include <algorithm>

#include "base/crc32c.h"
#include "base/scope_exit.h"

namespace stripeflow {
namespace {

// The measurements behind these values are in journal/read-prefetch.md and restart-layout.md.
constexpr std::size_t kMaxReadCount = 16;
constexpr std::size_t kMaxReadSize = 1 * kMiB;
constexpr std::uint32_t kSequentialReadSize = 512 * kKiB;
// Requests this close are merged, which bridges a batch header.
constexpr std::uint32_t kMaxMergeGap = 4 * kBlockSize;
// Requests that have waited this long get every second read.
constexpr Duration kOverdueTime = 500ms;
// Where log order saves operations, a request may also wait for this many passes over the queue.
// Readers in the writers' order wait for one.
constexpr std::uint64_t kOverduePassCount = 2;
// Longer than a server runs ahead of the slowest one, whose data the reader also needs.
constexpr Duration kReservationTime = 5s;
// The rest of a run goes first, because other servers reserve theirs meanwhile, except this often.
constexpr std::uint64_t kRunStartInterval = 4;
// Readers return in about the order of their reservations. One that later readers have passed by
// this much has probably stopped.
constexpr Duration kMaxReorderingTime = 1s;
constexpr std::size_t kMaxBackgroundReadCount = 4;
constexpr std::size_t kMinSlotCount = 16;
constexpr Duration kIdleTime = 10s;

constexpr std::uint32_t RoundDownToBlock(std::uint32_t offset) {
  return offset - offset % kBlockSize;
}

std::uint32_t GetBlockEnd(const DataAddress& address) {
  return RoundUp(address.offset + address.size, kBlockSize);
}

Status MakeMovedError(const DataAddress& address) {
  return MakeError(EAGAIN, "segment={} no longer has generation={}", address.segment,
                   address.generation);
}

std::shared_ptr<ReadCache> MakeCache(const StoreOptions& options, const SegmentTable& segments) {
  const std::size_t slot_size = RoundUp(options.chunk_size, kBlockSize);
  return std::make_shared<ReadCache>(
      slot_size, std::max(options.read_cache_size / slot_size, kMinSlotCount),
      [&segments](const ReadCache::Slot& slot) {
        return segments.GetLiveSize({slot.segment, slot.start.generation}) == 0;
      });
}

}  // namespace

// Keeps one slot in the cache.
class LogReader::Pin {
 public:
  Pin(LogReader& reader, Slot& slot)
      : reader_(reader), token_(reader.guard_.GetToken()), cache_(reader.cache_), slot_(slot) {
    cache_->Pin(slot_);
  }
  Pin(const Pin&) = delete;
  Pin& operator=(const Pin&) = delete;
  ~Pin() {
    cache_->Unpin(slot_);
    if (!token_.expired()) reader_.Schedule();
  }

  Slot& slot() const { return slot_; }
  // Data that spans slots is copied, and the copy then counts as this slot.
  ByteVector copy;

 private:
  LogReader& reader_;
  const std::weak_ptr<void> token_;
  const std::shared_ptr<ReadCache> cache_;
  Slot& slot_;
};

struct LogReader::Request {
  Request(EventLoop& loop, const DataAddress& source)
      : address(source), arrival_time(loop.Now()), done(loop) {}

  DataAddress address;
  const TimePoint arrival_time;
  const Promise<Result<SharedBytes>> done;
  // Set for a prefetch, which reserves the data instead of delivering it.
  std::optional<PrefetchRange::Kind> prefetch_kind;
  std::uint32_t run_size = 0;
  std::uint64_t arrival_dequeued_count = 0;
  // Set while it is in `pending_`, and in one of the lists.
  std::optional<RequestMap::iterator> pending_position;
  std::optional<RequestList::iterator> list_position;
  std::vector<std::shared_ptr<Pin>> pins;
  bool is_sequential = false;
  std::size_t loading_count = 0;
  // Of the disk operations, which may cover more than `address`.
  Status read_status;

  bool is_read_ahead() const { return prefetch_kind == PrefetchRange::Kind::kReadAhead; }
};

LogReader::LogReader(EventLoop& loop, LogDevice& device, const LogGeometry& geometry,
                     const SegmentTable& segments, const StoreOptions& options)
    : loop_(loop),
      device_(device),
      scheduler_(device.scheduler()),
      geometry_(geometry),
      segments_(segments),
      cache_(MakeCache(options, segments)),
      background_reads_(loop, kMaxBackgroundReadCount),
      idle_timer_(loop) {}

LogReader::~LogReader() { cache_->DropWaiters(); }

Task<Result<SharedBytes>> LogReader::ReadThroughCache(DataAddress address, bool is_sequential) {
  if (!segments_.Contains(address)) co_return MakeMovedError(address);
  const auto request = std::make_shared<Request>(loop_, address);
  request->is_sequential = is_sequential;
  if (Attach(request)) {
    ++hit_count_;
  } else {
    ++miss_count_;
    Enqueue(request);
  }
  Result<SharedBytes> data = co_await Wait(request);
  if (request->read_status.ok()) co_return data;
  co_return co_await ReadInBackground(address);
}

Task<> LogReader::Prefetch(std::vector<PrefetchRange> ranges) {
  std::vector<Task<Result<SharedBytes>>> waits;
  for (const PrefetchRange& range : ranges) {
    const auto request = std::make_shared<Request>(loop_, range.address);
    request->prefetch_kind = range.kind;
    request->run_size = range.run_size;
    // Behind many requests, the cache would evict the data before the reader's next turn.
    if (request->is_read_ahead() &&
        (!scheduler_.AreReadOperationsScarce() || pending_.size() >= cache_->slot_count() / 3)) {
      continue;
    }
    if (!Attach(request)) Enqueue(request);
    if (!request->is_read_ahead()) waits.emplace_back(Wait(request)).Start();
  }
  for (Task<Result<SharedBytes>>& wait : waits) std::ignore = co_await wait;
}

LogReader::RequestList& LogReader::GetList(const Request& request) {
  if (request.run_size == 0) return arrival_order_;
  return request.prefetch_kind == PrefetchRange::Kind::kRunStart ? run_starts_ : run_continuations_;
}

void LogReader::Enqueue(const RequestPointer& request) {
  request->arrival_dequeued_count = dequeued_count_;
  if (request->run_size == 0) {
    const LogOffset offset{request->address.generation, request->address.offset};
    request->pending_position = pending_.emplace(offset, request);
  }
  if (!request->is_read_ahead()) {
    RequestList& list = GetList(*request);
    request->list_position = list.insert(list.end(), request);
  }
  Schedule();
}

// The caller holds a pointer to `request`.
void LogReader::Dequeue(Request& request) {
  if (const auto position = std::exchange(request.pending_position, {})) pending_.erase(*position);
  if (const auto position = std::exchange(request.list_position, {})) {
    GetList(request).erase(*position);
    ++dequeued_count_;
  }
}

Task<Result<SharedBytes>> LogReader::Wait(RequestPointer request) {
  const ScopeExit withdraw([this, &request, token = guard_.GetToken()] {
    if (!token.expired()) Dequeue(*request);
  });
  co_return co_await request->done.Wait();
}

Task<Result<SharedBytes>> LogReader::ReadInBackground(DataAddress address) {
  const Semaphore::Permit permit = co_await background_reads_.Acquire();
  if (!segments_.Contains(address)) co_return MakeMovedError(address);
  const std::uint64_t offset = geometry_.GetDiskOffset(address.segment, address.offset);
  SF_CO_ASSIGN_OR_RETURN(SharedBytes bytes, co_await device_.ReadRange(offset, address.size));
  SF_CO_RETURN_IF_ERROR(Verify(address, hasher_.MatchesAddress(bytes.view, address)));
  co_return bytes;
}

void LogReader::ReportStatistics(StoreStatistics& statistics) const {
  statistics.cache_hit_count = hit_count_;
  statistics.cache_miss_count = miss_count_;
  statistics.checksum_error_count = checksum_error_count_;
}

std::vector<ReadCache::Slot*> LogReader::FindSlots(const DataAddress& address) const {
  std::vector<Slot*> slots;
  for (std::uint32_t offset = address.offset; offset < address.offset + address.size;) {
    Slot* slot = cache_->FindFirst({address.generation, offset});
    if (slot == nullptr || slot->start.offset > offset) return {};
    slots.push_back(slot);
    offset = slot->end();
  }
  return slots;
}

bool LogReader::Attach(const RequestPointer& request) {
  const std::vector<Slot*> slots = FindSlots(request->address);
  if (slots.empty() || request->is_read_ahead()) return !slots.empty();
  const Slot& first = *slots.front();
  if (request->prefetch_kind == PrefetchRange::Kind::kRunContinuation && first.reservation_end &&
      !first.is_loading) {
    cache_->EndReservations(*first.reservation_end - kMaxReorderingTime);
  }
  for (Slot* slot : slots) {
    request->pins.push_back(std::make_shared<Pin>(*this, *slot));
    if (request->prefetch_kind) slot->reservation_end = loop_.Now() + kReservationTime;
    if (!slot->is_loading) continue;
    ++request->loading_count;
    slot->waiters.emplace_back([this, request](const Status& status) {
      if (!status.ok()) request->read_status = status;
      if (--request->loading_count == 0) Complete(*request);
    });
  }
  if (request->loading_count == 0) Complete(*request);
  return true;
}

void LogReader::Complete(Request& request) {
  const std::vector<std::shared_ptr<Pin>> pins = std::move(request.pins);
  if (request.prefetch_kind) return request.done.Set(SharedBytes());
  const DataAddress& address = request.address;
  ByteVector& copy = pins.front()->copy;
  if (pins.size() > 1) copy.reserve(address.size);
  ByteView bytes;
  for (const std::shared_ptr<Pin>& pin : pins) {
    Slot& slot = pin->slot();
    const std::uint32_t begin = std::max(address.offset, slot.start.offset);
    const std::uint32_t end = std::min(address.offset + address.size, slot.end());
    bytes = slot.bytes().subspan(begin - slot.start.offset, end - begin);
    slot.unread_size -= std::min(slot.unread_size, end - begin);
    if (pins.size() > 1) copy.insert(copy.end(), bytes.begin(), bytes.end());
  }
  if (pins.size() > 1) bytes = copy;
  SF_CHECK(bytes.size() == address.size);  // I9
  Status status = request.read_status;
  if (status.ok()) {
    const Slot& first = pins.front()->slot();
    const bool has_crc =
        first.crc && first.start.offset == address.offset && first.size == address.size;
    const bool has_matching_slot =
        first.crc == address.crc && (address.hash == 0 || first.hash == address.hash);
    status = Verify(address, has_crc ? has_matching_slot : hasher_.MatchesAddress(bytes, address));
  }
  if (status.ok()) return request.done.Set(SharedBytes{bytes, pins.front()});
  for (const std::shared_ptr<Pin>& pin : pins) cache_->Invalidate(pin->slot());
  request.done.Set(status);
}

// A segment can be reused while it is read. Such a read is never delivered.
Status LogReader::Verify(const DataAddress& address, bool has_matching_data) {
  if (!segments_.Contains(address)) return MakeMovedError(address);
  if (has_matching_data) return {};
  ++checksum_error_count_;
  return MakeError(EIO, "checksum error in segment={} at offset={} with size={}", address.segment,
                   address.offset, address.size);
}

void LogReader::Schedule() {
  if ((pending_.empty() && !HasRunRequests()) || std::exchange(is_scheduled_, true)) return;
  loop_.Defer(guard_.Bind([this] { StartReads(); }));
}

void LogReader::StartReads() {
  const std::size_t max_size =
      std::min(scheduler_.GetMaxReadingSize(), cache_->slot_count() * cache_->slot_size() / 4);
  while ((!pending_.empty() || HasRunRequests()) && read_count_ < kMaxReadCount &&
         reading_size_ < max_size) {
    const RequestPointer request = ChooseRequest();
    if (!segments_.Contains(request->address)) {
      request->done.Set(MakeMovedError(request->address));
    } else if (!Attach(request)) {
      if (!LoadRequest(*request)) break;
      const bool is_queued = request->pending_position || request->list_position;
      if (!is_queued || !Attach(request)) continue;
    }
    Dequeue(*request);
  }
  is_scheduled_ = false;
  if (!idle_timer_.is_pending()) ReleaseMemoryWhenIdle();
}

LogReader::RequestPointer LogReader::ChooseRequest() {
  was_last_read_a_run_ = HasRunRequests() && (pending_.empty() || !was_last_read_a_run_);
  if (was_last_read_a_run_) {
    const bool is_start_due = ++run_read_count_ % kRunStartInterval == 0 && !run_starts_.empty();
    return (is_start_due || run_continuations_.empty() ? run_starts_ : run_continuations_).front();
  }
  was_last_read_overdue_ =
      !was_last_read_overdue_ && !arrival_order_.empty() && IsOverdue(*arrival_order_.front());
  return was_last_read_overdue_ ? arrival_order_.front() : pending_.begin()->second;
}

bool LogReader::IsOverdue(const Request& request) const {
  const std::uint64_t passed_count = dequeued_count_ - request.arrival_dequeued_count;
  return loop_.Now() - request.arrival_time > kOverdueTime &&
         (!scheduler_.NeedsLargeReads() ||
          passed_count > kOverduePassCount * arrival_order_.size());
}

bool LogReader::LoadRequest(Request& request) {
  DataAddress& address = request.address;
  // A server that is far ahead of the others loads only what is asked for.
  const std::size_t run_slot_count = request.run_size / cache_->slot_size();
  cache_->EndReservations(loop_.Now());
  if (run_slot_count + 1 < Disk::kMaxBufferCount &&
      cache_->CountNeededSlots() + run_slot_count < cache_->slot_count() * 3 / 4) {
    address.size = std::max(address.size, request.run_size);
  }
  // Finds the gaps between the cached parts, and pins those parts while the gaps get slots.
  const Range whole = {RoundDownToBlock(address.offset), GetBlockEnd(address)};
  std::vector<Range> gaps;
  std::list<Pin> pins;
  std::size_t needed_count = 0;
  for (std::uint32_t offset = whole.begin; offset < whole.end;) {
    Slot* slot = cache_->FindFirst({address.generation, offset});
    const std::uint32_t gap_end =
        slot != nullptr ? std::min(slot->start.offset, whole.end) : whole.end;
    if (gap_end > offset) {
      gaps.push_back({offset, gap_end});
      needed_count += DivideRoundingUp(gap_end - offset, cache_->slot_size());
    }
    if (gap_end == whole.end) break;
    pins.emplace_back(*this, *slot);
    offset = slot->end();
  }
  const std::size_t free_count = cache_->slot_count() - cache_->pinned_count();
  if (needed_count > free_count) {
    // Unless a later Unpin makes room, the request's own parts are what fills the cache.
    if (cache_->pinned_count() > pins.size()) return false;
    pins.clear();
    cache_->Clear();
    return cache_->pinned_count() == 0;
  }
  // One read takes at most a quarter of the spare slots, one of which rounding can cost.
  const std::size_t spare_count = (free_count - needed_count) / (4 * gaps.size());
  Range covered = whole;
  for (const Range& gap : gaps) {
    const Range range = spare_count < 2 || request.run_size != 0
                            ? gap
                            : ExtendRead(request, gap, (spare_count - 1) * cache_->slot_size());
    StartRead(address, range, gap.begin);
    covered = {std::min(covered.begin, range.begin), std::max(covered.end, range.end)};
  }
  AttachCovered(address.generation, covered);
  return true;
}

// Adds the pending neighbours to `gap`, and widens a short sequential read. It stops at the
// nearest cached slots, and the result is larger than `max_size` only if `gap` is.
LogReader::Range LogReader::ExtendRead(const Request& request, Range gap,
                                       std::size_t max_size) const {
  const DataAddress& address = request.address;
  const std::uint64_t generation = address.generation;
  const auto size_limit = static_cast<std::uint32_t>(std::min(max_size, kMaxReadSize));
  Range limits = {cache_->FindPreviousEnd({generation, gap.begin}),
                  segments_.GetReadableEnd(address.segment)};
  if (const Slot* next = cache_->FindFirst({generation, gap.end})) limits.end = next->start.offset;

  Range range = gap;
  const std::uint32_t max_gap = kMaxMergeGap + scheduler_.GetSpareReadSize();
  for (auto next = pending_.upper_bound({generation, address.offset});
       next != pending_.end() && next->first <= LogOffset{generation, range.end + max_gap};
       ++next) {
    const std::uint32_t end = GetBlockEnd(next->second->address);
    if (end > std::min(limits.end, range.begin + size_limit)) break;
    range.end = std::max(range.end, end);
  }

  if (!request.is_sequential) return range;
  const std::uint32_t min_size = std::min(kSequentialReadSize, RoundDownToBlock(size_limit / 2));
  // Parity is rarely read, so it is skipped unless that would leave only short reads.
  if (address.neighbours_end - address.neighbours_begin >= min_size / 2) {
    limits.begin = std::max(limits.begin, RoundDownToBlock(address.neighbours_begin));
    limits.end = std::min<std::uint32_t>(limits.end, RoundUp(address.neighbours_end, kBlockSize));
  }
  return Widen(range, {limits.begin, std::max(limits.end, range.end)}, min_size);
}

// Grows `range` to `size` within `limits`, forward if possible, and to less than twice `size`.
LogReader::Range LogReader::Widen(Range range, Range limits, std::uint32_t size) {
  if (range.end - range.begin >= size) return range;
  range.end = std::min(limits.end, range.begin + size);
  range.begin = range.end - std::min(size, range.end - limits.begin);
  // A short remainder would need an operation of its own.
  if (range.begin - limits.begin < size / 2) range.begin = limits.begin;
  if (limits.end - range.end < size / 2) range.end = limits.end;
  return range;
}

// Slots are cut at `anchor` and at multiples of their size from it, so that full chunks do not
// span two slots.
void LogReader::StartRead(const DataAddress& address, Range range, std::uint32_t anchor) {
  const auto slot_size = static_cast<std::uint32_t>(cache_->slot_size());
  std::vector<Slot*> slots;
  std::vector<MutableByteView> buffers;
  for (std::uint32_t offset = range.begin; offset < range.end; offset = slots.back()->end()) {
    const std::uint32_t lead_size = offset < anchor ? (anchor - offset) % slot_size : 0;
    const std::uint32_t size = std::min(lead_size != 0 ? lead_size : slot_size, range.end - offset);
    slots.push_back(&cache_->Insert(address.segment, {address.generation, offset}, size));
    buffers.push_back(slots.back()->bytes());
  }
  const std::uint32_t size = range.end - range.begin;
  ++read_count_;
  reading_size_ += size;
  // Full chunks match their slots, so their checksums can be computed off the loop.
  auto compute_crcs = [this,
                       chunks = address.size % slot_size == 0 ? slots : std::vector<Slot*>()] {
    for (Slot* slot : chunks) {
      slot->crc = ComputeCrc32c(slot->bytes());
      slot->hash = hasher_.ComputeHash(slot->bytes());
    }
  };
  device_.Read(geometry_.GetDiskOffset(address.segment, range.begin), std::move(buffers),
               std::move(compute_crcs),
               [this, size, slots = std::move(slots)](const Status& status) {
                 --read_count_;
                 reading_size_ -= size;
                 for (Slot* slot : slots) cache_->FinishLoading(*slot, status);
                 Schedule();
               });
}

void LogReader::AttachCovered(std::uint64_t generation, Range range) {
  auto position = pending_.lower_bound({generation, range.begin});
  while (position != pending_.end() && position->first < LogOffset{generation, range.end}) {
    const RequestPointer request = (position++)->second;
    if (Attach(request)) Dequeue(*request);
  }
}

void LogReader::ReleaseMemoryWhenIdle() {
  idle_timer_.StartAfter(kIdleTime, [this, request_count = hit_count_ + miss_count_] {
    if (hit_count_ + miss_count_ == request_count) return cache_->Clear();
    ReleaseMemoryWhenIdle();
  });
}

}  // namespace stripeflow
