#include "meta/key_value/range_pager.h"

namespace stripeflow::meta {

std::string RangePager::FindEnd(const KeyRange& range) const {
  for (std::string_view prefix = range.key; !prefix.empty(); prefix.remove_suffix(1)) {
    if (!prefixes_.contains(prefix) || prefix.back() == '\xff') continue;
    std::string end(prefix);
    ++end.back();
    return std::min(end, range.end);
  }
  return range.end;
}

void RangePager::RecordPage(const std::vector<KeyValue>& entries) {
  if (prefixes_.size() == kMaxPrefixCount) prefixes_.clear();
  const std::string& first_key = entries.front().key;
  prefixes_.emplace(first_key.begin(), std::ranges::mismatch(first_key, entries.back().key).in1);
}

Task<Result<TransactionResult>> RangePager::ReadPage(KeyValueStore& store, KeyRange range) {
  SF_CHECK(!range.end.empty() && range.limit != 0);
  RangeResult page;
  for (;;) {
    const std::string end = FindEnd(range);
    // If the page is already full, one key shows whether more follow.
    const auto missing_count = static_cast<std::uint32_t>(range.limit - page.entries.size());
    Transaction read;
    read.reads.push_back({range.key, end, std::max<std::uint32_t>(missing_count, 1)});
    SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store.Execute(std::move(read)));
    RangeResult& part = result.ranges[0];
    page.has_more = missing_count == 0 ? !part.entries.empty() : part.has_more;
    if (missing_count != 0) std::ranges::move(part.entries, std::back_inserter(page.entries));
    if (page.has_more) RecordPage(page.entries);
    if (page.has_more || end == range.end) {
      part = std::move(page);
      co_return result;
    }
    range.key = end;
  }
}

}  // namespace stripeflow::meta
