#include "redundancy/reconciler/merge_packing.h"

#include <algorithm>
#include <deque>
#include <numeric>

namespace stripeflow {
namespace {

// Keeps the time linear.
constexpr std::size_t kMaxOpenSetCount = 64;

struct GroupSet {
  std::vector<std::size_t> indexes;
  NarrowGroup merged;
};

}  // namespace

std::vector<std::vector<std::size_t>> PackWholeGroups(const std::vector<NarrowGroup>& groups,
                                                      std::size_t max_member_count,
                                                      double max_size_ratio) {
  std::vector<std::size_t> indexes(groups.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, std::greater(),
                           [&](std::size_t index) { return groups[index].parity_size; });
  std::vector<std::vector<std::size_t>> packed_sets;
  std::deque<GroupSet> open_sets;
  const auto close_oldest_set = [&] {
    GroupSet& set = open_sets.front();
    if (set.merged.data_size + set.merged.parity_size <= max_size_ratio * set.merged.data_size)
      packed_sets.push_back(std::move(set.indexes));
    open_sets.pop_front();
  };
  for (const std::size_t index : indexes) {
    const NarrowGroup& group = groups[index];
    const auto set = std::ranges::find_if(open_sets, [&](const GroupSet& candidate) {
      const std::vector<DomainId>& domains = candidate.merged.domains;
      return domains.size() + group.domains.size() <= max_member_count &&
             std::ranges::find_first_of(domains, group.domains) == domains.end();
    });
    if (set == open_sets.end()) {
      if (open_sets.size() == kMaxOpenSetCount) close_oldest_set();
      open_sets.push_back({{index}, group});
      continue;
    }
    set->indexes.push_back(index);
    set->merged.data_size += group.data_size;
    std::ranges::copy(group.domains, std::back_inserter(set->merged.domains));
  }
  while (!open_sets.empty()) close_oldest_set();
  return packed_sets;
}

}  // namespace stripeflow
