#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "protocol/data_messages.h"
#include "protocol/record_loss.h"

// Calls between storage servers, and from the commands that check redundancy. All need the cluster
// key.
namespace stripeflow {

// A file's truncates come first in a scan, by revision, then its marks, then its members, by key.
struct ScanCursor {
  FileId file = 0;
  Revision truncate_revision = 0;
  FragmentKey member;
  SF_FIELDS(file, truncate_revision, member)
};

inline constexpr std::size_t kMaxRecentRangeCount = 64;

// One file can span several pages.
struct ScannedFile {
  FileId file = 0;
  FileState state;
  // The requester's fragments in the peer's groups, as kMissing or kRemote.
  std::vector<FragmentEntry> members;
  // Set after a crash, if the peer has looked up the layout. An excluded requester is not in the
  // server set, and gets no state.
  ServerId coordinator = kNoServer;
  bool is_excluded = false;
  // After a crash: the first local offsets of the fragments whose parity the requester may have
  // lost.
  std::vector<Extent> recent_ranges;
  SF_FIELDS(file, state, members, coordinator, is_excluded, recent_ranges)
};

struct ScanReply {
  std::vector<ScannedFile> files;
  std::optional<ScanCursor> next;
  FileId watermark = 0;  // The peer's, from before the listing.
  std::optional<RecordLoss> loss;
  // False if the peer has no member that the requester acknowledged after its `position`.
  bool may_have_members = true;
  // Fragments of the peer's shard below this version may have had no descriptor but on the
  // requester's earlier disk and on one other. 0 if the peer's own disk describes them all.
  Version foreign_version_limit = 0;
  SF_FIELDS(files, next, watermark, loss, may_have_members, foreign_version_limit)
};

// Fences the requester's earlier incarnations, and returns what their disk may have lost after
// `position`. A peer answers even while it is unproven.
struct ScanRequest {
  static constexpr MessageType kType = 64;
  using Reply = ScanReply;
  Dependency requester;
  LogPosition position = 0;
  // Asks for all files, with truncates. Otherwise only recently written or deleted files.
  bool is_stale = false;
  ScanCursor cursor;
  // The peer looks up the layout of each file with a mark, not only of those whose mark has the
  // peer as its home. Scans copy marks to the whole server set, so that can be a lookup on each of
  // them.
  bool checks_all_layouts = false;
  // The requester's shard had an acting owner. The peer also reports its copies, as kRemote, and
  // reports all members as kMissing, since their delegates may have changed.
  bool includes_copies = false;
  // If false, the reply has no files, and its cost does not depend on their number.
  bool lists_files = true;
  SF_FIELDS(requester, position, is_stale, cursor, checks_all_layouts, includes_copies, lists_files)
};

// The reply's payload is the fragment, which the holder reconstructs from its parity. ENOENT if no
// group has the fragment, EIO if more of it is lost than its rows cover.
struct ReconstructRequest {
  static constexpr MessageType kType = 65;
  using Reply = EmptyReply;
  FileId file = 0;
  FragmentKey key;
  bool is_background = false;
  SF_FIELDS(file, key, is_background)
};

struct ProbeReply {
  Incarnation incarnation = 0;
  bool has_lost_records = false;
  bool has_copy = false;  // The fragment itself or a group that has it.
  bool has_placeholder = false;
  SF_FIELDS(incarnation, has_lost_records, has_copy, has_placeholder)
};

// Fences the earlier incarnations of `delegate`, then looks for a handed-off fragment.
struct ProbeRequest {
  static constexpr MessageType kType = 66;
  using Reply = ProbeReply;
  FileId file = 0;
  FragmentKey key;
  Dependency delegate;
  // The home. A later incarnation may have freed the fragment, so an earlier one gets kFencedError.
  Dependency requester;
  SF_FIELDS(file, key, delegate, requester)
};

// Stores a copy of another server's damage marks.
struct DamageRequest {
  static constexpr MessageType kType = 78;
  using Reply = EmptyReply;
  FileId file = 0;
  std::vector<DamageMark> marks;
  Dependency sender;  // A superseded one gets kFencedError.
  SF_FIELDS(file, marks, sender)
};

struct KeyList {
  std::vector<FragmentKey> keys;
  SF_FIELDS(keys)
};

// From a delegate to a home. The reply has those of `keys` that the delegate may free.
struct ReleaseRequest {
  static constexpr MessageType kType = 67;
  using Reply = KeyList;
  FileId file = 0;
  std::vector<FragmentKey> keys;
  SF_FIELDS(file, keys)
};

// A FragmentKey without its home: a position in every home's part of a file.
struct WindowBound {
  std::uint64_t offset = 0;
  Version version = 0;
  std::uint64_t tag = 0;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang 14 misreads the generated comparison with 0.
  auto operator<=>(const WindowBound&) const = default;
  SF_FIELDS(offset, version, tag)

  static WindowBound FromKey(const FragmentKey& key) { return {key.offset, key.version, key.tag}; }
  FragmentKey ToKey(ServerId home) const { return {home, offset, version, tag}; }
};
inline constexpr WindowBound kEndOfFile{std::numeric_limits<std::uint64_t>::max()};

struct WindowRange {
  WindowBound start;
  WindowBound end = kEndOfFile;  // Exclusive.
  SF_FIELDS(start, end)
};

struct ReconcileReply {
  WindowBound next;
  // No fragment starts between `next` and this local offset.
  std::uint64_t next_offset = 0;
  // Dead bytes remain there until a writer's group has arrived, or a disk has free space.
  std::optional<Extent> deferred_offsets;
  // A live fragment could be neither read nor reconstructed, so it is not protected.
  bool has_unreadable_data = false;
  // The digests differ at least up to here, so the next requests need not compare them again.
  WindowBound unprotected_end;
  // A disk had no room for data or parity, so the pass must be repeated.
  bool lacks_space = false;
  // A pass with `merges_groups` would save space.
  bool has_narrow_groups = false;
  SF_FIELDS(next, next_offset, deferred_offsets, has_unreadable_data, unprotected_end, lacks_space,
            has_narrow_groups)
};

// Asks a file's coordinator to protect the live fragments and free the dead ones in one window
// from `range.start`. The caller continues from `next`.
struct ReconcileRequest {
  static constexpr MessageType kType = 68;
  using Reply = ReconcileReply;
  FileId file = 0;
  WindowRange range;
  // A pass that began less than this long ago satisfies the request.
  std::uint64_t max_age_us = 0;
  // Skips the parts in which digests show that every fragment is in exactly one complete group.
  bool skips_protected = false;
  // For a repair: it does not compact, nor wait for the pauses after the passes that do.
  bool is_repair = false;
  // The pass is for space, so it leaves the parity of writes in flight to their writers.
  bool is_reclamation = false;
  // For the last pass of a repair: unreadable fragments without a group get placeholders.
  bool records_losses = false;
  // The share of the time that the caller's backlog gives to background work.
  std::uint8_t share_percent = 0;
  // After waiting for another pass, the coordinator replies without a pass of its own. The other
  // has probably freed the same data, and the caller examines the range again.
  bool is_optional = false;
  // For the repair after a rebuild, which has put narrower groups on the other disks.
  bool widens_groups = false;
  // With `is_reclamation`: the pass also compacts a window that has hardly any dead bytes.
  bool merges_groups = false;
  SF_FIELDS(file, range, max_age_us, skips_protected, is_repair, is_reclamation, records_losses,
            share_percent, is_optional, widens_groups, merges_groups)

  double GetShare() const { return std::min(share_percent / 100.0, 1.0); }
};

struct PassOutcome {
  ReconcileReply reply;
  // If set, the pass has stopped because it needs these offsets, and `reply` has no meaning.
  std::optional<Extent> needed_scope;
  SF_FIELDS(reply, needed_scope)
};

// From a coordinator to the server that it has chosen for a pass.
struct RunPassRequest {
  static constexpr MessageType kType = 92;
  using Reply = PassOutcome;
  ReconcileRequest window;
  Extent scope;  // See OpenWindowRequest.
  SF_FIELDS(window, scope)
};

// A bucket is a fixed range of local offsets. A fragment belongs to that of its first offset.
inline constexpr std::uint64_t kBucketSize = 16 * kMiB;
inline constexpr std::size_t kDigestBucketCount = 64;

struct DigestReply {
  // The hashes of the server's own fragments' keys, less those of its groups' members. Over the
  // server set they add up to 0 if each fragment is in all rows of exactly one group.
  std::array<std::uint64_t, kDigestBucketCount> digests{};
  // The server has no fragment or member from the end of these buckets to this local offset.
  std::uint64_t next_offset = kEndOfFile.offset;
  // False if there were too many records to finish in one call.
  bool is_complete = true;
  SF_FIELDS(digests, next_offset, is_complete)
};

struct DigestRequest {
  static constexpr MessageType kType = 79;
  using Reply = DigestReply;
  FileId file = 0;
  std::uint64_t first_bucket = 0;
  std::uint32_t bucket_count = kDigestBucketCount;  // At most the default.
  SF_FIELDS(file, first_bucket, bucket_count)
};

inline constexpr std::size_t kMaxDigestFileCount = 16;

struct FileDigestsReply {
  // For each file, the sum of DigestReply::digests; nullopt unless that covers all its records.
  std::vector<std::optional<std::uint64_t>> digests;
  SF_FIELDS(digests)
};

struct FileDigestsRequest {
  static constexpr MessageType kType = 80;
  using Reply = FileDigestsReply;
  std::vector<FileId> files;  // At most kMaxDigestFileCount.
  SF_FIELDS(files)
};

struct ProtectedFiles {
  std::vector<FileId> files;
  SF_FIELDS(files)
};

// Asks the coordinator of `files` for those whose digests add up to 0 over the server set.
struct FindProtectedRequest {
  static constexpr MessageType kType = 81;
  using Reply = ProtectedFiles;
  std::vector<FileId> files;  // At most kMaxDigestFileCount.
  // A comparison that began less than this long ago satisfies the request.
  std::uint64_t max_age_us = 0;
  SF_FIELDS(files, max_age_us)
};

// Names one pass over one window. A server refuses it with kFencedError once it has opened another
// pass whose scope overlaps, or knows that one of `dependencies` has restarted.
struct PassToken {
  FileId file = 0;
  std::uint64_t id = 0;  // Random.
  std::vector<Dependency> dependencies;
  // A hash of the acting owners whose disks are absent, with their incarnations; 0 if there is
  // none.
  std::uint64_t absence_id = 0;
  bool has_several_absent_domains = false;
  SF_FIELDS(file, id, dependencies, absence_id, has_several_absent_domains)
};

struct WindowFragment {
  FragmentEntry entry;
  // Includes every byte that a read would take from this fragment. Empty if it is dead.
  std::vector<Extent> live_extents;
  bool is_readable = false;  // Stored at its home, and not known to be damaged.
  // Only earlier incarnations of the home have acknowledged it, so holders refuse its writer's
  // group.
  bool is_fenced = false;
  bool is_truncated = false;  // It is dead even without the fragments that overlap it.
  bool is_expired = false;    // Its write is so old that `fences_writers` makes it fenced.
  // It may be in several groups with different members, of which an absent disk holds one (I20).
  bool may_have_absent_group = false;
  // Only a prefix was examined. The next pass can examine more only once that prefix is trimmed.
  bool needs_trim = false;
  SF_FIELDS(entry, live_extents, is_readable, is_fenced, is_truncated, is_expired,
            may_have_absent_group, needs_trim)
};

// One home's fragments with keys from the requested start to `end`, and the fragments outside that
// range which hide their bytes. The latter are reported as wholly live.
struct Window {
  WindowBound end;
  std::vector<WindowFragment> fragments;
  Incarnation incarnation = 0;
  Version version_floor = 0;
  bool is_repairing = false;      // Parity that its disk may have lost is not replaced yet.
  std::uint64_t spare_bytes = 0;  // What trimmed copies may use.
  bool is_full = false;           // For clients, or nearly so.
  // No fragment starts between `end` and this local offset.
  std::uint64_t next_offset = 0;
  // Fragments from this version or tag on are newer than the token's absences, so no absent disk
  // has a group with them.
  Version absence_version = 0;
  // Fragments from this version on are newer than every absence that has ended in a rebuild.
  Version last_absence_version = 0;
  bool has_placeholder = false;  // Anywhere in the file. False without `finds_placeholder`.
  SF_FIELDS(end, fragments, incarnation, version_floor, is_repairing, spare_bytes, is_full,
            next_offset, absence_version, last_absence_version, has_placeholder)
};

// Starts a pass at one server. The token has no dependencies yet.
struct OpenWindowRequest {
  static constexpr MessageType kType = 69;
  using Reply = Window;
  PassToken token;
  WindowRange range;
  std::uint32_t max_live_count = 0;
  std::uint32_t max_fragment_count = 0;  // Includes the dead ones.
  // The local offsets that contain every fragment which the pass changes or relies on.
  Extent scope = {0, kMaxFileSize};
  Revision min_truncate_revision = 0;  // The server first applies the truncates up to this one.
  bool finds_placeholder = false;
  SF_FIELDS(token, range, max_live_count, max_fragment_count, scope, min_truncate_revision,
            finds_placeholder)
};

// Adds the members of groups that cross the window's bounds to a pass. The reply has as many of
// them as fit one message, and the fragments that hide their bytes; its `end` has no meaning.
struct ExtendWindowRequest {
  static constexpr MessageType kType = 90;
  using Reply = Window;
  PassToken token;
  std::vector<FragmentKey> keys;
  SF_FIELDS(token, keys)
};

struct FragmentKeyRange {
  FragmentKey start;
  FragmentKey end;  // Exclusive.
  SF_FIELDS(start, end)
};

struct GroupPage {
  std::vector<ParityGroup> groups;
  std::optional<FragmentKey> next;  // Members from this key on were not searched.
  SF_FIELDS(groups, next)
};

// Fences the incarnations before the token's, and lists the holder's groups that have a member in
// one of the ascending `ranges`.
struct ListGroupsRequest {
  static constexpr MessageType kType = 70;
  using Reply = GroupPage;
  PassToken token;
  std::vector<FragmentKeyRange> ranges;
  // Also refuses the groups that writers send later with an expired member.
  bool fences_writers = false;
  SF_FIELDS(token, ranges, fences_writers)
};

enum class RepairOutcome : std::uint8_t { kAbsent, kReadable, kUnrecoverable, kDiskFull };

struct RepairFragmentsReply {
  std::vector<RepairOutcome> outcomes;  // One for each key.
  SF_FIELDS(outcomes)
};

// Makes the home store those of its fragments that are missing, remote or damaged.
struct RepairFragmentsRequest {
  static constexpr MessageType kType = 71;
  using Reply = RepairFragmentsReply;
  PassToken token;
  std::vector<FragmentKey> keys;
  SF_FIELDS(token, keys)
};

struct TrimOrder {
  FragmentKey key;
  std::vector<Extent> live_extents;
  SF_FIELDS(key, live_extents)
};

struct TrimReply {
  std::vector<Fragment> copies;  // One for each order.
  LogPosition position = 0;      // Covers the copies and everything else that the home stores.
  SF_FIELDS(copies, position)
};

// Makes the home store a copy of the live extents of each fragment.
struct TrimRequest {
  static constexpr MessageType kType = 72;
  using Reply = TrimReply;
  PassToken token;
  std::vector<TrimOrder> orders;
  std::vector<FragmentKey> member_keys;  // The home's members of the groups that the pass builds.
  SF_FIELDS(token, orders, member_keys)
};

// A group whose members all join a new one, so that its parity can be read instead of them.
struct ParitySource {
  ServerId holder = 0;
  FragmentKey member;
  GroupId group = 0;  // The same row as the one that is built.
  SF_FIELDS(holder, member, group)
};

// Makes the holder fetch the members, and store one row of a new group.
struct BuildGroupRequest {
  static constexpr MessageType kType = 73;
  using Reply = EmptyReply;
  PassToken token;
  // Below kPlaceholderIdLimit, the only member is lost. Its descriptor is kept with parity that
  // fails its checksum, so that the home still knows of the loss after losing its disk.
  GroupId group = 0;
  std::vector<GroupMember> members;
  std::vector<ParitySource> sources;
  SF_FIELDS(token, group, members, sources)
};

struct FreeRequest {
  static constexpr MessageType kType = 74;
  using Reply = EmptyReply;
  PassToken token;
  std::vector<GroupId> groups;
  std::vector<FragmentKey> fragments;
  // Covers the first offsets of all fragments on whose protection the pass has relied.
  Extent offsets;
  SF_FIELDS(token, groups, fragments, offsets)
};

// Tells a delegate that the home has freed these fragments, or that another delegate has them.
struct FreeCopiesRequest {
  static constexpr MessageType kType = 75;
  using Reply = EmptyReply;
  FileId file = 0;
  std::vector<FragmentKey> keys;
  // Set if the fragments are live. A later owner of the shard may rely on these copies instead.
  std::optional<Dependency> acting_owner;
  SF_FIELDS(file, keys, acting_owner)
};

// A file's fragments come first in a scrub, by key, then its groups, by id.
struct ScrubCursor {
  FileId file = 0;
  FragmentKey fragment;
  std::optional<GroupId> group;
  // The first reply sets it, so that the scrub does not follow the files that are created later.
  FileId file_id_limit = 0;
  SF_FIELDS(file, fragment, group, file_id_limit)
};

struct ScrubCounts {
  std::uint64_t verified_bytes = 0;
  std::uint64_t repaired_count = 0;
  std::uint64_t unrecoverable_count = 0;
  SF_FIELDS(verified_bytes, repaired_count, unrecoverable_count)

  void Add(const ScrubCounts& other) {
    verified_bytes += other.verified_bytes;
    repaired_count += other.repaired_count;
    unrecoverable_count += other.unrecoverable_count;
  }
};

struct ScrubReply {
  ScrubCounts counts;
  std::optional<ScrubCursor> next;
  SF_FIELDS(counts, next)
};

// Reads one page of records from the disk, and repairs those that fail their checksum.
struct ScrubRequest {
  static constexpr MessageType kType = 76;
  using Reply = ScrubReply;
  ScrubCursor cursor;
  SF_FIELDS(cursor)
};

struct FileIdPage {
  std::vector<FileId> files;
  std::optional<FileId> next;
  SF_FIELDS(files, next)
};

// Lists the files of which this server is known to have lost bytes or marks, or for which it stores
// such a damage mark of an acting owner.
struct ListDamagedRequest {
  static constexpr MessageType kType = 77;
  using Reply = FileIdPage;
  FileId start = 0;
  bool is_single_file = false;  // Checks only the file `start`, and only this server's shard.
  SF_FIELDS(start, is_single_file)
};

// Lists the files of which this server has records, apart from the deleted ones.
struct ListStoredFilesRequest {
  static constexpr MessageType kType = 95;
  using Reply = FileIdPage;
  FileId start = 0;
  SF_FIELDS(start)
};

}  // namespace stripeflow
