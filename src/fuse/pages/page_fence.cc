#include "fuse/pages/page_fence.h"

#include <algorithm>

#include "client/call.h"
#include "client/extent_list.h"
#include "fuse/pages/page_extents.h"
#include "fuse/pages/page_hash.h"
#include "fuse/pages/page_writer.h"

namespace stripeflow::mount {
namespace {

// Each rewrite takes several round trips, so one covers nearby pages.
constexpr std::size_t kMaxGapSize = 32 * kKiB;
constexpr std::size_t kMaxRewriteSize = 4 * kMiB;
constexpr Duration kRetryDelay = 20ms;

Status MakeReplacedStoreError(std::uint64_t offset) {
  return MakeError(
      EIO, "the late data of a failed write may have replaced stores to the page at offset={}",
      offset);
}

}  // namespace

Task<Status> PageFence::PrepareRead(Extent extent) {
  SF_CO_ASSIGN_OR_RETURN(
      const FenceResult fence,
      co_await link_.engine().FenceChanges(node_.file, client::ListHomes(node_.layout, extent),
                                           link_.GetDeadline()));
  if (absent_homes_.empty()) absent_revision_ = node_.file->known_size.truncate_revision;
  absent_homes_.insert(fence.absent_homes.begin(), fence.absent_homes.end());
  co_return Status();
}

void PageFence::RecordWriteBack(Extent extent) {
  if (extent.size == 0) return;
  for (const std::uint64_t offset : node_.page_copies.ListPages(extent)) {
    for (const LateWrite& write : late_writes_) {
      if (write.changed_offsets.contains(offset))
        node_.RecordStoreFailure(MakeReplacedStoreError(offset));
    }
    const bool has_hash = !absent_homes_.empty() && !IsBeingChanged({offset, kPageSize});
    waiting_pages_[offset] =
        has_hash ? std::optional(node_.page_copies.GetHash(offset)) : std::nullopt;
  }
  if (batch_.empty()) tasks_.Spawn(RunBatches());
}

void PageFence::RecordUpdate(const std::vector<WriteExtent>& changes) {
  if (node_.kernel_size.has_active_write()) return;
  for (LateWrite& write : late_writes_) {
    for (const WriteExtent& change : changes) {
      const Extent extent{change.offset, change.data.size()};
      if (DoOverlap(write.extent, extent) && !IsBeingChanged(extent))
        write.changed_offsets.insert(RoundToPages(extent).offset);
    }
  }
}

void PageFence::RecordRead(Extent extent) {
  for (auto& [late_extent, offsets] : late_writes_)
    offsets.erase(offsets.lower_bound(extent.offset), offsets.lower_bound(extent.end()));
}

void PageFence::FailUnfencedPages(const std::set<std::uint64_t>& offsets) {
  for (const std::uint64_t offset : offsets) {
    if (waiting_pages_.contains(offset) || batch_.contains(offset))
      return node_.RecordStoreFailure(MakeReplacedStoreError(offset));
  }
}

bool PageFence::IsBeingChanged(Extent extent) const {
  return std::ranges::any_of(changes_, [extent](Extent other) { return DoOverlap(extent, other); });
}

void PageFence::RecordChange(Extent extent) {
  for (PageHashes* pages : {&waiting_pages_, &batch_}) {
    for (auto page = pages->lower_bound(RoundToPages(extent).offset);
         page != pages->end() && page->first < extent.end(); ++page) {
      page->second.reset();
    }
  }
}

Task<> PageFence::WaitUntilFenced() {
  const std::uint64_t count =
      batch_count_ + (batch_.empty() ? 0 : 1) + (waiting_pages_.empty() ? 0 : 1);
  while (batch_count_ < count) co_await batch_ended_.Wait();
}

Task<> PageFence::RunBatches() {
  while (!waiting_pages_.empty()) {
    batch_.swap(waiting_pages_);
    const Status status = co_await FenceBatch();
    if (!status.ok()) node_.RecordStoreFailure(status);
    batch_.clear();
    ++batch_count_;
    batch_ended_.NotifyAll();
  }
}

Task<Status> PageFence::FenceBatch() {
  std::set<ServerId> homes;
  for (const auto& [offset, hash] : batch_) {
    for (const ServerId home : client::ListHomes(node_.layout, {offset, kPageSize}))
      homes.insert(home);
  }
  std::vector<ServerId> home_list(homes.begin(), homes.end());
  SF_CO_ASSIGN_OR_RETURN(
      const FenceResult fence,
      co_await link_.engine().FenceChanges(node_.file, std::move(home_list), link_.GetDeadline()));
  const auto has_home = [this](Extent extent, const auto& is_match) {
    return std::ranges::any_of(client::ListHomes(node_.layout, extent), is_match);
  };
  const auto is_unfenced = [&](ServerId home) { return fence.unfenced_homes.contains(home); };
  const auto was_absent = [&](ServerId home) { return absent_homes_.contains(home); };
  const auto is_unused = [&](ServerId home) { return !homes.contains(home); };
  std::vector<Extent> extents;
  for (const auto& [offset, hash] : batch_) {
    const Extent page{offset, kPageSize};
    if (!has_home(page, is_unfenced) && !has_home(page, was_absent) &&
        (extents.empty() || extents.back().end() != offset ||
         extents.back().size >= kMaxRewriteSize)) {
      continue;
    }
    const std::uint64_t end = extents.empty() ? 0 : extents.back().end();
    if (extents.empty() || extents.back().size >= kMaxRewriteSize || offset > end + kMaxGapSize ||
        has_home({end, page.end() - end}, is_unused)) {
      extents.push_back(page);
    }
    extents.back().size = page.end() - extents.back().offset;
  }
  for (const Extent extent : extents) {
    SF_CO_RETURN_IF_ERROR(
        co_await SecurePages(extent, has_home(extent, was_absent), has_home(extent, is_unfenced)));
  }
  co_return Status();
}

Task<Status> PageFence::SecurePages(Extent extent, bool verifies, bool rewrites) {
  const TimePoint deadline = link_.GetDeadline();
  // The homes report the old buffered writes of other connections only.
  const auto check_not_buffering = [this] {
    return node_.write_behind.is_idle() ? Status() : Status(ESTALE, "this mount buffers a write");
  };
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const ByteVector bytes, co_await ReadFileBytes(link_, node_, extent));
    if (const Status status = verifies ? VerifyPages(extent.offset, bytes) : Status();
        !status.ok()) {
      tasks_.Spawn(node_.pages.Update(extent));
      co_return status;
    }
    if (!rewrites || bytes.empty()) co_return Status();
    Task<Status> rewrite =
        node_.appender.Replace(extent.offset, bytes, bytes, {}, check_not_buffering);
    const Status status = co_await rewrite;
    if (status.code() != ESTALE) co_return status;
    if (link_.loop().Now() >= deadline) {
      co_return MakeError(ETIMEDOUT, "other writes prevent the rewrite of the pages at offset={}",
                          extent.offset);
    }
    co_await SleepFor(link_.loop(), kRetryDelay);
  }
}

// A returning disk can bring a failed write, which causes no notice.
Status PageFence::VerifyPages(std::uint64_t offset, ByteView bytes) const {
  if (node_.kernel_size.has_active_write()) return {};
  const bool may_be_truncated = node_.file->known_size.truncate_revision != absent_revision_;
  for (auto page = batch_.lower_bound(offset);
       page != batch_.end() && page->first < offset + bytes.size(); ++page) {
    const std::optional<std::uint64_t>& hash = page->second;
    const ByteView page_bytes = GetPage(bytes, page->first - offset);
    // The notice of a truncate follows its effect.
    if (may_be_truncated && (page_bytes.size() < kPageSize || page_bytes.back() == std::byte{0}))
      continue;
    if (hash && *hash != HashPage(page_bytes)) return MakeReplacedStoreError(page->first);
  }
  return {};
}

}  // namespace stripeflow::mount
