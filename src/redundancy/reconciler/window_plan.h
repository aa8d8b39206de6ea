#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/peer_messages.h"
#include "protocol/placement.h"

// The reconciler's decisions, as a pure function of the descriptors in one window.
namespace stripeflow {

struct KnownFragment : WindowFragment {
  bool is_below_floor = false;
  // Known only as a member of a group in the window, so its other groups are unknown, and all its
  // bytes count as live.
  bool is_outside = false;
  bool lacks_space = false;  // It is not lost, but its home has no room to repair it.
  // Its home has no room for it, so it is readable at its delegate, and protected there.
  bool stays_at_delegate = false;
};

struct HeldRow {
  ServerId holder = 0;
  GroupId id = 0;
};

// The listed rows of one group. They are distinct, and so are the domains of their holders.
struct HeldGroup {
  std::vector<HeldRow> rows;
  ParityGroup group;  // That of the first row.

  std::vector<ServerId> ListHolders() const;
  std::uint64_t GetParitySize() const { return rows.size() * group.GetSize(); }
};

struct WindowState {
  bool CanStoreAtHome(const KnownFragment& known) const {
    return !acting_servers.contains(known.entry.fragment.home) && !known.stays_at_delegate;
  }

  // The server on which the data is, or will be once it is repaired.
  ServerId GetLocation(const KnownFragment& known) const {
    return !CanStoreAtHome(known) && known.entry.state == FragmentState::kRemote
               ? known.entry.delegate
               : known.entry.fragment.home;
  }

  // Adds `record` to `held` if it is a further row of that group, and returns whether it was.
  bool TryAddRow(HeldGroup& held, ServerId holder, const ParityGroup& record) const;
  bool HasAllRows(const HeldGroup& held) const { return held.rows.size() == parity_count; }
  // Whether `held` shows that the writer of `member` has sent its group. One row would be enough
  // for I14, but no later pass would then free a row that is still in flight.
  bool IsFinal(const HeldGroup& held, const GroupMember& member) const {
    return !member.is_provisional && (HasAllRows(held) || has_absent_disk);
  }

  // A member of `groups` that is not here does not exist.
  std::map<FragmentKey, KnownFragment> fragments;
  // Includes every group with a member that is not `is_outside`.
  std::vector<HeldGroup> groups;
  std::set<ServerId> repairing_servers;
  Placement placement;
  std::set<DomainId> diskless_domains;  // All their servers are acting owners.
  // Their fragments are readable at delegates, and they hold no groups.
  std::set<ServerId> acting_servers;
  // An absent disk holds groups that `groups` lacks, like writers whose groups are still in flight.
  bool has_absent_disk = false;
  std::map<ServerId, std::uint64_t> spare_bytes;  // See Window.
  bool is_reclamation = false;                    // See ReconcileRequest.
  // Lost fragments get a placeholder even if they have a group, as a lasting record of the loss.
  bool confirms_losses = false;
  bool has_full_disk = false;
  std::size_t parity_count = 1;
  // 0 without parity.
  std::size_t max_member_count = 0;
  // Shuffles the order in which homes join new groups, and so which are left to hold the parity.
  std::uint64_t packing_seed = 0;
};

struct PlannedMember {
  FragmentKey key;  // Stands for the copy if the fragment is trimmed.
  bool is_provisional = false;
  // Indexes into WindowState::groups. The holders of the first can derive the new rows from
  // theirs. The members of the second follow from this one on, in the same order.
  std::optional<std::size_t> narrowed_group;
  std::optional<std::size_t> merged_group;
  // For a placeholder that must be in other domains than these descriptors of the fragment.
  std::vector<ServerId> excluded_holders;
};

// The steps run in this order, each only after the previous one has succeeded (I14).
struct WindowPlan {
  std::vector<TrimOrder> trims;
  // A group whose only member is unreadable is a placeholder; see BuildGroupRequest.
  std::vector<std::vector<PlannedMember>> new_groups;
  std::vector<std::size_t> freed_groups;  // Indexes into WindowState::groups.
  std::vector<FragmentKey> freed_fragments;
  // A writer's group may still arrive, and let a later pass free a fragment or a provisional group.
  // It covers their first offsets.
  std::optional<Extent> deferred_offsets;
  // The part of them for groups that must still be kept. No home has a job for those.
  std::optional<Extent> deferred_group_offsets;

  bool IsEmpty() const {
    return new_groups.empty() && freed_groups.empty() && freed_fragments.empty();
  }
};

// See BuildGroupRequest.
bool IsPlaceholder(const ParityGroup& group);

// Protects every live fragment, and frees the groups and fragments that nothing needs.
WindowPlan PlanProtection(const WindowState& state);

// Frees what is dead without any new group, for when the disks are full.
WindowPlan PlanFreeing(const WindowState& state);

// Also trims fragments and replaces groups that are partly dead or narrow. The plan is empty if
// that would save little space.
WindowPlan PlanCompaction(const WindowState& state);

// Replaces the groups that could have more members, unless that saves no space.
WindowPlan PlanWidening(const WindowState& state);

// False if PlanCompaction would be empty once `protection` is executed, or is not worth its cost.
bool MayCompactAfter(const WindowState& state, const WindowPlan& protection);

// Whether the window has too few dead bytes for a compaction, which would then only save parity.
bool CanOnlyMergeGroups(const WindowState& state);

bool LacksSpace(const WindowState& state);
bool HasUnreadableData(const WindowState& state);

}  // namespace stripeflow
