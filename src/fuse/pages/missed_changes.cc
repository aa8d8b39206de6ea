#include "fuse/pages/missed_changes.h"

#include "fuse/data/wal_databases.h"
#include "fuse/pages/page_extents.h"
#include "fuse/pages/page_writer.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::mount {
namespace {

// A notice in progress extends its timeout five times in each kNoticeTimeout.
constexpr Duration kMinPauseTime = Duration(kNoticeTimeout) * 4 / 5;
// The notices from before the end of a pause, and those for its lost watches, arrive in this time.
constexpr Duration kPauseRecoveryTime = 2s;

// The arguments are the bytes of one dirty page. Hosts that share it change disjoint bytes, and
// must not fail. So a byte that only the file has changed counts as a possible store only if both
// have changed another one. A page is also dirty without a change between a fault and its store, so
// it then counts only if the file has kept almost none of its data.
bool MayHaveLostStores(ByteView copy, ByteView page, ByteView file) {
  constexpr std::size_t kMinKeptSizeDivisor = 64;
  bool has_old_byte = false;
  bool has_common_change = false;
  std::size_t kept_size = 0;
  for (std::size_t index = 0; index < file.size(); ++index) {
    if (file[index] != copy[index]) {
      (page[index] == copy[index] ? has_old_byte : has_common_change) = true;
    } else if (copy[index] != std::byte{0}) {
      ++kept_size;
    }
  }
  const bool is_replaced = kept_size <= file.size() / kMinKeptSizeDivisor;
  return has_old_byte && (has_common_change || (is_replaced && std::ranges::equal(copy, page)));
}

MissedChanges::Token IncrementUntilRelease(std::size_t& count) {
  ++count;
  return {&count, [&count](const void* /*address*/) { --count; }};
}

}  // namespace

void MissedChanges::RecordPoll() {
  if (poll_time_ == TimePoint::max()) return;
  const TimePoint now = link_.loop().Now();
  if (std::exchange(poll_time_, now) < now - kMinPauseTime)
    pause_expiry_ = now + kPauseRecoveryTime;
}

MissedChanges::Token MissedChanges::BeginSilence() { return IncrementUntilRelease(silence_count_); }

MissedChanges::Token MissedChanges::BeginNotice() {
  return IsPossible() ? IncrementUntilRelease(notice_count_) : nullptr;
}

bool MissedChanges::IsPossible() const {
  const TimePoint now = link_.loop().Now();
  // SQLite's readers store unchanged values, and its locks keep other hosts off those bytes.
  return (silence_count_ != 0 || now < pause_expiry_ || poll_time_ < now - kMinPauseTime) &&
         !IsWalIndexName(node_.name);
}

Task<Status> MissedChanges::CheckWriteBack(WriteExtent pages) {
  const bool needs_check = notice_count_ != 0 || IsPossible();
  if (!needs_check && checked_offsets_.empty()) co_return Status();
  const Extent extent{pages.offset, pages.data.size()};
  std::optional<ByteVector> copies = node_.page_copies.GetBytes(extent);
  if (copies && std::ranges::equal(*copies, pages.data)) {
    if (needs_check) checks_.Spawn(CheckUnchangedPages(pages.offset, std::move(*copies)));
    co_return Status();
  }
  co_await WaitForChecks(extent);
  // Without copies, the pages are written whole.
  if (!needs_check || !copies) co_return Status();
  const Status status = co_await ComparePages(pages, *copies);
  // The write would take as long to fail.
  if (status.code() == ETIMEDOUT) co_return status;
  if (!status.ok()) node_.RecordStoreFailure(status);
  co_return Status();
}

Task<> MissedChanges::CheckUnchangedPages(std::uint64_t offset, ByteVector copies) {
  for (std::size_t start = 0; start < copies.size(); start += kPageSize)
    checked_offsets_.insert(offset + start);
  const Status status = co_await ComparePages({offset, copies}, copies);
  if (!status.ok()) node_.RecordStoreFailure(status);
  for (std::size_t start = 0; start < copies.size(); start += kPageSize)
    checked_offsets_.erase(checked_offsets_.find(offset + start));
  check_ended_.NotifyAll();
}

Task<Status> MissedChanges::ComparePages(WriteExtent pages, ByteView copies) {
  const Extent extent{pages.offset, copies.size()};
  SF_CO_ASSIGN_OR_RETURN(const ByteVector file, co_await ReadFileBytes(link_, node_, extent));
  for (std::size_t start = 0; start < file.size(); start += kPageSize) {
    if (node_.page_copies.HasFailedWrite(extent.offset + start) ||
        !MayHaveLostStores(GetPage(copies, start), GetPage(pages.data, start),
                           GetPage(file, start))) {
      continue;
    }
    node_.RecordStoreFailure(
        MakeError(EIO,
                  "another host has changed the page at offset={} of file={} while this mount was "
                  "stalled, which may have replaced stores to it",
                  extent.offset + start, node_.id));
    break;
  }
  co_return Status();
}

Task<> MissedChanges::WaitForChecks(Extent extent) {
  const Extent pages = RoundToPages(ResolveOpenEnd(extent));
  while (checked_offsets_.lower_bound(pages.offset) != checked_offsets_.lower_bound(pages.end()))
    co_await check_ended_.Wait();
}

}  // namespace stripeflow::mount
