#include "protocol/meta_load_messages.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace stripeflow {

std::vector<JobLoad> RankJobLoads(const std::vector<JobLoad>& loads, std::size_t max_count) {
  std::map<std::tuple<std::uint32_t, std::string, bool>, LoadAmount> sums;
  for (const JobLoad& load : loads) sums[{load.uid, load.job, load.is_batch_job}] += load.amount;
  std::vector<JobLoad> ranked;
  ranked.reserve(sums.size());
  for (const auto& [key, amount] : sums) {
    const auto& [uid, job, is_batch_job] = key;
    ranked.push_back({uid, job, amount, is_batch_job});
  }
  std::ranges::stable_sort(ranked, std::greater(),
                           [](const JobLoad& load) { return load.amount.GetWeight(); });
  if (ranked.size() <= max_count) return ranked;
  JobLoad others{kOtherUsers, kOtherJobs};
  for (; ranked.size() >= max_count; ranked.pop_back()) others.amount += ranked.back().amount;
  ranked.push_back(std::move(others));
  return ranked;
}

}  // namespace stripeflow
