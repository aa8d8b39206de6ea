#include "server/chunk_loader.h"

#include <algorithm>
#include <cstring>

#include "base/async.h"
#include "base/crc32c.h"
#include "server/read_plan.h"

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
    for (LoadedChunk& chunk : chunks_) {
      chunk.message.truncate_revision = snapshot_.state.GetTruncateRevision();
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

Task<Result<std::vector<LoadedChunk>>> LoadChunks(const ServerContext& context, ReadWindow window) {
  Status status;
  for (int attempt = 0; attempt < kMaxLookupCount; ++attempt) {
    SF_CO_ASSIGN_OR_RETURN(
        RangeSnapshot snapshot,
        co_await context.store.FindFragments(window.file, context.server_id, window.ranges));
    if (snapshot.state.is_sealed) {
      SF_CO_RETURN_IF_ERROR(co_await context.CheckNotReplaced(window.file));
    }
    SF_CO_ASSIGN_OR_RETURN(
        const std::vector<ReadSegment> segments,
        PlanRead(snapshot, context.server_id, window.ranges, context.chunk_size));
    WindowAssembler assembler(context, window, std::move(snapshot), segments);
    status = co_await assembler.ReadFragments();
    if (status.ok()) co_return assembler.TakeChunks();
    if (status.code() != EAGAIN) break;
  }
  co_return status;
}

}  // namespace stripeflow
