#include "server/change_table.h"

#include <utility>

namespace stripeflow {

void ChangeTable::RecordChange(FileId file) {
  const TimePoint now = clock_.Now();
  if (current_.change_times.size() >= kMaxGenerationSize)
    previous_ = std::exchange(current_, {now});
  current_.change_times[file] = now;
}

void ChangeTable::RecordNewEpoch() { previous_ = current_ = {clock_.Now()}; }

Duration ChangeTable::GetIdleTime(FileId file) const {
  for (const Generation* generation : {&current_, &previous_}) {
    const auto entry = generation->change_times.find(file);
    if (entry != generation->change_times.end()) return clock_.Now() - entry->second;
  }
  return clock_.Now() - previous_.start_time;
}

}  // namespace stripeflow
