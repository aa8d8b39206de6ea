#include "client/write/write_slice.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/crc32c.h"
#include "base/streaming_copy.h"
#include "client/connections/server_selector.h"
#include "client/scattered_bytes.h"
#include "client/write/group_planner.h"
#include "protocol/commit_messages.h"
#include "protocol/parity_code.h"

namespace stripeflow::client {
namespace {

// The staging copy of such a slice leaves the cache before it is sent.
constexpr std::uint64_t kMinStreamedSliceSize = 4 * kMiB;
constexpr std::size_t kPrivateCopySize = 16 * kKiB;

// Does the work of Seal and AddToParity on small private copies, and writes the staging copy past
// the cache. With a `group`, the fragment is its member at `member_index`.
void SealStreaming(PendingFragment& fragment, PendingGroup* group, std::size_t member_index) {
  alignas(64) std::array<std::byte, kPrivateCopySize> storage;
  std::uint32_t crc = 0;
  std::size_t sealed_size = 0;
  ZipScattered(fragment.buffers, fragment.staging, [&](ByteView source, MutableByteView target) {
    for (std::size_t offset = 0; offset < source.size(); offset += storage.size()) {
      const std::span copy =
          std::span(storage).first(std::min(storage.size(), source.size() - offset));
      std::memcpy(copy.data(), &source[offset], copy.size());
      CopyStreaming(&target[offset], copy.data(), copy.size(), std::memcpy);
      crc = ComputeCrc32c(copy, crc);
      if (group != nullptr) group->AddToParity(member_index, sealed_size, copy);
      sealed_size += copy.size();
    }
  });
  fragment.buffers.assign(fragment.staging.begin(), fragment.staging.end());
  fragment.member.fragment.crc = crc;
}

void SealGroup(PendingGroup& group, bool is_streamed) {
  for (std::size_t index = 0; index < group.fragments.size(); ++index) {
    if (is_streamed && group.fragments.size() > 1) {
      SealStreaming(*group.fragments[index], &group, index);
    } else {
      group.fragments[index]->Seal();
      group.AddToParity(index);
    }
  }
  group.FinishParity();
}

// Returns the limit for PlanGroups that leaves each group its holders outside the domains whose
// `preferred` servers are all overfull. Their members cost no such holder, so they are not counted.
std::size_t LimitMembers(Call& call, const std::vector<ServerId>& preferred,
                         std::vector<ShareShape>& shapes) {
  const std::size_t max_count = GetMaxMemberCount(call, preferred);
  if (!call.servers().write_loads().HasOverfullServer()) return max_count;
  const Placement& placement = call.GetPlacement();
  const std::vector<ServerId> with_room = ExcludeOverfull(call, preferred);
  std::set<DomainId> overfull_domains;
  for (const ServerId server : placement.ExcludeDomains(preferred, with_room))
    overfull_domains.insert(placement.GetDomain(server));
  const auto is_overfull = [&](const ShareShape& shape) {
    return overfull_domains.contains(shape.domain);
  };
  const std::size_t overfull_share_count = std::ranges::count_if(shapes, is_overfull);
  // If most are overfull, smaller groups would only add parity.
  if (overfull_domains.size() >= max_count || 2 * overfull_share_count > shapes.size())
    return max_count;
  if (max_count == kMaxGroupMemberCount &&
      placement.CountDomains(with_room) >= max_count + call.GetParityCount())
    return max_count;
  for (ShareShape& shape : shapes) shape.is_counted = !is_overfull(shape);
  return max_count - overfull_domains.size();
}

}  // namespace

void PendingFragment::Seal() {
  if (!staging.empty()) {
    CopyScattered(buffers, staging);
    buffers.assign(staging.begin(), staging.end());
  }
  member.fragment.crc = ComputeScatteredCrc(buffers);
}

void PendingFragment::AppendPositions(std::vector<ServerPosition>& positions) const {
  if (IsPositionInLog(member.home_position))
    positions.push_back({member.fragment.home, member.home_position});
  if (member.delegate) positions.push_back({member.delegate->server, delegate_position});
}

void PendingGroup::AddToParity(std::size_t member_index, std::size_t offset, ByteView data) {
  for (std::size_t row = 0; row < rows.size(); ++row) {
    ByteVector& parity = rows[row].parity;
    if (offset == 0)
      parity.resize(
          std::max<std::size_t>(parity.size(), fragments[member_index]->member.fragment.GetSize()));
    AddToParityRow(std::span(parity).subspan(offset), row, member_index, data);
  }
}

void PendingGroup::AddToParity(std::size_t member_index) {
  if (fragments.size() == 1) return;
  for (std::size_t offset = 0; const ByteView buffer : fragments[member_index]->buffers) {
    AddToParity(member_index, offset, buffer);
    offset += buffer.size();
  }
}

void PendingGroup::FinishParity() {
  for (PendingRow& row : rows)
    row.crc = fragments.size() == 1 ? fragments[0]->member.fragment.crc : ComputeCrc32c(row.parity);
}

void PendingGroup::ComputeParity() {
  for (std::size_t index = 0; index < fragments.size(); ++index) AddToParity(index);
  FinishParity();
}

void PendingGroup::ChooseHolders(Call& call, std::vector<ServerId> candidates) {
  std::size_t remaining_count = rows.size();
  const auto occupy_domain = [&](ServerId holder) {
    if (--remaining_count != 0)
      candidates = call.GetPlacement().ExcludeDomains(std::move(candidates), {holder});
  };
  for (const PendingRow& row : rows) {
    if (row.position) occupy_domain(row.holder);
  }
  for (PendingRow& row : rows) {
    if (row.position) continue;
    if (std::ranges::find(candidates, row.holder) != candidates.end()) {
      occupy_domain(row.holder);
    } else {
      row.holder = kNoServer;
    }
  }
  for (PendingRow& row : rows) {
    if (row.holder != kNoServer || candidates.empty()) continue;
    row.holder = ChooseServerWithRoom(call, candidates);
    row.choice_count = call.servers().write_loads().choice_count();
    occupy_domain(row.holder);
  }
}

std::vector<ServerId> PendingGroup::ListHolders() const {
  std::vector<ServerId> holders;
  for (const PendingRow& row : rows) {
    if (row.holder != kNoServer) holders.push_back(row.holder);
  }
  return holders;
}

void PendingGroup::AbandonRows() {
  id.reset();
  for (PendingRow& row : rows) {
    row.was_sent = false;
    row.position.reset();
  }
}

std::vector<ServerId> PendingGroup::ListMemberServers() const {
  std::vector<ServerId> servers;
  servers.reserve(fragments.size() + 1);
  for (const PendingFragment* fragment : fragments) {
    servers.push_back(fragment->member.fragment.home);
    if (fragment->member.delegate) servers.push_back(fragment->member.delegate->server);
  }
  return servers;
}

bool PendingGroup::IsDispersed(const Placement& placement) const {
  DomainOccupancy occupancy(placement);
  return std::ranges::all_of(fragments, [&](const PendingFragment* fragment) {
    const GroupMember& member = fragment->member;
    return occupancy.Occupy(member.fragment.home,
                            member.delegate ? member.delegate->server : member.fragment.home);
  });
}

void PendingShare::AcceptGrant(const VersionGrant& new_grant) {
  if (grant) return;
  grant = new_grant;
  for (PendingFragment& fragment : fragments) fragment.member.fragment.version = new_grant.version;
}

void WriteSlice::AddShare(Share<WriteExtent>& source, std::size_t max_chunk_count) {
  PendingShare share{.home = source.home()};
  while (source.remaining_size() > 0 && share.fragments.size() < max_chunk_count) {
    SharePart<ByteView> part = source.Take(call.GetChunkSize(), kMaxFragmentExtentCount);
    PendingFragment& fragment = share.fragments.emplace_back();
    fragment.member.fragment = {.home = share.home, .extents = std::move(part.extents)};
    fragment.buffers = std::move(part.buffers);
    share.size += part.size;
  }
  const std::uint64_t local_end = share.fragments.back().member.fragment.extents.back().end();
  share.end_offset = call.layout().ToFileOffset(source.stripe_index(), local_end - 1) + 1;
  size += share.size;
  shares.push_back(std::move(share));
}

void WriteSlice::PlanParity() {
  const std::vector<ServerId> preferred = ListPreferredServers(call);
  const Placement& placement = call.GetPlacement();
  std::vector<ShareShape> shapes;
  shapes.reserve(shares.size());
  for (const PendingShare& share : shares) {
    shapes.push_back({placement.GetDomain(share.home), share.fragments.size()});
  }
  const std::uint64_t plan_id = call.loop().GenerateRandom();
  const std::size_t max_member_count = LimitMembers(call, preferred, shapes);
  const auto plan = PlanGroups(shapes, max_member_count, plan_id);
  groups.reserve(plan.size());
  for (std::size_t group_index = 0; group_index < plan.size(); ++group_index) {
    PendingGroup& group =
        groups.emplace_back(std::vector<PendingFragment*>(), call.GetParityCount());
    for (const FragmentIndex& index : plan[group_index]) {
      group.fragments.push_back(&shares[index.share_index].fragments[index.row_index]);
    }
    group.ChooseHolders(call, placement.ExcludeDomains(preferred, group.ListMemberServers()));
    const PlannedGroup planned{plan_id + group_index, group.fragments.front()->member.fragment.home,
                               static_cast<std::uint8_t>(group.fragments.size())};
    for (PendingFragment* fragment : group.fragments) {
      fragment->group = &group;
      fragment->member.fragment.planned_group = planned;
      fragment->member.fragment.holder_hint = group.rows[0].holder;
      if (group.rows.size() > 1)
        fragment->member.fragment.second_holder_hint = group.rows[1].holder;
    }
  }
}

Task<> WriteSlice::ReserveStaging() {
  using Role = StagingLimiter::Role;
  std::vector<StagingLimiter::AccountId> accounts;
  accounts.reserve(shares.size() + groups.size() + 1);
  for (const PendingShare& share : shares) accounts.emplace_back(share.home, Role::kHome);
  for (const PendingGroup& group : groups)
    accounts.emplace_back(group.rows[0].holder, Role::kHolder);
  // Stands for holders that are chosen later.
  if (groups.empty()) accounts.emplace_back(kNoServer, Role::kHolder);
  co_await call.engine().write_staging.WaitForCapacity(std::move(accounts), start_time);
  for (PendingShare& share : shares) {
    for (PendingFragment& fragment : share.fragments) {
      fragment.staging = staging.Allocate(fragment.member.fragment.GetSize());
    }
  }
}

StagingLimiter::Charge WriteSlice::ChargeStaging(ServerId server, StagingLimiter::Role role) const {
  if (access == BufferAccess::kExclusive) return {};
  return call.engine().write_staging.AddCharge({server, role}, size, start_time);
}

void WriteSlice::Seal() {
  if (std::exchange(is_sealed, true)) return;
  ParallelExecutor& executor = call.servers().executor();
  const bool is_streamed = access == BufferAccess::kShared && size >= kMinStreamedSliceSize;
  if (!groups.empty()) {
    executor.Run(groups.size(), [&](std::size_t index) { SealGroup(groups[index], is_streamed); });
  } else {
    executor.Run(shares.size(), [&](std::size_t index) {
      for (PendingFragment& fragment : shares[index].fragments) {
        is_streamed ? SealStreaming(fragment, nullptr, 0) : fragment.Seal();
      }
    });
  }
}

}  // namespace stripeflow::client
