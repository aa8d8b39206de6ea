#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/function.h"
#include "base/result.h"

namespace stripeflow {

// New values by key. Nullopt deletes the key.
using IndexBatch = std::map<std::string, std::optional<std::string>, std::less<>>;

// A consistent view of an Index. It is created, used and destroyed within one Executor job or
// callback of the loop.
class IndexSnapshot {
 public:
  // Returns false to end the scan. It may read from the same snapshot.
  using Visitor = Function<bool(std::string_view key, std::string_view value)>;

  virtual ~IndexSnapshot() = default;

  virtual Result<std::optional<std::string>> Get(std::string_view key) = 0;
  // Visits the keys from `begin` up to but excluding `end`, in bytewise order.
  virtual Status Scan(std::string_view begin, std::string_view end, const Visitor& visitor) = 0;
  // A hint that several scans within this range will follow, possibly on later snapshots.
  virtual Status Prefetch(std::string_view /*begin*/, std::string_view /*end*/) { return {}; }
};

// An ordered key-value store without a write-ahead log. Its methods block and are thread-safe.
// Damage gives kIndexDamagedError or EIO, never a missing key or an older value.
class Index {
 public:
  virtual ~Index() = default;

  virtual std::unique_ptr<IndexSnapshot> TakeSnapshot() = 0;
  // For the event loop. A call of the snapshot fails with EWOULDBLOCK if it needs the disk, or once
  // the calls have read more than a few entries. Null if there is no such snapshot now.
  virtual std::unique_ptr<IndexSnapshot> TakeNonBlockingSnapshot() { return nullptr; }
  // Atomic. A crash keeps a prefix of the batches, which includes all those before the last Flush.
  virtual Status Write(const IndexBatch& batch) = 0;
  // Write, for the event loop. Returns false, without any effect, if that could block.
  virtual bool TryWrite(const IndexBatch& /*batch*/) { return false; }
  virtual Status Flush() = 0;
  // Reads the stored entries from the disk, and rewrites the files that only opening reads.
  virtual Status Scrub() { return {}; }
  // The free space that a compaction of the whole index, after all of it is deleted, still needs.
  virtual std::uint64_t GetCompactionSize() { return 0; }
  // Frees the space of deleted entries if they are a large part of the index.
  virtual Status CompactDeletedEntries() { return {}; }
};

}  // namespace stripeflow
