#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "net/frame.h"
#include "protocol/file_state.h"
#include "protocol/fragment.h"

// Messages between clients and storage servers. Any stream can end with an ErrorMessage.
namespace stripeflow {

inline constexpr std::uint32_t kDefaultRingDepth = 16;
inline constexpr std::uint32_t kMaxFlowChunkCount = 256;

// Retryable: credits were revoked, or the server has no lease or is still catching up.
inline constexpr int kRetryError = EAGAIN;
// A Dependency is outdated. The client sends the data it depends on again, with the same version.
inline constexpr int kFencedError = EKEYEXPIRED;
// The server is an acting owner, which stores no data, parity or size marks.
inline constexpr int kNoDiskError = ENOMEDIUM;

inline Status MakeNoDiskError(ServerId shard) {
  return MakeError(kNoDiskError, "server={} has failed over to an acting owner", shard);
}

// The server's load in one direction.
struct LoadReport {
  // Whether the server has found its rate to be far below that of other servers.
  bool IsSlow() const { return peer_rate_kib_per_s != 0; }

  // Expected time from a new request's arrival to its completion.
  std::uint32_t queue_delay_us = 0;
  // The service rate while there was work, or 0 if there never was any.
  std::uint32_t rate_kib_per_s = 0;
  // The median rate of other servers while this one is slow, and otherwise 0.
  std::uint32_t peer_rate_kib_per_s = 0;
  SF_FIELDS(queue_delay_us, rate_kib_per_s, peer_rate_kib_per_s)
};

// Ends a flow that was not admitted.
struct Busy {
  static constexpr MessageType kType = 16;
  std::uint32_t retry_after_us = 0;
  LoadReport load;
  SF_FIELDS(retry_after_us, load)
};

// Adds credits: from the server in a write flow, from the client in a read flow.
struct Credit {
  static constexpr MessageType kType = 17;
  std::uint32_t credit_count = 0;
  SF_FIELDS(credit_count)
};

// From the client: abandons a flow. No data follows, and the server does not answer.
struct Cancel {
  static constexpr MessageType kType = 18;
  SF_FIELDS()
};

// Opens a write flow of FragmentData or ParityData chunks: Ready, chunks under credits, WriteAck.
struct WriteRequest {
  static constexpr MessageType kType = 20;
  FileId file = 0;
  std::uint32_t chunk_count = 0;
  std::uint32_t byte_count = 0;
  std::uint32_t timeout_ms = 0;
  // How long this slice of the call has been running. Older ones are served first, so a retry keeps
  // its position.
  std::uint32_t age_us = 0;
  // A parity flow finishes a call, so it is scheduled ahead of new data.
  bool is_parity = false;
  // Logged after the last chunk, when this flow is the whole write and there is no parity. A
  // `version` of 0 stands for the `mark_version` of this flow's Ready.
  std::optional<SizeMark> mark;
  // The client can store the chunks on other servers, so a slow server may answer Bypass.
  bool allows_bypass = false;
  // Unless 0, it is logged like `mark`.
  std::int64_t write_time_ns = 0;
  bool has_version = false;  // The fragments will not use the version of this flow's Ready.
  std::uint64_t end_offset = kMaxFileSize;  // See VersionRequest.
  SF_FIELDS(file, chunk_count, byte_count, timeout_ms, age_us, is_parity, mark, allows_bypass,
            write_time_ns, has_version, end_offset)
};

// A home remembers the buffered writes of a file for this long after the latest, whose mount may
// have died.
inline constexpr std::chrono::seconds kBufferedWriteLifetime{5};

struct VersionGrant {
  Version version = 0;
  Version mark_version = 0;
  // Set if a buffered write with a lower version may not have arrived yet: see SizeReply.
  std::optional<std::uint64_t> buffered_end_offset;
  // See protocol/mode_age.h.
  std::optional<std::uint64_t> mode_age_us;
  SF_FIELDS(version, mark_version, buffered_end_offset, mode_age_us)
};

struct Ready {
  static constexpr MessageType kType = 21;
  // Always new. A retry and a flow to a delegate ignore it and keep the home's first grant.
  VersionGrant grant;
  std::uint32_t credit_count = 0;
  LoadReport load;
  SF_FIELDS(grant, credit_count, load)
};

// From a slow server: ends a flow with `allows_bypass` at any stage. Chunks that were sent may
// still be committed.
struct Bypass {
  static constexpr MessageType kType = 19;
  LoadReport load;
  // For a write flow of fragments that has had no Ready. It saves a VersionRequest.
  std::optional<VersionGrant> grant;
  SF_FIELDS(load, grant)
};

// The payload is the fragment's data. The receiver is its home or a delegate.
struct FragmentData {
  static constexpr MessageType kType = 22;
  Fragment fragment;
  SF_FIELDS(fragment)
};

// The payload is the parity. The members' positions and delegates are its dependencies.
struct ParityData {
  static constexpr MessageType kType = 23;
  ParityGroup group;
  // An earlier attempt may have stored these members too, so the reconciler looks for a duplicate.
  bool is_resent = false;
  // How long the slice has been running. Nullopt once the writer has pinned every member.
  std::optional<std::uint64_t> age_us;
  Revision domain_revision = 0;  // See Placement::revision.
  SF_FIELDS(group, is_resent, age_us, domain_revision)
};

// Returns the smallest extent that contains the bytes of both.
inline Extent GetSpanningExtent(Extent first, Extent second) {
  if (first.size == 0 || second.size == 0) return first.size == 0 ? second : first;
  const std::uint64_t offset = std::min(first.offset, second.offset);
  return {offset, std::max(first.end(), second.end()) - offset};
}

// A range of the file for which an append has taken its versions.
struct AppendAnnouncement {
  Extent extent;
  std::uint64_t client_id = 0;  // Random, or 0 for several clients.
  bool is_replacement = false;  // It rewrites mapped pages, and gives way to every buffered write.
  SF_FIELDS(extent, client_id, is_replacement)
};

struct RecentAppend {
  AppendAnnouncement append;
  std::uint64_t age_us = 0;
  SF_FIELDS(append, age_us)
};

struct AppendHistory {
  std::vector<RecentAppend> entries;
  // The server has lost any announcement that is older, at its start or by an eviction.
  std::optional<std::uint64_t> max_age_us;
  SF_FIELDS(entries, max_age_us)
};

// What a server knows of the times that size queries may have returned for a file, which other
// servers may have logged (journal/wall-clock.md).
struct ReportedTimes {
  std::int64_t max_time_ns = 0;  // An upper bound of each SizeRequest::client_time_ns, or 0.
  std::uint64_t age_us = 0;      // A lower bound of the time since the latest of those requests.
  std::optional<std::uint64_t> restart_age_us;  // The server has lost all earlier ones.
  SF_FIELDS(max_time_ns, age_us, restart_age_us)
};

// Everything in the flow or call is durable and visible.
struct WriteAck {
  static constexpr MessageType kType = 24;
  LogPosition position = 0;
  Revision truncate_revision = 0;
  LoadReport load;
  // As of after the commit. Those that are younger than the write may have missed it.
  AppendHistory appends;
  // Other mounts' kernels may still have old bytes or an old size: see WaitForWatchersRequest.
  bool has_pending_notices = false;
  std::int64_t write_time_ns = 0;               // See FileState::GetWriteTime.
  std::optional<ReportedTimes> reported_times;  // If the request had a write time.
  SF_FIELDS(position, truncate_revision, load, appends, has_pending_notices, write_time_ns,
            reported_times)
};

// Takes a write's version without a flow: for a handoff or an extension.
struct VersionRequest {
  static constexpr MessageType kType = 25;
  using Reply = VersionGrant;
  FileId file = 0;
  // No byte past this offset of the file will be written with the version.
  std::uint64_t end_offset = kMaxFileSize;
  SF_FIELDS(file, end_offset)
};

struct BufferedGrant {
  VersionGrant grant;
  // From this version on, only this connection's buffered writes have taken versions of the file.
  Version first_exclusive_version = 0;
  SF_FIELDS(grant, first_exclusive_version)
};

// Takes the version of a write that returns before its data is sent.
struct BufferedVersionRequest {
  static constexpr MessageType kType = 39;
  using Reply = BufferedGrant;
  FileId file = 0;
  std::uint64_t end_offset = 0;  // Of the write, in the file.
  SF_FIELDS(file, end_offset)
};

inline constexpr std::uint32_t kMaxWriteHoldMs = 2000;

struct TruncateGrant {
  // Later writes of the file have a `mark_version` of at least this.
  Version version = 0;
  // An upper bound of the versions that writes of the file have received.
  Version last_write_version = 0;
  // These three are set only for a request with `size`. See Truncate::hides_nothing.
  bool hides_nothing = false;
  std::uint32_t smaller_truncate_count = 0;  // Those that the server would keep beside this one.
  std::int64_t write_time_ns = 0;            // See FileState::GetWriteTime.
  SF_FIELDS(version, last_write_version, hides_nothing, smaller_truncate_count, write_time_ns)
};

// Takes a truncate's version.
struct TruncateVersionRequest {
  static constexpr MessageType kType = 34;
  using Reply = TruncateGrant;
  FileId file = 0;
  // For this time, at most kMaxWriteHoldMs, writes of the file get EBUSY instead of a version.
  std::uint32_t write_hold_ms = 0;
  std::optional<std::uint64_t> size;  // Unset in the second round.
  Revision expected_revision = 0;     // As in TruncateRequest.
  SF_FIELDS(file, write_hold_ms, size, expected_revision)
};

struct FragmentLocation {
  Fragment fragment;
  Dependency delegate;
  SF_FIELDS(fragment, delegate)
};

// Logs at the home that delegates hold these fragments durably.
struct LocationRequest {
  static constexpr MessageType kType = 27;
  using Reply = WriteAck;
  FileId file = 0;
  std::vector<FragmentLocation> locations;
  // An incarnation that the home had before the copies were sent, or 0.
  Incarnation home_incarnation = 0;
  SF_FIELDS(file, locations, home_incarnation)
};

struct SizeReply {
  std::uint64_t size = 0;
  Revision truncate_revision = 0;
  // The size is only a lower bound, even as the maximum over all servers.
  bool is_damaged = false;
  // An upper bound of the bytes of this home that are not holes, if the server knows one.
  std::optional<std::uint64_t> data_size;
  std::int64_t write_time_ns = 0;  // See FileState::GetWriteTime.
  // The server has crashed, and an undetected rollback may have removed marks. Such a reply counts
  // only if no other server is left out.
  bool is_provisional = false;
  // The highest end of the recent buffered writes, which may have returned without a size mark.
  std::uint64_t buffered_end_offset = 0;
  SF_FIELDS(size, truncate_revision, is_damaged, data_size, write_time_ns, is_provisional,
            buffered_end_offset)
};

struct SizeRequest {
  static constexpr MessageType kType = 28;
  using Reply = SizeReply;
  FileId file = 0;
  // The server first applies the metadata service's file events up to this revision.
  Revision min_revision = 0;
  bool allows_provisional = false;
  // Announces an append. Each write is then in the reply, or gets this range in its WriteAck.
  std::optional<AppendAnnouncement> append;
  // The client reports no later time of the file without another request. 0 if it reports none.
  std::int64_t client_time_ns = 0;
  SF_FIELDS(file, min_revision, allows_provisional, append, client_time_ns)
};

// Opens a read flow. Its *flow offsets* address the concatenation of `extents`. Chunk `n` covers
// the flow offsets from `n * chunk_size`; the server sends one ReadData for each, in order.
struct ReadRequest {
  static constexpr MessageType kType = 29;
  FileId file = 0;
  std::vector<Extent> extents;  // Local, ascending and disjoint.
  std::uint32_t credit_count = 0;
  std::uint32_t timeout_ms = 0;
  std::uint32_t age_us = 0;
  // Asks for referrals instead of data, so that the client can reconstruct it.
  bool prefers_referrals = false;
  // The client can reconstruct the data, so a slow server may answer Bypass.
  bool allows_bypass = false;
  // The call starts where the previous read of the handle ended, so the server may read ahead.
  bool is_sequential = false;
  std::uint64_t call_end = 0;  // The file offset at which the whole call ends.
  SF_FIELDS(file, extents, credit_count, timeout_ms, age_us, prefers_referrals, allows_bypass,
            is_sequential, call_end)
};

// A range of flow offsets whose bytes are in the payload. If `version` is not 0, the piece is a
// whole fragment of that version and `crc` is the writer's checksum. Otherwise the server computed
// `crc` after verifying the fragments that it copied from.
struct ReadPiece {
  std::uint32_t flow_offset = 0;
  std::uint32_t size = 0;
  std::uint32_t crc = 0;
  Version version = 0;
  SF_FIELDS(flow_offset, size, crc, version)
};

// A range of flow offsets that the client gets from `entry`'s delegate or parity group.
struct ReadReferral {
  std::uint32_t flow_offset = 0;
  std::uint32_t size = 0;
  std::uint32_t fragment_offset = 0;
  FragmentEntry entry;
  SF_FIELDS(flow_offset, size, fragment_offset, entry)
};

// The payload is the concatenation of `pieces`. The rest of the chunk, apart from `referrals`, is
// a hole.
struct ReadData {
  static constexpr MessageType kType = 30;
  std::vector<ReadPiece> pieces;
  std::vector<ReadReferral> referrals;
  Revision truncate_revision = 0;
  LoadReport load;
  // Of the latest truncate to less than ReadRequest::call_end, or 0.
  Revision overlapping_truncate_revision = 0;
  SF_FIELDS(pieces, referrals, truncate_revision, load, overlapping_truncate_revision)
};

// The reply's payload is the fragment's verified data. ENOENT if this server has no entry for it.
struct FetchFragmentRequest {
  static constexpr MessageType kType = 31;
  using Reply = EmptyReply;
  FileId file = 0;
  FragmentKey key;
  // Lets the home get data that it lacks from the delegate or from parity. Otherwise such a
  // fragment is ENOENT, or EIO if it is damaged.
  bool allows_recovery = false;
  bool is_background = false;
  // Part of a rebuild, which reads the log in about its order.
  bool is_sequential = false;
  SF_FIELDS(file, key, allows_recovery, is_background, is_sequential)
};

// The reply is a group of this holder that has `member`, and its payload is the verified parity.
// ENOENT if there is none.
struct FetchParityRequest {
  static constexpr MessageType kType = 32;
  using Reply = ParityGroup;
  FileId file = 0;
  FragmentKey member;
  bool is_background = false;
  std::optional<GroupId> group;  // If set, no other group of `member` is returned.
  SF_FIELDS(file, member, is_background, group)
};

struct DiskRate {
  std::uint32_t kib_per_s = 0;
  std::uint32_t requests_per_s = 0;  // Flushes, or reads that miss the cache.
  SF_FIELDS(kib_per_s, requests_per_s)
};

struct StallReport {
  // The recent share of the time in which the server's process or disk was stalled.
  std::uint32_t stalled_permille = 0;
  // The highest values of any second since the server's start.
  DiskRate peak_write_rate;
  DiskRate peak_read_rate;
  SF_FIELDS(stalled_permille, peak_write_rate, peak_read_rate)
};

struct PingReply {
  LoadReport write_load;
  LoadReport read_load;
  StallReport stalls;
  SF_FIELDS(write_load, read_load, stalls)
};

// Answered at once, also without a lease.
struct PingRequest {
  static constexpr MessageType kType = 33;
  using Reply = PingReply;
  SF_FIELDS()
};

}  // namespace stripeflow
