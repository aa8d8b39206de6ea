#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/task.h"
#include "protocol/space_status.h"
#include "store/record.h"

namespace stripeflow {

// The index is damaged, or does not match the log. OpenDataDirectory rebuilds it.
inline constexpr int kIndexDamagedError = EUCLEAN;
// The file system has no space for the index. OpenDataDirectory then opens it read-only.
inline constexpr int kIndexFullError = EXFULL;
// From Index::Flush: the index works, but its updates are only in memory.
inline constexpr int kIndexReadOnlyError = EROFS;

inline bool RequiresReopening(const Status& status) {
  return status.code() == kIndexDamagedError || status.code() == kIndexFullError;
}

enum class IoPriority : std::uint8_t {
  kForeground,
  kBackground,
  // For reads only: a foreground read that always prefetches, because the caller reads much of the
  // log in about its order.
  kSequential,
};

// Binds a disk to one server of one cluster.
struct StoreIdentity {
  std::uint64_t cluster_id = 0;
  ServerId server_id = 0;
  // Random, chosen when the disk is formatted.
  std::uint64_t disk_id = 0;
  bool operator==(const StoreIdentity&) const = default;
  SF_FIELDS(cluster_id, server_id, disk_id)
};

struct Commit {
  LogPosition position = 0;
  // Of the record's file.
  Revision truncate_revision = 0;
  bool is_sealed = false;
  std::int64_t write_time_ns = 0;  // See FileState::GetWriteTime.
};

struct AppendRequest {
  Record record;
  // Already verified against the record's checksum. The owner is released, on the event loop, as
  // soon as the store no longer needs the bytes. Block-aligned data is written without a copy.
  SharedBytes data;
  IoPriority priority = IoPriority::kForeground;
  // For a size mark: it neither overtakes queued data nor commits if that data fails for space.
  bool follows_queued_data = false;
  // It takes the place of a stored record of the same size, so it also fits into a full store,
  // while no other data is being written.
  bool replaces_data = false;
  // How long the record may wait for others to share its commit. It never delays those others.
  Duration max_commit_delay{};
  // Runs from the loop once the record is flushed and visible to queries, or has failed.
  Function<void(Result<Commit>)> on_commit;
};

// Opaque location of a record's data. Reading it after cleaning has moved the record gives EAGAIN.
struct DataAddress {
  std::uint64_t generation = 0;
  std::uint32_t segment = 0;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t crc = 0;
  // What is worth prefetching: a long range of the same file, or else the adjacent data of the same
  // kind (fragments or parity) in the batch.
  std::uint32_t neighbours_begin = 0;
  std::uint32_t neighbours_end = 0;
  // From DataHasher; 0 for data that disk format 1 or 2 wrote. It is encoded separately.
  std::uint32_t hash = 0;
  SF_FIELDS(generation, segment, offset, size, crc, neighbours_begin, neighbours_end)
  bool operator==(const DataAddress& other) const { return HaveEqualFields(*this, other); }
};

struct StoredFragment {
  FragmentEntry entry;
  DataAddress address;  // Only for kStored.
  SF_FIELDS(entry, address, address.hash)
};

struct StoredGroup {
  ParityGroup group;
  DataAddress address;
  SF_FIELDS(group, address, address.hash)
};

// One member of a group that this server holds.
struct StoredMember {
  GroupId group = 0;
  GroupMember member;
  SF_FIELDS(group, member)
};

struct FileListing {
  FileId file = 0;
  FileState state;
  LogPosition position = 0;  // Of the file's latest record.
  SF_FIELDS(file, state, position)
};

struct FileSummary {
  FileState state;
  // The total size of the fragments that have an entry here, hidden or not, if it is known.
  std::optional<std::uint64_t> fragment_size;
};

// A consistent view of some ranges of one home's part of a file.
struct RangeSnapshot {
  FileState state;
  std::vector<StoredFragment> fragments;  // Each once, hidden or not.
};

// The result of Store::FindFragmentsWithLimit.
struct LimitedSnapshot {
  RangeSnapshot snapshot;        // Incomplete if `extent_count` exceeds the limit.
  std::size_t extent_count = 0;  // Of all fragments.
};

// Removes the fragments that the caller does not need from an incomplete snapshot. It runs on
// another thread.
using FragmentPruner = std::function<void(RangeSnapshot&)>;

struct StoreStatistics {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;       // Live records.
  std::uint64_t available_bytes = 0;  // What new data can use, after cleaning.
  SharedSpace shared_space;
  std::uint64_t reserve_bytes = 0;   // What background records can use beyond `available_bytes`.
  std::uint64_t withheld_bytes = 0;  // The part of that which SetClientFraction withholds.
  std::uint64_t written_bytes = 0;   // Counters since the start, as the disk saw them.
  std::uint64_t read_bytes = 0;
  std::uint64_t cleaned_bytes = 0;
  // An upper bound of the log that the rewrite by file has yet to process.
  std::uint64_t rewrite_remaining_bytes = 0;
  std::uint64_t flush_count = 0;
  Duration write_busy_time{};  // With a write or flush in progress.
  Duration read_busy_time{};
  Duration flush_time{};
  std::uint64_t cache_hit_count = 0;
  std::uint64_t cache_miss_count = 0;
  std::uint64_t checksum_error_count = 0;
  // Steps of the purges and index scans for which appends may wait without any write.
  std::uint64_t index_step_count = 0;
};

// The part of a log with `usable_size` bytes that only background records may use.
constexpr std::uint64_t GetBackgroundReserve(std::uint64_t usable_size) {
  return std::min<std::uint64_t>(usable_size / 32, 256 * kMiB);
}

// One server's durable state. All methods run on one event loop and never block it. Queries see
// only committed records. Tasks may be cancelled, and must not outlive the store.
class Store {
 public:
  virtual ~Store() = default;

  // Nullopt for an empty disk.
  virtual std::optional<StoreIdentity> GetIdentity() const = 0;
  // The highest incarnation that Start has made durable, even if it appended nothing.
  virtual Incarnation GetLastIncarnation() const = 0;
  // Whether the previous run ended with Close.
  virtual bool WasClosedCleanly() const = 0;
  // Whether recovery found acknowledged records that it could not read. GetPosition is then the
  // position before the first of them.
  virtual bool HasLostRecords() const = 0;
  // Call before Start if the disk is older than it should be: its index may then refer to segments
  // that the log has since reused. After kIndexDamagedError, open the data directory again.
  virtual Task<Status> VerifyAllSegments() = 0;
  // Call after Start. Returns the files with damaged data in segments whose first batch is missing,
  // as in a range of the log that was zeroed or restored from another copy.
  virtual Task<Result<std::vector<FileId>>> FindFilesInReplacedSegments() {
    co_return std::vector<FileId>();
  }
  // Verifies or rewrites all that the next start needs apart from the data of records: the index's
  // files and both copies of the superblock. That start replays no batch from before the call.
  virtual Task<Status> ScrubMetadata() { co_return Status(); }
  // Formats an empty disk with `identity`, and makes `incarnation` durable. Incarnation 0 only
  // formats. Appends need another call, with an incarnation above every earlier one.
  virtual Task<Status> Start(StoreIdentity identity, Incarnation incarnation) = 0;
  // Commits what is pending, refuses later appends and records a clean shutdown.
  virtual Task<Status> Close() = 0;
  // Called once, after a failed write or flush or an index error. Every later append fails. After
  // kIndexDamagedError or kIndexFullError, opening the data directory again repairs the store.
  virtual void SetFailureHandler(Function<void(const Status&)> handler) = 0;

  // The position of the latest committed batch; 0 for an empty disk.
  virtual LogPosition GetPosition() const = 0;
  virtual std::uint64_t GetVariable(Variable variable) const = 0;
  // An upper bound of `home_position` over the members of `home` in all groups ever committed.
  virtual LogPosition GetMaxMemberPosition(ServerId home) const = 0;
  // The same over the members that incarnations before `home.incarnation` have acknowledged.
  virtual LogPosition GetMaxEarlierMemberPosition(const Dependency& home) const {
    return GetMaxMemberPosition(home.server);
  }
  // The highest position of `server` in a committed PutPeerPositions, or 0.
  virtual LogPosition GetPeerPosition(ServerId /*server*/) const { return 0; }
  virtual StoreStatistics GetStatistics() const = 0;

  // A record without data uses a reserve, so it also works on a full disk. It commits no earlier
  // than every foreground record appended before it, except that location records and updates with
  // only size marks overtake queued data. A record with data may overtake any record, waits for
  // cleaning, and fails with ENOSPC if that cannot make room. Background records have more room,
  // so that repair and compaction work on a disk that is full for clients. The caller bounds the
  // number of pending appends.
  virtual void Append(AppendRequest request) = 0;
  // For an UpdateFile or SetVariable that Append has refused with ENOSPC: makes it visible to
  // queries, but not durable.
  virtual Task<Status> ApplyWithoutLogging(const Record& /*record*/) {
    co_return MakeError(ENOTSUP, "the store has no index");
  }
  // Whether a record with `size` bytes of data, appended now, is certain not to fail with ENOSPC.
  virtual bool HasFreeSpace(std::uint64_t size) const = 0;
  // Lets foreground records fill only `fraction` of the capacity, and lowers the reported capacity
  // likewise. Initially 1. They may exceed that by `borrowed_fraction`, which is not reported,
  // because other servers report that space.
  virtual void SetClientFraction(double fraction, double borrowed_fraction) = 0;
  // Finishes when every record appended before the call has committed or failed.
  virtual Task<> WaitForPendingAppends() = 0;

  // An unknown file has the default state, or is deleted if it is below the watermark.
  virtual Task<Result<FileState>> GetFileState(FileId file) = 0;
  virtual Task<Result<FileSummary>> GetFileSummary(FileId file) {
    SF_CO_ASSIGN_OR_RETURN(FileState state, co_await GetFileState(file));
    co_return FileSummary{std::move(state)};
  }
  // The fragments of `home` that overlap any of the ascending local `ranges`.
  virtual Task<Result<RangeSnapshot>> FindFragments(FileId file, ServerId home,
                                                    std::vector<Extent> ranges) = 0;
  // The same, but beyond `max_extent_count` it may only count the extents.
  virtual Task<Result<LimitedSnapshot>> FindFragmentsWithLimit(FileId file, ServerId home,
                                                               std::vector<Extent> ranges,
                                                               std::size_t /*max_extent_count*/) {
    SF_CO_ASSIGN_OR_RETURN(RangeSnapshot snapshot, co_await FindFragments(file, home, ranges));
    co_return LimitedSnapshot{std::move(snapshot)};
  }
  // Like FindFragments, but it may call `prune` whenever it holds many extents.
  virtual Task<Result<RangeSnapshot>> FindFragmentsWithPruning(FileId file, ServerId home,
                                                               std::vector<Extent> ranges,
                                                               const FragmentPruner& /*prune*/) {
    return FindFragments(file, home, std::move(ranges));
  }
  virtual Task<Result<std::optional<StoredFragment>>> GetFragment(FileId file, FragmentKey key) = 0;
  virtual Task<Result<std::optional<StoredGroup>>> GetGroup(FileId file, GroupId group) = 0;

  // Ordered scans from an inclusive start, of at most `limit` items. Fewer means the end.
  // Every file that has a record at or after `min_position`. Deleted files below the watermark may
  // be missing.
  virtual Task<Result<std::vector<FileListing>>> ListFiles(FileId start, std::size_t limit,
                                                           LogPosition min_position = 0) = 0;
  // Continues through later homes, which are the fragments held as a delegate.
  virtual Task<Result<std::vector<StoredFragment>>> ListFragments(FileId file, FragmentKey start,
                                                                  std::size_t limit) = 0;
  virtual Task<Result<std::vector<StoredGroup>>> ListGroups(FileId file, GroupId start,
                                                            std::size_t limit) = 0;
  // By (fragment key, group), through later homes.
  virtual Task<Result<std::vector<StoredMember>>> ListMembers(FileId file, FragmentKey start,
                                                              GroupId start_group,
                                                              std::size_t limit) = 0;

  // Returns verified data, pinned in the bounded read cache while the result is alive. Waits while
  // the cache is full of pinned data. EAGAIN: look the record up again. EIO: the data is damaged.
  // Background reads always go to the disk, and do not prefetch.
  virtual Task<Result<SharedBytes>> ReadData(DataAddress address, IoPriority priority) = 0;
  // Whether the disk reaches its bandwidth only if small reads call Prefetch first.
  virtual bool NeedsPrefetch() const = 0;
  // Loads the data in the local `range` of `home` into the read cache, when that suits the disk.
  // A waiting call holds no buffer, so all readers can wait and share operations in log order.
  // It ignores errors, which the read will meet. `is_sequential`: it continues an earlier read.
  virtual Task<> Prefetch(FileId file, ServerId home, Extent range, bool is_sequential) = 0;
};

}  // namespace stripeflow
