#include "meta/locks/lock_pages.h"

#include <algorithm>
#include <span>

namespace stripeflow::meta {
namespace {

constexpr std::size_t kPageLockCount = 16;

std::string GetPageKey(FileId file, std::size_t page_index) {
  return page_index == 0 ? kLocks.GetKey(file) : kLocks.GetKey(file, page_index);
}

}  // namespace

Task<Result<StoredLocks>> ReadLocks(Operation& operation, FileId file) {
  KeyRange range{GetPageKey(file, 0)};
  SF_CO_ASSIGN_OR_RETURN(RangeResult result, co_await ReadRange(operation.store(), range));
  SF_CO_ASSIGN_OR_RETURN(const auto first_page, DecodeStored<LockList>(result));
  if (first_page.value.size() >= kPageLockCount) {
    range.end = kLocks.GetChildRange(file).end;
    SF_CO_ASSIGN_OR_RETURN(result, co_await ReadRange(operation.store(), range));
  }
  operation.Watch(range.key, result.entries.empty() ? 0 : result.entries[0].revision);
  StoredLocks stored;
  for (const KeyValue& entry : result.entries) {
    SF_CO_ASSIGN_OR_RETURN(stored.pages.emplace_back(), DecodeValue<LockList>(entry));
    std::ranges::copy(stored.pages.back(), std::back_inserter(stored.locks));
  }
  co_return stored;
}

void WriteLocks(Operation& operation, FileId file, const StoredLocks& stored) {
  std::span<const FileLock> remaining = stored.locks;
  std::size_t index = 0;
  for (; !remaining.empty(); ++index) {
    const auto page = remaining.first(std::min(kPageLockCount, remaining.size()));
    remaining = remaining.subspan(page.size());
    if (index > 0 && index < stored.pages.size() && std::ranges::equal(page, stored.pages[index])) {
      continue;
    }
    operation.Write(GetPageKey(file, index), LockList(page.begin(), page.end()));
  }
  for (; index < stored.pages.size(); ++index) operation.Delete(GetPageKey(file, index));
}

}  // namespace stripeflow::meta
