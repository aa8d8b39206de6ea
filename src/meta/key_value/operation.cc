#include "meta/key_value/operation.h"

#include <set>

namespace stripeflow::meta {
namespace {

constexpr Duration kConflictTimeout = 5s;
constexpr std::size_t kImmediateRetryCount = 2;

std::set<FileId> ListChangedFileRanges(const Transaction& transaction) {
  std::set<FileId> first_ids;
  const auto add_key = [&](const std::string& key) {
    if (key.starts_with(kFiles.prefix))
      first_ids.insert(kFiles.ParseId(key) / kFileRangeSize * kFileRangeSize);
  };
  for (const Put& put : transaction.puts) add_key(put.key);
  for (const KeyRange& deletion : transaction.deletions) add_key(deletion.key);
  return first_ids;
}

}  // namespace

Task<Result<RangeResult>> ReadRange(KeyValueStore& store, KeyRange range) {
  Transaction transaction;
  transaction.reads.push_back(std::move(range));
  SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store.Execute(std::move(transaction)));
  co_return std::move(result.ranges[0]);
}

Task<Status> WhenAllSucceed(std::vector<Task<Status>> tasks) {
  const std::vector<Status> results = co_await WhenAll(std::move(tasks));
  for (const Status& result : results) SF_CO_RETURN_IF_ERROR(result);
  co_return Status();
}

Task<Result<Revision>> Operation::Commit() {
  for (const FileId first_id : ListChangedFileRanges(transaction_))
    Write(kFileRanges.GetKey(first_id), Marker());
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result,
                         co_await store_.Execute(std::move(transaction_)));
  if (!result.is_applied) co_return MakeConflictError();
  co_return result.revision;
}

Task<Result<Stored<RequestRecord>>> OperationRunner::ReadRequestRecord(RequestId id) {
  const Transaction read{.reads = {{GetOutcomeKey(id)}, {kRequestEpochKey}}};
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(read));
  SF_CO_ASSIGN_OR_RETURN(auto record, DecodeStored<RequestRecord>(result.ranges[0]));
  if (record.exists()) co_return record;
  SF_CO_ASSIGN_OR_RETURN(const auto epoch, DecodeStored<Marker>(result.ranges[1]));
  if (epoch.revision == id.epoch) co_return MakeConflictError();
  co_return MakeError(kOutdatedEpochError, "the request has epoch={}, expected epoch={}", id.epoch,
                      epoch.revision);
}

Task<Result<Revision>> OperationRunner::CommitWithOutcome(Operation& operation, RequestId id,
                                                          const RequestRecord& outcome,
                                                          SpaceLimiter* space, std::uint32_t uid) {
  const bool has_writes = operation.transaction().has_writes();
  const bool stores_outcome =
      has_writes || space == nullptr || space->CheckFreeSpace(WriteClass::kOutcomeOnly, uid).ok();
  const std::string fence_key =
      kRequests.GetKey(id.client_id, kFirstSequenceFenceId + id.sequence % kSequenceFenceCount);
  if (stores_outcome && !operation.is_retry()) {
    operation.Watch(fence_key, 0);
  } else {
    SF_CO_ASSIGN_OR_RETURN(const auto fence, co_await operation.Read<std::uint64_t>(fence_key));
    if (fence.exists() && fence.value >= id.sequence) {
      co_return MakeError(kOutdatedEpochError, "the request has sequence={}, expected more than {}",
                          id.sequence, fence.value);
    }
  }
  operation.Watch(GetOutcomeKey(id), 0);
  operation.Watch(kRequestEpochKey, id.epoch);
  if (has_writes) operation.Write(kLastMutationKey, Marker());
  if (stores_outcome) {
    operation.Write(GetOutcomeKey(id), outcome);
  } else {
    operation.Write(fence_key, id.sequence);
  }
  if (space == nullptr) co_return co_await operation.Commit();
  space->NoteWrites(operation.transaction());
  const std::int64_t growth = MeasureNamespaceGrowth(operation.transaction(), operation.store());
  const std::uint64_t event_size = MeasureEventGrowth(operation.transaction());
  Result<Revision> revision = co_await operation.Commit();
  if (revision.ok() && stores_outcome) space->NoteMutation(uid, growth, outcome.content.size());
  if (revision.ok()) space->NoteEvent(uid, *revision, event_size);
  co_return revision;
}

Task<Status> OperationRunner::BackOff(TimePoint start_time, std::size_t conflict_count) {
  if (conflict_count < kImmediateRetryCount) co_return Status();
  if (loop_.Now() - start_time > kConflictTimeout) {
    co_return MakeError(kMetaUnavailableError, "too much contention: conflict_count={}",
                        conflict_count);
  }
  const Duration limit =
      1ms * (1 << std::min<std::size_t>(conflict_count - kImmediateRetryCount, 5));
  co_await SleepFor(loop_, AddJitter(loop_, limit));
  co_return Status();
}

}  // namespace stripeflow::meta
