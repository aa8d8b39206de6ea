#include "etcd/rollback_record.h"

#include "etcd/etcd_client.h"

namespace stripeflow {
namespace {

Result<RollbackRecord> DecodeRecord(const RangeResult& range) {
  if (range.entries.empty()) return RollbackRecord();
  return Decode<RollbackRecord>(AsBytes(range.entries[0].value));
}

}  // namespace

Task<Result<RollbackRecord>> ReadRollbackRecord(EtcdClient& client, std::size_t index,
                                                Duration timeout) {
  const Transaction read{.reads = {{kRollbackKey}}, .deletions = {{kAbsentKey}}};
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result,
                         co_await client.Execute(index, read, timeout));
  co_return DecodeRecord(result.ranges[0]);
}

Task<Result<RollbackRecord>> ReadLocalRollbackRecord(EtcdClient& client, std::size_t index,
                                                     Duration timeout) {
  const KeyRange key{kRollbackKey};
  SF_CO_ASSIGN_OR_RETURN(const RangeResult range, co_await client.ReadLocally(index, key, timeout));
  co_return DecodeRecord(range);
}

}  // namespace stripeflow
