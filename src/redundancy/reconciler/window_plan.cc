#include "redundancy/reconciler/window_plan.h"

#include <algorithm>
#include <numeric>

#include "base/crc32c.h"
#include "base/mix_bits.h"
#include "protocol/parity_code.h"
#include "redundancy/extents.h"
#include "redundancy/reconciler/merge_packing.h"

namespace stripeflow {
namespace {

// A group or fragment is rewritten when it takes this much more space than necessary, and only if
// the whole window shrinks by the second fraction.
constexpr double kMaxWasteRatio = 1.08;
constexpr double kMinSavedFraction = 0.04;
// With fewer dead bytes than this part of a window, a compaction is for its narrow groups.
constexpr double kMinDeadFraction = kMinSavedFraction / 4;

enum class Goal : std::uint8_t { kFree, kProtect, kWiden, kCompact };

class Planner {
 public:
  Planner(const WindowState& state, Goal goal)
      : state_(state), goal_(goal), spare_bytes_(state.spare_bytes) {
    for (const auto& [key, known] : state.fragments) {
      const bool is_final = state.max_member_count == 0 || known.is_below_floor ||
                            (key.tag != 0 && !state.has_absent_disk);
      const bool needs_no_group =
          state.max_member_count == 0 &&
          (known.is_readable || known.entry.state == FragmentState::kRemote);
      items_.emplace_hint(items_.end(), key,
                          Item{&known, SumSizes(known.live_extents), is_final, needs_no_group});
    }
    for (const HeldGroup& held : state.groups) {
      const bool is_complete = IsComplete(held, /*allows_remote=*/true) && IsDispersed(held);
      for (const GroupMember& member : held.group.members) {
        Item* item = FindItem(member);
        if (item == nullptr) continue;
        item->is_final |= state.IsFinal(held, member);
        for (const HeldRow& row : held.rows) item->holders.push_back(row.holder);
        item->has_all_rows |= state.HasAllRows(held);
        item->has_placeholder |= IsPlaceholder(held.group);
        item->has_redundancy |= is_complete;
      }
    }
    for (auto& [key, item] : items_) item.is_left_to_writer = CanLeaveToWriter(item);
    KeepBytesBehindUnprotectedFragments();
    for (const std::size_t index : SortGroupsByPreference()) DecideGroup(index);
    std::erase_if(plan_.freed_groups,
                  [this](std::size_t index) { return KeepIfLastFinalGroup(state_.groups[index]); });
    for (auto& [key, item] : items_) DecideFragment(key, item);
    if (goal == Goal::kProtect && !state.acting_servers.empty()) NarrowGroups();
    if (goal == Goal::kCompact || goal == Goal::kWiden) MergeWholeGroups();
    if (goal != Goal::kFree) FormGroups();
  }

  WindowPlan TakePlan() { return std::move(plan_); }
  std::int64_t saved_bytes() const { return saved_bytes_; }

 private:
  struct Item {
    const KnownFragment* known = nullptr;
    std::uint64_t live_size = 0;
    // No writer can still add a group with this fragment and mates that the pass has not seen.
    bool is_final = false;
    bool has_redundancy = false;    // Before the plan: it is in a complete group, or needs none.
    std::vector<ServerId> holders;  // Of its groups before the plan, complete or not.
    bool has_all_rows = false;      // Of one of those groups.
    bool has_placeholder = false;
    bool is_left_to_writer = false;
    bool is_protected = false;
    bool is_in_kept_group = false;
    bool is_in_freed_group = false;
    bool is_final_in_kept_group = false;

    std::uint64_t GetSize() const { return known->entry.fragment.GetSize(); }
    // A fence holds only for this pass, since the writer may send the fragment again.
    bool AwaitsWriter() const { return !is_final && !known->is_fenced; }
    bool MayHaveUnseenGroup() const { return AwaitsWriter() || known->may_have_absent_group; }
    bool NeedsFinalGroup() const {
      return !known->is_below_floor && !known->is_fenced && known->entry.fragment.tag == 0;
    }
  };
  struct Unprotected {
    PlannedMember member;
    std::uint64_t size = 0;
  };

  Item* FindItem(const GroupMember& member) {
    const auto found = items_.find(member.fragment.GetKey());
    return found == items_.end() ? nullptr : &found->second;
  }

  // With `allows_remote`, a member may be at its delegate, as in the group of a handed-off write.
  bool IsComplete(const HeldGroup& held, bool allows_remote = false) {
    return state_.HasAllRows(held) && !IsPlaceholder(held.group) &&
           std::ranges::all_of(held.group.members, [&](const GroupMember& member) {
             const Item* item = FindItem(member);
             if (item == nullptr) return false;
             return item->known->is_readable || (allows_remote && IsAtDelegate(*item->known));
           });
  }

  DomainOccupancy OccupyHolders(const HeldGroup& held) const {
    DomainOccupancy occupancy(state_.placement);
    for (const HeldRow& row : held.rows) occupancy.Occupy(row.holder, row.holder);
    return occupancy;
  }

  // I19. The domains may have changed, or a rebuilt member may be in one that its group uses.
  bool IsDispersed(const HeldGroup& held) {
    DomainOccupancy occupancy = OccupyHolders(held);
    return std::ranges::all_of(held.group.members, [&](const GroupMember& member) {
      const Item* item = FindItem(member);
      return item == nullptr ||
             occupancy.Occupy(member.fragment.home, state_.GetLocation(*item->known));
    });
  }

  // The pass has tried to repair every live fragment, so any other outcome is a loss.
  static bool IsAtDelegate(const KnownFragment& known) {
    return known.entry.state == FragmentState::kRemote &&
           (known.lacks_space || known.live_extents.empty());
  }

  // A fragment that this plan cannot protect does not replace what it hides, down to the latest
  // protected value of each byte. The exception is a value without a group on the same disk, which
  // the loss of that disk would destroy too (I14).
  void KeepBytesBehindUnprotectedFragments() {
    for (const auto& [key, winner] : items_) {
      const KnownFragment& known = *winner.known;
      const bool can_protect =
          winner.has_redundancy ||
          (goal_ != Goal::kFree && known.is_readable && !winner.is_left_to_writer);
      // Whatever hides a fragment of the window is in the window too.
      if (can_protect || known.is_outside || known.live_extents.empty()) continue;
      std::vector<Extent> unprotected_extents = known.live_extents;
      for (Item* hidden : ListHiddenItems(known)) {
        const std::vector<Extent>& extents = hidden->known->entry.fragment.extents;
        if (!HaveCommonBytes(extents, unprotected_extents)) continue;
        const bool is_on_same_disk = state_.CanStoreAtHome(known);
        if (known.is_readable && is_on_same_disk && hidden->holders.empty() &&
            !state_.has_absent_disk)
          continue;
        hidden->live_size = hidden->GetSize();
        if (hidden->has_redundancy)
          unprotected_extents = SubtractExtents(unprotected_extents, extents);
      }
    }
  }

  // The fragments, `winner` among them, that have dead bytes and overlap its live bytes, latest
  // first.
  std::vector<Item*> ListHiddenItems(const KnownFragment& winner) {
    const ServerId home = winner.entry.fragment.home;
    std::vector<Item*> hidden_items;
    const auto end = items_.lower_bound({home, winner.live_extents.back().end()});
    for (auto entry = items_.lower_bound({home}); entry != end; ++entry) {
      const KnownFragment& known = *entry->second.known;
      if (!known.is_truncated &&
          HaveCommonBytes(known.entry.fragment.extents, winner.live_extents) &&
          SumSizes(known.live_extents) < entry->second.GetSize()) {
        hidden_items.push_back(&entry->second);
      }
    }
    std::ranges::stable_sort(hidden_items, std::greater(), [](const Item* item) {
      return std::pair(item->known->entry.fragment.version, item->known->entry.fragment.tag);
    });
    return hidden_items;
  }

  // The group of a young write is about to arrive. On a full disk it may need the space that the
  // fragment hides; if there is none, more parity would take the space that the write waits for.
  bool CanLeaveToWriter(const Item& item) {
    const KnownFragment& known = *item.known;
    if (!state_.is_reclamation || item.is_final || item.has_all_rows ||
        known.live_extents.empty()) {
      return false;
    }
    if (state_.has_full_disk) return item.AwaitsWriter() && ListHiddenItems(known).empty();
    return item.AwaitsWriter() && !known.is_expired;
  }

  std::vector<std::size_t> SortGroupsByPreference() const {
    std::vector<std::size_t> indexes(state_.groups.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::stable_sort(indexes, std::greater(), [this](std::size_t index) {
      const std::vector<GroupMember>& members = state_.groups[index].group.members;
      return std::pair(std::ranges::none_of(members, &GroupMember::is_provisional), members.size());
    });
    return indexes;
  }

  void DecideGroup(std::size_t index) {
    const HeldGroup& held = state_.groups[index];
    const ParityGroup& group = held.group;
    bool is_useful = false;
    bool awaits_other_row = false;
    // The last record of a live fragment that is lost. Without it, the loss could become a hole.
    bool is_pinned = false;
    for (const GroupMember& member : group.members) {
      const Item* item = FindItem(member);
      if (item == nullptr || item->live_size == 0) continue;
      is_useful |= !item->is_protected;
      awaits_other_row |= item->is_left_to_writer;
      is_pinned |= !item->known->is_readable;
    }
    const bool protects =
        IsComplete(held) && IsDispersed(held) && is_useful &&
        !(goal_ == Goal::kCompact && IsWasteful(held)) &&
        !(goal_ == Goal::kWiden && group.members.size() < state_.max_member_count);
    // An incomplete group still protects while the member that is not at home is at its delegate.
    const bool is_kept =
        protects || is_pinned || awaits_other_row || (goal_ == Goal::kFree && is_useful);
    for (const GroupMember& member : group.members) {
      Item* item = FindItem(member);
      if (item == nullptr) continue;
      item->is_protected |= protects;
      item->is_in_kept_group |= is_kept;
      item->is_in_freed_group |= !is_kept;
      item->is_final_in_kept_group |= is_kept && state_.IsFinal(held, member);
    }
    if (is_kept) return;
    plan_.freed_groups.push_back(index);
    saved_bytes_ += held.GetParitySize();
  }

  // A fragment that is left with only provisional groups would wait for the version floor again.
  // A group with a freed member is never kept: no home has a job that would repeat the pass for it.
  bool KeepIfLastFinalGroup(const HeldGroup& held) {
    const ParityGroup& group = held.group;
    const auto is_freed = [this](const GroupMember& member) { return FindItem(member) == nullptr; };
    if (std::ranges::any_of(group.members, is_freed)) return false;
    const bool is_needed = std::ranges::any_of(group.members, [&](const GroupMember& member) {
      const Item* item = FindItem(member);
      return item != nullptr && state_.IsFinal(held, member) && item->NeedsFinalGroup() &&
             item->is_in_kept_group && !item->is_final_in_kept_group;
    });
    if (!is_needed) return false;
    for (const GroupMember& member : group.members) {
      Item* item = FindItem(member);
      if (item == nullptr) continue;
      item->is_in_kept_group = true;
      item->is_final_in_kept_group |= state_.IsFinal(held, member);
    }
    saved_bytes_ -= held.GetParitySize();
    AddToHull(plan_.deferred_group_offsets, {group.members.front().fragment.GetKey().offset, 1});
    AddToHull(plan_.deferred_offsets, *plan_.deferred_group_offsets);
    return true;
  }

  // The parity of a full group of equal members, as a fraction of its data.
  double GetMinParityFraction() const {
    return 1.0 * state_.parity_count / state_.max_member_count;
  }

  // `held` must be complete.
  bool IsWasteful(const HeldGroup& held) {
    std::uint64_t used_size = held.GetParitySize();
    double needed_size = 0;
    for (const GroupMember& member : held.group.members) {
      const Item& item = *FindItem(member);
      if (member.is_provisional && item.is_final && item.NeedsFinalGroup()) return true;
      if (item.known->needs_trim && !item.MayHaveUnseenGroup()) return true;
      const std::uint64_t size = item.MayHaveUnseenGroup() ? item.GetSize() : item.live_size;
      used_size += item.GetSize();
      needed_size += size + (item.is_protected ? 0.0 : size * GetMinParityFraction());
    }
    return used_size > kMaxWasteRatio * needed_size;
  }

  void DecideFragment(const FragmentKey& key, const Item& item) {
    const bool can_free = !item.MayHaveUnseenGroup() && !item.is_in_kept_group;
    const bool is_deferred =
        item.AwaitsWriter() || (item.MayHaveUnseenGroup() && item.live_size < item.GetSize());
    if (is_deferred && !item.known->is_outside) {
      AddToHull(plan_.deferred_offsets, {key.offset, 1});
    }
    if (item.live_size == 0) {
      // A group cannot use a missing member, and would otherwise be kept for its sake in the
      // windows of its other members.
      const bool is_missing = item.known->entry.state == FragmentState::kMissing;
      if (can_free || (!item.MayHaveUnseenGroup() && is_missing)) FreeFragment(key, item.GetSize());
      return;
    }
    if (item.is_protected || (item.known->is_outside && !item.is_in_freed_group)) return;
    if (!item.known->is_readable) {
      DecidePlaceholder(key, item);
      return;
    }
    if (item.is_left_to_writer) return;
    std::uint64_t size = item.GetSize();
    const bool is_wasteful =
        size > kMaxWasteRatio * item.live_size || (item.known->needs_trim && size > item.live_size);
    if (goal_ == Goal::kCompact && can_free && is_wasteful &&
        item.live_size <= spare_bytes_[key.home]) {
      spare_bytes_[key.home] -= item.live_size;
      plan_.trims.push_back({key, item.known->live_extents});
      FreeFragment(key, size - item.live_size);
      size = item.live_size;
    }
    if (state_.max_member_count != 0) unprotected_.push_back({{key, !item.is_final}, size});
  }

  void DecidePlaceholder(const FragmentKey& key, const Item& item) {
    const KnownFragment& known = *item.known;
    if (known.lacks_space || known.live_extents.empty() || known.is_outside) return;
    PlannedMember member{key, !item.is_final};
    // An acting owner lists its shard without `parity_count` domains, so it needs one more.
    const std::size_t domain_count = CountDomains(item.holders);
    const bool lacks_descriptor = state_.acting_servers.contains(key.home) &&
                                  known.entry.state == FragmentState::kMissing &&
                                  domain_count != 0 && domain_count <= state_.parity_count;
    if (lacks_descriptor) member.excluded_holders = item.holders;
    const bool needs_record =
        (item.is_in_kept_group && state_.confirms_losses && !item.has_placeholder) ||
        (!item.has_all_rows && MayHaveLostRows(key.home, domain_count));
    if (lacks_descriptor || needs_record) unrecorded_.push_back(member);
  }

  // Otherwise a fragment with rows in only `domain_count` domains was never acknowledged. It needs
  // no placeholder, with which its bytes could not return to their old value.
  bool MayHaveLostRows(ServerId home, std::size_t domain_count) const {
    std::vector<ServerId> servers(state_.repairing_servers.begin(), state_.repairing_servers.end());
    std::erase(servers, home);
    return !servers.empty() && domain_count + CountDomains(servers) >= state_.parity_count;
  }

  std::size_t CountDomains(std::vector<ServerId> servers) const {
    std::ranges::sort(servers);
    servers.erase(std::unique(servers.begin(), servers.end()), servers.end());
    return state_.placement.CountDomains(servers);
  }

  void FreeFragment(const FragmentKey& key, std::uint64_t saved_size) {
    const Item& item = items_.at(key);
    SF_CHECK(!item.is_in_kept_group || item.known->entry.state == FragmentState::kMissing);  // I14
    plan_.freed_fragments.push_back(key);
    saved_bytes_ += saved_size;
  }

  // A rebuilt member is often in a domain that its group uses. The group then loses only the member
  // from that domain, so the others need not be read again.
  void NarrowGroups() {
    std::map<FragmentKey, Unprotected> remaining;
    for (const Unprotected& fragment : unprotected_)
      remaining.emplace(fragment.member.key, fragment);
    for (const std::size_t index : plan_.freed_groups) {
      const HeldGroup& held = state_.groups[index];
      if (!IsComplete(held) || IsDispersed(held)) continue;
      std::vector<PlannedMember> members = ListDispersedMembers(held, remaining);
      if (2 * members.size() <= held.group.members.size() + 1) continue;
      for (PlannedMember& member : members) {
        remaining.erase(member.key);
        member.narrowed_group = index;
      }
      plan_.new_groups.push_back(std::move(members));
    }
    std::erase_if(unprotected_, [&](const Unprotected& fragment) {
      return !remaining.contains(fragment.member.key);
    });
  }

  // The members of an acting owner come first, since no two of them can share another group.
  std::vector<PlannedMember> ListDispersedMembers(
      const HeldGroup& held, const std::map<FragmentKey, Unprotected>& candidates) const {
    std::vector<FragmentKey> keys;
    for (const GroupMember& member : held.group.members) {
      const FragmentKey key = member.fragment.GetKey();
      if (!candidates.contains(key)) continue;
      keys.insert(state_.acting_servers.contains(key.home) ? keys.begin() : keys.end(), key);
    }
    DomainOccupancy occupancy = OccupyHolders(held);
    std::erase_if(keys, [&](const FragmentKey& key) {
      return !occupancy.Occupy(key.home, state_.GetLocation(state_.fragments.at(key)));
    });
    // A member whose index changes must be read for Q, so only the last ones fill the gaps.
    std::vector<FragmentKey> old_keys;
    for (const GroupMember& member : held.group.members)
      old_keys.push_back(member.fragment.GetKey());
    const auto is_kept = [&](const FragmentKey& key) { return std::ranges::count(keys, key) != 0; };
    std::vector<PlannedMember> members;
    for (std::size_t index = 0, last = old_keys.size(); index < keys.size(); ++index) {
      while (!is_kept(old_keys[index])) old_keys[index] = old_keys[--last];
      members.push_back(candidates.at(old_keys[index]).member);
    }
    return members;
  }

  // The new holder then reads only the old parity.
  void MergeWholeGroups() {
    std::map<FragmentKey, PlannedMember> candidates;
    for (const auto& [member, size] : unprotected_) {
      const Item& item = items_.at(member.key);
      if (size == item.GetSize() && state_.GetLocation(*item.known) == member.key.home)
        candidates.emplace(member.key, member);
    }
    std::vector<NarrowGroup> groups;
    std::vector<std::vector<PlannedMember>> group_members;
    for (const std::size_t index : plan_.freed_groups) {
      const HeldGroup& held = state_.groups[index];
      const auto is_candidate = [&](const GroupMember& member) {
        return candidates.contains(member.fragment.GetKey());
      };
      if (held.group.members.size() < 2 || !std::ranges::all_of(held.group.members, is_candidate) ||
          !state_.HasAllRows(held) || !IsDispersed(held)) {
        continue;
      }
      NarrowGroup& group = groups.emplace_back(NarrowGroup{.parity_size = held.GetParitySize()});
      std::vector<PlannedMember>& members = group_members.emplace_back();
      for (const GroupMember& member : held.group.members) {
        group.domains.push_back(state_.placement.GetDomain(member.fragment.home));
        group.data_size += member.fragment.GetSize();
        members.push_back(candidates.extract(member.fragment.GetKey()).mapped());
      }
      members.front().merged_group = index;
    }
    std::set<FragmentKey> merged_keys;
    const double max_size_ratio = kMaxWasteRatio * (1 + GetMinParityFraction());
    for (const auto& indexes : PackWholeGroups(groups, state_.max_member_count, max_size_ratio)) {
      std::vector<PlannedMember>& members = plan_.new_groups.emplace_back();
      for (const std::size_t index : indexes)
        std::ranges::copy(group_members[index], std::back_inserter(members));
      for (const PlannedMember& member : members) merged_keys.insert(member.key);
      saved_bytes_ -= groups[indexes.front()].parity_size;
    }
    std::erase_if(unprotected_, [&](const Unprotected& fragment) {
      return merged_keys.contains(fragment.member.key);
    });
  }

  // Parity is as large as the largest member, so members of similar sizes go together.
  void FormGroups() {
    const auto get_rank = [this](const Unprotected& fragment) {
      const FragmentKey& key = fragment.member.key;
      return std::pair(key.offset, MixBits((key.home + 1) * state_.packing_seed));
    };
    std::ranges::stable_sort(unprotected_, [&](const Unprotected& left, const Unprotected& right) {
      return std::pair(right.size, get_rank(left)) < std::pair(left.size, get_rank(right));
    });
    auto& groups = plan_.new_groups;
    const std::size_t first_index = groups.size();
    GroupPacker packer(state_.max_member_count);
    for (const Unprotected& fragment : unprotected_) {
      const FragmentKey& key = fragment.member.key;
      const DomainId home = state_.placement.GetDomain(key.home);
      const DomainId location =
          state_.placement.GetDomain(state_.GetLocation(state_.fragments.at(key)));
      const bool takes_two_domains = home != location && !state_.diskless_domains.contains(home);
      const std::size_t index =
          first_index + packer.AddMember(home, location, takes_two_domains ? 2 : 1);
      if (index == groups.size()) {
        groups.emplace_back();
        saved_bytes_ -= state_.parity_count * fragment.size;
      }
      groups[index].push_back(fragment.member);
    }
    for (const PlannedMember& lost : unrecorded_) groups.push_back({lost});
  }

  const WindowState& state_;
  const Goal goal_;
  std::map<ServerId, std::uint64_t> spare_bytes_;
  std::map<FragmentKey, Item> items_;
  std::vector<Unprotected> unprotected_;
  std::vector<PlannedMember> unrecorded_;  // Live and lost, and in need of a placeholder.
  WindowPlan plan_;
  std::int64_t saved_bytes_ = 0;
};

}  // namespace

std::vector<ServerId> HeldGroup::ListHolders() const {
  std::vector<ServerId> holders(rows.size());
  std::ranges::transform(rows, holders.begin(), &HeldRow::holder);
  return holders;
}

bool WindowState::TryAddRow(HeldGroup& held, ServerId holder, const ParityGroup& record) const {
  const auto conflicts = [&](const HeldRow& row) {
    return row.id == record.id || placement.GetDomain(row.holder) == placement.GetDomain(holder);
  };
  const auto get_key = [](const GroupMember& member) { return member.fragment.GetKey(); };
  if (GetRowId(held.group.id, 0, parity_count) != GetRowId(record.id, 0, parity_count) ||
      std::ranges::any_of(held.rows, conflicts) ||
      !std::ranges::equal(held.group.members, record.members, {}, get_key, get_key)) {
    return false;
  }
  held.rows.push_back({holder, record.id});
  return true;
}

bool IsPlaceholder(const ParityGroup& group) {
  if (group.members.size() != 1) return false;
  // Up to release 0.3.0, a placeholder stored zeros even if its member has their checksum.
  return group.crc != group.members[0].fragment.crc ||
         (group.id < kPlaceholderIdLimit &&
          group.crc == ComputeCrc32c(ByteVector(group.GetSize())));
}

WindowPlan PlanProtection(const WindowState& state) {
  return Planner(state, Goal::kProtect).TakePlan();
}

WindowPlan PlanFreeing(const WindowState& state) { return Planner(state, Goal::kFree).TakePlan(); }

WindowPlan PlanWidening(const WindowState& state) {
  Planner planner(state, Goal::kWiden);
  return planner.saved_bytes() > 0 ? planner.TakePlan() : WindowPlan();
}

WindowPlan PlanCompaction(const WindowState& state) {
  std::uint64_t window_size = 0;
  for (const auto& [key, known] : state.fragments) window_size += known.entry.fragment.GetSize();
  Planner planner(state, Goal::kCompact);
  WindowPlan plan = planner.TakePlan();
  const bool has_needed_trim = std::ranges::any_of(
      plan.trims, [&](const TrimOrder& trim) { return state.fragments.at(trim.key).needs_trim; });
  if (!has_needed_trim && planner.saved_bytes() < kMinSavedFraction * window_size) return {};
  return plan;
}

bool CanOnlyMergeGroups(const WindowState& state) {
  std::uint64_t window_size = 0;
  std::uint64_t live_size = 0;
  for (const auto& [key, known] : state.fragments) {
    if (known.needs_trim) return false;
    window_size += known.entry.fragment.GetSize();
    live_size += SumSizes(known.live_extents);
  }
  return !state.has_full_disk && window_size - live_size < kMinDeadFraction * window_size;
}

bool HasUnreadableData(const WindowState& state) {
  return std::ranges::any_of(state.fragments, [](const auto& entry) {
    const KnownFragment& known = entry.second;
    return !known.is_outside && !known.is_readable && !known.live_extents.empty();
  });
}

bool LacksSpace(const WindowState& state) {
  // A member from outside keeps its group, and its own window can protect it at its delegate.
  return std::ranges::any_of(state.fragments, [](const auto& entry) {
    return entry.second.lacks_space && !entry.second.is_outside;
  });
}

bool MayCompactAfter(const WindowState& state, const WindowPlan& protection) {
  const bool has_dead_bytes = std::ranges::any_of(state.fragments, [](const auto& entry) {
    return SumSizes(entry.second.live_extents) < entry.second.entry.fragment.GetSize();
  });
  if (!has_dead_bytes && !state.has_full_disk) return false;
  if (!protection.new_groups.empty()) return true;
  WindowState next = state;
  for (const FragmentKey& key : protection.freed_fragments) next.fragments.erase(key);
  for (const std::size_t index : protection.freed_groups) next.groups[index].group.members.clear();
  std::erase_if(next.groups, [](const HeldGroup& held) { return held.group.members.empty(); });
  return !PlanCompaction(next).IsEmpty();
}

}  // namespace stripeflow
