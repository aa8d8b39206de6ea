#pragma once

#include "protocol/peer_messages.h"

// Calls between the acting owner of a shard and the other servers of a file.
namespace stripeflow {

struct ShardListing {
  // Read after `entries`, so it has every deletion or truncate that has removed one.
  FileState state;
  // kMissing for a member of a group, with this server as its holder, and kRemote for a copy.
  std::vector<FragmentEntry> entries;
  // Only with several parity rows: for each entry, the id of its row, or 0 for a copy.
  std::vector<GroupId> row_ids;
  // The longest distance from first to last byte among the visited fragments, reported or not.
  std::uint64_t max_span = 0;
  std::optional<WindowBound> next;  // Keys from here on were not visited.
  // `state` has only the first of the requested truncates, and the other fields are empty.
  bool has_more_truncates = false;
  SF_FIELDS(state, entries, row_ids, max_span, next, has_more_truncates)
};

// Asks what a server knows of the fragments of one shard in one file.
struct ShardQuery {
  FileId file = 0;
  ServerId shard = 0;
  // The server first applies the file events up to this revision.
  Revision min_revision = 0;
  // Truncates up to this revision are left out of the reply.
  Revision known_truncate_revision = 0;
  WindowRange keys;  // To visit.
  // Only fragments that start before the end of this local range and end after its start are
  // reported, and the visit stops soon after `max_entry_count` of them.
  Extent range;
  std::uint32_t max_entry_count = 0;
  LogPosition position = 0;  // Members that the home acknowledged up to here are left out.
  SF_FIELDS(file, shard, min_revision, known_truncate_revision, keys, range, max_entry_count,
            position)
};

inline constexpr std::size_t kMaxShardQueryCount = 64;

struct ListShardReply {
  Incarnation incarnation = 0;
  bool has_absent_disk = false;  // The server is an acting owner whose disk is not rebuilt.
  std::optional<RecordLoss> loss;
  // The groups that passes had begun to free in this incarnation, at the end of the listing.
  std::uint64_t freed_group_count = 0;
  std::vector<ShardListing> listings;  // For the first queries: as many as fit, and at least one.
  SF_FIELDS(incarnation, has_absent_disk, loss, freed_group_count, listings)
};

// Fences the incarnations before `dependencies`, which include the shard's epoch, and answers the
// queries. A server answers even while it is unproven.
struct ListShardRequest {
  static constexpr MessageType kType = 100;
  using Reply = ListShardReply;
  std::vector<Dependency> dependencies;
  std::vector<ShardQuery> queries;  // From 1 to kMaxShardQueryCount.
  SF_FIELDS(dependencies, queries)
};

struct RelocationOrder {
  FragmentKey key;
  ServerId delegate = kNoServer;  // For a new copy, if one is needed.
  bool replaces_copy = false;     // The present delegate leaves no domain for the parity.
  SF_FIELDS(key, delegate, replaces_copy)
};

struct Relocation {
  RepairOutcome outcome = RepairOutcome::kAbsent;
  ServerId delegate = kNoServer;  // With kReadable: the server that has an intact copy.
  SF_FIELDS(outcome, delegate)
};

struct RelocateReply {
  std::vector<Relocation> relocations;  // One for each order.
  SF_FIELDS(relocations)
};

// The RepairFragmentsRequest of a pass to an acting owner: makes sure that delegates store the
// fragments. A home whose disk is full gets it for those whose delegate is absent or full, and
// answers kFencedError in release 0.5.0.
struct RelocateRequest {
  static constexpr MessageType kType = 103;
  using Reply = RelocateReply;
  FileId file = 0;
  std::vector<RelocationOrder> orders;
  SF_FIELDS(file, orders)
};

// What the clients of a delegate leave to a rebuild.
enum class ClientLoad : std::uint8_t { kNone, kAllowsMoreCopies, kNeedsFewerCopies };

struct StoreCopyReply {
  ClientLoad load = ClientLoad::kNone;
  SF_FIELDS(load)
};

// Makes the server a delegate: it fetches the fragment from its home, which reconstructs it, and
// stores a copy.
struct StoreCopyRequest {
  static constexpr MessageType kType = 101;
  using Reply = StoreCopyReply;
  FileId file = 0;
  Fragment fragment;
  SF_FIELDS(file, fragment)
};

// Merges `state` into the server's durable state of the file.
struct MergeStateRequest {
  static constexpr MessageType kType = 102;
  using Reply = EmptyReply;
  FileId file = 0;
  FileState state;
  SF_FIELDS(file, state)
};

struct ReachabilityReply {
  bool is_reachable = false;
  SF_FIELDS(is_reachable)
};

// Whether `server` accepts a connection from the receiver within a quarter of a lease.
struct ReachabilityRequest {
  static constexpr MessageType kType = 99;
  using Reply = ReachabilityReply;
  ServerId server = 0;
  SF_FIELDS(server)
};

}  // namespace stripeflow
