#pragma once

#include "meta/key_value/operation.h"
#include "meta/namespace/namespace_cache.h"
#include "meta/restore/etcd_progress_sampler.h"

namespace stripeflow::meta {

inline constexpr const char* kCacheLeaseKey = "/stripeflow/cache_lease";

struct CacheLease {
  enum class State : std::uint8_t {
    kExclusive,  // Its holder is the service whose write has the key's revision.
    kRevoked,
    kShared,  // Every service that has read it is a holder, and none can write.
  };
  State state = State::kExclusive;
  SF_FIELDS(state)
};

// Answers reads of namespace keys from memory while this service holds the cache lease.
//
// Every write of such a key compares kCacheLeaseKey: with the revision of its own service's lease,
// or with 0. So only the holder can write while the key exists. Another service first revokes the
// lease, and deletes the key kTerm later. A transaction that finds the key unchanged extends the
// lease to kTerm after its own start. While nobody writes, any service may share the
// lease. See specs/cache_lease.pml and journal/metadata-cache.md.
class LeasedStore final : public KeyValueStore {
 public:
  static constexpr Duration kTerm = 20ms;

  // `store` must be linearizable.
  LeasedStore(EventLoop& loop, EtcdProgressSampler& store)
      : loop_(loop), store_(store), mutex_(loop, 1) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override;

  // Unless this is 0, no service changes the namespace before `expiry`.
  Revision shared_revision() const { return shared_revision_; }
  TimePoint expiry() const { return expiry_; }

 private:
  Task<Result<TransactionResult>> Read(Transaction transaction);
  Task<Result<TransactionResult>> Write(Transaction transaction);
  // Returns whether `result` is of a transaction under the lease that is still held.
  bool ExtendLease(const TransactionResult& result, Revision lease_revision, TimePoint start_time);
  void DropLease(Duration retry_delay);
  void NoteLeaseKey(const Stored<CacheLease>& lease, Revision store_revision);
  bool IsLeaseAvailable() const {
    return held_revision_ == 0 &&
           (!observed_lease_.exists() || observed_lease_.revision == dropped_revision_);
  }
  Revision GetCacheRevision() const {
    return held_revision_ != 0 ? held_revision_ : shared_revision_;
  }
  void AdoptSharedLease(const TransactionResult& result, TimePoint start_time);
  void DropSharedLease();
  void NoteUncachedRead();
  void NoteExclusiveRead();
  Task<> AcquireLease();
  Task<> ShareLeaseIfIdle();
  Task<Status> RemoveUnheldLease();

  EventLoop& loop_;
  EtcdProgressSampler& store_;
  NamespaceCache cache_;

  Revision held_revision_ = 0;  // Of the key, or 0 if this service does not hold the lease.
  Revision dropped_revision_ = 0;
  Revision shared_revision_ = 0;  // The same for a shared lease. At most one of the two is set.
  TimePoint expiry_;
  TransactionResult latest_result_;  // Under the lease, without its ranges.

  Stored<CacheLease> observed_lease_;
  Revision observation_revision_ = 0;
  // Of namespace keys: without a lease, or under the exclusive one since the last write.
  std::size_t read_count_ = 0;
  std::uint64_t foreign_change_count_ = 0;  // At the first of the reads without a lease.
  TimePoint next_acquisition_time_;
  TimePoint next_sharing_time_;
  Semaphore mutex_;  // Of the writes of the key.
  TaskScope acquisition_;
  TaskScope sharing_;
};

}  // namespace stripeflow::meta
