#pragma once

#include <vector>

#include "meta/membership/view_cache.h"

// The copy of the membership that each storage server keeps, so that it outlasts a restore of etcd.
namespace stripeflow::meta {

struct SnapshotEntry {
  ServerId id = 0;
  ServerRecord server;
  ShardRecord shard;
  ServerDomain domain;
  LogPosition position = 0;  // The published one.
  bool is_regrouped = true;
  bool has_single_domain_file = false;
  SF_FIELDS(id, server, shard, domain, position, is_regrouped, has_single_domain_file)
};

struct MembershipSnapshot {
  // Decodes format 4 or 5.
  static Result<MembershipSnapshot> DecodeOlderFormat(const std::string& value);

  std::uint32_t format_version = kFormatVersion;
  std::uint64_t cluster_id = 0;
  // These two order the snapshots of a cluster.
  std::uint64_t generation = 0;
  Revision revision = 0;
  bool has_domain_change = false;
  std::vector<SnapshotEntry> entries;  // By id, removed servers included.
  std::vector<SkippedFiles> skipped_files;
  FileIdRanges recovered_copies;
  SF_FIELDS(format_version, cluster_id, generation, revision, has_domain_change, entries,
            skipped_files, recovered_copies)
};

Task<Result<MembershipSnapshot>> ReadMembershipSnapshot(KeyValueStore& store, ViewCache& views);

// Returns the later entry of each server. The revision of `backup` proves nothing, since etcd has
// run on since the restore.
MembershipSnapshot MergeSnapshots(const MembershipSnapshot& backup, MembershipSnapshot reported);

}  // namespace stripeflow::meta
