#pragma once

#include <vector>

#include "etcd/key_value_store.h"

namespace stripeflow::meta {

// Finds the revision of the last change that the result of a transaction can show. A rollback of
// etcd to that revision or a later one leaves the result true. See specs/lookup_revision.pml.
class ShownRevisionFinder {
 public:
  explicit ShownRevisionFinder(const Transaction& transaction);

  // `result` must be applied.
  Revision FindRevision(const TransactionResult& result) const;

 private:
  bool reads_only_keys_;
  std::vector<FileId> directories_;  // For each read of an entry, or else 0.
};

// Passes the transactions of one lookup to `store`, and keeps the last revision that they show.
class ShownRevisionTracker final : public KeyValueStore {
 public:
  explicit ShownRevisionTracker(KeyValueStore& store) : store_(store) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;
  Revision shown_revision() const { return shown_revision_; }

 private:
  KeyValueStore& store_;
  Revision shown_revision_ = 0;
};

}  // namespace stripeflow::meta
