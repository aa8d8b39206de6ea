#pragma once

#include <list>
#include <span>
#include <unordered_map>

#include "base/mix_bits.h"
#include "protocol/obsolete_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

struct FileFragmentKeyHash {
  std::size_t operator()(const FileFragmentKey& value) const {
    const FragmentKey& key = value.key;
    return MixBits(MixBits(MixBits(value.file + key.home) + key.offset) + key.version);
  }
};

// The holder's side of ObsoleteExchange. The homes of a group name their members at about the same
// time, so it looks each group up once, and caches it until all have.
class ObsoleteGroups {
 public:
  // Called for each member of a freed group, once that is durable.
  using ReleaseHandler = Function<void(const FileFragmentKey&)>;

  ObsoleteGroups(RedundancyContext& context, ReleaseHandler on_release);

  // Answers `queried_keys`, and starts to free the groups whose members are now all obsolete.
  Task<Result<ObsoleteReply>> HandleKeys(const ObsoleteRequest& request);
  void EvictExpiredGroups();
  bool IsEmpty() const { return groups_.empty(); }

 private:
  struct CachedGroup {
    FileId file = 0;
    GroupId id = 0;
    std::vector<FragmentKey> keys;
    // Its writer has sent no group with these members before, so none with further ones.
    bool is_first_group = false;
    TimePoint use_time;
    // One bit for each of `keys`.
    std::uint64_t queried_mask = 0;
    std::uint64_t obsolete_mask = 0;

    std::uint64_t GetFullMask() const { return (std::uint64_t{1} << keys.size()) - 1; }
  };
  using GroupList = std::list<CachedGroup>;
  struct CachedMember {
    GroupList::iterator group;
    std::uint64_t bit = 0;
  };

  Task<Status> LoadGroups(const ObsoleteRequest& request);
  // Keeps the cached groups of the keys from being evicted, and returns the other keys.
  std::vector<FileFragmentKey> TouchCachedGroups(const ObsoleteRequest& request);
  Task<Status> LoadGroup(FileFragmentKey member);
  void RecordQueriedMember(const FileFragmentKey& member);
  // Moves the group to `obsolete_groups` if this was its last member.
  void RecordObsoleteMember(const FileFragmentKey& member, GroupList& obsolete_groups);
  GroupList RemoveGroup(GroupList::iterator group);
  Task<> FreeGroups(GroupList groups);

  RedundancyContext& context_;
  ReleaseHandler on_release_;
  GroupList groups_;  // By `use_time`.
  std::unordered_map<FileFragmentKey, CachedMember, FileFragmentKeyHash> members_;
  std::size_t key_count_ = 0;  // Of `groups_`.
  Semaphore load_permits_;
  TaskScope tasks_;
};

}  // namespace stripeflow
