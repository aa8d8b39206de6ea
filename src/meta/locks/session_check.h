#pragma once

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// Returns kSessionLostError if session `id` has ended. Otherwise `operation` commits only before
// that end.
inline Task<Status> RequireOpenSession(Operation& operation, SessionId id) {
  const std::string key = kSessions.GetKey(id);
  SF_CO_ASSIGN_OR_RETURN(const auto session,
                         co_await ReadValue<SessionRecord>(operation.store(), key));
  if (!session.exists()) co_return MakeSessionLostError(id);
  operation.Watch(key, Comparison::kAnyExisting);
  co_return Status();
}

}  // namespace stripeflow::meta
