#include "meta/key_value/leased_store.h"

#include "base/scope_exit.h"

namespace stripeflow::meta {
namespace {

// A single command makes fewer, and would gain nothing from a lease.
constexpr std::size_t kReadCountBeforeAcquisition = 16;
// After more changes of other services during those reads, the lease would be revoked at once, and
// would only fail the batches that those services have in flight.
constexpr std::uint64_t kMaxForeignChangeCount = 1;
// Since the holder's last write. The next one then waits for the revocation.
constexpr std::size_t kReadCountBeforeSharing = 256;
// It allows for clocks that run at different rates.
constexpr Duration kRevocationTime = LeasedStore::kTerm * 5 / 4;
// Bounds the share of the time for which a service's lease delays the writes of the others.
constexpr Duration kDelayAfterRevocation = 10s;
constexpr Duration kDelayAfterFailure = 250ms;
// A lease is shared only after this time without a mutation, and so long after its last revocation.
constexpr Duration kIdleTimeBeforeSharing = 2 * kRevocationTime;
constexpr Duration kDelayAfterSharing = 1s;

using State = CacheLease::State;

bool WritesNamespace(const Transaction& transaction) {
  return std::ranges::any_of(transaction.deletions, IsNamespaceRange) ||
         std::ranges::any_of(transaction.puts,
                             [](const Put& put) { return IsNamespaceRange({put.key}); });
}

}  // namespace

Task<Result<TransactionResult>> LeasedStore::Execute(Transaction transaction) {
  if (WritesNamespace(transaction)) return Write(std::move(transaction));
  const bool is_read = transaction.comparisons.empty() && !transaction.has_writes();
  return is_read ? Read(std::move(transaction)) : store_.Execute(std::move(transaction));
}

Task<Result<TransactionResult>> LeasedStore::Read(Transaction transaction) {
  const TimePoint start_time = loop_.Now();
  if (held_revision_ != 0 && std::ranges::any_of(transaction.reads, IsNamespaceRange))
    NoteExclusiveRead();
  if (GetCacheRevision() != 0 && start_time < expiry_) {
    if (auto values = cache_.Find(transaction.reads)) {
      TransactionResult result = latest_result_;
      result.ranges = std::move(*values);
      co_return result;
    }
  }
  const std::vector<KeyRange> reads = transaction.reads;
  const Revision cache_revision = GetCacheRevision();
  const std::uint64_t eviction_count = cache_.eviction_count();
  transaction.reads.push_back({kCacheLeaseKey});
  Result<TransactionResult> result = co_await store_.Execute(std::move(transaction));
  if (!result.ok()) {
    // etcd may come back restored from a backup.
    DropLease(kDelayAfterFailure);
    observation_revision_ = 0;
    co_return result;
  }
  SF_CO_ASSIGN_OR_RETURN(const auto lease, DecodeStored<CacheLease>(result->ranges.back()));
  result->ranges.pop_back();
  NoteLeaseKey(lease, result->revision);
  if (lease.revision == cache_revision && ExtendLease(*result, cache_revision, start_time)) {
    cache_.AddReadResult(reads, *result, eviction_count);
  } else if (GetCacheRevision() == 0 && lease.value.state == State::kShared &&
             lease.revision == observed_lease_.revision) {
    AdoptSharedLease(*result, start_time);
  } else if (GetCacheRevision() == 0 && std::ranges::any_of(reads, IsNamespaceRange)) {
    NoteUncachedRead();
  }
  co_return result;
}

void LeasedStore::NoteUncachedRead() {
  if (store_.foreign_change_count() - foreign_change_count_ > kMaxForeignChangeCount)
    read_count_ = 0;
  if (read_count_ == 0) foreign_change_count_ = store_.foreign_change_count();
  if (++read_count_ < kReadCountBeforeAcquisition || acquisition_.size() != 0) return;
  if (IsLeaseAvailable() && loop_.Now() >= next_acquisition_time_) {
    acquisition_.Spawn(AcquireLease());
  } else if (loop_.Now() >= next_sharing_time_ && sharing_.size() == 0) {
    sharing_.Spawn(ShareLeaseIfIdle());
  }
}

// Only a shared lease is passed on to mounts.
void LeasedStore::NoteExclusiveRead() {
  if (++read_count_ >= kReadCountBeforeSharing && loop_.Now() >= next_sharing_time_ &&
      sharing_.size() == 0)
    sharing_.Spawn(ShareLeaseIfIdle());
}

Task<> LeasedStore::ShareLeaseIfIdle() {
  const Result<Stored<Marker>> mutation = co_await ReadValue<Marker>(store_, kLastMutationKey);
  const std::size_t read_count = read_count_;
  co_await SleepFor(loop_, kIdleTimeBeforeSharing);
  // The reads of a command that has ended would gain nothing.
  if (!mutation.ok() || read_count_ <= read_count) co_return;
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (shared_revision_ != 0 || observed_lease_.value.state == State::kShared) co_return;
  const Transaction write{.comparisons = {{kCacheLeaseKey, observed_lease_.revision},
                                          {kLastMutationKey, mutation->revision}},
                          .puts = {{kCacheLeaseKey, EncodeValue(CacheLease{State::kShared})}}};
  const Result<TransactionResult> result = co_await store_.Execute(write);
  if (result.ok() && result->is_applied) {
    NoteLeaseKey({{State::kShared}, result->revision}, result->revision);
  } else {
    next_sharing_time_ = loop_.Now() + kDelayAfterFailure;
  }
}

void LeasedStore::AdoptSharedLease(const TransactionResult& result, TimePoint start_time) {
  cache_.Clear();
  shared_revision_ = observed_lease_.revision;
  latest_result_ = {.is_applied = true, .revision = result.revision, .term = result.term};
  expiry_ = start_time + kTerm;
}

void LeasedStore::DropSharedLease() {
  if (shared_revision_ == 0) return;
  DropLease(Duration::zero());
  next_sharing_time_ = loop_.Now() + kDelayAfterSharing;
}

Task<Result<TransactionResult>> LeasedStore::Write(Transaction transaction) {
  if (held_revision_ == 0 && (observed_lease_.exists() || acquisition_.size() != 0)) {
    SF_CO_RETURN_IF_ERROR(co_await RemoveUnheldLease());
  }
  const TimePoint start_time = loop_.Now();
  const Revision held_revision = held_revision_;
  transaction.comparisons.push_back({kCacheLeaseKey, held_revision});
  if (held_revision == 0) co_return co_await store_.Execute(std::move(transaction));

  read_count_ = 0;
  std::optional<Revision> revision;
  cache_.BeginWrite(transaction);
  const ScopeExit end_write([&] {
    cache_.EndWrite(transaction, revision);
    // A copy of the transaction may be applied at any time, but not under another lease.
    if (!revision && held_revision_ == held_revision) DropLease(kDelayAfterFailure);
  });
  Result<TransactionResult> result = co_await store_.Execute(transaction);
  if (result.ok() && result->is_applied && ExtendLease(*result, held_revision, start_time)) {
    revision = result->revision;
  }
  co_return result;
}

bool LeasedStore::ExtendLease(const TransactionResult& result, Revision lease_revision,
                              TimePoint start_time) {
  if (lease_revision == 0 || lease_revision != GetCacheRevision()) return false;
  if (result.term != latest_result_.term) {
    DropLease(kDelayAfterFailure);
    return false;
  }
  expiry_ = std::max(expiry_, start_time + kTerm);
  latest_result_.revision = std::max(latest_result_.revision, result.revision);
  return true;
}

void LeasedStore::DropLease(Duration retry_delay) {
  if (held_revision_ != 0) dropped_revision_ = std::exchange(held_revision_, 0);
  shared_revision_ = 0;
  cache_.Clear();
  read_count_ = 0;
  next_acquisition_time_ = std::max(next_acquisition_time_, loop_.Now() + retry_delay);
}

void LeasedStore::NoteLeaseKey(const Stored<CacheLease>& lease, Revision store_revision) {
  if (store_revision < observation_revision_) return;
  const Revision own_revision = held_revision_ != 0 ? held_revision_ : dropped_revision_;
  if (own_revision != 0 && observed_lease_.revision == own_revision &&
      lease.revision != own_revision) {
    DropLease(lease.value.state == State::kShared ? Duration::zero() : kDelayAfterRevocation);
  }
  if (lease.revision != shared_revision_) DropSharedLease();
  observed_lease_ = lease;
  observation_revision_ = store_revision;
}

Task<> LeasedStore::AcquireLease() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (!IsLeaseAvailable()) co_return;
  dropped_revision_ = 0;
  const TimePoint start_time = loop_.Now();
  const Transaction write{.comparisons = {{kCacheLeaseKey, observed_lease_.revision}},
                          .puts = {{kCacheLeaseKey, EncodeValue(CacheLease())}}};
  const Result<TransactionResult> result = co_await store_.Execute(write);
  if (!result.ok() || !result->is_applied) co_return DropLease(kDelayAfterFailure);
  NoteLeaseKey({CacheLease(), result->revision}, result->revision);
  // A later read has already found it revoked.
  if (observed_lease_.revision != result->revision) co_return DropLease(kDelayAfterRevocation);
  held_revision_ = result->revision;
  latest_result_ = *result;
  expiry_ = start_time + kTerm;
}

// If the key changes meanwhile, the caller's write is not applied, and is repeated after a read.
Task<Status> LeasedStore::RemoveUnheldLease() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  Revision revision = observed_lease_.revision;
  if (held_revision_ != 0 || revision == 0) co_return Status();
  const bool is_own = revision == dropped_revision_;
  if (!is_own && observed_lease_.value.state != State::kRevoked) {
    const Transaction revocation{
        .comparisons = {{kCacheLeaseKey, revision}},
        .puts = {{kCacheLeaseKey, EncodeValue(CacheLease{State::kRevoked})}}};
    SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(revocation));
    if (!result.is_applied) co_return Status();
    revision = result.revision;
  }
  if (!is_own) co_await SleepFor(loop_, kRevocationTime);
  const Transaction deletion{.comparisons = {{kCacheLeaseKey, revision}},
                             .deletions = {{kCacheLeaseKey}}};
  const Revision dropped_revision = std::exchange(dropped_revision_, 0);
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(deletion));
  if (!result.is_applied && revision == dropped_revision) DropLease(kDelayAfterRevocation);
  // If not, another service is removing the key, and the writes that are queued here need not.
  NoteLeaseKey({}, result.revision);
  co_return Status();
}

}  // namespace stripeflow::meta
