#include "server/flows/chunk_loader.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "base/async.h"
#include "base/crc32c.h"
#include "base/scope_exit.h"
#include "redundancy/reconciler/live_fragments.h"
#include "redundancy/task_helpers.h"
#include "server/flows/read_plan.h"

namespace stripeflow {
namespace {

// Cleaning or reconciliation can move a fragment between the lookup and the read.
constexpr int kMaxLookupCount = 8;
// Short, because the read holds buffers meanwhile. The client retries.
constexpr Duration kRecoveryTimeout = 2s;
constexpr std::size_t kFragmentReadConcurrency = 64;
// With these bounds a ReadData body stays small, however fragmented the file is.
constexpr std::size_t kMinWholeFragmentSize = 4 * kKiB;
constexpr std::size_t kMaxReferralCount = 32;
// An extent takes 120 bytes of memory, or 300 if it is a whole fragment. A window's buffers cover
// one extent for this many of their bytes.
constexpr std::size_t kBytesPerCoveredExtent = 256;
constexpr std::size_t kExtentBudget = 1 << 18;
// Bounds how long the resolution of one window occupies the event loop.
constexpr std::size_t kMaxWindowExtentCount = 1 << 16;

enum class Delivery : std::uint8_t {
  kPinnedFragment,  // A whole fragment, sent from the store's cache.
  kCopiedFragment,  // A whole fragment, with the writer's checksum.
  kCopiedBytes,     // Merged with its neighbours under a new checksum.
  kReferral,
};

// One attempt to load a window from one snapshot.
class WindowAssembler {
 public:
  WindowAssembler(const ServerContext& context, const ReadWindow& window, RangeSnapshot snapshot,
                  const std::vector<ReadSegment>& segments)
      : context_(context), window_(window), snapshot_(std::move(snapshot)) {
    chunks_.resize(window.chunk_count);
    parts_.reserve(segments.size());
    for (const ReadSegment& segment : segments) AddPart(segment);
  }

  // I24.
  Task<Status> ProtectFragments() {
    RedundancyManager& redundancy = context_.redundancy;
    std::set<std::uint32_t> indexes;
    for (const Part& part : parts_) {
      if (redundancy.IsUnconfirmed(window_.file, GetFragment(part).entry)) {
        indexes.insert(part.segment.fragment_index);
      }
    }
    if (indexes.empty()) co_return Status();
    const TimePoint deadline = context_.loop.Now() + kRecoveryTimeout;
    auto next_index = indexes.begin();
    const auto protect_next_fragment = [&](std::size_t /*index*/) {
      return redundancy.ProtectFragment(window_.file, snapshot_.fragments[*next_index++].entry,
                                        deadline);
    };
    co_return co_await TryForEach(indexes.size(), kFragmentReadConcurrency, protect_next_fragment);
  }

  Task<Status> ReadFragments() {
    std::ranges::stable_sort(unread_parts_, {}, GetFragmentIndex);
    const auto count = std::min(unread_parts_.size(), kFragmentReadConcurrency);
    std::vector<Task<>> readers;
    readers.reserve(count);
    while (readers.size() < count) readers.push_back(ReadNextFragments());
    co_await WhenAll(std::move(readers));
    co_return error_;
  }

  std::vector<LoadedChunk> TakeChunks() {
    for (auto part = parts_.begin(); part != parts_.end(); ++part) {
      LoadedChunk& chunk = chunks_[GetChunkIndex(*part)];
      if (part->delivery == Delivery::kCopiedBytes) {
        part = AddCopiedRun(chunk, part);
      } else if (part->delivery != Delivery::kReferral) {
        const Fragment& fragment = GetFragment(*part).entry.fragment;
        AddPiece(chunk, part->segment.offset, fragment.crc, fragment.version,
                 std::move(part->data));
      }
    }
    const std::vector<Truncate>& truncates = snapshot_.state.truncates;
    const auto overlapping =
        std::find_if(truncates.rbegin(), truncates.rend(),
                     [this](const Truncate& truncate) { return truncate.size < window_.call_end; });
    for (LoadedChunk& chunk : chunks_) {
      chunk.message.truncate_revision = snapshot_.state.GetTruncateRevision();
      chunk.message.overlapping_truncate_revision =
          overlapping == truncates.rend() ? 0 : overlapping->revision;
    }
    return std::move(chunks_);
  }

 private:
  struct Part {
    ReadSegment segment;
    Delivery delivery = Delivery::kCopiedBytes;
    SharedBytes data;
  };
  using PartIterator = std::vector<Part>::iterator;

  static std::uint32_t GetFragmentIndex(const Part* part) { return part->segment.fragment_index; }
  std::size_t GetChunkIndex(const Part& part) const {
    return part.segment.offset / context_.chunk_size;
  }
  const StoredFragment& GetFragment(const Part& part) const {
    return snapshot_.fragments[part.segment.fragment_index];
  }

  bool IsReferred(const StoredFragment& stored) const {
    const FragmentEntry& entry = stored.entry;
    // Clients reconstruct for an acting owner, mostly from the other bytes of the same call.
    if (entry.state == FragmentState::kRemote || context_.is_acting) return true;
    return window_.prefers_referrals && entry.state == FragmentState::kStored &&
           entry.fragment.holder_hint != kNoServer;
  }

  void AddPart(const ReadSegment& segment) {
    Part& part = parts_.emplace_back(Part{segment});
    const StoredFragment& stored = GetFragment(part);
    std::vector<ReadReferral>& referrals = chunks_[GetChunkIndex(part)].message.referrals;
    if (referrals.size() < kMaxReferralCount && IsReferred(stored)) {
      part.delivery = Delivery::kReferral;
      referrals.push_back({window_.flow_offset + segment.offset, segment.size,
                           segment.fragment_offset, stored.entry});
      return;
    }
    if (segment.size >= kMinWholeFragmentSize && segment.size == stored.entry.fragment.GetSize()) {
      // A pin holds a chunk-sized cache slot. With more than one for each chunk, the loads in
      // progress could pin the whole cache and wait for each other.
      const bool is_large = 2 * segment.size > context_.chunk_size;
      part.delivery = is_large ? Delivery::kPinnedFragment : Delivery::kCopiedFragment;
    }
    if (part.delivery != Delivery::kPinnedFragment) copy_size_ = segment.offset + segment.size;
    unread_parts_.push_back(&part);
  }

  // Nothing is awaited while a fragment that is only copied from is pinned.
  Task<> ReadNextFragments() {
    while (error_.ok() && next_part_index_ < unread_parts_.size()) {
      const auto first = unread_parts_.begin() + next_part_index_;
      const auto last = std::ranges::upper_bound(first, unread_parts_.end(),
                                                 GetFragmentIndex(*first), {}, GetFragmentIndex);
      next_part_index_ = last - unread_parts_.begin();
      const Result<SharedBytes> data = co_await ReadFragment(GetFragment(**first));
      if (!data.ok()) {
        error_ = data.status();
        break;
      }
      for (auto part = first; part != last; ++part) FillPart(**part, *data);
    }
  }

  Task<Result<SharedBytes>> ReadFragment(const StoredFragment& stored) {
    if (stored.entry.state == FragmentState::kStored) {
      context_.redundancy.BeginForegroundIo();
      const ScopeExit end_read([this] { context_.redundancy.EndForegroundIo(); });
      Result<SharedBytes> data =
          co_await context_.store.ReadData(stored.address, IoPriority::kForeground);
      if (data.status().code() != EIO) co_return data;
    }
    co_return co_await context_.redundancy.RecoverFragment(window_.file, stored.entry,
                                                           context_.loop.Now() + kRecoveryTimeout);
  }

  void FillPart(Part& part, const SharedBytes& data) {
    const ReadSegment& segment = part.segment;
    SF_CHECK(segment.fragment_offset + segment.size <= data.view.size());
    if (part.delivery == Delivery::kPinnedFragment) {
      part.data = data;
      return;
    }
    if (!copy_) copy_ = std::make_shared<ByteVector>(copy_size_);
    std::memcpy(copy_->data() + segment.offset, data.view.data() + segment.fragment_offset,
                segment.size);
    part.data = {ByteView(*copy_).subspan(segment.offset, segment.size), copy_};
  }

  // Sends the copied parts from `first` as one piece, with the holes between them as zeros, and
  // returns the last of them.
  PartIterator AddCopiedRun(LoadedChunk& chunk, PartIterator first) {
    auto last = first;
    while (last + 1 != parts_.end() && last[1].delivery == Delivery::kCopiedBytes &&
           GetChunkIndex(last[1]) == GetChunkIndex(*first)) {
      ++last;
    }
    const std::uint32_t offset = first->segment.offset;
    const ByteView data =
        ByteView(*copy_).subspan(offset, last->segment.offset + last->segment.size - offset);
    AddPiece(chunk, offset, ComputeCrc32c(data), /*version=*/0, {data, copy_});
    return last;
  }

  void AddPiece(LoadedChunk& chunk, std::uint32_t offset, std::uint32_t crc, Version version,
                SharedBytes data) const {
    chunk.message.pieces.push_back(
        {window_.flow_offset + offset, static_cast<std::uint32_t>(data.view.size()), crc, version});
    chunk.payload.push_back(std::move(data));
  }

  const ServerContext& context_;
  const ReadWindow& window_;
  const RangeSnapshot snapshot_;
  std::vector<Part> parts_;          // By offset.
  std::vector<Part*> unread_parts_;  // By fragment.
  std::size_t next_part_index_ = 0;
  std::size_t copy_size_ = 0;
  std::shared_ptr<ByteVector> copy_;  // Addressed by segment offset.
  std::vector<LoadedChunk> chunks_;
  Status error_;
};

}  // namespace

std::vector<Extent> TakeExtents(std::vector<Extent>& extents, std::size_t& next_index,
                                std::uint64_t size) {
  std::vector<Extent> taken;
  while (size > 0 && next_index < extents.size()) {
    Extent& extent = extents[next_index];
    const std::uint64_t taken_size = std::min(size, extent.size);
    taken.push_back({extent.offset, taken_size});
    extent = {extent.offset + taken_size, extent.size - taken_size};
    size -= taken_size;
    if (extent.size == 0) ++next_index;
  }
  return taken;
}

ChunkLoader::ChunkLoader(const ServerContext& context)
    : context_(context), extent_budget_(context.loop, [] { return kExtentBudget; }) {}

Task<Result<std::vector<LoadedChunk>>> ChunkLoader::LoadChunks(ReadWindow window) {
  std::size_t max_extent_count = window.chunk_count * context_.chunk_size / kBytesPerCoveredExtent;
  WeightedSemaphore::Permit permit;
  Status status;
  for (int attempt = 0; attempt < kMaxLookupCount;) {
    SF_CO_ASSIGN_OR_RETURN(LimitedSnapshot found,
                           co_await context_.store.FindFragmentsWithLimit(
                               window.file, context_.server_id, window.ranges, max_extent_count));
    if (found.extent_count > max_extent_count) {
      permit.reset();
      if (found.extent_count > kMaxWindowExtentCount && window.chunk_count > 1) {
        co_return co_await LoadChunksSeparately(window);
      }
      // With a margin for the writes until the next lookup.
      max_extent_count = found.extent_count + found.extent_count / 4;
      permit = co_await extent_budget_.Acquire(max_extent_count);
      if (max_extent_count <= kExtentBudget) continue;
      // A chunk with that many extents has mostly overwritten ones.
      auto search =
          FindLiveFragments(context_.store, window.file, context_.server_id, window.ranges);
      SF_CO_ASSIGN_OR_RETURN(LiveSnapshot live, co_await search);
      found.snapshot = std::move(live.snapshot);
      max_extent_count = kExtentBudget;
    }
    if (context_.NeedsExistenceCheck(window.file, found.snapshot.state)) {
      SF_CO_RETURN_IF_ERROR(co_await context_.CheckFileExists(window.file, found.snapshot.state));
    }
    SF_CO_ASSIGN_OR_RETURN(
        const std::vector<ReadSegment> segments,
        PlanRead(found.snapshot, context_.server_id, window.ranges, context_.chunk_size));
    WindowAssembler assembler(context_, window, std::move(found.snapshot), segments);
    status = co_await assembler.ProtectFragments();
    if (status.ok()) status = co_await assembler.ReadFragments();
    if (status.ok()) co_return assembler.TakeChunks();
    if (status.code() != EAGAIN) break;
    ++attempt;
  }
  co_return status;
}

Task<Result<std::vector<LoadedChunk>>> ChunkLoader::LoadChunksSeparately(ReadWindow window) {
  std::vector<Extent> ranges = std::exchange(window.ranges, {});
  window.chunk_count = 1;
  std::vector<LoadedChunk> chunks;
  for (std::size_t index = 0; index < ranges.size(); window.flow_offset += context_.chunk_size) {
    window.ranges = TakeExtents(ranges, index, context_.chunk_size);
    SF_CO_ASSIGN_OR_RETURN(std::vector<LoadedChunk> loaded, co_await LoadChunks(window));
    chunks.push_back(std::move(loaded.front()));
  }
  co_return chunks;
}

}  // namespace stripeflow
