#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>

#include "base/codec.h"
#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/version.h"

namespace stripeflow {

// An entry of etcd's replicated log. Raft elects the member whose last entry compares highest.
struct RaftEntryId {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  SF_FIELDS(term, index)
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the defaulted operator.
  auto operator<=>(const RaftEntryId&) const = default;
};

// A transaction that has changed more than leases. Each process of a metadata service rewrites a
// key of its own with each change, so the writes of others to an old etcd cannot hide that it is
// lost.
struct EtcdChange {
  std::uint64_t generation = 0;
  Revision revision = 0;
  std::uint64_t writer_id = 0;
  SF_FIELDS(generation, revision, writer_id)
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the defaulted operator.
  auto operator<=>(const EtcdChange&) const = default;
};

// An entry that etcd has committed, so every majority of current members has a log that reaches it.
// A restore starts a new log, so the fields before `entry` decide which progress is the later one.
struct EtcdProgress {
  std::uint64_t cluster_id = 0;  // 0 if no progress is known.
  std::uint64_t generation = 0;
  Revision revision = 0;
  RaftEntryId entry;
  EtcdChange last_change;
  // The last known entry of a log that was found to be rolled back since `last_change`, or zero.
  RaftEntryId rolled_back_entry;
  SF_FIELDS(cluster_id, generation, revision, entry, last_change, rolled_back_entry)
  bool operator==(const EtcdProgress&) const = default;

  bool IsAfter(const EtcdProgress& other) const {
    return std::tie(generation, revision, entry) >
           std::tie(other.generation, other.revision, other.entry);
  }
  // Takes the later entry and, within one cluster, the later change. Returns whether `other` has
  // the later entry.
  bool Merge(const EtcdProgress& other) {
    const EtcdProgress previous = *this;
    if (other.IsAfter(previous)) *this = other;
    if (previous.cluster_id == other.cluster_id) {
      std::tie(last_change, rolled_back_entry) =
          std::max(std::pair(previous.last_change, previous.rolled_back_entry),
                   std::pair(other.last_change, other.rolled_back_entry));
    }
    return other.IsAfter(previous);
  }
};

struct ExchangeEtcdProgressReply {
  EtcdProgress progress;
  bool requires_save = false;  // The server must save it before its next request.
  SF_FIELDS(progress, requires_save)
};

// From a storage server to each metadata service, which answers without etcd. The reply is the
// later of their progress. The service delays it for up to a second if that is the server's own.
struct ExchangeEtcdProgressRequest {
  static constexpr MessageType kType = 188;
  using Reply = ExchangeEtcdProgressReply;
  EtcdProgress progress;
  ServerId server = 0;
  std::optional<EtcdChange> saved_change;  // Unset if the server cannot save progress.
  SF_FIELDS(progress, server, saved_change)
};

}  // namespace stripeflow
