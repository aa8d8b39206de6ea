#include "meta/key_value/range_pager.h"

namespace stripeflow::meta {
namespace {

// Returns the first key after all that have `prefix`, but at most `max_end`.
std::string GetEnd(std::string prefix, const std::string& max_end) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return max_end;
  ++prefix.back();
  return std::min(prefix, max_end);
}

std::string GetCommonPrefix(const std::string& first, const std::string& second) {
  return {first.begin(), std::ranges::mismatch(first, second).in1};
}

}  // namespace

std::string RangePager::FindPrefix(std::string_view key) const {
  while (!key.empty() && !prefixes_.contains(key)) key.remove_suffix(1);
  return std::string(key);
}

void RangePager::AddPrefix(std::string prefix) {
  if (prefixes_.size() == kMaxPrefixCount) prefixes_.clear();
  prefixes_.insert(std::move(prefix));
}

Task<Result<TransactionResult>> RangePager::ReadPage(KeyValueStore& store, KeyRange range) {
  SF_CHECK(!range.end.empty() && range.limit != 0);
  RangeResult page;
  // After the end of a known prefix, its successor probably has as many keys.
  for (bool tries_successor = false;; tries_successor = !tries_successor) {
    const std::string prefix = tries_successor ? range.key : FindPrefix(range.key);
    const std::string end = GetEnd(prefix, range.end);
    // If the page is already full, one key shows whether more follow.
    const auto missing_count = static_cast<std::uint32_t>(range.limit - page.entries.size());
    Transaction read;
    read.reads.push_back({range.key, end, std::max<std::uint32_t>(missing_count, 1)});
    SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store.Execute(std::move(read)));
    RangeResult& part = result.ranges[0];
    page.has_more = missing_count == 0 ? !part.entries.empty() : part.has_more;
    if (missing_count != 0) std::ranges::move(part.entries, std::back_inserter(page.entries));
    if (page.has_more)
      AddPrefix(tries_successor
                    ? prefix
                    : GetCommonPrefix(page.entries.front().key, page.entries.back().key));
    if (page.has_more || end == range.end) {
      part = std::move(page);
      co_return result;
    }
    range.key = end;
  }
}

}  // namespace stripeflow::meta
