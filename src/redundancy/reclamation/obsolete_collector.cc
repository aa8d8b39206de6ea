#include "redundancy/reclamation/obsolete_collector.h"

#include <algorithm>

namespace stripeflow {

std::vector<FragmentKey> ObsoleteCollector::AddMember(const ObsoleteMember& member) {
  if (insertion_order_.size() > kMaxGroupCount) {
    members_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
  const auto& [file, key] = member.fragment;
  const auto [group, is_new] = members_.try_emplace({file, member.group.id});
  if (is_new) insertion_order_.push_back(group->first);
  std::vector<FragmentKey>& keys = group->second;
  // A home may report its member repeatedly. It has only one, whose key never changes: a retry
  // keeps the version, and a trimmed copy has no planned group.
  if (std::ranges::count(keys, key.home, &FragmentKey::home) == 0) keys.push_back(key);
  if (keys.size() < std::min<std::size_t>(member.group.member_count, kMaxGroupMemberCount)) {
    return {};
  }
  return std::move(members_.extract(group).mapped());
}

}  // namespace stripeflow
