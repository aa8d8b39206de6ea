#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/meta_types.h"
#include "protocol/process_identity.h"

// Client sessions and cluster-wide advisory locks. Use them through MetaSession.
namespace stripeflow {

// Locks of different kinds never conflict, as on Linux. kAppend serializes O_APPEND writes.
enum class LockKind : std::uint8_t { kFcntl, kFlock, kAppend };
enum class LockMode : std::uint8_t { kUnlocked, kShared, kExclusive };

inline constexpr std::uint64_t kLockToEnd = std::numeric_limits<std::uint64_t>::max();

// The bytes [start, end) for one owner, which is the pair (`session`, `owner`).
struct FileLock {
  LockKind kind = LockKind::kFcntl;
  LockMode mode = LockMode::kUnlocked;
  std::uint64_t start = 0;
  std::uint64_t end = kLockToEnd;
  std::uint64_t owner = 0;
  std::uint32_t pid = 0;  // 0 if it is unknown, and for an open file description lock.
  SessionId session = 0;
  bool operator==(const FileLock&) const = default;
  SF_FIELDS(kind, mode, start, end, owner, pid, session)
};

inline Status MakeSessionLostError(SessionId session) {
  return MakeError(kSessionLostError, "session={:x} has expired and its locks are released",
                   session);
}

struct OpenSessionReply {
  std::uint32_t lease_duration_ms = 0;
  SF_FIELDS(lease_duration_ms)
};

struct OpenSessionRequest {
  static constexpr MessageType kType = 192;
  using Reply = OpenSessionReply;
  SessionId session = 0;
  ProcessIdentity owner;
  RequestId request_id;
  SF_FIELDS(session, owner, request_id)
};

struct RenewSessionReply {
  bool has_lost_locks = false;
  Revision probe_revision = 0;  // Of the session's latest SessionProbe.
  SF_FIELDS(has_lost_locks, probe_revision)
};

// An expired session has lost its locks for good, but can be renewed for as long as it has orphans.
// After that the result is kSessionLostError.
struct RenewSessionRequest {
  static constexpr MessageType kType = 193;
  using Reply = RenewSessionReply;
  SessionId session = 0;
  Revision answered_probe_revision = 0;  // The highest `probe_revision` of the earlier replies.
  SF_FIELDS(session, answered_probe_revision)
};

// Releases the session's locks and orphans.
struct CloseSessionRequest {
  static constexpr MessageType kType = 194;
  using Reply = EmptyReply;
  SessionId session = 0;
  SF_FIELDS(session)
};

struct SilentSession {
  SessionId id = 0;
  ProcessIdentity owner;
  SF_FIELDS(id, owner)
};

struct SilentSessionList {
  static constexpr std::size_t kMaxSize = 1024;
  std::vector<SilentSession> sessions;
  SF_FIELDS(sessions)
};

// Lists, by id, the expired sessions that have orphans and are not being renewed.
struct ListSilentSessionsRequest {
  static constexpr MessageType kType = 197;
  using Reply = SilentSessionList;
  std::optional<ProcessIdentity> host_process;  // Selects the sessions of its host.
  SessionId after_id = 0;
  SF_FIELDS(host_process, after_id)
};

struct LockReply {
  std::optional<FileLock> conflict;  // A lock of another owner that is in the way.
  SF_FIELDS(conflict)
};

// Sets the mode of a range unless there is a conflict. A session has one such request in flight,
// and the service ignores any whose `sequence` is not the highest that it has seen.
struct SetLockRequest {
  static constexpr MessageType kType = 195;
  using Reply = LockReply;
  FileId file = 0;
  FileLock lock;
  std::uint64_t sequence = 0;
  std::uint32_t uid = 0;  // The user for which a mount acquires the lock.
  SF_FIELDS(file, lock, sequence, uid)
};

// Asks whether the process of `session` is alive. It learns `revision` only from the reply to a
// renewal, so no message that it sent before the probe can answer it.
struct SessionProbe {
  SessionId session = 0;
  Revision revision = 0;
  SF_FIELDS(session, revision)
};

struct TestLockReply {
  std::optional<FileLock> conflict;
  // If set, the holder of `conflict` may be dead, and the client repeats the request with this.
  std::optional<SessionProbe> pending_probe;
  SF_FIELDS(conflict, pending_probe)
};

// Changes no lock.
struct TestLockRequest {
  static constexpr MessageType kType = 196;
  using Reply = TestLockReply;
  FileId file = 0;
  FileLock lock;
  // Delays the reply for a fraction of a second, or until the conflict has ended.
  bool waits = false;
  SessionProbe probe;
  SF_FIELDS(file, lock, waits, probe)
};

}  // namespace stripeflow
