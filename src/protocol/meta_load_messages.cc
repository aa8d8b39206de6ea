#include "protocol/meta_load_messages.h"

#include <algorithm>
#include <map>

namespace stripeflow {

std::vector<JobLoad> RankJobLoads(const std::vector<JobLoad>& loads, std::size_t max_count) {
  std::map<std::pair<std::uint32_t, std::string>, LoadAmount> sums;
  for (const JobLoad& load : loads) sums[{load.uid, load.job}] += load.amount;
  std::vector<JobLoad> ranked;
  ranked.reserve(sums.size());
  for (const auto& [key, amount] : sums) ranked.push_back({key.first, key.second, amount});
  std::ranges::stable_sort(ranked, std::greater(),
                           [](const JobLoad& load) { return load.amount.GetWeight(); });
  if (ranked.size() <= max_count) return ranked;
  JobLoad others{kOtherUsers, kOtherJobs};
  for (; ranked.size() >= max_count; ranked.pop_back()) others.amount += ranked.back().amount;
  ranked.push_back(std::move(others));
  return ranked;
}

}  // namespace stripeflow
