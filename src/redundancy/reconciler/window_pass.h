#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "redundancy/context.h"
#include "redundancy/reconciler/window_plan.h"

namespace stripeflow {

// The worker's side of one pass over one window of a file. With parity it needs every
// server of the server set; without, only this one. It may fail or be cancelled at any step.
class WindowPass {
 public:
  WindowPass(RedundancyContext& context, const RunPassRequest& request, LayoutPtr layout);

  // Starts a new pass, and collects the descriptors from `range.start` to `end()`. Each home
  // lists at most `max_live_count` live fragments.
  Task<Status> Collect(WindowRange range, std::size_t max_live_count);
  const WindowState& state() const { return state_; }
  WindowBound end() const { return end_; }
  // See ReconcileReply.
  std::uint64_t next_offset() const { return next_offset_; }
  // If set, the collected fragments reach beyond the pass's scope, and it must not execute a plan.
  const std::optional<Extent>& needed_scope() const { return needed_scope_; }
  // Covers the first offsets of the collected fragments.
  Extent GetOffsets() const;

  // `plan` must come from `state()`. Collect again before the next plan, except for PlanFreeing.
  Task<Status> Execute(const WindowPlan& plan);

 private:
  // What the homes returned for the members of new groups.
  struct TrimResults {
    std::map<FragmentKey, Fragment> copies;  // By the key of the original.
    std::map<ServerId, LogPosition> positions;
  };

  // For each home, with the dead ones.
  std::size_t GetMaxFragmentCount() const;
  Task<Status> OpenWindows(WindowRange range, std::size_t max_live_count);
  // Adds the members of the collected groups that are not in the window.
  Task<Status> ExtendWindows();
  // `listed` is already in `ranges_`.
  Status AddFragments(Window window, const FragmentKeyRange& listed);
  // Notes which homes are acting owners. Fails if a shard has moved since its window was opened.
  Status NoteActingOwners();
  void MarkGroupsOfRebuiltDisks();
  bool NeedsWriterFence() const;
  // Adds the groups that have a member in `ranges_`, from `first_range_index` on.
  Task<Status> CollectGroups(std::size_t first_range_index, bool fences_writers);
  Task<Status> ListGroups(ServerId holder, const std::vector<FragmentKeyRange>& ranges,
                          bool fences_writers);
  void AddRow(ServerId holder, ParityGroup record);
  void AddOutsideMembers();
  void CheckScope();
  Task<Status> RepairFragments();
  Task<Status> RepairAtHome(ServerId home, const std::vector<FragmentKey>& keys);
  Task<Result<std::vector<RepairOutcome>>> CallRepair(ServerId home,
                                                      std::span<const FragmentKey> keys);
  // CallRepair for an acting owner or a full home. It is repeated without the delegates that turn
  // out to be full.
  Task<Result<std::vector<RepairOutcome>>> CallRelocate(ServerId home,
                                                        std::span<const FragmentKey> keys);
  // Whether each row has a disk outside the domains of the home and delegate of the kRemote
  // `entry`.
  bool HasPossibleHolders(const FragmentEntry& entry) const;
  // Runs RepairAtDelegate for the kRemote fragments that lack space at their homes.
  Task<Status> RepairAtDelegates();
  // Verifies the delegate's copy, or has it stored again. Sets `stays_at_delegate` on success.
  Task<Status> RepairAtDelegate(KnownFragment& known);
  // Moves the kRemote fragments that still lack space after that to other delegates.
  Task<Status> ChangeDelegates();
  Task<Status> ChangeDelegatesOfHome(ServerId home, const std::vector<FragmentKey>& keys);

  Task<Result<TrimResults>> TrimFragments(const WindowPlan& plan);
  GroupMember MakeMember(const PlannedMember& planned, const TrimResults& trimmed) const;
  Task<Status> BuildGroup(std::span<const PlannedMember> members, const TrimResults& trimmed);
  // Stores the rows of `request.group` on `candidates` of distinct domains, and adds them to
  // `rows`. ENOSPC if too few of those have room.
  Task<Status> BuildRows(const BuildGroupRequest& request, std::span<const PlannedMember> members,
                         std::vector<ServerId> candidates, std::vector<HeldRow>& rows);
  // The holder of `row` of the group at `index` in `state_.groups`, which must have all rows.
  const HeldRow& GetRow(std::size_t index, std::size_t row) const;
  Task<Status> FreeRows(const std::vector<HeldRow>& rows);
  Task<Status> FreeFragments(const WindowPlan& plan);
  template <typename Request>
  Task<Status> SendAll(const std::map<ServerId, Request>& requests);

  RedundancyContext& context_;
  const LayoutPtr layout_;
  const std::vector<ServerId> servers_;
  std::vector<ServerId> disk_servers_;  // Those that are not acting owners.
  const Extent scope_;
  const bool records_losses_;
  const bool is_repair_;
  PassToken token_;
  WindowState state_;
  bool has_rebuilt_dead_disk_ = false;
  bool has_placeholder_ = false;  // Only set with `has_rebuilt_dead_disk_`.
  std::map<ServerId, Version> last_absence_versions_;
  WindowBound end_;
  std::uint64_t next_offset_ = 0;
  std::optional<Extent> needed_scope_;
  std::vector<FragmentKeyRange> ranges_;               // They contain the collected fragments.
  std::set<std::pair<ServerId, GroupId>> row_ids_;     // Of `state_.groups`.
  std::multimap<GroupId, std::size_t> group_indexes_;  // By the id of row 0.
};

}  // namespace stripeflow
