#include "client/write/slice_commit.h"

#include "client/write/commit_writer.h"
#include "client/write/fragment_writer.h"
#include "client/write/parity_writer.h"

namespace stripeflow::client {
namespace {

// The fragments of a slice that were stored in one group, or one fragment without parity.
struct StoredUnit {
  std::shared_ptr<const PositionList> group_positions;
  std::vector<PendingFragment*> fragments;
};

PositionList ListPositions(const WriteSlice& slice) {
  PositionList positions;
  std::set<const PositionList*> groups;
  for (const PendingShare& share : slice.shares) {
    for (const PendingFragment& fragment : share.fragments) {
      const PositionList* group = fragment.group_positions.get();
      if (group == nullptr) {
        fragment.AppendPositions(positions);
      } else if (groups.insert(group).second) {
        positions.insert(positions.end(), group->begin(), group->end());
      }
    }
  }
  return positions;
}

bool HasRejectedPosition(const PositionList& positions, const PositionList& rejected) {
  return std::ranges::find_first_of(positions, rejected, HaveSameIncarnation) != positions.end();
}

Task<Status> ResendFragment(WriteSlice& slice, PendingFragment& fragment) {
  const StagingLimiter::Charge charge =
      slice.ChargeStaging(fragment.member.fragment.home, StagingLimiter::Role::kHome);
  co_return co_await WriteFragmentToHome(slice, fragment);
}

// The staging limit of a holder also bounds the slices that wait for their commit records.
StagingLimiter::Charge ChargeHolder(const WriteSlice& slice) {
  return slice.ChargeStaging(slice.groups.empty() ? kNoServer : slice.groups[0].rows[0].holder,
                             StagingLimiter::Role::kHolder);
}

Task<Status> ResendUnit(WriteSlice& slice, StoredUnit unit, const PositionList& rejected) {
  TaskGroup writes(slice.call.loop());
  for (PendingFragment* fragment : unit.fragments) {
    PositionList positions;
    fragment->AppendPositions(positions);
    if (HasRejectedPosition(positions, rejected)) writes.Spawn(ResendFragment(slice, *fragment));
  }
  SF_CO_RETURN_IF_ERROR(co_await writes.Wait());
  if (!unit.group_positions || !HasRejectedPosition(*unit.group_positions, rejected))
    co_return Status();
  const StagingLimiter::Charge charge = ChargeHolder(slice);
  co_return co_await ResendParity(slice, std::move(unit.fragments));
}

Task<Status> ResendRecords(WriteSlice& slice, PositionList rejected) {
  std::vector<StoredUnit> units;
  for (PendingShare& share : slice.shares) {
    for (PendingFragment& fragment : share.fragments) {
      auto unit = std::ranges::find(units, fragment.group_positions, &StoredUnit::group_positions);
      if (unit == units.end() || !fragment.group_positions)
        unit = units.insert(units.end(), {fragment.group_positions});
      unit->fragments.push_back(&fragment);
    }
  }
  TaskGroup writes(slice.call.loop());
  for (StoredUnit& unit : units) writes.Spawn(ResendUnit(slice, std::move(unit), rejected));
  co_return co_await writes.Wait();
}

}  // namespace

Task<Status> CommitSlice(WriteSlice& slice, std::vector<SizeMark> marks) {
  CommitWriter writer(slice.call);
  while (true) {
    StagingLimiter::Charge charge = ChargeHolder(slice);
    SF_CO_ASSIGN_OR_RETURN(PositionList rejected,
                           co_await writer.WriteRecord(marks, ListPositions(slice)));
    if (rejected.empty()) co_return Status();
    charge = {};
    SF_CO_RETURN_IF_ERROR(co_await ResendRecords(slice, std::move(rejected)));
  }
}

}  // namespace stripeflow::client
