#pragma once

#include <optional>
#include <set>

#include "base/event_loop.h"
#include "base/result.h"
#include "base/task.h"
#include "protocol/layout.h"
#include "protocol/version.h"

namespace stripeflow {

// Bounds the number of replies that wait while a position cannot be published.
inline constexpr Duration kPublicationTimeout = 10s;

// What the redundancy module needs from the server that contains it.
class RedundancyHost {
 public:
  virtual ~RedundancyHost() = default;

  // A new version, above all earlier ones.
  virtual Version AllocateVersion() = 0;
  // The highest version so far.
  virtual Version GetLastVersion() const = 0;
  // Fragments and location records of this home below this version are durably refused.
  virtual Version GetVersionFloor() const = 0;
  // Records that the bytes of `file` change now without a client's request, and revokes its read
  // leases. Returns when they have expired.
  virtual TimePoint AnnounceChange(FileId file) = 0;
  // Tells the mounts that have pages of `file` of such a change to the local offsets of `range`.
  // Call it once reads return the new bytes.
  virtual void SendPageNotices(FileId file, Extent range) = 0;
  // The delegates of this home's fragments in `file` whose writes may have stored no group yet.
  // Nullopt if they are unknown.
  virtual std::optional<std::set<ServerId>> ListUnconfirmedDelegates(FileId file) const = 0;
  // Applies every deletion and truncate that was committed before the call.
  virtual Task<Status> SyncFileEvents() = 0;
  // The same, unless the events up to `revision` are applied already.
  virtual Task<Status> WaitForFileEvents(Revision revision) = 0;
  // Applies a cluster view that is newer than the call.
  virtual Task<Status> RefreshView() = 0;
  // Waits until no rollback of the committed records can go undetected, or returns kRetryError.
  virtual Task<Status> WaitUntilPublished(TimePoint deadline) = 0;
  // Ends the PendingRepair at the metadata service, and publishes the current log position with it.
  virtual Task<Status> FinishRepair() = 0;
};

}  // namespace stripeflow
