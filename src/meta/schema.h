#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "etcd/key_value_store.h"
#include "protocol/meta_messages.h"
#include "protocol/meta_watermark_messages.h"

// The keys and values in etcd. docs/internals/metadata.md describes them.
namespace stripeflow::meta {

// Increase it with any change to a key or to a stored type, including the stored replies.
inline constexpr std::uint32_t kFormatVersion = 7;

// In a stored value or reply: the revision of the transaction that writes it.
inline constexpr Revision kCommitRevision = -1;

// The keys that start with `prefix`. Ids follow it as 16 hexadecimal digits, so they sort by value.
struct Table {
  std::string_view prefix;

  std::string GetKey(std::uint64_t id) const;
  std::string GetKey(std::uint64_t first_id, std::uint64_t second_id) const;
  std::string GetKey(std::uint64_t id, std::string_view name) const;
  // All keys, starting at `first_id`.
  KeyRange GetRange(std::uint64_t first_id = 0, std::uint32_t limit = 0) const;
  // The keys whose first id is `id`.
  KeyRange GetChildRange(std::uint64_t id, std::uint32_t limit = 0) const;

  // `key` must come from GetKey.
  std::uint64_t ParseId(std::string_view key, std::size_t id_index = 0) const;
  std::string_view ParseName(std::string_view key) const;
};

// Returns the first possible key after `key`.
inline std::string GetNextKey(std::string key) { return std::move(key) + '\0'; }

inline constexpr const char* kFormatKey = "/stripeflow/format";               // Decimal text.
inline constexpr const char* kSettingsKey = "/stripeflow/settings";           // ClusterSettings.
inline constexpr const char* kNextFileIdKey = "/stripeflow/next_file_id";     // FileId.
inline constexpr const char* kDomainChangeKey = "/stripeflow/domain_change";  // Marker.
inline constexpr const char* kMembershipKey = "/stripeflow/membership";       // Marker.
inline constexpr const char* kLastEventKey = "/stripeflow/last_event";        // Marker.
inline constexpr const char* kLastMutationKey = "/stripeflow/last_mutation";  // Marker.
inline constexpr const char* kLastWriterKey = "/stripeflow/last_writer";      // Its writer id.
inline constexpr const char* kRestoreKey = "/stripeflow/restore";             // RestoreRecord.
// FileIdRanges: the copies that have got a new record after a restore, and that etcd has.
inline constexpr const char* kRecoveredCopiesKey = "/stripeflow/recovered_copies";
// RevisionRanges: the revisions of the histories that restores have discarded.
inline constexpr const char* kDiscardedRevisionsKey = "/stripeflow/discarded_revisions";
// While a restore is pending: the latest reported MembershipSnapshot, and the Incarnation of each
// server id and disk id that has reported.
inline constexpr const char* kRestoreSnapshotKey = "/stripeflow/restore_snapshot";
inline constexpr Table kRestoreReports{"/stripeflow/restore_report/"};
// Revision: Marker. See RevisionMapper.
inline constexpr Table kRevisionFloors{"/stripeflow/revision_floor/"};
// Server id: the last Incarnation that its recorded disk had before a restore. The next
// registration of a disk deletes it.
inline constexpr Table kRestoredDisks{"/stripeflow/restored_disk/"};
// Server id. Only formats up to 6 write it, and the server's next registration deletes it.
inline constexpr Table kPositionPeers{"/stripeflow/position_peers/"};
// File id of an original: ReplaceFileRequest. See StageReplacementRequest.
inline constexpr Table kStagedReplacements{"/stripeflow/staged_replacement/"};

inline constexpr Table kFiles{"/stripeflow/file/"};  // File id: FileInfo.
// The first id of a range of kFileRangeSize: Marker, which each change of a record in it rewrites.
inline constexpr Table kFileRanges{"/stripeflow/file_range/"};
inline constexpr FileId kFileRangeSize = 4096;
// A Marker, which the deletion of the key of an empty range rewrites. A range without a key has
// either no file, or the same ones for as long as this revision is the same.
inline constexpr const char* kFileRangeSweepKey = "/stripeflow/file_range_sweep";
inline constexpr Table kEntries{"/stripeflow/entry/"};  // Directory id, name: EntryRecord.
inline constexpr Table kLinks{"/stripeflow/link/"};     // File id, directory id, name: LinkRecord.
inline constexpr Table kQuotas{"/stripeflow/quota/"};   // Uid: QuotaAmount, the limits.
// File id: ExtendedAttributes. Exists unless the file's `user_attribute_version` is 0.
inline constexpr Table kUserAttributes{"/stripeflow/attributes/"};
inline constexpr Table kDirectoryTimes{"/stripeflow/time/"};    // Directory id: DirectoryTimes.
inline constexpr Table kRequests{"/stripeflow/request/"};       // RequestId: RequestRecord.
inline constexpr Table kWriters{"/stripeflow/writer/"};         // EtcdChange::writer_id: Marker.
inline constexpr Table kNewEvents{"/stripeflow/new_event/"};    // File id, random: EventRecord.
inline constexpr Table kEvents{"/stripeflow/event/"};           // Revision, file id: EventRecord.
inline constexpr Table kServers{"/stripeflow/server/"};         // Server id: ServerRecord.
inline constexpr Table kServerLeases{"/stripeflow/progress/"};  // Server id: ServerProgress.
inline constexpr Table kLogPositions{"/stripeflow/position/"};  // Server id: LogPosition.
inline constexpr Table kShards{"/stripeflow/shard/"};           // Server id: ShardRecord.
inline constexpr Table kAbsences{"/stripeflow/absence/"};       // Server id: AbsenceRecord.
inline constexpr Table kDomains{"/stripeflow/domain/"};         // Server id: ServerDomain.
inline constexpr Table kFullServers{"/stripeflow/full/"};       // Server id: Marker.
inline constexpr Table kCapacities{"/stripeflow/capacity/"};    // Server id: its size in bytes.
inline constexpr Table kUnfitServers{"/stripeflow/unfit/"};     // Server id: UnfitRecord.
inline constexpr Table kSkippedFiles{"/stripeflow/skipped/"};   // Server id: SkippedFiles.
// File id: the FileId of the copy that has replaced it.
inline constexpr Table kMigratedFiles{"/stripeflow/migrated/"};
// File id: the EntryVersion of the complete copy that has not replaced it yet.
inline constexpr Table kPendingCopies{"/stripeflow/pending_copy/"};
// Server id: Marker. See ServerInfo::has_single_domain_file.
inline constexpr Table kSingleDomainServers{"/stripeflow/single-domain/"};
inline constexpr Table kSessions{"/stripeflow/session/"};     // Session id: SessionRecord.
inline constexpr Table kSessionLeases{"/stripeflow/lease/"};  // Session id: SessionLease.
inline constexpr Table kSessionOwners{"/stripeflow/owner/"};  // Session id: ProcessIdentity.
inline constexpr Table kOrphans{"/stripeflow/orphan/"};       // Session id, file id: Marker.
inline constexpr Table kLockedFiles{"/stripeflow/locked/"};   // Session id, file id: Marker.
inline constexpr Table kLocks{"/stripeflow/lock/"};           // File id: vector of FileLock.
// Session id: Marker, whose revision is that of the latest SessionProbe.
inline constexpr Table kSessionProbes{"/stripeflow/probe/"};
inline constexpr Table kProbeAnswers{"/stripeflow/probe_answer/"};  // Session id: ProbeAnswer.

// The value of a key that matters only by its existence or its revision.
struct Marker {
  SF_FIELDS()
};

struct EntryRecord {
  FileId id = 0;
  FileType type = FileType::kRegular;
  SF_FIELDS(id, type)
};

// A name of a file besides the one in its own record.
struct LinkRecord {
  FileId parent = 0;
  std::string name;
  SF_FIELDS(parent, name)
};

// Written without a comparison by every change to the directory's entries, so that such changes do
// not conflict with each other.
struct DirectoryTimes {
  std::int64_t modification_time_ns = 0;
  std::int64_t change_time_ns = 0;
  SF_FIELDS(modification_time_ns, change_time_ns)
};

// The outcome of a mutation: the encoded reply, or the message of an error.
struct RequestRecord {
  std::int32_t error_code = 0;
  std::string content;
  SF_FIELDS(error_code, content)
};

struct FileDeletion {
  FileId file = 0;
  std::vector<ServerId> servers;
  SF_FIELDS(file, servers)
};

struct EventRecord {
  FileId file = 0;
  std::vector<ServerId> servers;
  std::optional<Truncate> truncate;  // Without its revision. Unset for a deletion.
  // Only with a deletion, and from format version 9 on. An empty list is not encoded.
  std::vector<FileDeletion> further_deletions;

  void EncodeTo(Encoder& encoder) const;
  bool DecodeFrom(Decoder& decoder);
};

struct ServerRecord {
  std::string address;
  Incarnation incarnation = 0;
  std::uint64_t disk_id = 0;
  std::string lock_identity;
  bool is_live = false;
  bool is_expired = false;
  bool is_shut_down = false;
  bool is_degraded = false;
  bool is_draining = false;
  bool is_removed = false;
  std::optional<PendingRepair> repair;
  // The `view_revision` that was published when `repair` began.
  Revision repair_view_revision = 0;
  SF_FIELDS(address, incarnation, disk_id, lock_identity, is_live, is_expired, is_shut_down,
            is_degraded, is_draining, is_removed, repair, repair_view_revision)
};

// A server without this record has the default one.
struct ShardRecord {
  ShardState state;
  // With an acting owner: the last incarnation that had the disk, and RebuildTimer's count.
  Incarnation disk_incarnation = 0;
  std::int64_t absence_ns = 0;
  SF_FIELDS(state, disk_incarnation, absence_ns)
};

// It has no meaning for other incarnations, so the return of the disk or a restore ends it.
struct AbsenceRecord {
  Incarnation incarnation = 0;  // Of the acting owner, or the one whose lease has ended.
  FileId file_id_limit = 0;     // The absent disk has never had a record of a later file.
  SF_FIELDS(incarnation, file_id_limit)
};

// See ServerInfo::unfit_revision. It has no meaning for later incarnations.
struct UnfitRecord {
  Incarnation incarnation = 0;
  std::int64_t report_time_ns = 0;  // 0 if the server has given up its shard.
  SF_FIELDS(incarnation, report_time_ns)
};

// Of the last accepted restore.
struct RestoreRecord {
  std::uint64_t generation = 0;
  bool is_pending = false;
  // The entries of the snapshot that have replaced the backup's. From 1 on, no report is taken.
  std::uint64_t rewritten_count = 0;
  FileIdRange retained_ids;
  std::vector<ServerId> reserved;  // Only format 4 uses it.
  SF_FIELDS(generation, is_pending, rewritten_count, retained_ids, reserved)
};

// Replies show no lower permission version, so that the backup's mode and owner replace those that
// a client has from the history which the restore of `generation` has discarded.
inline std::uint64_t GetMinPermissionVersion(std::uint64_t generation) {
  return generation * 1000;  // From microseconds to nanoseconds.
}

struct RevisionRange {
  Revision begin = 0;
  Revision end = 0;
  SF_FIELDS(begin, end)
};
using RevisionRanges = std::vector<RevisionRange>;  // Disjoint, in increasing order.
using FileIdRanges = std::vector<FileIdRange>;      // Disjoint, in increasing order.

// The files that the repairs and rebuilds of a server have left out, because etcd lacked them.
struct SkippedFiles {
  ServerId server = 0;
  // Of the stale disk's registration. 0 if only a rebuild has left the files out.
  Incarnation stale_incarnation = 0;
  RevisionRanges creation_revisions;
  // Those of the files that were in etcd at the last restore.
  std::vector<FileIdRange> restored_ids;
  // Encloses the copies among the files that have got a new record in etcd since then.
  FileIdRange recovered_ids;
  // The recovered copies that were not left out, whatever the other fields contain. Such a copy has
  // another creation revision in each history.
  FileIdRanges repaired_copies;
  SF_FIELDS(server, stale_incarnation, creation_revisions, restored_ids, recovered_ids,
            repaired_copies)
};

// Exists while the session is open.
struct SessionRecord {
  std::uint64_t last_lock_sequence = 0;
  LockReply last_lock_reply;
  std::int32_t last_lock_error_code = 0;
  SF_FIELDS(last_lock_sequence, last_lock_reply, last_lock_error_code)
};

// Rewritten by each renewal, and deleted once an ended session's locks and orphans are released.
struct SessionLease {
  bool is_ended = false;
  SF_FIELDS(is_ended)
};

// The session's process was alive after `probe_revision`.
struct ProbeAnswer {
  Revision probe_revision = 0;
  SF_FIELDS(probe_revision)
};

// Replace kCommitRevision with `revision`.
inline void ResolveRevision(Revision& value, Revision revision) {
  if (value == kCommitRevision) value = revision;
}
inline void ResolveRevision(FileInfo& file, Revision revision) {
  ResolveRevision(file.entry_revision, revision);
  ResolveRevision(file.last_truncate.revision, revision);
}
inline void ResolveRevision(CreateReply& reply, Revision revision) {
  ResolveRevision(reply.file, revision);
}
inline void ResolveRevision(ServerDomain& domain, Revision revision) {
  ResolveRevision(domain.regrouped_revision, revision);
}
inline void ResolveRevision(TruncateReply& reply, Revision revision) {
  ResolveRevision(reply.last_truncate.revision, revision);
}
inline void ResolveRevision(HeartbeatReply& reply, Revision revision) {
  ResolveRevision(reply.lease_revision, revision);
}
template <typename T>
void ResolveRevision(T& /*value*/, Revision /*revision*/) {}

template <typename T>
std::string EncodeValue(const T& value) {
  return std::string(AsString(Encode(value)));
}

template <typename T>
Result<T> DecodeValue(const KeyValue& entry) {
  Result<T> value = Decode<T>(AsBytes(entry.value));
  if constexpr (std::is_same_v<T, FileInfo>) {
    // A record of formats 3 to 6 ends before `uses_write_behind`, one of format 2 before
    // `superseded_write_time_ns`, and one of format 1 before `other_link_count` and `striping`. The
    // missing fields are 0.
    std::string suffix;
    const auto decode_without = [&](const auto&... fields) {
      if (value.ok()) return;
      suffix = (EncodeValue(fields) + ... + suffix);
      value = Decode<T>(AsBytes(entry.value + suffix));
    };
    decode_without(false, MaskedAclEntries(), std::optional<Acl>(), std::uint64_t{0});
    decode_without(std::int64_t{0});
    decode_without(std::uint32_t{0}, Striping());
  }
  if constexpr (std::is_same_v<T, SkippedFiles>) {
    // A record of format 5 ends before `repaired_copies`.
    if (!value.ok()) value = Decode<T>(AsBytes(entry.value + EncodeValue(FileIdRanges())));
  }
  if constexpr (requires { value->skipped_files; }) {
    if (!value.ok() || value->format_version < 6) value = T::DecodeOlderFormat(entry.value);
  }
  if (!value.ok()) return MakeError(EIO, "etcd key={}: {}", entry.key, value.status().message());
  ResolveRevision(*value, entry.revision);
  return value;
}

}  // namespace stripeflow::meta
