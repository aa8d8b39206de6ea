#include "redundancy/reconciler/member_fetch.h"

#include "base/crc32c.h"
#include "protocol/parity_code.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

template <typename Request>
Task<Result<ByteVector>> CallForData(PeerTable& peers, ServerId server, Request request,
                                     const Fragment& fragment, Duration timeout) {
  ByteVector data;
  SF_CO_RETURN_IF_ERROR(co_await peers.Call(server, request, timeout, &data));
  SF_CO_RETURN_IF_ERROR(CheckFragmentData(fragment, data));
  co_return data;
}

bool IsSameFragment(const GroupMember& first, const GroupMember& second) {
  return first.fragment.GetKey() == second.fragment.GetKey() &&
         first.fragment.crc == second.fragment.crc;
}

// Returns the terms that turn `row` of `superset` into that of `group`, or nullopt if it is no
// superset.
std::optional<std::vector<RowTerm>> ListDifferences(const ParityGroup& superset,
                                                    const ParityGroup& group, std::size_t row) {
  std::vector<RowTerm> terms;
  std::size_t common_count = 0;
  for (std::size_t index = 0; index < superset.members.size(); ++index) {
    const GroupMember& member = superset.members[index];
    const GroupMember* kept = FindMember(group, member.fragment.GetKey());
    if (kept == nullptr || !IsSameFragment(*kept, member)) {
      terms.push_back({&member, {index}});
      continue;
    }
    ++common_count;
    const std::size_t new_index = kept - group.members.data();
    if (row != 0 && new_index != index) terms.push_back({kept, {index, new_index}});
  }
  if (common_count != group.members.size()) return std::nullopt;
  return terms;
}

// Removes the extra members from the same row of a wider group. ENOENT if none would save reads.
Task<Result<ByteVector>> DeriveParity(RedundancyContext& context, FileId file,
                                      const ParityGroup& group, std::size_t row) {
  const FragmentKey key = group.members.front().fragment.GetKey();
  SF_CO_ASSIGN_OR_RETURN(const auto held_groups, co_await FindGroups(context.store, file, key));
  for (const ParityGroup& held : held_groups) {
    if (GetParityRow(held.id, context.settings.parity_count) != row) continue;
    const auto terms = ListDifferences(held, group, row);
    if (!terms || terms->empty() || terms->size() >= group.members.size()) continue;
    SF_CO_ASSIGN_OR_RETURN(
        const SharedBytes held_parity,
        co_await ReadParityData(context.store, file, held.id, IoPriority::kBackground));
    ByteVector parity(held_parity.view.begin(), held_parity.view.end());
    const FragmentFetcher fetch = MakeFetcher(context.peers, file, {});
    SF_CO_RETURN_IF_ERROR(
        co_await AddTermsToRow(context.loop, *terms, row, kMemberFetchConcurrency, fetch, parity));
    parity.resize(group.GetSize());
    co_return parity;
  }
  co_return MakeError(ENOENT, "no wider group has the members of group={}", group.id);
}

// Adds the parity of `source` to `parity`, and removes its members from `remaining`. It does
// neither if that parity is unreadable, or its members are not a run of the remaining ones.
Task<> AddSourceParity(PeerTable& peers, FileId file, ParitySource source, std::size_t row,
                       std::vector<RowTerm>& remaining, MutableByteView parity) {
  ByteVector data;
  const FetchParityRequest request{file, source.member, /*is_background=*/true, source.group};
  const Result<ParityGroup> held =
      co_await peers.Call(source.holder, request, kFetchTimeout, &data);
  if (!held.ok() || held->members.size() < 2 || data.size() > parity.size() ||
      ComputeCrc32c(data) != held->crc) {
    co_return;
  }
  const std::vector<GroupMember>& members = held->members;
  const auto first = std::search(remaining.begin(), remaining.end(), members.begin(), members.end(),
                                 [](const RowTerm& term, const GroupMember& member) {
                                   return IsSameFragment(*term.member, member);
                                 });
  if (first == remaining.end()) co_return;
  const auto last = first + members.size() - 1;
  const std::size_t first_index = first->member_indexes.front();
  if (last->member_indexes.front() != first_index + members.size() - 1) co_return;
  // The coefficients are powers, so one factor shifts the indexes of all members.
  AddToParityRow(parity, row, first_index, data);
  remaining.erase(first, last + 1);
}

}  // namespace

Task<Result<ByteVector>> FetchFragment(PeerTable& peers, ServerId server, FileId file,
                                       const Fragment& fragment, FetchOptions options) {
  const FetchFragmentRequest request{file, fragment.GetKey(), options.allows_recovery,
                                     options.priority == IoPriority::kBackground,
                                     options.is_sequential};
  return CallForData(peers, server, request, fragment, options.timeout);
}

Task<Status> VerifyCopyOnDisk(PeerTable& peers, FileId file, const FragmentEntry& entry) {
  // Without `allows_recovery`, an idle server uses its cache. A delegate never recovers a copy.
  const FetchOptions options{.allows_recovery = true, .timeout = kDataCallTimeout};
  co_return GetStatus(co_await FetchFragment(peers, entry.delegate, file, entry.fragment, options));
}

Task<Result<ByteVector>> FetchReconstruction(PeerTable& peers, ServerId holder, FileId file,
                                             const Fragment& fragment, FetchOptions options) {
  const ReconstructRequest request{file, fragment.GetKey(),
                                   options.priority == IoPriority::kBackground};
  return CallForData(peers, holder, request, fragment, options.timeout);
}

FragmentFetcher MakeFetcher(PeerTable& peers, FileId file, FetchOptions options) {
  return [&peers, file, options](ServerId server, const Fragment& fragment) {
    return FetchFragment(peers, server, file, fragment, options);
  };
}

Task<Result<SharedBytes>> ComputeParity(RedundancyContext& context, FileId file,
                                        const ParityGroup& group, IoPriority priority,
                                        std::span<const ParitySource> sources) {
  const std::size_t row = GetParityRow(group.id, context.settings.parity_count);
  Result<ByteVector> derived = co_await DeriveParity(context, file, group, row);
  if (derived.ok()) co_return ShareBytes(std::move(*derived));
  ByteVector parity(group.GetSize());
  std::vector<RowTerm> remaining;
  remaining.reserve(group.members.size());
  for (const GroupMember& member : group.members)
    remaining.push_back({&member, {remaining.size()}});
  const auto add_source = [&](std::size_t index) {
    return AddSourceParity(context.peers, file, sources[index], row, remaining, parity);
  };
  co_await ForEachConcurrently(sources.size(), kMemberFetchConcurrency, add_source);
  const FetchOptions options{
      .priority = priority, .allows_recovery = true, .timeout = kDataCallTimeout};
  const FragmentFetcher fetch = MakeFetcher(context.peers, file, options);
  SF_CO_RETURN_IF_ERROR(
      co_await AddTermsToRow(context.loop, remaining, row, kMemberFetchConcurrency, fetch, parity));
  co_return ShareBytes(std::move(parity));
}

Result<ByteVector> CopyExtents(const Fragment& fragment, ByteView data,
                               const std::vector<Extent>& extents) {
  ByteVector copy;
  auto source = fragment.extents.begin();
  std::uint64_t source_start = 0;  // In `data`.
  for (const Extent& extent : extents) {
    for (std::uint64_t offset = extent.offset; offset < extent.end();) {
      while (source != fragment.extents.end() && source->end() <= offset) {
        source_start += source++->size;
      }
      if (source == fragment.extents.end() || source->offset > offset) {
        return MakeError(EINVAL, "offset={} is outside the fragment", offset);
      }
      const ByteView part = data.subspan(source_start + offset - source->offset,
                                         std::min(extent.end(), source->end()) - offset);
      copy.insert(copy.end(), part.begin(), part.end());
      offset += part.size();
    }
  }
  return copy;
}

}  // namespace stripeflow
