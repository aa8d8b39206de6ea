#pragma once

#include <vector>

#include "protocol/meta_membership_messages.h"

// The short lease, which lets a silent server fail over before its lease has run out. A server that
// has named guarantors answers only within its failover timeout of a renewal in etcd or of a
// guarantee. The model is specs/short_lease.pml.
namespace stripeflow {

inline constexpr Duration kMinFailoverTimeout = 2 * kHeartbeatInterval;
inline constexpr std::size_t kMaxGuarantorCount = 3;

// How long others wait for a `duration` that its holder measures on a clock with another rate.
inline Duration AddClockMargin(Duration duration) { return duration + duration / 10; }

// A guarantor keeps its state in memory, so it answers only for its own incarnation.
struct ServerIncarnation {
  ServerId server = 0;
  Incarnation incarnation = 0;
  SF_FIELDS(server, incarnation)

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the generated comparison with 0.
  auto operator<=>(const ServerIncarnation&) const = default;
};

// From a server to the metadata service, which stores it unless it has a higher `sequence`.
struct SetGuarantorsRequest {
  static constexpr MessageType kType = 430;
  using Reply = EmptyReply;
  ServerIncarnation holder;
  std::uint64_t sequence = 0;
  std::uint32_t failover_timeout_ms = 0;
  // Empty if the server uses its whole lease without guarantees.
  std::vector<ServerIncarnation> guarantors;
  SF_FIELDS(holder, sequence, failover_timeout_ms, guarantors)
};

// From a server whose renewal is late. A reply lets it answer within its lease for
// `failover_timeout_ms` after it sent the request. EPERM after a RevokeGuaranteeRequest.
struct GuaranteeRequest {
  static constexpr MessageType kType = 431;
  using Reply = EmptyReply;
  ServerIncarnation holder;
  ServerIncarnation guarantor;
  std::uint32_t failover_timeout_ms = 0;
  SF_FIELDS(holder, guarantor, failover_timeout_ms)
};

// From a metadata service. A reply promises that `holder` has no guarantee from `guarantor`, and
// gets none for a lease duration. EBUSY while it has one.
struct RevokeGuaranteeRequest {
  static constexpr MessageType kType = 432;
  using Reply = EmptyReply;
  ServerIncarnation holder;
  ServerIncarnation guarantor;
  SF_FIELDS(holder, guarantor)
};

}  // namespace stripeflow
