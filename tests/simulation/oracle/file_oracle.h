#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/layout.h"
#include "simulation/oracle/pattern.h"

namespace stripeflow::simulation {

// Orders the starts and returns of all calls of a run, from 1.
using Tick = std::uint64_t;
inline constexpr Tick kNever = std::numeric_limits<Tick>::max();

// A call that changes a file. The pattern of a write is its `start`.
struct Mutation {
  enum class Type : std::uint8_t { kWrite, kExtend, kTruncate };

  Type type = Type::kWrite;
  std::vector<Extent> extents;  // Of a write: ascending and disjoint.
  std::uint64_t size = 0;       // The end of a write, or the new file size.
  std::uint64_t client_id = 0;  // Overlapping writes of one client take effect in order.
  Tick start = 0;
  Tick end = kNever;  // When the call returned or its client died.
  bool is_acknowledged = false;
};

// A call that returned bytes or a size.
struct Query {
  Tick start = 0;
  Tick end = 0;
  // Whether what earlier queries saw of unacknowledged writes must still be there.
  bool is_monotonic = true;
};

// Decides which bytes and sizes one file may show, from the history of its calls.
//
// Each byte is a register. A mutation is *settled* once it has returned, with any result, or was
// read. It is *effective* once it was acknowledged or read. A query must not see a mutation that
// was settled before the start of one that was effective before the query started. So a failed
// write may appear at any time, but never on top of a write that started after it returned.
// Bytes of an acknowledged write that were once past the size never appear again.
class FileOracle {
 public:
  FileOracle();

  // The caller sets `end` and `is_acknowledged` in the result, which stays valid.
  Mutation& AddMutation(Mutation mutation);

  // These return an error that describes the violation, and remember what the query has seen.
  Status CheckBytes(const Query& query, std::uint64_t offset, ByteView bytes);
  // The query has shown that the size is from `minimum` to `maximum`.
  Status CheckSize(const Query& query, std::uint64_t minimum, std::uint64_t maximum);

  // Whether a read of `ranges` that starts at `time` may see a write that was not yet acknowledged.
  bool HasUnacknowledgedWrite(const std::vector<Extent>& ranges, Tick time);

 private:
  struct Observation {
    Extent range;
    Tick time = 0;
  };
  struct Entry : Mutation {
    std::vector<Observation> observations;  // Only made before an acknowledgement.
    // The bytes of an acknowledged write that a query has found to lie past the size.
    std::optional<Observation> truncated_part;
  };

  std::vector<std::uint64_t> ListBoundaries(Extent range) const;
  std::vector<Entry*> ListByteCandidates(const Query& query, std::uint64_t offset);
  Status CheckInterval(const Query& query, std::uint64_t offset, ByteView bytes);
  void RecordTruncatedParts(const Query& query, std::uint64_t maximum_size);
  std::uint64_t ComputeMinimumSize(const Query& query) const;
  std::vector<Entry*> ListSizeCandidates(const Query& query);
  std::string DescribeBytes(std::uint64_t offset, ByteView bytes) const;

  std::deque<Entry> entries_;  // By start. The first is the file's creation, as a truncate.
};

}  // namespace stripeflow::simulation
