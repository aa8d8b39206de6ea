#pragma once

#include <cstdint>

#include "base/event_loop.h"
#include "etcd/key_value_store.h"
#include "protocol/meta_space_messages.h"

namespace stripeflow::meta {

// In the order in which they are refused as etcd fills.
enum class WriteClass : std::uint8_t {
  kCreation,     // Adds a name.
  kOutcomeOnly,  // Changes nothing, but stores the outcome of a request.
  kChange,       // Adds a lock, or leaves revisions behind until they are compacted.
  kDeletion,     // Frees more than it writes, once it is compacted.
};

// `transaction` is that of a mutation, without its outcome.
WriteClass ClassifyWrites(const Transaction& transaction);

// Keeps the writes that users cause below etcd's quota, at which it would refuse the leases too.
class SpaceLimiter {
 public:
  static constexpr Duration kPollInterval = 250ms;

  SpaceLimiter(const Clock& clock, KeyValueDatabase& database)
      : clock_(clock), database_(database) {}

  // Measures the database, and compacts it when it has grown or while writes are refused.
  Task<Status> Poll();
  // The last measurement, plus an estimate of the writes since.
  MetadataSpace GetSpace() const;

  // ENOSPC if there is no room for such a write. A deletion gets kMetaUnavailableError instead,
  // because only outcomes and old revisions, which expire, can fill etcd that far.
  Status CheckRoom(WriteClass write_class);
  // Counts an admitted transaction until the next measurement includes it.
  void NoteWrites(const Transaction& transaction);

 private:
  const Clock& clock_;
  KeyValueDatabase& database_;
  MetadataSpace measured_;
  // Written since the last two polls began. etcd commits its database every 100 ms.
  std::uint64_t current_bytes_ = 0;
  std::uint64_t previous_bytes_ = 0;
  std::uint64_t min_used_bytes_ = UINT64_MAX;  // Since the last compaction.
  bool has_refused_ = false;
  TimePoint next_compaction_time_;
};

}  // namespace stripeflow::meta
