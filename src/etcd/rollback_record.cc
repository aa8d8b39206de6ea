#include "etcd/rollback_record.h"

#include "etcd/etcd_client.h"

namespace stripeflow {

Task<Result<RollbackRecord>> ReadRollbackRecord(EtcdClient& client, std::size_t index,
                                                Duration timeout) {
  const Transaction read{.reads = {{kRollbackKey}}, .deletions = {{kAbsentKey}}};
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result,
                         co_await client.Execute(index, read, timeout));
  if (result.ranges[0].entries.empty()) co_return RollbackRecord();
  co_return Decode<RollbackRecord>(AsBytes(result.ranges[0].entries[0].value));
}

}  // namespace stripeflow
