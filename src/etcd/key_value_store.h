#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/result.h"
#include "base/task.h"
#include "protocol/etcd_progress_messages.h"
#include "protocol/meta_space_messages.h"
#include "protocol/version.h"

namespace stripeflow {

// Bounds each list of the Transaction of an operation, or of a batch of them.
inline constexpr std::size_t kMaxTransactionOperationCount = 4096;
// etcd's `--max-txn-ops`, with room for what the layers of stores add.
inline constexpr std::size_t kMaxEtcdOperationCount = kMaxTransactionOperationCount + 8;

// Never written. Its deletion makes a transaction go through etcd's log, adds no revision, and is
// allowed in a full database.
inline constexpr const char* kAbsentKey = "/stripeflow/absent";

struct KeyValue {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the last put.
  Revision creation_revision = 0;
  bool operator==(const KeyValue&) const = default;
};

// The keys in [`key`, `end`), or only `key` if `end` is empty.
struct KeyRange {
  std::string key;
  std::string end;
  std::uint32_t limit = 0;  // For reads: at most this many keys, unless 0.
};

struct RangeResult {
  std::vector<KeyValue> entries;  // By key.
  bool has_more = false;
  std::uint64_t total_count = 0;  // Of the keys in the range, whatever the limit.
};

// Holds if the last put of `key` has `revision`. A missing key has revision 0.
struct Comparison {
  static constexpr Revision kAnyExisting = -1;
  std::string key;
  Revision revision = 0;
  bool is_lower_bound = false;  // A later revision satisfies it too.
  // If set, it holds instead if `key` exists with this value, and `revision` must be 0.
  std::optional<std::string> value;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang 14 misreads the generated comparison with 0.
  auto operator<=>(const Comparison&) const = default;
  // `entry` is null if the key is missing.
  bool IsSatisfiedBy(const KeyValue* entry) const {
    if (entry == nullptr) return revision == 0 && !value;
    if (value) return entry->value == *value;
    if (is_lower_bound) return entry->revision >= revision;
    return revision == kAnyExisting || revision == entry->revision;
  }
};

struct Put {
  std::string key;
  std::string value;
  // It only gives the key a new revision. A comparison must ensure that the key exists.
  bool keeps_value = false;
};

// Atomic. If all `comparisons` hold, it runs `reads` and then the writes, which share one new
// revision. No key may be written twice.
struct Transaction {
  std::vector<Comparison> comparisons;
  std::vector<KeyRange> reads;
  std::vector<Put> puts;
  std::vector<KeyRange> deletions;
  // Unless 0, a transaction without writes may read any state from this committed revision on.
  Revision min_revision = 0;

  bool has_writes() const { return !puts.empty() || !deletions.empty(); }
  bool has_range_reads() const {
    return std::ranges::any_of(reads, [](const KeyRange& range) { return !range.end.empty(); });
  }
};

struct TransactionResult {
  bool is_applied = false;
  // The store's revision afterwards, which is that of the transaction's writes.
  Revision revision = 0;
  std::vector<RangeResult> ranges;  // One for each read, if `is_applied`.
  std::uint64_t term = 0;           // Changes with each election of a leader.
};

// The part of etcd that the metadata service uses, for one event loop.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // Finishes in bounded time. It is linearizable if it has writes; for others see LogOrderedStore.
  // Copies of the transaction may be executed earlier or at any later time, so a result without
  // `is_applied` proves nothing, like the error kMetaUnavailableError. Writes should falsify one of
  // the transaction's own comparisons.
  virtual Task<Result<TransactionResult>> Execute(Transaction transaction) = 0;
};

struct DatabaseStatus {
  Revision revision = 0;
  MetadataSpace space;
  RaftEntryId entry;  // Committed, and at or after the one that made `revision`.
};

// A KeyValueStore with the maintenance calls of etcd.
class KeyValueDatabase : public KeyValueStore {
 public:
  // As one member sees it.
  virtual Task<Result<DatabaseStatus>> GetStatus() = 0;
  // The mean time of the latest flushes of the leader's log, if that is known.
  virtual std::optional<Duration> GetFlushLatency() const { return std::nullopt; }
  // Starts to free the values that were replaced or deleted at or before `revision`.
  virtual Task<Status> Compact(Revision revision) = 0;
  // Starts a new term, if the database has another member to take over.
  virtual Task<Status> TransferLeadership() { co_return Status(ENOTSUP, "it has no members"); }
  // From now on sends `progress` to the members that wait to start, if the database has members.
  virtual void AnnounceProgress(const EtcdProgress& /*progress*/) {}
};

}  // namespace stripeflow
