#pragma once

#include <deque>
#include <map>

#include "protocol/obsolete_messages.h"

namespace stripeflow {

// Counts the obsolete members of planned groups, in place of a holder that does not answer.
class ObsoleteCollector {
 public:
  // Beyond this, the oldest groups are evicted, and their members are left to a pass.
  static constexpr std::size_t kMaxGroupCount = 16384;

  // Returns all members of the group if `member` is the last one to be added, and otherwise none.
  std::vector<FragmentKey> AddMember(const ObsoleteMember& member);

 private:
  using GroupKey = std::pair<FileId, std::uint64_t>;

  std::map<GroupKey, std::vector<FragmentKey>> members_;
  std::deque<GroupKey> insertion_order_;  // Includes the groups that were completed.
};

}  // namespace stripeflow
