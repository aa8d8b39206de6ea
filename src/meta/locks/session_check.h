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

// Returns whether `session` has answered `probe`. A probe of another session is replaced first.
inline Task<Result<bool>> PollProbe(KeyValueStore& store, SessionId session, SessionProbe& probe) {
  if (probe.session == session) {
    const std::string key = kProbeAnswers.GetKey(session);
    SF_CO_ASSIGN_OR_RETURN(const auto answer, co_await ReadValue<ProbeAnswer>(store, key));
    co_return answer.value.probe_revision >= probe.revision;
  }
  Operation operation(store, /*is_retry=*/false);
  const Status status = co_await RequireOpenSession(operation, session);
  if (status.code() == kSessionLostError) co_return false;
  SF_CO_RETURN_IF_ERROR(status);
  operation.Write(kSessionProbes.GetKey(session), Marker());
  const Result<Revision> revision = co_await operation.Commit();
  if (IsConflict(revision.status())) co_return false;
  SF_CO_RETURN_IF_ERROR(revision);
  probe = {session, *revision};
  co_return false;
}

}  // namespace stripeflow::meta
