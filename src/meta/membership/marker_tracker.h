#pragma once

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// The revisions of kMembershipKey and kLastEventKey.
struct MarkerRevisions {
  Revision view_revision = 0;
  Revision event_revision = 0;
};

// Adds reads of both markers to each write, so that a heartbeat needs no round trip after its
// commit.
class MarkerTracker final : public KeyValueStore {
 public:
  explicit MarkerTracker(KeyValueStore& store) : store_(store) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;
  // Returns the markers as of `commit_revision` or later, which is that of a write through this
  // store.
  Task<Result<MarkerRevisions>> ReadMarkers(Revision commit_revision);

 private:
  KeyValueStore& store_;
  Revision revision_ = 0;  // Of the write whose result arrived last.
  MarkerRevisions markers_;
};

}  // namespace stripeflow::meta
