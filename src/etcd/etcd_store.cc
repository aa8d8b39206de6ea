#include "etcd/etcd_store.h"

#include "base/failover.h"
#include "etcd/etcd_client.h"
#include "protocol/meta_types.h"

namespace stripeflow {
namespace {

constexpr Duration kHedgeDelay = 400ms;
// A follower loses the proposals that it forwards to a dead leader, and reports that 7 s later.
constexpr Duration kFirstAttemptTimeout = 1s;
constexpr Duration kTransactionTimeout = 12s;

class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(EventLoop& loop, std::unique_ptr<EtcdClient> client, std::size_t member_count)
      : loop_(loop),
        client_(std::move(client)),
        failover_(loop, member_count, kHedgeDelay,
                  [](const Status& error) { return error.code() == kMetaUnavailableError; }) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override {
    const TimePoint start_time = loop_.Now();
    Task<Result<TransactionResult>> call = failover_.Call<TransactionResult>(
        [&](std::size_t index) {
          // The timeout grows, so that a slow cluster still makes progress.
          const Duration timeout = kFirstAttemptTimeout + (loop_.Now() - start_time) / 2;
          return client_->Execute(index, transaction, timeout);
        },
        start_time + kTransactionTimeout);
    Result<TransactionResult> result = co_await call;
    if (result.status().code() != ETIMEDOUT) co_return result;
    co_return MakeError(kMetaUnavailableError, "etcd is unavailable: {}",
                        result.status().message());
  }

 private:
  EventLoop& loop_;
  std::unique_ptr<EtcdClient> client_;
  Failover failover_;
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> CreateEtcdStore(EventLoop& loop,
                                                       const std::vector<std::string>& addresses,
                                                       const std::string& certificate_directory) {
  SF_ASSIGN_OR_RETURN(auto client, EtcdClient::Create(loop, addresses, certificate_directory));
  return std::make_unique<EtcdStore>(loop, std::move(client), addresses.size());
}

}  // namespace stripeflow
