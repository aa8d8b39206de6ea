#include "simulation/cluster/protection_audit.h"

#include <algorithm>
#include <map>
#include <set>

#include "protocol/parity_code.h"
#include "redundancy/reconciler/winner_sweep.h"
#include "simulation/cluster/store_contents.h"

namespace stripeflow::simulation {
namespace {

using KeySet = std::set<std::pair<FileId, FragmentKey>>;

bool HasDistinctDomains(const Cluster& cluster, ServerId holder, const ParityGroup& group) {
  std::set<ServerId> domains = {cluster.ListDomain(holder)[0]};
  return std::ranges::all_of(group.members, [&](const GroupMember& member) {
    return domains.insert(cluster.ListDomain(member.fragment.home)[0]).second;
  });
}

// Whether the `rows` of one group, by row and domain, decode together after any tolerated loss.
bool HasAllRows(const std::set<std::pair<std::size_t, ServerId>>& rows, std::size_t member_count,
                std::size_t parity_count) {
  const auto has_partner = [&](const auto& row) {
    return std::ranges::any_of(rows, [&](const auto& other) {
      return other.second != row.second && (other.first != row.first || member_count == 1);
    });
  };
  return parity_count == 1 || std::ranges::any_of(rows, has_partner);
}

// The members of the groups that have all rows and meet I19, and whose members all have their data
// on some server.
KeySet FindProtectedFragments(const Cluster& cluster, const std::vector<FileRecords>& all_records) {
  KeySet stored_keys;
  for (const FileRecords& records : all_records) {
    for (const StoredFragment& stored : records.fragments) {
      if (stored.entry.state != FragmentState::kStored) continue;
      stored_keys.emplace(records.file, stored.entry.fragment.GetKey());
    }
  }
  const std::size_t parity_count = cluster.config.parity_count;
  using MemberList = std::vector<std::pair<FileId, FragmentKey>>;
  std::map<std::pair<GroupId, MemberList>, std::set<std::pair<std::size_t, ServerId>>> groups;
  for (const FileRecords& records : all_records) {
    for (const StoredGroup& stored : records.groups) {
      const ParityGroup& group = stored.group;
      if (!HasDistinctDomains(cluster, records.server, group)) continue;
      MemberList keys;
      for (const GroupMember& member : group.members)
        keys.emplace_back(records.file, member.fragment.GetKey());
      // All mirrors of a fragment are equal.
      const GroupId id = keys.size() == 1 ? 0 : GetRowId(group.id, 0, parity_count);
      groups[{id, keys}].emplace(GetParityRow(group.id, parity_count),
                                 cluster.ListDomain(records.server)[0]);
    }
  }
  KeySet protected_keys;
  for (const auto& [group, rows] : groups) {
    const KeySet keys(group.second.begin(), group.second.end());
    if (HasAllRows(rows, keys.size(), parity_count) && std::ranges::includes(stored_keys, keys))
      protected_keys.insert(keys.begin(), keys.end());
  }
  return protected_keys;
}

Version GetVersion(const WinnerSweep::Candidate* winner) {
  return winner != nullptr ? winner->entry->fragment.version : 0;
}

// Compares the versions that a read finds now with those that it would find after a rebuild.
Status AuditHome(const FileRecords& records, TrackedFile& file, const KeySet& protected_keys) {
  RangeSnapshot current{records.state};
  RangeSnapshot rebuilt{records.state};
  for (const StoredFragment& stored : records.fragments) {
    const FragmentKey key = stored.entry.fragment.GetKey();
    if (key.home != records.server) continue;
    current.fragments.push_back(stored);
    if (protected_keys.contains({records.file, key})) rebuilt.fragments.push_back(stored);
  }
  const Layout& layout = file.handle.layout;
  const std::uint32_t stripe_index =
      std::ranges::find(layout.servers, records.server) - layout.servers.begin();
  WinnerSweep current_sweep(current, records.server);
  WinnerSweep rebuilt_sweep(rebuilt, records.server);
  for (std::uint64_t offset = 0, end = 0; offset < kMaxFileSize; offset = end) {
    end = kMaxFileSize;
    const Version version = GetVersion(current_sweep.FindWinner(offset, end));
    if (version == GetVersion(rebuilt_sweep.FindWinner(offset, end))) continue;
    end = std::min(end, RoundUp(offset + 1, layout.stripe_size));
    const Extent range = {layout.ToFileOffset(stripe_index, offset), end - offset};
    if (file.oracle.HasUnacknowledgedWrite({range}, kNever)) continue;
    return MakeError(EIO, "file={} [{},{}) has no parity: home={} local_offset={} version={:x}",
                     records.file, range.offset, range.end(), records.server, offset, version);
  }
  return {};
}

}  // namespace

Status AuditProtection(Cluster& cluster) {
  const std::vector<FileRecords> all_records = ListAllRecords(cluster);
  const KeySet protected_keys = FindProtectedFragments(cluster, all_records);
  for (const FileRecords& records : all_records) {
    const auto file = cluster.history.files().find(records.file);
    if (file == cluster.history.files().end() || file->second.MayBeDeleted()) continue;
    SF_RETURN_IF_ERROR(AuditHome(records, file->second, protected_keys));
  }
  return {};
}

}  // namespace stripeflow::simulation
