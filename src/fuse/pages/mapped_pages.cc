#include "fuse/pages/mapped_pages.h"

#include <algorithm>

#include "base/run_on_executor.h"
#include "base/task_group.h"
#include "client/extent_list.h"
#include "client/write/failed_write.h"
#include "fuse/data/wal_databases.h"
#include "fuse/pages/page_extents.h"
#include "fuse/pages/page_writer.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxUpdateSize = 256 * kKiB;
constexpr std::size_t kMaxUpdateCount = 16;  // For each change.
constexpr Duration kDelayInterval = kNoticeTimeout / 5;
// Two hosts could wait for each other, if both changed more than the header without a lock.
constexpr Duration kPublicationTimeout = 10s;

// The bytes between the header and this offset are changed under locks, by readers too.
constexpr std::uint64_t kWalIndexBodyOffset = 136;

// Returns the size of the first bytes whose stores other hosts may see only after all earlier ones.
// A reader of SQLite's WAL index takes no lock that excludes the writer, and trusts the entries
// that the two copies of the header announce (journal/bugs/sqlite-reads-half-written-index.md).
std::size_t GetOrderedHeaderSize(const FileNode& node) {
  constexpr std::size_t kWalIndexHeaderSize = 96;
  return IsWalIndexName(node.name) ? kWalIndexHeaderSize : 0;
}

}  // namespace

MappedPages::MappedPages(ClusterLink& link, const KernelAccess& kernel, FileNode& node)
    : link_(link),
      executor_(kernel.executor),
      node_(node),
      update_lock_(link.loop()),
      copy_lock_(link.loop()),
      state_changed_(link.loop()),
      fence_(link, node),
      missed_changes_(link, node),
      store_blocker_(kernel, node) {
  node.pages.SetUpdater(this);
  node.backing.pages().SetUpdater(this);
  node.backing.SetExtensionHandler([this] { return CompleteExtensions(); });
}

MappedPages::~MappedPages() {
  tasks_.CancelAll();
  node_.pages.SetUpdater(nullptr);
  node_.backing.pages().SetUpdater(nullptr);
}

bool MappedPages::KeepsPages() const {
  return node_.read_write_count != 0 && node_.backing.is_mapped() && node_.has_all_page_copies;
}

std::uint64_t MappedPages::GetTruncatedOffset(std::uint64_t size) const {
  const bool cuts_last_page = size < copied_end_ || node_.pages.HasBackingRead({size, 1});
  return cuts_last_page ? size : RoundToPages({0, size}).end();
}

Task<Status> MappedPages::PrepareRead(Extent extent) {
  if (node_.read_write_count == 0) co_return Status();
  if (has_front_pages_) co_await node_.pages.DiscardIdleFront(extent);
  co_return co_await fence_.PrepareRead(extent);
}

void MappedPages::RecordRead(std::uint64_t offset, MutableByteView pages, std::uint64_t size,
                             MappingRegistry& registry) {
  // A later writer's open drops these pages, so it needs no copy of them.
  if (node_.read_write_count == 0) return;
  registry_ = &registry;
  missed_changes_.StartPolls();
  if (!registration_) registration_ = registry.RegisterMount();
  EvictCopies(pages.size());
  node_.page_copies.RecordRead(offset, pages);
  fence_.RecordRead({offset, pages.size()});
  if (size != 0 && size < pages.size()) copied_end_ = 0;  // The last page is new.
  copied_end_ = std::max(copied_end_, std::min(offset + size, node_.backing.kernel_size().size()));
  for (const auto& update : updates_) {
    if (!DoOverlap(update->extent, {offset, pages.size()})) continue;
    // Later changes of the file wait for this one, and are then applied.
    if (const std::optional<WriteExtent> change = update->RecordRead({offset, pages.size()})) {
      ApplyChange(*change, offset, pages.first(size));
      node_.page_copies.RecordUpdate({*change});
    }
    update->ApplyDeferredStores(offset, pages.first(size));
  }
}

void MappedPages::EvictCopies(std::size_t added_size) {
  node_.page_copies.EvictCopies(2 * added_size, [this](Extent page) {
    return copy_lock_.IsLocked(page) || update_lock_.IsLocked(page);
  });
}

void MappedPages::Clear() {
  node_.page_copies.Clear();
  ++clear_count_;
  missed_changes_.StopPolls();
  registration_.reset();
  loss_registration_.reset();
  unchecked_read_count_.reset();
  has_stores_ = false;
  copied_end_ = 0;
}

Task<Status> MappedPages::WriteBack(KernelPages::Transfer& transfer, ByteView data) {
  has_stores_ = true;
  RecordPageLoss();
  const std::size_t header_size = GetOrderedHeaderSize(node_);
  // No program can store to the header before the reply.
  if (transfer.extent.offset < header_size) {
    const Status status = co_await PublishStoresBehindHeader(header_size);
    if (!status.ok()) {
      node_.page_copies.RecordFailedWrite(node_.page_copies.FindChanges(0, data));
      co_return status;
    }
  }
  co_return co_await WritePages(transfer, data, /*skipped_size=*/0);
}

Task<Status> MappedPages::PublishStoresBehindHeader(std::size_t header_size) {
  const Extent file{0, node_.backing.kernel_size().size()};
  std::vector<Extent> parts;
  const std::vector<std::uint64_t> offsets = node_.page_copies.ListPages(file);
  const Extent extent{0, offsets.empty() ? 0 : offsets.back() + kPageSize};
  const std::optional<PageMap> pages = co_await ReadKernelPages(extent);
  if (!pages) co_return MakeError(EIO, "cannot read the mapped pages of file={}", node_.id);
  for (const auto& [offset, bytes] : *pages) {
    const std::vector<WriteExtent> changes = node_.page_copies.FindChanges(offset, bytes);
    if (changes.empty() || client::GetEnd(changes.back()) <= kWalIndexBodyOffset) continue;
    if (parts.empty() || parts.back().end() != offset || parts.back().size >= kMaxUpdateSize)
      parts.push_back({offset, 0});
    parts.back().size += kPageSize;
  }
  for (const Extent part : parts) {
    const Status status = co_await WriteKernelPages(part, header_size);
    if (status.ok()) continue;
    // The kernel may have written a page back and dropped it meanwhile.
    const std::optional<PageMap> kept_pages = co_await ReadKernelPages(part);
    if (!kept_pages || kept_pages->size() * kPageSize == part.size) co_return status;
    co_return co_await PublishStoresBehindHeader(header_size);
  }
  const std::uint64_t write_count = body_write_count_;
  if (write_count == published_body_write_count_) co_return Status();
  const auto wait_for_watchers = [&]() -> Task<bool> {
    co_await link_.engine().WaitForWatchers(node_.id);
    co_return true;
  };
  RunningTask<bool> wait(link_.loop(), wait_for_watchers());
  std::ignore = co_await wait.WaitUntil(link_.loop().Now() + kPublicationTimeout);
  published_body_write_count_ = std::max(published_body_write_count_, write_count);
  co_return Status();
}

Task<Status> MappedPages::WriteKernelPages(Extent extent, std::size_t skipped_size) {
  const auto transfer = std::make_shared<KernelPages::Transfer>(KernelPages::Transfer{extent});
  const auto end_transfer = node_.pages.BeginTransfer(transfer);
  const Status status = co_await WritePages(*transfer, std::nullopt, skipped_size);
  // The kernel does not know of this write, so it may have dropped a page meanwhile.
  for (const KernelPages::TransferPtr& other : node_.pages.ListTransfers(extent))
    other->is_outdated |= node_.pages.IsBackingRead(*other);
  co_return status;
}

Task<Status> MappedPages::WritePages(KernelPages::Transfer& transfer, std::optional<ByteView> data,
                                     std::size_t skipped_size) {
  const Extent extent = transfer.extent;
  PageCopies& copies = node_.page_copies;
  const RangeLock::Guard guard = co_await copy_lock_.Acquire(RoundToPages(extent));
  // The kernel may have taken `data` before an update, whose old bytes would then pass for stores.
  if (std::ranges::any_of(copies.ListPages(extent),
                          [&](std::uint64_t offset) { return copies.WasUpdated(offset); })) {
    data.reset();
  }
  ByteVector kernel_bytes;
  if (!data) {
    SF_CO_ASSIGN_OR_RETURN(kernel_bytes, co_await ReadKernelBytes(extent));
    data = kernel_bytes;
  } else {
    for (const auto& update : updates_) update->ClearDeferredStores(extent);
  }
  const WriteExtent pages{extent.offset, *data};
  SF_CO_RETURN_IF_ERROR(co_await RecreateCopies(pages));
  if (extent.offset == 0 && skipped_size != 0) {
    const std::optional<ByteVector> header =
        copies.GetBytes({0, std::min(skipped_size, kernel_bytes.size())});
    if (header) std::ranges::copy(*header, kernel_bytes.begin());
  }
  Status status = co_await missed_changes_.CheckWriteBack(pages);
  fence_.RecordChange(extent);
  if (status.ok()) status = co_await WriteChanges(link_, node_, pages, transfer);
  const std::vector<WriteExtent> changes = copies.FindChanges(pages.offset, pages.data);
  if (status.ok()) {
    copies.RecordWrite(changes);
    if (!changes.empty() && client::GetEnd(changes.back()) > kWalIndexBodyOffset)
      ++body_write_count_;
    copied_end_ = std::max(copied_end_, pages.offset + pages.data.size());
    fence_.RecordWriteBack({pages.offset, pages.data.size()});
  } else {
    copies.RecordFailedWrite(changes);
  }
  co_return status;
}

Task<std::optional<PageMap>> MappedPages::ReadKernelPages(Extent extent) {
  return RunOnExecutor(link_.loop(), executor_, [inode = node_.backing.GetInode(), extent] {
    return inode.ReadCachedPages(extent);
  });
}

// Requires `copy_lock_`, so that no store begins.
Task<Result<ByteVector>> MappedPages::ReadKernelBytes(Extent extent) {
  std::vector<std::pair<std::shared_ptr<PageUpdate>, std::size_t>> ended_counts;
  std::optional<PageMap> pages;
  // A store that has ended meanwhile may have followed the read.
  do {
    ended_counts.clear();
    for (const auto& update : updates_) {
      if (update->is_storing() && DoOverlap(update->extent, extent))
        ended_counts.emplace_back(update, update->CountEndedStores());
    }
    pages = co_await ReadKernelPages(extent);
  } while (std::ranges::any_of(ended_counts,
                               [](const auto& entry) { return !entry.first->is_storing(); }));
  if (!pages) co_return MakeError(EIO, "cannot read the mapped pages at offset={}", extent.offset);
  ByteVector bytes;
  for (std::uint64_t offset = extent.offset;
       offset < extent.end() && offset == extent.offset + bytes.size(); offset += kPageSize) {
    if (!pages->contains(offset)) {
      SF_CO_ASSIGN_OR_RETURN((*pages)[offset], RecreateDroppedPage(offset));
    }
    bytes.insert(bytes.end(), pages->at(offset).begin(), pages->at(offset).end());
  }
  for (const auto& update : updates_) update->ClearDeferredStores(extent);
  for (const auto& [update, ended_count] : ended_counts)
    update->DeferStores(extent.offset, bytes, ended_count);
  co_return bytes;
}

// The kernel writes a page back before it drops it, so the copy lacks only the deferred stores.
Result<ByteVector> MappedPages::RecreateDroppedPage(std::uint64_t offset) {
  const auto update = std::ranges::find_if(updates_, [offset](const auto& other) {
    return std::ranges::binary_search(other->ListDeferredPages(), offset) && !other->is_storing();
  });
  std::optional<ByteVector> page = node_.page_copies.GetBytes({offset, kPageSize});
  if (update == updates_.end() || !page)
    return MakeError(EIO, "the kernel lacks the mapped page at offset={}", offset);
  (*update)->ApplyDeferredStores(offset, *page);
  (*update)->is_discarded = true;
  return std::move(*page);
}

Task<Status> MappedPages::RecreateCopies(WriteExtent pages) {
  PageCopies& copies = node_.page_copies;
  const Extent extent{pages.offset, pages.data.size()};
  const auto is_evicted = [&](std::uint64_t offset) { return copies.IsEvicted(offset); };
  if (std::ranges::none_of(copies.ListPages(extent), is_evicted)) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const ByteVector file_bytes, co_await ReadFileBytes(link_, node_, extent));
  EvictCopies(extent.size);
  for (const std::uint64_t offset : copies.ListPages(extent)) {
    const std::size_t start = offset - extent.offset;
    if (!is_evicted(offset) ||
        copies.RecreateCopy(offset, GetPage(pages.data, start), GetPage(file_bytes, start))) {
      continue;
    }
    // The next access reads the pages again.
    tasks_.Spawn(node_.pages.Discard(extent));
    co_return MakeError(EIO,
                        "stores to the page at offset={} are interleaved with another write, and "
                        "the mount has evicted its copy at max_total_size={}",
                        offset, PageCopies::kMaxTotalSize);
  }
  co_return Status();
}

Task<> MappedPages::WaitForDeferredStores(Extent extent) {
  co_await missed_changes_.WaitForChecks(extent);
  const std::vector updates(updates_.begin(), updates_.end());
  for (const auto& update : updates) {
    while (update->has_deferred_pages() && DoOverlap(update->extent, ResolveOpenEnd(extent)))
      co_await state_changed_.Wait();
  }
}

Task<> MappedPages::SecureStores() {
  co_await WaitForDeferredStores({});
  co_await fence_.WaitUntilFenced();
  if (unchecked_read_count_ && *unchecked_read_count_ != CountUncheckedReads(node_.id)) {
    unchecked_read_count_.reset();
    node_.RecordStoreFailure(MakeError(EIO,
                                       "a mapping of file={} has lost its pages, and the mount "
                                       "cannot inspect a read that may have filled them",
                                       node_.id));
  }
}

Task<> MappedPages::ApplyNotice(Extent extent, ServerId home, WriteState state, Callback on_delay) {
  const bool is_late_write = state == WriteState::kLate;
  const auto end_change = fence_.BeginChange(is_late_write ? Extent() : extent);
  // An update would replace the stores of old values before MissedChanges could find them.
  if (!KeepsPages() || (state == WriteState::kInProgress && missed_changes_.IsPossible()))
    co_return co_await node_.pages.Discard(extent, std::move(on_delay));
  const Promise<bool> done = StartUpdate(extent, home);
  if (is_late_write) tasks_.Spawn(FindStoresBeforeUpdate(extent, {}, done));
  // A dead writer's locks keep SQLite off its bytes for longer than an update takes.
  if (state == WriteState::kAbandoned && !IsWalIndexName(node_.name)) {
    const std::vector<std::uint64_t> offsets = ListPages(extent, home);
    tasks_.Spawn(FindStoresBeforeUpdate(extent, {offsets.begin(), offsets.end()}, done));
  }
  const auto forward_delay = [&on_delay] { on_delay(); };
  if (has_front_pages_) co_await node_.pages.DiscardFront(extent, forward_delay);
  // Such a write-back may be waiting for the writer.
  const auto is_blocked = [](const KernelPages::TransferPtr& transfer) {
    return transfer->deadline == TimePoint::min();
  };
  for (TimePoint delay_time = link_.loop().Now(); true;) {
    co_await done.WaitUntil(link_.loop().Now() + kDelayInterval);
    if (done.is_set()) co_return;
    if (std::ranges::none_of(node_.pages.ListTransfers(extent), is_blocked)) {
      delay_time = link_.loop().Now();
      on_delay();
    } else if (link_.loop().Now() > delay_time + kNoticeTimeout / 2) {
      co_return co_await node_.pages.Discard(extent, std::move(on_delay));
    }
  }
}

// Only its write-back shows that a page is dirty.
Task<> MappedPages::FindStoresBeforeUpdate(Extent extent, std::set<std::uint64_t> changed_offsets,
                                           Promise<bool> done) {
  const auto end_write = fence_.BeginLateWrite(extent, std::move(changed_offsets));
  co_await done.Wait();
  co_await node_.backing.WriteBack(extent);
}

std::vector<std::uint64_t> MappedPages::ListPages(Extent extent,
                                                  std::optional<ServerId> home) const {
  std::vector<std::uint64_t> offsets = node_.page_copies.ListPages(extent);
  std::erase_if(offsets, [&](std::uint64_t offset) {
    return home &&
           std::ranges::count(client::ListHomes(node_.layout, {offset, kPageSize}), *home) == 0;
  });
  return offsets;
}

void MappedPages::ApplyFailedWrite(Extent extent) {
  if (node_.pages.may_be_cached()) tasks_.Spawn(UpdateAfterFence(extent));
}

Task<> MappedPages::WaitForFailedWrites(TimePoint start_time) {
  while (failed_write_count_ != 0) {
    const bool is_updating = failed_write_count_ > unfenced_write_count_;
    const TimePoint deadline =
        start_time + (is_updating ? client::kFailedWriteTimeout : kNoticeTimeout);
    if (link_.loop().Now() >= deadline) break;
    co_await state_changed_.WaitUntil(deadline);
  }
}

Task<> MappedPages::UpdateAfterFence(Extent extent) {
  ++failed_write_count_;
  ++unfenced_write_count_;
  // The caller may be in a destructor.
  co_await YieldToLoop(link_.loop());
  const Status status = co_await fence_.PrepareRead(extent);
  --unfenced_write_count_;
  Task<> update = status.ok() ? node_.pages.Update(extent) : node_.pages.Discard(extent);
  co_await update;
  --failed_write_count_;
  state_changed_.NotifyAll();
}

Task<> MappedPages::UpdatePages(Extent extent) {
  const auto end_change = fence_.BeginChange(extent);
  const Promise<bool> done = StartUpdate(extent, std::nullopt);
  co_await done.Wait();
}

// It outlasts a cancelled caller.
Promise<bool> MappedPages::StartUpdate(Extent extent, std::optional<ServerId> home) {
  Promise<bool> done(link_.loop());
  tasks_.Spawn(RunUpdates(extent, home, done));
  return done;
}

Task<> MappedPages::RunUpdates(Extent extent, std::optional<ServerId> home, Promise<bool> done) {
  const std::uint64_t clear_count = clear_count_;
  const bool has_copies = KeepsPages();
  const std::vector<KernelPages::TransferPtr> transfers = node_.pages.ListTransfers(extent);
  for (const KernelPages::TransferPtr& transfer : transfers) {
    if (node_.pages.IsBackingRead(*transfer)) co_await node_.pages.WaitForRead(transfer);
  }
  std::vector<Extent> parts;
  for (const std::uint64_t offset : ListPages(extent, home)) {
    if (parts.empty() || parts.back().end() != offset || parts.back().size >= kMaxUpdateSize)
      parts.push_back({offset, 0});
    parts.back().size += kPageSize;
  }
  const auto run_update = [&](std::size_t index) { return RunUpdate(parts[index]); };
  co_await ForEachConcurrently(parts.size(), kMaxUpdateCount, run_update);
  // A read-only mapping keeps its pages, which have lost their copies.
  if (!has_copies || clear_count_ != clear_count) co_await node_.pages.Discard(extent);
  done.Set(true);
}

Task<> MappedPages::RunUpdate(Extent extent) {
  const RangeLock::Guard guard = co_await update_lock_.Acquire(extent);
  const auto overlaps = [extent](Extent other) { return DoOverlap(extent, other); };
  Outcome outcome = Outcome::kDiscarded;
  while (outcome == Outcome::kDiscarded) {
    while (std::ranges::any_of(discards_, overlaps)) co_await state_changed_.Wait();
    if (!node_.pages.may_be_cached()) co_return;
    outcome = co_await TryUpdate(extent);
  }
  if (outcome == Outcome::kFailed) co_await node_.pages.Discard(extent);
}

Task<MappedPages::Outcome> MappedPages::TryUpdate(Extent extent) {
  const auto update = std::make_shared<PageUpdate>(extent);
  const ScopeExit end_update([&, entry = updates_.insert(updates_.end(), update)] {
    update->EndStores();
    update->ClearDeferredPages();
    updates_.erase(entry);
    state_changed_.NotifyAll();
  });
  const Outcome outcome = co_await ComputeChanges(*update);
  if (!update->is_storing()) co_return outcome;
  const auto store = [inode = node_.backing.GetInode(), update] {
    return inode.StoreChanges(update->changes(), {update->extent.offset, update->old_bytes},
                              [&update](std::size_t index) { return update->BeginStore(index); });
  };
  const bool is_stored = co_await RunOnExecutor(link_.loop(), executor_, store);
  update->EndStores();
  // A store caches a page that the kernel has just evicted.
  node_.pages.RecordRead();
  node_.backing.pages().RecordRead();
  KernelSize& kernel_size = node_.backing.kernel_size();
  // The store may have undone a concurrent truncate of the inode.
  const bool is_truncated = client::GetEnd(update->changes().back()) > kernel_size.size();
  co_await WriteDeferredPages(*update);
  const bool is_current = is_stored && !update->is_discarded && !is_truncated;
  if (is_truncated) co_await kernel_size.RefreshAttributes();
  co_return is_current ? Outcome::kUpdated : Outcome::kFailed;
}

Task<> MappedPages::WriteDeferredPages(PageUpdate& update) {
  const std::vector<std::uint64_t> offsets = update.ListDeferredPages();
  // Only the bytes of `update` are deferred. A later store to the header has made its page dirty.
  const std::size_t header_size = GetOrderedHeaderSize(node_);
  const std::size_t skipped_size = update.changes().front().offset >= header_size ? header_size : 0;
  for (const std::uint64_t offset : offsets) {
    const Status status = co_await WriteKernelPages({offset, kPageSize}, skipped_size);
    if (!status.ok()) node_.RecordStoreFailure(status);
  }
}

Task<MappedPages::Outcome> MappedPages::ComputeChanges(PageUpdate& update) {
  PageCopies& copies = node_.page_copies;
  const KernelSize& kernel_size = node_.backing.kernel_size();
  const auto limit_to_inode = [&](Extent range) {
    return Extent{range.offset,
                  std::clamp(kernel_size.size(), range.offset, range.end()) - range.offset};
  };
  const auto is_evicted = [&](std::uint64_t offset) { return copies.IsEvicted(offset); };
  const RangeLock::Guard guard = co_await copy_lock_.Acquire(update.extent);
  Extent extent = limit_to_inode(update.extent);
  if (extent.size == 0) co_return Outcome::kUpdated;
  Result<ByteVector> file_bytes = co_await ReadFileBytes(link_, node_, extent);
  std::optional<PageMap> kernel_pages = PageMap();
  if (std::ranges::any_of(copies.ListPages(extent), is_evicted))
    kernel_pages = co_await ReadKernelPages(extent);
  if (!file_bytes.ok() || !kernel_pages || !KeepsPages()) co_return Outcome::kFailed;
  if (update.is_discarded) co_return Outcome::kDiscarded;
  update.file_bytes = std::move(*file_bytes);
  extent = limit_to_inode({extent.offset, update.file_bytes.size()});
  update.file_bytes.resize(extent.size);
  update.old_bytes.resize(update.extent.size);
  EvictCopies(extent.size);
  std::vector<WriteExtent> changes;
  for (const std::uint64_t offset : copies.ListPages(extent)) {
    const Extent page{offset, kPageSize};
    // Such a read has begun, or is repeated, after the change.
    if (node_.pages.HasBackingRead(page) || update.HasRead(page)) continue;
    const ByteView bytes = GetPage(update.file_bytes, offset - extent.offset);
    if (is_evicted(offset)) {
      if (!kernel_pages->contains(offset)) continue;
      if (!copies.RecreateCopy(offset, kernel_pages->at(offset), bytes)) co_return Outcome::kFailed;
    }
    // The bytes of a failed write-back cannot be told from those of the change.
    if (copies.HasFailedWrite(offset)) co_return Outcome::kFailed;
    std::ranges::copy(*copies.GetBytes(page), &update.old_bytes[offset - extent.offset]);
    std::ranges::copy(copies.FindChanges(offset, bytes), std::back_inserter(changes));
  }
  copies.RecordUpdate(changes);
  fence_.RecordUpdate(changes);
  update.BeginStores(std::move(changes));
  copied_end_ = std::max(copied_end_, extent.end());
  co_return Outcome::kUpdated;
}

Task<> MappedPages::ExtendPages(Extent extent) {
  const std::uint64_t size = node_.backing.kernel_size().size();
  if (size > extent.offset) {
    extension_ = GetSpanningExtent(extension_, extent);
  } else if (size < copied_end_) {
    // The kernel has zeroed the rest of the last page for a truncate, unlike its copy.
    co_await node_.backing.pages().Discard({size, 0});
    if (node_.backing.kernel_size().size() == size) copied_end_ = size;
  } else {
    const std::uint64_t page_end = std::min(RoundToPages({0, extent.offset}).end(), extent.end());
    extension_ = GetSpanningExtent(extension_, {extent.offset, page_end - extent.offset});
    // A short reply may have left pages of zeros past the size, where no read can pin them.
    if (page_end < extent.end() &&
        !node_.page_copies.ListPages({page_end, extent.end() - page_end}).empty())
      co_await node_.backing.pages().Discard({page_end, 0});
  }
}

Task<> MappedPages::CompleteExtensions() {
  const Extent extension = extension_;
  if (extension.size == 0) co_return;
  const std::uint64_t size = node_.backing.kernel_size().size();
  // It leaves out the front inode, whose last page a read may lock until the extension's reply.
  Task<> update = KeepsPages() ? UpdatePages(extension) : node_.backing.pages().Discard(extension);
  co_await update;
  if (extension_ == extension && size >= extension.end()) extension_ = {};
}

Task<std::shared_ptr<const void>> MappedPages::BeginDiscard(Extent extent) {
  const auto entry = discards_.insert(discards_.end(), extent);
  std::shared_ptr<const void> exclusion(this, [this, entry](const void* /*pages*/) {
    discards_.erase(entry);
    state_changed_.NotifyAll();
  });
  const auto is_storing = [extent](const auto& update) {
    return DoOverlap(update->extent, extent) &&
           (update->is_storing() || update->has_deferred_pages());
  };
  const auto mark_updates = [&](bool marks_storing) {
    for (const auto& update : updates_)
      update->is_discarded |=
          DoOverlap(update->extent, extent) && (marks_storing || !is_storing(update));
  };
  mark_updates(/*marks_storing=*/false);
  // A store may be waiting for a silent server, behind the write-back of its page.
  const TimePoint deadline = link_.loop().Now() + kDelayInterval;
  while (std::ranges::any_of(updates_, is_storing) && link_.loop().Now() < deadline)
    co_await state_changed_.WaitUntil(deadline);
  mark_updates(/*marks_storing=*/true);
  co_return exclusion;
}

std::shared_ptr<const void> MappedPages::BeginPageLoss() {
  if (!KeepsPages() || node_.last_known_size == 0) return nullptr;
  ++loss_count_;
  RecordPageLoss();
  return {this, [this](const void* /*pages*/) {
            if (--loss_count_ == 0) loss_.reset();
          }};
}

// A pin makes its page dirty, so a write-back precedes the drop of a pinned page.
void MappedPages::RecordPageLoss() {
  if (loss_count_ == 0 || !has_stores_ || loss_) return;
  loss_.emplace();
  if (!loss_registration_ && registry_ != nullptr) loss_registration_ = registry_->RegisterLoss();
  if (!unchecked_read_count_) unchecked_read_count_ = CountUncheckedReads(node_.id);
}

}  // namespace stripeflow::mount
