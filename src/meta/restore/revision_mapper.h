#pragma once

#include <vector>

#include "etcd/key_value_store.h"

namespace stripeflow::meta {

// Adds an offset to the revisions of `database`, because etcd 3.4.23 cannot set its revision.
//
// The transaction that creates a key of kRevisionFloors has at least the revision in that key, and
// later ones continue from there. Only its own result still shows the earlier offset. Each
// transaction reads those keys, so its result is mapped as in the database that has executed it.
class RevisionMapper final : public KeyValueDatabase {
 public:
  static constexpr Revision kMaxFloor = Revision{1} << 60;

  explicit RevisionMapper(KeyValueDatabase& database) : database_(database) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;
  Task<Result<DatabaseStatus>> GetStatus() override;
  Task<Status> Compact(Revision revision) override {
    return database_.Compact(UnmapRevision(revision));
  }
  void AnnounceProgress(const EtcdProgress& progress) override {
    database_.AnnounceProgress(progress);
  }

 private:
  struct Floor {
    Revision database_revision = 0;
    Revision revision = 0;
  };

  Revision MapRevision(Revision database_revision) const;
  // Returns the lowest revision of the database that maps to `revision` or above.
  Revision UnmapRevision(Revision revision) const;

  KeyValueDatabase& database_;
  // As of the latest result. RollbackGuard's comparisons fail if a restore has outdated them.
  std::vector<Floor> floors_;
};

}  // namespace stripeflow::meta
