#include "redundancy/reclamation/obsolete_groups.h"

#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// About 16 MiB. The members of an evicted group are left to a pass.
constexpr std::size_t kMaxCachedKeyCount = 131072;
constexpr Duration kCacheLifetime = 1min;
// The store runs concurrent queries in one job.
constexpr std::size_t kConcurrentQueryCount = 64;
constexpr std::size_t kMaxPendingFreeCount = 4096;

}  // namespace

ObsoleteGroups::ObsoleteGroups(RedundancyContext& context, ReleaseHandler on_release)
    : context_(context), on_release_(std::move(on_release)), load_permits_(context.loop, 1) {}

Task<Result<ObsoleteReply>> ObsoleteGroups::HandleKeys(const ObsoleteRequest& request) {
  SF_CO_RETURN_IF_ERROR(co_await LoadGroups(request));
  ObsoleteReply reply;
  reply.groups.reserve(request.queried_keys.size());
  for (const FileFragmentKey& member : request.queried_keys) {
    const auto found = members_.find(member);
    reply.groups.push_back(found != members_.end() ? found->second.group->id : 0);
  }
  GroupList obsolete_groups;
  for (const FileFragmentKey& member : request.obsolete_keys) {
    RecordObsoleteMember(member, obsolete_groups);
  }
  for (const FileFragmentKey& member : request.queried_keys) RecordQueriedMember(member);
  if (!obsolete_groups.empty() && tasks_.size() < kMaxPendingFreeCount) {
    tasks_.Spawn(FreeGroups(std::move(obsolete_groups)));
  }
  while (key_count_ > kMaxCachedKeyCount) RemoveGroup(groups_.begin());
  co_return reply;
}

void ObsoleteGroups::EvictExpiredGroups() {
  while (!groups_.empty() && context_.loop.Now() - groups_.front().use_time > kCacheLifetime) {
    RemoveGroup(groups_.begin());
  }
}

Task<Status> ObsoleteGroups::LoadGroups(const ObsoleteRequest& request) {
  if (TouchCachedGroups(request).empty()) co_return Status();
  // The request before this one may be loading the same groups.
  const Semaphore::Permit permit = co_await load_permits_.Acquire();
  const std::vector<FileFragmentKey> members = TouchCachedGroups(request);
  const auto load = [&](std::size_t index) { return LoadGroup(members[index]); };
  co_return co_await TryForEach(members.size(), kConcurrentQueryCount, load);
}

std::vector<FileFragmentKey> ObsoleteGroups::TouchCachedGroups(const ObsoleteRequest& request) {
  const TimePoint now = context_.loop.Now();
  std::vector<FileFragmentKey> uncached;
  for (const auto* members : {&request.queried_keys, &request.obsolete_keys}) {
    for (const FileFragmentKey& member : *members) {
      const auto found = members_.find(member);
      if (found == members_.end()) {
        uncached.push_back(member);
      } else {
        found->second.group->use_time = now;
        groups_.splice(groups_.end(), groups_, found->second.group);
      }
    }
  }
  return uncached;
}

Task<Status> ObsoleteGroups::LoadGroup(FileFragmentKey member) {
  SF_CO_ASSIGN_OR_RETURN(const auto listed, co_await context_.store.ListMembers(
                                                member.file, member.key, kPlaceholderIdLimit, 1));
  if (listed.empty() || listed.front().member.fragment.GetKey() != member.key) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const auto stored,
                         co_await context_.store.GetGroup(member.file, listed.front().group));
  if (!stored || members_.contains(member)) co_return Status();
  const std::vector<GroupMember>& members = stored->group.members;
  const auto group = groups_.insert(
      groups_.end(), {.file = member.file,
                      .id = stored->group.id,
                      .is_first_group = listed.front().member.fragment.holder_hint != kNoServer,
                      .use_time = context_.loop.Now()});
  group->keys.reserve(members.size());
  for (const GroupMember& added : members) {
    const CachedMember cached{group, std::uint64_t{1} << group->keys.size()};
    members_.try_emplace({member.file, group->keys.emplace_back(added.fragment.GetKey())}, cached);
  }
  key_count_ += members.size();
  co_return Status();
}

void ObsoleteGroups::RecordQueriedMember(const FileFragmentKey& member) {
  const auto found = members_.find(member);
  if (found == members_.end()) return;
  const auto [group, bit] = found->second;
  group->queried_mask |= bit;
  if (group->queried_mask == group->GetFullMask() && group->obsolete_mask == 0) RemoveGroup(group);
}

void ObsoleteGroups::RecordObsoleteMember(const FileFragmentKey& member,
                                          GroupList& obsolete_groups) {
  const auto found = members_.find(member);
  if (found == members_.end()) return;
  const auto [group, bit] = found->second;
  group->obsolete_mask |= bit;
  if (group->is_first_group && group->obsolete_mask == group->GetFullMask()) {
    obsolete_groups.splice(obsolete_groups.end(), RemoveGroup(group));
  }
}

ObsoleteGroups::GroupList ObsoleteGroups::RemoveGroup(GroupList::iterator group) {
  for (const FragmentKey& key : group->keys) {
    const auto found = members_.find({group->file, key});
    if (found != members_.end() && found->second.group == group) members_.erase(found);
  }
  key_count_ -= group->keys.size();
  GroupList removed;
  removed.splice(removed.end(), groups_, group);
  return removed;
}

Task<> ObsoleteGroups::FreeGroups(GroupList groups) {
  std::vector<Record> records;
  records.reserve(groups.size());
  for (const CachedGroup& group : groups) records.emplace_back(FreeGroup{group.file, group.id});
  const Status status = co_await AppendRecords(context_, std::move(records));
  if (!status.ok()) co_return;
  context_.statistics.freed_record_count += groups.size();
  for (const CachedGroup& group : groups) {
    context_.recent_ranges.Note(group.file, group.keys.front());
    for (const FragmentKey& key : group.keys) on_release_({group.file, key});
  }
}

}  // namespace stripeflow
