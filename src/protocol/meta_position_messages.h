#pragma once

#include <compare>
#include <cstdint>

#include "base/codec.h"
#include "net/frame.h"
#include "protocol/version.h"

namespace stripeflow {

// An entry of etcd's replicated log. Raft elects the member whose last entry compares highest.
struct RaftPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  SF_FIELDS(term, index)
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the defaulted operator.
  auto operator<=>(const RaftPosition&) const = default;
};

// An entry that etcd has committed, so every majority of current members has a log that reaches it.
// A restore starts a new log, so the fields before `entry` decide which position is the later one.
struct EtcdPosition {
  std::uint64_t cluster_id = 0;  // 0 if no position is known.
  std::uint64_t generation = 0;
  Revision revision = 0;
  RaftPosition entry;
  SF_FIELDS(cluster_id, generation, revision, entry)
  bool operator==(const EtcdPosition&) const = default;

  bool IsAfter(const EtcdPosition& other) const {
    return std::tie(generation, revision, entry) >
           std::tie(other.generation, other.revision, other.entry);
  }
};

// From a storage server to each metadata service, which answers without etcd. The reply is the
// later of their positions. The service delays it for up to a second if that is the server's own.
struct ExchangeEtcdPositionRequest {
  static constexpr MessageType kType = 188;
  using Reply = EtcdPosition;
  EtcdPosition position;
  SF_FIELDS(position)
};

}  // namespace stripeflow
