#pragma once

#include <cerrno>
#include <cstdint>

#include "base/codec.h"
#include "base/event_loop.h"
#include "protocol/version.h"

// Definitions that all messages of the metadata service share.
namespace stripeflow {

// The service cannot reach etcd, or too few servers are live. The client retries.
inline constexpr int kMetaUnavailableError = EHOSTDOWN;
// The state that a mutation is conditional on has changed, and the mutation did nothing.
inline constexpr int kPreconditionError = EBADE;
// The client session has expired, and its locks are released.
inline constexpr int kSessionLostError = ENOLCK;
// No copy of a mutation was applied or ever will be, because its RequestId is outdated.
inline constexpr int kOutdatedEpochError = EBADR;

// A client repeats one mutation for at most this long. The service keeps its result for longer.
inline constexpr Duration kMaxMutationRetryTime = 2min;

// Identifies one mutation across retries. MetaClient::Call assigns it.
struct RequestId {
  std::uint64_t client_id = 0;  // Random.
  std::uint64_t sequence = 0;
  // The mutation applies only while this is the current epoch. The services start a new one before
  // they delete an outcome, so no copy of a request can outlive its outcome.
  Revision epoch = 0;
  bool operator==(const RequestId&) const = default;
  SF_FIELDS(client_id, sequence, epoch)
};

// Identifies a client session. Random and never 0.
using SessionId = std::uint64_t;

}  // namespace stripeflow
