#include "server/flows/read_flow.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace stripeflow {
namespace {

// A larger flow fills a disk operation by itself.
constexpr std::uint64_t kMaxPrefetchSize = 128 * kKiB;
// Retries would compete with the catch-up for the CPU.
constexpr Duration kCatchUpTimeout = 10s;

}  // namespace

// Lives in the send queue with its frame, so it is destroyed when the socket has taken the frame or
// the session has closed, unless the DeliveryTracker keeps it longer.
class ReadFlow::SentChunk {
 public:
  SentChunk(ReadFlow& flow, std::size_t size)
      : reservation_(flow.resources_.scheduler, flow), size_(size) {}
  ~SentChunk() {
    if (reservation_.GetScheduler()) static_cast<ReadFlow&>(reservation_.flow()).OnChunkSent(size_);
  }

 private:
  BufferReservation reservation_;
  std::size_t size_;
};

ReadFlow::ReadFlow(ReadResources& resources, StreamId stream_id, ReadRequest request,
                   std::uint64_t size)
    : Flow({.stream_id = stream_id,
            // Referrals cost no disk time, so they are not load.
            .byte_count = request.prefers_referrals ? 0 : size,
            .age = request.age_us * 1us,
            .timeout = request.timeout_ms * 1ms,
            .is_urgent = request.prefers_referrals,
            .allows_bypass = request.allows_bypass}),
      resources_(resources),
      file_(request.file),
      prefers_referrals_(request.prefers_referrals),
      call_end_(request.call_end),
      is_sequential_(request.is_sequential),
      allows_prefetch_(!prefers_referrals_ && request.extents.size() == 1 &&
                       size <= kMaxPrefetchSize),
      extents_(std::move(request.extents)),
      credit_count_(std::min(request.credit_count, kMaxFlowChunkCount)),
      unloaded_count_(DivideRoundingUp(size, resources.context.chunk_size)),
      unsent_count_(unloaded_count_) {}

void ReadFlow::Start() { preparation_.Spawn(Prepare()); }

bool ReadFlow::NeedsPrefetch() const {
  return allows_prefetch_ && resources_.context.store.NeedsPrefetch();
}

Task<> ReadFlow::Prepare() {
  const ServerContext& context = resources_.context;
  FlowScheduler& scheduler = resources_.scheduler;
  if (!context.redundancy.IsCaughtUp()) {
    const Status catch_up_status = co_await WaitUntilCaughtUp();
    if (!catch_up_status.ok()) {
      // Ending the flow destroys this task.
      context.loop.Defer(
          [flow = shared_from_this(), &scheduler, token = scheduler.GetToken(), catch_up_status] {
            if (!token.expired()) scheduler.FailFlow(*flow, catch_up_status);
          });
      co_return;
    }
  }
  if (NeedsPrefetch()) {
    allows_prefetch_ = false;
    scheduler.StartPrefetch();
    const ScopeExit finish([&] { scheduler.FinishPrefetch(); });
    co_await context.store.Prefetch(file_, context.server_id, extents_.front(), is_sequential_);
  }
  is_prepared_ = true;
  scheduler.RequestBuffers(*this);
}

void ReadFlow::AddCredits(std::uint32_t count) {
  credit_count_ = std::min(credit_count_ + std::min(count, kMaxFlowChunkCount), kMaxFlowChunkCount);
  resources_.scheduler.RequestBuffers(*this);
}

// Waits for half of the ring, so that a lookup and a disk read cover several chunks.
std::uint32_t ReadFlow::GetDemand() const {
  if (!is_prepared_) return 0;
  const std::uint32_t ring_depth = resources_.scheduler.ring_depth();
  const std::uint32_t free_count = ring_depth - buffer_count();
  const std::uint32_t needed_count = std::min(unloaded_count_, credit_count_);
  if (free_count >= needed_count) return needed_count;
  return 2 * free_count >= ring_depth ? free_count : 0;
}

void ReadFlow::OnGrant(std::uint32_t count) {
  // The store has found a limit on the disk's operations while the flow was queued.
  if (NeedsPrefetch()) {
    is_prepared_ = false;
    resources_.scheduler.ReleaseBuffers(*this, count);
    return Start();
  }
  allows_prefetch_ = false;
  credit_count_ -= count;
  unloaded_count_ -= count;
  resources_.loads.Spawn(LoadWindow(TakeWindow(count), windows_.emplace(windows_.end())));
}

ReadWindow ReadFlow::TakeWindow(std::uint32_t chunk_count) {
  const std::uint64_t size = chunk_count * resources_.context.chunk_size;
  ReadWindow window{file_,
                    TakeExtents(extents_, next_extent_index_, size),
                    next_flow_offset_,
                    chunk_count,
                    prefers_referrals_,
                    call_end_};
  next_flow_offset_ += size;
  return window;
}

Task<> ReadFlow::LoadWindow(ReadWindow window, WindowSlot slot) {
  const std::shared_ptr<Flow> owner = shared_from_this();
  FlowScheduler& scheduler = resources_.scheduler;
  const std::uint32_t chunk_count = window.chunk_count;
  // Referrals need no disk time.
  const std::uint32_t disk_chunk_count = prefers_referrals_ ? 0 : chunk_count;
  const TimePoint start_time = scheduler.backlog().StartTransfer(disk_chunk_count);
  Result<std::vector<LoadedChunk>> chunks =
      co_await resources_.loader.LoadChunks(std::move(window));
  scheduler.backlog().FinishTransfer(start_time, disk_chunk_count);
  if (!is_active())
    scheduler.RecordTransfer(*this, disk_chunk_count * resources_.context.chunk_size);
  Status status = resources_.context.lease.Check();
  if (status.ok()) status = chunks.status();
  if (!status.ok()) scheduler.FailFlow(*this, status);
  if (!is_active()) co_return scheduler.ReleaseBuffers(*this, chunk_count);
  *slot = std::move(*chunks);
  SendLoadedWindows();
}

// The wait would count as a low rate, and clients would then bypass a healthy server.
Task<Status> ReadFlow::WaitUntilCaughtUp() {
  const ServerContext& context = resources_.context;
  const TimePoint start_time = context.loop.Now();
  const Status status = co_await context.redundancy.WaitUntilRangesCaughtUp(
      file_, extents_, start_time + kCatchUpTimeout, CatchUpScope::kWithoutMarks);
  if (context.loop.Now() - start_time > LoadMeter::kWindow / 4) resources_.scheduler.ResetRate();
  co_return status;
}

void ReadFlow::SendLoadedWindows() {
  while (!windows_.empty() && !windows_.front().empty()) {
    std::vector<LoadedChunk> chunks = std::move(windows_.front());
    windows_.pop_front();
    for (LoadedChunk& chunk : chunks) SendChunk(std::move(chunk));
  }
}

void ReadFlow::SendChunk(LoadedChunk chunk) {
  std::size_t size = 0;
  for (const ReadPiece& piece : chunk.message.pieces) size += piece.size;
  chunk.message.load = resources_.scheduler.GetLoadReport();
  auto sent_chunk = std::make_shared<SentChunk>(*this, size);
  chunk.payload.push_back({{}, sent_chunk});
  resources_.scheduler.StartAwaitingPeer(*this, 1);
  session().Send(stream_id(), chunk.message, std::move(chunk.payload));
  resources_.deliveries.TrackChunk(peer().session, size, std::move(sent_chunk),
                                   chunk.message.load.IsSlow());
}

void ReadFlow::OnChunkSent(std::size_t size) {
  FlowScheduler& scheduler = resources_.scheduler;
  scheduler.StopAwaitingPeer(*this, 1);
  if (!session().is_open()) return;
  scheduler.RecordPeerProgress(peer());
  scheduler.RecordTransfer(*this, size);
  if (--unsent_count_ == 0) scheduler.CompleteFlow(*this);
}

void ReadFlow::OnEnd() {
  preparation_.CancelAll();
  resources_.extent_count -= extents_.size();
  std::uint32_t loaded_count = 0;
  for (const std::vector<LoadedChunk>& chunks : windows_) loaded_count += chunks.size();
  windows_.clear();
  if (loaded_count > 0) resources_.scheduler.ReleaseBuffers(*this, loaded_count);
}

}  // namespace stripeflow
