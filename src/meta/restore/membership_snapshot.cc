#include "meta/restore/membership_snapshot.h"

#include <map>
#include <tuple>

namespace stripeflow::meta {
namespace {

template <typename T>
Result<std::map<std::uint64_t, T>> DecodeById(const Table& table, const RangeResult& range) {
  std::map<std::uint64_t, T> values;
  for (const KeyValue& entry : range.entries) {
    SF_ASSIGN_OR_RETURN(values[table.ParseId(entry.key)], DecodeValue<T>(entry));
  }
  return values;
}

// None of these values ever falls.
auto GetProgress(const SnapshotEntry& entry) {
  return std::tuple(entry.server.is_removed, entry.shard.state.is_retired,
                    entry.server.incarnation);
}

struct Format5SkippedFiles {
  SkippedFiles record;
  SF_FIELDS(record.server, record.stale_incarnation, record.creation_revisions, record.restored_ids,
            record.recovered_ids)
};

struct Format5Snapshot {
  MembershipSnapshot snapshot;
  std::vector<Format5SkippedFiles> records;
  SF_FIELDS(snapshot.format_version, snapshot.cluster_id, snapshot.generation, snapshot.revision,
            snapshot.has_domain_change, snapshot.entries, records)
};

}  // namespace

Result<MembershipSnapshot> MembershipSnapshot::DecodeOlderFormat(const std::string& value) {
  auto decoded = Decode<Format5Snapshot>(AsBytes(value));
  // Format 4 ends before `records`.
  if (!decoded.ok())
    decoded = Decode<Format5Snapshot>(AsBytes(value + EncodeValue(Format5Snapshot().records)));
  SF_RETURN_IF_ERROR(decoded);
  for (const auto& [record] : decoded->records) decoded->snapshot.skipped_files.push_back(record);
  return std::move(decoded->snapshot);
}

Task<Result<MembershipSnapshot>> ReadMembershipSnapshot(KeyValueStore& store, ViewCache& views) {
  const Transaction read{.reads = {kServerLeases.GetRange(),
                                   {kRestoreKey},
                                   kServers.GetRange(),
                                   kShards.GetRange(),
                                   kSkippedFiles.GetRange(),
                                   {kRecoveredCopiesKey}}};
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store.Execute(read));
  SF_CO_ASSIGN_OR_RETURN(const auto restore, DecodeStored<RestoreRecord>(result.ranges[1]));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views.GetCurrentView());
  MembershipSnapshot snapshot{.cluster_id = view->settings.cluster_id,
                              .generation = restore.value.generation,
                              .revision = result.revision,
                              .has_domain_change = view->domain_revision != 0};
  SF_CO_ASSIGN_OR_RETURN(auto leases, DecodeById<ServerProgress>(kServerLeases, result.ranges[0]));
  SF_CO_ASSIGN_OR_RETURN(auto shards, DecodeById<ShardRecord>(kShards, result.ranges[3]));
  for (const KeyValue& stored : result.ranges[2].entries) {
    SnapshotEntry& entry = snapshot.entries.emplace_back();
    entry.id = static_cast<ServerId>(kServers.ParseId(stored.key));
    SF_CO_ASSIGN_OR_RETURN(entry.server, DecodeValue<ServerRecord>(stored));
    entry.shard = shards[entry.id];
    // That of an acting owner is the address of the disk.
    if (entry.shard.state.acting_owner == kNoServer) entry.server.lock_identity.clear();
    entry.position = leases[entry.id].position;
    if (const ServerInfo* info = view->FindServer(entry.id)) {
      entry.domain = info->domain;
      entry.is_regrouped = info->domain.regrouped_revision >= view->domain_revision;
      entry.has_single_domain_file = info->has_single_domain_file;
    }
  }
  for (const KeyValue& stored : result.ranges[4].entries) {
    SF_CO_ASSIGN_OR_RETURN(snapshot.skipped_files.emplace_back(),
                           DecodeValue<SkippedFiles>(stored));
  }
  SF_CO_ASSIGN_OR_RETURN(auto copies, DecodeStored<FileIdRanges>(result.ranges[5]));
  snapshot.recovered_copies = std::move(copies.value);
  co_return snapshot;
}

MembershipSnapshot MergeSnapshots(const MembershipSnapshot& backup, MembershipSnapshot reported) {
  reported.has_domain_change |= backup.has_domain_change;
  std::vector<SnapshotEntry>& entries = reported.entries;
  for (const SnapshotEntry& entry : backup.entries) {
    const auto found = std::ranges::lower_bound(entries, entry.id, {}, &SnapshotEntry::id);
    if (found == entries.end() || found->id != entry.id) {
      entries.insert(found, entry);
    } else if (GetProgress(entry) > GetProgress(*found)) {
      *found = entry;
    } else {
      if (entry.server.incarnation == found->server.incarnation &&
          entry.server.disk_id == found->server.disk_id) {
        found->position = std::max(found->position, entry.position);
      }
      continue;
    }
    const auto is_of_entry = [&](const SkippedFiles& record) { return record.server == entry.id; };
    std::erase_if(reported.skipped_files, is_of_entry);
    std::ranges::copy_if(backup.skipped_files, std::back_inserter(reported.skipped_files),
                         is_of_entry);
  }
  return reported;
}

}  // namespace stripeflow::meta
